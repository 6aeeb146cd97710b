package io.seatlog.bench.client;

import io.seatlog.bench.workload.SeatRequest;
import io.seatlog.client.BatchClient;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.ResultHandler;

/** Sends commands on numbered seats through the client library. */
public final class SeatSender extends LibrarySender<BatchClient> {
    public SeatSender(ClientOptions options, ResultHandler handler) {
        super(new BatchClient(options, handler));
    }

    @Override
    public void submit(long tag, long requestIdHigh, long requestIdLow, SeatRequest request) {
        client.submit(
                tag,
                requestIdHigh,
                requestIdLow,
                request.operation,
                request.seats,
                request.seatCount,
                request.owner,
                request.ttlMillis);
    }
}
