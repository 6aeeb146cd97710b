package io.seatlog.server.catalog;

import io.seatlog.api.CatalogResponse;
import io.seatlog.api.Status;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.mapping.ResponseMapper;
import io.seatlog.mapping.ValueMapper;
import io.seatlog.server.submission.OutcomeDecoder;

/** Maps the results of catalog commands to responses. */
public final class CatalogResultDecoder extends OutcomeDecoder {
    private CatalogResult result = new CatalogResult.RetirementResult(0);

    @Override
    protected Status decodeResult(ByteReader bytes) {
        result = ResultCodec.readResult(bytes);
        if (result.status() == CatalogStatus.INVALID) {
            throw new IllegalStateException("the catalog rejected a command that passed validation");
        }
        return ValueMapper.toMessage(result.status());
    }

    @Override
    protected void writeBody(ByteWriter body) {
        if (hasResult()) {
            ResponseWriter.writeResponse(body, result);
        } else {
            byte[] bytes = getResponse().build().toByteArray();
            body.writeBytes(bytes, 0, bytes.length);
        }
    }

    CatalogResponse.Builder getResponse() {
        return hasResult() ? ResponseMapper.toResponse(result) : createResponse(getStatus(), getDetail());
    }

    /** Returns the response to a command that has no result. */
    static CatalogResponse.Builder createResponse(Status status, long retryDelayMillis) {
        CatalogResponse.Builder response = CatalogResponse.newBuilder().setStatus(status);
        return retryDelayMillis == 0 ? response : response.setRetryAfterMs((int) retryDelayMillis);
    }
}
