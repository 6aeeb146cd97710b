package io.seatlog.server.catalog;

import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.feed.CompleteTimes;

/** Says how old the state is from which a replica answers stale reads. Thread-safe. */
public interface StateClock {
    /**
     * Returns the Unix time through which the state reflects every command.
     *
     * @throws StatusException UNAVAILABLE while the state must not be served
     */
    long readStateMillis() throws StatusException;

    /** Returns the Unix time through which a state with the feed cursor {@code cursorMicros} reflects every command. */
    default long findCompleteMillis(long cursorMicros) {
        return CompleteTimes.toCompleteMillis(cursorMicros);
    }

    /** See {@link io.seatlog.command.LogStatus#hasLatestEpoch}. */
    default boolean hasLatestEpoch() {
        return true;
    }

    /** Precedes each read, and may block for some milliseconds while the state needs the CPU time to catch up. */
    default void yieldToUpdates() {}

    /** Returns the Unix time from which staleness is measured. */
    long readCurrentMillis();

    /** Returns the staleness beyond which a read without a bound of its own is refused. */
    default long getDefaultMaxStalenessMillis() {
        return Long.MAX_VALUE;
    }

    /** Returns for how long an answer is shared without a look at the state, which would delay the thread that changes it. */
    default long getMinReuseMillis() {
        return 0;
    }

    /** Returns the age of a state of the time {@code asOfMillis}, or fails with UNAVAILABLE if that exceeds the bound. */
    default long checkStaleness(long asOfMillis, long maxStalenessMillis) throws StatusException {
        long stalenessMillis = Math.max(0, readCurrentMillis() - asOfMillis);
        if (stalenessMillis > maxStalenessMillis) {
            throw new ReadRefusal(
                    Status.UNAVAILABLE,
                    "the replica's state is " + stalenessMillis + " ms old; expected at most " + maxStalenessMillis);
        }
        return stalenessMillis;
    }
}
