package io.seatlog.bench.client;

import io.seatlog.bench.workload.SeatRequest;
import io.seatlog.catalog.CatalogCommand;
import java.time.Duration;

/** Sends the commands of one region, and reports one final status for each. One thread at a time calls it. */
public interface CommandSender extends AutoCloseable {
    boolean awaitConnected(Duration timeout) throws InterruptedException;

    /** Returns false while the sender holds as many commands as it may. */
    boolean hasCapacity();

    /** Buffers a copy of {@code request}. Requires {@link #hasCapacity}. */
    default void submit(long tag, long requestIdHigh, long requestIdLow, SeatRequest request) {
        throw new UnsupportedOperationException(getClass().getSimpleName() + " sends no command on numbered seats");
    }

    /** Requires {@link #hasCapacity}. */
    default void submit(long tag, long requestIdHigh, long requestIdLow, CatalogCommand command) {
        throw new UnsupportedOperationException(getClass().getSimpleName() + " sends no catalog command");
    }

    void flush();

    int getInFlightCount();

    /** Returns the number of direct connections that are open. */
    default int countOpenConnections() {
        return 0;
    }

    /** Gives each incomplete command its final status. */
    @Override
    void close();
}
