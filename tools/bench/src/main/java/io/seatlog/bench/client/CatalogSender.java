package io.seatlog.bench.client;

import io.seatlog.api.CatalogResponse;
import io.seatlog.api.Status;
import io.seatlog.bench.workload.ResultHashes;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.client.CatalogBatchClient;
import io.seatlog.client.CatalogResultHandler;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.ResultHandler;
import io.seatlog.client.Statuses;
import io.seatlog.mapping.RequestMapper;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Collectors;

/** Sends catalog commands through the client library. The detail of a result is the hash code of all its fields. */
public final class CatalogSender extends LibrarySender<CatalogBatchClient> {
    private static final Set<Status> RESULT_STATUSES = Arrays.stream(CatalogStatus.values())
            .map(status -> Status.valueOf(status.name()))
            .filter(Statuses::isExecuted)
            .collect(Collectors.toCollection(() -> EnumSet.noneOf(Status.class)));

    public CatalogSender(ClientOptions options, ResultHandler handler) {
        super(new CatalogBatchClient(options, new CatalogResultHandler() {
            @Override
            public void onResult(long tag, CatalogResponse response, int attemptCount) {
                handler.onResult(tag, response.getStatus(), computeDetail(response), attemptCount);
            }

            @Override
            public void onGroupStart() {
                handler.onGroupStart();
            }
        }));
    }

    static long computeDetail(CatalogResponse response) {
        return RESULT_STATUSES.contains(response.getStatus()) ? ResultHashes.hashResponse(response) : 0;
    }

    @Override
    public void submit(long tag, long requestIdHigh, long requestIdLow, CatalogCommand command) {
        client.submit(tag, requestIdHigh, requestIdLow, RequestMapper.toRequest(command));
    }
}
