package io.seatlog.client.internal;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** What a client believes about one replica. It does no I/O and reads no clock. */
final class ReplicaHealth {
    enum State {
        /** No stream, or no answer. Gets no commands. */
        UNREACHABLE,
        /** Answers, but does not accept commands. Gets them only if no replica is ready. */
        NOT_READY,
        /** Ready again after a failure, but not for long enough to take the traffic back. */
        PROBATION,
        HEALTHY
    }

    private static final long MIN_PROBATION_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_PROBATION_DOUBLINGS = 4;
    private static final long FAILURE_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final long[] roundTripSamplesNanos = new long[8];
    private long sampleCount;
    private long roundTripNanos;
    private State state = State.UNREACHABLE;
    private int failureCount;
    private long readySinceNanos;

    State getState() {
        return state;
    }

    boolean isReady() {
        return state == State.PROBATION || state == State.HEALTHY;
    }

    /** Returns the minimum of the recent samples, which excludes connection setup and queueing. */
    long getRoundTripNanos() {
        return roundTripNanos;
    }

    void recordRoundTrip(long sampleNanos) {
        if (sampleCount == 0) {
            Arrays.fill(roundTripSamplesNanos, sampleNanos);
        }
        roundTripSamplesNanos[(int) (sampleCount++ % roundTripSamplesNanos.length)] = sampleNanos;
        roundTripNanos = Arrays.stream(roundTripSamplesNanos).min().orElseThrow();
    }

    /** Records a ready status. Each recent failure doubles the probation, which prevents flapping. */
    void recordReady(long nowNanos) {
        if (!isReady()) {
            state = State.PROBATION;
            readySinceNanos = nowNanos;
        }
        long readyNanos = nowNanos - readySinceNanos;
        if (failureCount == 0
                || readyNanos >= MIN_PROBATION_NANOS << Math.min(failureCount - 1, MAX_PROBATION_DOUBLINGS)) {
            state = State.HEALTHY;
        }
        if (readyNanos >= FAILURE_MEMORY_NANOS) {
            failureCount = 0;
        }
    }

    void recordNotReady() {
        recordFailure(State.NOT_READY);
    }

    void recordUnreachable() {
        recordFailure(State.UNREACHABLE);
    }

    private void recordFailure(State newState) {
        if (state == State.HEALTHY) {
            failureCount++;
        }
        state = newState;
    }
}
