package io.seatlog.core.protocol.admission;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.command.Command;
import io.seatlog.command.LogStatus.State;
import io.seatlog.command.Outcome;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.commit.TimestampAllocator;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.rejoin.Rejoin;
import io.seatlog.core.protocol.results.ExecutorFeed;
import io.seatlog.core.protocol.runtime.Timeouts;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.IntStream;

/** Refuses commands before they are proposed if they would not execute in time. */
public final class Admission {
    private record DecidedSample(long watermark, long monotonicMicros) {}

    private final CoreConfig config;
    private final Rejoin rejoin;
    private final FailureDetector detector;
    private final TimestampAllocator allocator;
    private final ExecutorFeed feed;
    private final Submissions submissions;
    private final ClusterClock clock;

    private final AdmissionWindow window;
    private final BatchReader reader = new BatchReader();

    /** The decided watermarks that the executor has not reached, oldest first. */
    private final Queue<DecidedSample> backlog = new ArrayDeque<>();

    private State state = State.STARTING;
    private boolean isStopping;

    public Admission(
            CoreConfig config,
            Rejoin rejoin,
            FailureDetector detector,
            TimestampAllocator allocator,
            ExecutorFeed feed,
            Submissions submissions,
            ClusterClock clock) {
        this.config = config;
        this.rejoin = rejoin;
        this.detector = detector;
        this.allocator = allocator;
        this.feed = feed;
        this.submissions = submissions;
        this.clock = clock;
        window = new AdmissionWindow(config.minInFlightCommands());
    }

    public void stop(State finalState) {
        isStopping = true;
        state = finalState;
    }

    /** Returns the state as of the last {@link #updateState}, and the current load. */
    public State getState() {
        return state == State.SERVING && submissions.getInFlightCommandCount() >= window.getLimit()
                ? State.OVERLOADED
                : state;
    }

    public long getCredits() {
        return getState() == State.SERVING ? window.getLimit() - submissions.getInFlightCommandCount() : 0;
    }

    public boolean canAdmit(Batch commands, boolean isRetry) {
        return switch (getState()) {
            case SERVING -> true;
            case OVERLOADED ->
                isRetry ? getOverloadCutoffMillis() > 0 : hasRequestBefore(commands, getOverloadCutoffMillis());
            default -> false;
        };
    }

    /**
     * Old requests can exceed the window. They are mostly retries with an unknown outcome, which no refusal can settle, so
     * they must not compete with new commands. See journal/congested-disk.md.
     */
    public long getOverloadCutoffMillis() {
        if (getState() != State.OVERLOADED) {
            return Long.MAX_VALUE;
        }
        return state == State.SERVING && submissions.getInFlightCommandCount() < window.getPriorityLimit()
                ? (clock.getClusterMicros() - Timeouts.PRIORITY_REQUEST_AGE) / 1000
                : 0;
    }

    private boolean hasRequestBefore(Batch commands, long cutoffMillis) {
        reader.load(commands);
        return IntStream.range(0, commands.commandCount())
                .anyMatch(index -> Command.decodeRequestMillis(reader.getRequestIdHigh(index)) < cutoffMillis);
    }

    public static Outcome getRefusal(State state) {
        return state == State.OVERLOADED ? Outcome.OVERLOADED : Outcome.NO_QUORUM;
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

    /** While the whole cluster is stalled, a retry would only be logged again, behind the command that it repeats. */
    public long computeDeadlineExtension(long logStallMicros) {
        long currentThrough = clock.getClusterMicros() - Timeouts.SATURATED_DISK_LAG;
        int currentPeerMask = detector.getPeerMask(peer ->
                peer.heartbeat != null && peer.heartbeat.decidedThrough().getMinimum() > currentThrough);
        return currentPeerMask == 0 ? Math.min(2 * logStallMicros, Timeouts.MAX_DEADLINE_EXTENSION) : 0;
    }

    public void updateState(long decidedWatermark, long logStallMicros) {
        if (submissions.getInFlightCommandCount() > 0
                && logStallMicros > Timeouts.SATURATED_DISK_STALL
                && getExecutionLagMicros() > Timeouts.SATURATED_DISK_LAG) {
            window.recordDiskSaturation(clock.getMonotonicMicros());
        }
        long executorDelay = measureExecutorDelay(decidedWatermark);
        boolean isExecutorBehind = executorDelay > Timeouts.MAX_EXECUTOR_DELAY;
        // A replica that catches up without commands of its own is not saturated.
        window.updateLimit(
                clock.getMonotonicMicros(),
                submissions.getExecutedCommandCount(),
                submissions.getInFlightCommandCount() > 0 ? executorDelay : 0);
        if (isStopping) {
            return;
        }
        if (!rejoin.isVoting()) {
            state = rejoin.isRejoining() ? State.REJOINING : State.STARTING;
        } else if (!detector.hasQuorum()) {
            state = State.NO_QUORUM;
        } else if (!canPropose(allocator.getNextTimestamp())) {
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
}
