package io.seatlog.core.protocol;

import io.seatlog.command.LogStatus.State;
import io.seatlog.command.Outcome;
import io.seatlog.core.model.CoreConfig;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;

/** Refuses commands before they are proposed if they would not execute in time. */
final class Admission {
    private static final long SECOND = 1_000_000;

    private record DecidedSample(long watermark, long monotonicMicros) {}

    private final CoreConfig config;
    private final Membership membership;
    private final FailureDetector detector;
    private final Stamper stamper;
    private final ExecutorFeed feed;
    private final Submissions submissions;
    private final ClusterClock clock;

    /** Own commands executed in each of the last seconds, by second modulo the length. */
    private final long[] executedPerSecond = new long[3];

    /** The decided watermarks that the executor has not reached, oldest first. */
    private final Queue<DecidedSample> backlog = new ArrayDeque<>();

    private long currentSecond;
    private long executedBeforeCurrentSecond;
    private long maxInFlightCommands;
    private State state = State.STARTING;
    private boolean isStopping;

    Admission(
            CoreConfig config,
            Membership membership,
            FailureDetector detector,
            Stamper stamper,
            ExecutorFeed feed,
            Submissions submissions,
            ClusterClock clock) {
        this.config = config;
        this.membership = membership;
        this.detector = detector;
        this.stamper = stamper;
        this.feed = feed;
        this.submissions = submissions;
        this.clock = clock;
    }

    void stop() {
        isStopping = true;
        state = State.STOPPING;
    }

    /** Returns the state as of the last {@link #updateState}, and the current load. */
    State getState() {
        return state == State.SERVING && submissions.getInFlightCommandCount() >= maxInFlightCommands
                ? State.OVERLOADED
                : state;
    }

    static Outcome getRefusal(State state) {
        return state == State.OVERLOADED ? Outcome.OVERLOADED : Outcome.NO_QUORUM;
    }

    long getExecutionLagMicros() {
        return Math.max(0, clock.getClusterMicros() - feed.getProgress().watermark());
    }

    /** Whether commands that were already admitted can be proposed at {@code timestamp}. */
    boolean canPropose(long timestamp) {
        return membership.canVote(timestamp)
                && detector.hasQuorum()
                && timestamp - clock.getClusterMicros() <= Timeouts.MAX_TIMESTAMP_LEAD;
    }

    void updateState(long decidedWatermark) {
        updateWindow();
        boolean isExecutorBehind = measureExecutorDelay(decidedWatermark) > Timeouts.MAX_EXECUTOR_DELAY;
        if (isStopping) {
            state = State.STOPPING;
        } else if (!membership.isVoting()) {
            state = membership.isRejoining() ? State.REJOINING : State.STARTING;
        } else if (!detector.hasQuorum()) {
            state = State.NO_QUORUM;
        } else if (!canPropose(stamper.getNextTimestamp())) {
            state = State.CATCHING_UP;
        } else if (isExecutorBehind || getExecutionLagMicros() > Timeouts.MAX_EXECUTION_LAG) {
            state = submissions.getInFlightCommandCount() > 0 ? State.OVERLOADED : State.CATCHING_UP;
        } else {
            boolean isTableFull = feed.getProgress().deduplicationBytes() > config.maxDeduplicationBytes();
            state = isTableFull ? State.OVERLOADED : State.SERVING;
        }
    }

    /** Returns how long decided instances have waited. Unlike the lag, this does not grow while a peer is silent. */
    private long measureExecutorDelay(long decidedWatermark) {
        long now = clock.getMonotonicMicros();
        backlog.add(new DecidedSample(decidedWatermark, now));
        while (!backlog.isEmpty()
                && (backlog.element().watermark() <= feed.getProgress().watermark()
                        || now - backlog.element().monotonicMicros() > Timeouts.MAX_EXECUTION_LAG)) {
            backlog.remove();
        }
        return backlog.isEmpty() ? 0 : now - backlog.element().monotonicMicros();
    }

    /** Allows half a second of the recent peak throughput in flight, which bounds the queueing delay at any capacity. */
    private void updateWindow() {
        long second = clock.getMonotonicMicros() / SECOND;
        if (second != currentSecond) {
            currentSecond = second;
            executedBeforeCurrentSecond = submissions.getExecutedCommandCount();
        }
        executedPerSecond[(int) (second % executedPerSecond.length)] =
                submissions.getExecutedCommandCount() - executedBeforeCurrentSecond;
        maxInFlightCommands = config.minInFlightCommands()
                + Arrays.stream(executedPerSecond).max().orElseThrow() / 2;
    }
}
