package io.seatlog.core.protocol.admission;

import io.seatlog.command.LogStatus.State;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.commit.TimestampAllocator;
import io.seatlog.core.protocol.liveness.AnnouncementDeadline;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.ReserveRequest;
import io.seatlog.core.protocol.recovery.RecoveryTrigger;
import io.seatlog.core.protocol.rejoin.Rejoin;
import io.seatlog.core.protocol.results.ExecutorFeed;
import io.seatlog.core.protocol.results.ResultComparison;
import io.seatlog.core.protocol.runtime.Timeouts;

/** Decides whether this replica can execute a command in time, however few it is offered. */
public final class Readiness {

    private final Rejoin rejoin;
    private final FailureDetector detector;
    private final AnnouncementDeadline deadline;
    private final TimestampAllocator allocator;
    private final RecoveryTrigger trigger;
    private final ExecutorFeed feed;
    private final ResultComparison comparison;
    private final ClusterLoad load;
    private final TableLimit tableLimit;
    private final ReserveRequest reserveRequest;
    private final ClusterClock clock;

    private State state = State.STARTING;
    private boolean isStopping;
    private boolean isLimitedOnlyByTable;
    private boolean isServingFromReserve;

    /** After a long stall of a quorum, suspicions and recoveries impair all replicas alike until this time. */
    private long stalledUntil;

    public Readiness(
            Rejoin rejoin,
            FailureDetector detector,
            AnnouncementDeadline deadline,
            TimestampAllocator allocator,
            RecoveryTrigger trigger,
            ExecutorFeed feed,
            ResultComparison comparison,
            ClusterLoad load,
            TableLimit tableLimit,
            ReserveRequest reserveRequest,
            ClusterClock clock) {

        this.rejoin = rejoin;
        this.detector = detector;
        this.deadline = deadline;
        this.allocator = allocator;
        this.trigger = trigger;
        this.feed = feed;
        this.comparison = comparison;
        this.load = load;
        this.tableLimit = tableLimit;
        this.reserveRequest = reserveRequest;
        this.clock = clock;
    }

    public void stop(State finalState) {
        isStopping = true;
        state = finalState;
    }

    /** Returns the state as of the last {@link #updateState}. */
    public State getState() {
        return state;
    }

    public long getExecutionLagMicros() {
        return Math.max(0, clock.getClusterMicros() - feed.getProgress().watermark());
    }

    /** Whether commands that were already admitted can be proposed at {@code timestamp}. */
    public boolean canPropose(long timestamp) {
        return rejoin.canVote(timestamp)
                && detector.hasQuorum()
                && timestamp - clock.getClusterMicros() <= Timeouts.MAX_TIMESTAMP_LEAD;
    }

    /** Whether commands that may have executed are admitted. Refusing them would leave their outcome unknown. */
    boolean canAdmitUnresolved() {
        return state == State.SERVING || isLimitedOnlyByTable() || (state == State.NO_QUORUM && isServingFromReserve);
    }

    /** Whether this replica would serve if the deduplication table had room. */
    boolean isLimitedOnlyByTable() {
        return state == State.OVERLOADED && isLimitedOnlyByTable;
    }

    /** A request with an earlier ID may have been proposed before the reserve became necessary, whatever its caller says. */
    long getReserveCutoffMillis() {
        return isServingFromReserve ? reserveRequest.getStartMicros() / 1000 : Long.MIN_VALUE;
    }

    /** Whether another replica would answer sooner, even if this one's stages had no delay. */
    boolean isImpaired() {
        // Congestion everywhere also ends the quorum and moves timestamps ahead, and hedges would only add to it.
        return switch (state) {
            case STARTING, REJOINING, CATCHING_UP, STOPPING, DIVERGED, DISPUTED -> true;
            case NO_QUORUM -> !isClusterStalled() && !isServingFromReserve;
            case SERVING, OVERLOADED ->
                !isClusterStalled()
                        && (deadline.isCutOff()
                                || allocator.getNextTimestamp() - clock.getClusterMicros() > Timeouts.HEDGING_DELAY);
        };
    }

    private boolean isClusterStalled() {
        return clock.getMonotonicMicros() < stalledUntil
                || (load.getQuorumStallMicros() > Timeouts.TARGET_QUEUE_DELAY
                        && load.getOwnDelayMicros() < load.getOutlierMicros());
    }

    public void updateState() {
        if (isStopping) {
            return;
        }
        if (load.getQuorumStallMicros() > Timeouts.MAX_SUSPICION && !isImpaired()) {
            stalledUntil = clock.getMonotonicMicros() + Timeouts.REQUEST_DEADLINE;
        }
        isLimitedOnlyByTable = false;
        if (comparison.isDisputed()) {
            state = State.DISPUTED;
        } else if (!rejoin.isVoting()) {
            state = rejoin.isRejoining() ? State.REJOINING : State.STARTING;
        } else if (!detector.hasQuorum()) {
            state = State.NO_QUORUM;
        } else if (!canPropose(allocator.getNextTimestamp())) {
            state = State.CATCHING_UP;
        } else if (load.getOwnDelayMicros() > Timeouts.MAX_QUEUE_DELAY + load.getSyncDelayMicros()
                || getExecutionLagMicros() > Timeouts.REQUEST_DEADLINE + 4 * load.getSyncDelayMicros()) {
            state = isClusterStalled() && !feed.isRestoring() ? State.OVERLOADED : State.CATCHING_UP;
        } else if (trigger.isOwnPrefixRecovering()) {
            state = State.OVERLOADED;
        } else {
            isLimitedOnlyByTable = tableLimit.isReached();
            state = isLimitedOnlyByTable ? State.OVERLOADED : State.SERVING;
        }
        isServingFromReserve = state == State.SERVING && reserveRequest.isActive();
        if (state.isServing() && reserveRequest.isLaggardNeeded()) {
            state = State.NO_QUORUM;
        }
    }
}
