package io.seatlog.client.internal;

import java.util.concurrent.TimeUnit;

/** Whether a client can use one replica. It does no I/O and reads no clock. */
final class ReplicaHealth {
    private enum State {
        CONNECTING,
        UNREACHABLE,
        HEDGING_ADVISED,
        READY
    }

    private static final long MAX_PROBATION_NANOS = TimeUnit.SECONDS.toNanos(2);

    private State state = State.CONNECTING;
    private boolean wasEverReady;
    private long outageStartNanos;
    private long probationEndNanos;

    boolean isConnecting() {
        return state == State.CONNECTING;
    }

    boolean isReachable() {
        return state == State.HEDGING_ADVISED || state == State.READY;
    }

    boolean isHedgingAdvised() {
        return state == State.HEDGING_ADVISED;
    }

    boolean isReady() {
        return state == State.READY;
    }

    /** Returns true if the replica has been ready for long enough to get its traffic back. */
    boolean isStable(long nowNanos) {
        return isReady() && nowNanos - probationEndNanos >= 0;
    }

    /** The probation lasts as long as the outage did, because so does the replica's backlog. */
    void recordReady(long nowNanos) {
        if (!isReady()) {
            long outageNanos = wasEverReady ? nowNanos - outageStartNanos : 0;
            probationEndNanos = nowNanos + Math.min(outageNanos, MAX_PROBATION_NANOS);
            state = State.READY;
            wasEverReady = true;
        }
    }

    void recordHedgingAdvice(long nowNanos) {
        recordFailure(State.HEDGING_ADVISED, nowNanos);
    }

    void recordUnreachable(long nowNanos) {
        recordFailure(State.UNREACHABLE, nowNanos);
    }

    /** A failure during the probation continues the outage, so a flapping replica gets ever longer probations. */
    private void recordFailure(State newState, long nowNanos) {
        if (isStable(nowNanos)) {
            outageStartNanos = nowNanos;
        }
        state = newState;
    }
}
