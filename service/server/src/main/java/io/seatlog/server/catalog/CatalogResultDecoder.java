package io.seatlog.server.catalog;

import io.seatlog.api.CatalogResponse;
import io.seatlog.api.Status;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.command.ByteReader;
import io.seatlog.mapping.ResponseMapper;
import io.seatlog.server.submission.OutcomeDecoder;

/** Maps the results of catalog commands to responses. */
public final class CatalogResultDecoder extends OutcomeDecoder {
    private CatalogResponse.Builder response = CatalogResponse.newBuilder();

    @Override
    protected Status decodeResult(ByteReader result) {
        response = ResponseMapper.toResponse(ResultCodec.readResult(result));
        if (response.getStatus() == Status.INVALID) {
            throw new IllegalStateException("the catalog rejected a command that passed validation");
        }
        return response.getStatus();
    }

    @Override
    protected CatalogResponse buildBody() {
        return getResponse().build();
    }

    CatalogResponse.Builder getResponse() {
        return hasResult() ? response : createResponse(getStatus(), getDetail());
    }

    /** Returns the response to a command that has no result. */
    static CatalogResponse.Builder createResponse(Status status, long retryDelayMillis) {
        CatalogResponse.Builder response = CatalogResponse.newBuilder().setStatus(status);
        return retryDelayMillis == 0 ? response : response.setRetryAfterMs((int) retryDelayMillis);
    }
}
