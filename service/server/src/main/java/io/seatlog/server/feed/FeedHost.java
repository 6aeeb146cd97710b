package io.seatlog.server.feed;

import io.grpc.StatusException;

/** The process that serves a feed. Thread-safe. */
public interface FeedHost {
    /** @throws StatusException with the code UNAVAILABLE if the process must not serve any change */
    void checkAvailable() throws StatusException;

    /** Whether it is unavailable because of its results. */
    default boolean hasDisputedResults() {
        return false;
    }

    /** Returns the timestamp through which a quorum is known to have its results. */
    default long getConfirmedMicros() {
        return Long.MAX_VALUE;
    }

    /** Whether the process keeps up with the cluster, as far as it knows. */
    boolean isServing();

    /** See {@link io.seatlog.command.LogStatus#hasLatestEpoch}. */
    default boolean hasLatestEpoch() {
        return true;
    }

    /** Returns a rank after which no command has executed under cluster version 1. */
    default long getFirstVersionEndMicros() {
        return Long.MAX_VALUE;
    }

    /** Returns the rank through which its state reflects every command. */
    long getWatermarkMicros();

    /** Returns the timestamp through which it does. */
    default long getCompleteMicros() {
        return getWatermarkMicros();
    }

    long readClusterMicros();

    /** Returns the time from which staleness is measured. */
    default long readPresentMicros() {
        return readClusterMicros();
    }

    default long computeStalenessMillis() {
        return Math.max(0, readPresentMicros() - getCompleteMicros()) / 1000;
    }
}
