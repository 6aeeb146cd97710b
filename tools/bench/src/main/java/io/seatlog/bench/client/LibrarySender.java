package io.seatlog.bench.client;

import io.seatlog.client.StreamingClient;
import java.time.Duration;

/** Sends through the client library, with its retries and failover. */
abstract class LibrarySender<C extends StreamingClient> implements CommandSender {
    final C client;

    LibrarySender(C client) {
        this.client = client;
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
