package io.seatlog.server.catalog;

import io.grpc.StatusException;

/** Says how old the state is from which a replica answers stale reads. Thread-safe. */
public interface StateClock {
    /**
     * Returns the Unix time through which the state reflects every command.
     *
     * @throws StatusException UNAVAILABLE while the state must not be served
     */
    long readStateMillis() throws StatusException;

    /** Returns the Unix time from which staleness is measured. */
    long readCurrentMillis();
}
