package io.seatlog.bench.client;

import io.seatlog.bench.workload.SeatRequest;
import io.seatlog.client.BatchClient;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.ResultHandler;
import java.time.Duration;

/** Sends through the client library, with its retries and failover. */
public final class LibrarySender implements CommandSender {
    private final BatchClient client;

    public LibrarySender(ClientOptions options, ResultHandler handler) {
        client = new BatchClient(options, handler);
    }

    @Override
    public boolean awaitConnected(Duration timeout) throws InterruptedException {
        return client.awaitConnected(timeout);
    }

    @Override
    public boolean hasCapacity() {
        return client.hasCapacity();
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

    @Override
    public void flush() {
        client.flush();
    }

    @Override
    public int getInFlightCount() {
        return client.getInFlightCount();
    }

    @Override
    public void close() {
        client.close();
    }
}
