package io.seatlog.core.protocol.admission;

import io.seatlog.command.Batch;
import io.seatlog.command.LogStatus.State;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.protocol.admission.PacedQueue.Entry;
import io.seatlog.core.protocol.admission.SubmissionSplitter.Group;
import io.seatlog.core.protocol.admission.SubmissionSplitter.Kind;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.commit.Proposer;
import io.seatlog.core.protocol.results.JoinableListener;
import io.seatlog.core.protocol.runtime.Counters;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.runtime.Timeouts;
import java.util.List;
import java.util.function.Consumer;

/**
 * Passes commands on to be proposed at the rate that keeps the cluster's queues short. The excess waits here, and is refused
 * if it would wait too long. See docs/overload.md.
 */
public final class AdmissionController {
    private static final double SECOND = 1e6;

    /** Once commands are refused anyway, a longer queue would only add latency. */
    private static final long SHEDDING_QUEUE_MICROS = 250_000;

    /** A queue of this much of the recent rate, and of these steps, shows a load far above the capacity. */
    private static final double OVERLOAD_QUEUE_SECONDS = 1.5;

    private static final long OVERLOAD_QUEUE_STEPS = 4;

    /** A peer hears nothing while a burst of both queues is in transit, and would abstain at the announcement deadline. */
    private static final long SATURATED_BURST_MICROS = Timeouts.ANNOUNCEMENT_DEADLINE / 4;

    /** What the usual wait, a full window at the executor and six healthy syncs with a round trip leave of the promised 5 s. */
    private static final long SLOW_SYNC_SLACK_MICROS = 2_150_000;

    private final Readiness readiness;
    private final ClusterLoad load;
    private final TableLimit tableLimit;
    private final StormDetector storms;
    private final ExecutionWindow window;
    private final InstanceWindow instances;
    private final Submissions submissions;
    private final Proposer proposer;
    private final ClusterClock clock;
    private final RateLimit limit;
    private final long minOverloadCommands;
    private final RetryWatcher retryWatcher;
    private final SustainedRate sustainedRate = new SustainedRate();
    private final SubmissionSplitter splitter = new SubmissionSplitter();
    private final PacedQueue newCommands = new PacedQueue();

    /** Commands that may have executed. With their own queue and rate, they neither wait for new ones nor displace them. */
    private final PacedQueue retries = new PacedQueue();

    /** When a command last waited, or would have been refused. */
    private long limitedAt;

    /** The cluster time at which the last exemption began, and the monotonic time until which another one continues it. */
    private long exemptSinceMillis;

    private long exemptionContinuesUntil;

    private long updatedAt;
    private boolean isShedding;
    private boolean isOverloaded;
    private boolean isTableFull;

    public AdmissionController(
            CoreConfig config,
            Readiness readiness,
            ClusterLoad load,
            TableLimit tableLimit,
            StormDetector storms,
            ExecutionWindow window,
            InstanceWindow instances,
            Submissions submissions,
            Proposer proposer,
            ClusterClock clock,
            Outbox outbox,
            Counters counters) {
        this.readiness = readiness;
        this.load = load;
        this.tableLimit = tableLimit;
        this.storms = storms;
        this.window = window;
        this.instances = instances;
        this.submissions = submissions;
        this.proposer = proposer;
        this.clock = clock;
        minOverloadCommands = OVERLOAD_QUEUE_STEPS * config.admissionStep();
        limit = new RateLimit(config.admissionHeadroom());
        retryWatcher = new RetryWatcher(clock, outbox, counters);
    }

    /** Takes over the load that the previous epoch has shown to fit. The held commands would otherwise count as a burst. */
    public void continueFrom(AdmissionController previous) {
        window.continueFrom(previous.window);
        newCommands.continueFrom(previous.newCommands);
        sustainedRate.continueFrom(previous.sustainedRate);
        proposer.continueFrom(previous.proposer);
    }

    public State getState() {
        State state = readiness.getState();
        // The table can have filled since the last update, and the next one would refuse what is admitted now.
        return state == State.SERVING && (getCredits() == 0 || tableLimit.isReached()) ? State.OVERLOADED : state;
    }

    /** Returns the number of admitted commands that have not been reported. */
    public long getInFlightCommandCount() {
        return newCommands.getCommandCount() + retries.getCommandCount() + submissions.getInFlightCommandCount();
    }

    public long getCredits() {
        if (readiness.getState() != State.SERVING) {
            return 0;
        }
        return Math.clamp(
                instances.countFreeCommands() - submissions.getQueuedCommandCount() - newCommands.getCommandCount(),
                0,
                computeCredits(newCommands, isShedding ? getSheddingQueueMicros() : Timeouts.REQUEST_DEADLINE));
    }

    /** Returns the new commands per second that can be proposed now. */
    public long getRateLimit() {
        return Math.round(limit.computeRate(getRecentRate(newCommands)));
    }

    /** Returns the delay of a stage from which clients should hedge; 0 if they should in any case. */
    public long getHedgingDelayMicros() {
        return readiness.isImpaired()
                ? 0
                : Math.max(isShedding ? Timeouts.MAX_QUEUE_DELAY : Timeouts.HEDGING_DELAY, load.getOutlierMicros());
    }

    /** Returns the earliest time in a request ID that {@link #submit} would now answer with OVERLOADED. */
    public long getOverloadCutoffMillis() {
        if (getState() != State.OVERLOADED) {
            return Long.MAX_VALUE;
        }
        if (isExempt(retries) && getRetryCredits(true) > 0) {
            return exemptSinceMillis;
        }
        return getRetryCredits(false) > 0 ? getRetryCutoffMillis() : 0;
    }

    /** @param isRetry whether the commands may have executed */
    public void submit(Batch commands, boolean isRetry, Consumer<Results> listener) {
        submit(commands, isRetry, listener, clock.getMonotonicMicros());
    }

    /** @param receivedMicros the monotonic time at which the commands reached this replica */
    public void submit(Batch commands, boolean isRetry, Consumer<Results> listener, long receivedMicros) {
        if (commands.commandCount() == 0) {
            return;
        }
        if (readiness.isLimitedOnlyByTable() && submissions.isBarrier(commands)) {
            submissions.admit(commands, listener, clock.getMonotonicMicros());
            return;
        }
        // Not every caller marks its retries, but an old request ID shows one too.
        long unresolvedCutoffMillis = isRetry
                ? Long.MAX_VALUE
                : Math.max(readiness.getReserveCutoffMillis(), isExempt(retries) ? exemptSinceMillis : Long.MIN_VALUE);
        List<Group> groups = splitter.splitSubmission(
                commands,
                listener,
                unresolvedCutoffMillis,
                getRetryCutoffMillis(),
                requestMillis -> clock.wasCurrent(requestMillis, receivedMicros));
        // Any credit admits a whole submission, so its groups must not take each other's.
        List<Boolean> haveCredits = groups.stream().map(this::hasCredits).toList();
        for (int index = 0; index < groups.size(); index++) {
            submitGroup(groups.get(index), haveCredits.get(index), receivedMicros);
        }
    }

    private boolean hasCredits(Group group) {
        return (group.kind() == Kind.NEW ? getCredits() : getRetryCredits(group.kind() == Kind.MAY_HAVE_EXECUTED)) > 0;
    }

    private void submitGroup(Group group, boolean hasCredits, long receivedMicros) {
        var entry =
                new Entry(group.commands(), new JoinableListener(group.listener()), receivedMicros, group.isCurrent());
        if (!hasCredits) {
            refuseEntry(entry);
            return;
        }
        boolean hasPriority = group.kind() != Kind.NEW;
        PacedQueue queue = hasPriority ? retries : newCommands;
        queue.addEntry(entry);
        queue.releaseEntries(hasPriority ? this::hasRoomForRetries : this::canReleaseNewCommands, this::proposeEntry);
        // In an overload, most IDs that are not current have only aged in the clients' queues.
        if (hasPriority || (!group.isCurrent() && !isShedding)) {
            retryWatcher.watchEntry(entry);
        }
    }

    /** Answers commands of a queued retry with the results of other attempts. */
    public void onRetryJoined(long sequence, Results results) {
        retryWatcher.onJoined(sequence, results);
    }

    public void runChecks() {
        long now = clock.getMonotonicMicros();
        // A longer gap is a pause of this process, which says nothing about the load.
        long elapsedMicros = Math.min(now - updatedAt, Timeouts.IDLE_HEARTBEAT_INTERVAL);
        // Refusals alone are no sign: after a stall near the capacity, the steeper limit would sustain them.
        isOverloaded = newCommands.getCommandCount()
                        > minOverloadCommands + OVERLOAD_QUEUE_SECONDS * getRecentRate(newCommands)
                || (isOverloaded && now - limitedAt < Timeouts.MAX_QUEUE_DELAY);
        load.setOverloaded(isOverloaded);
        load.updateEstimates(
                Math.round(newCommands.getAverageRate() + retries.getAverageRate()),
                proposer.getSyncWaitMicros(),
                elapsedMicros);
        updatedAt = now;
        proposer.updateWindow();
        long deadlineMicros = Timeouts.REQUEST_DEADLINE + 4 * load.getSyncDelayMicros();
        submissions.setDeadlineMicros(deadlineMicros);
        isTableFull = tableLimit.isReached();
        submissions.setMaxProposedCommands(tableLimit.computeMaxProposedCommands());
        readiness.updateState();
        limit.recordDelay(
                storms.isRecovering() ? load.getQueueingMicros() : load.getWeightedMicros(), elapsedMicros, isShedding);
        window.updateLimit(now, elapsedMicros, readiness.getExecutionLagMicros(), deadlineMicros);
        window.updateSlowSyncs(now, load.getSyncDelayMicros(), load.getExecutorRate());
        instances.updateCount(clock.getClusterMicros() - readiness.getExecutionLagMicros());
        storms.runChecks();
        if (storms.isRecovering()) {
            limit.restoreHeadroom();
        }
        updateExemption(now);

        retries.expireEntries(now - Timeouts.MAX_RETRY_DELAY, this::refuseEntry);
        // A wait for the clock alone must not prolong the shedding that causes it.
        boolean areNewCommandsLimited =
                newCommands.getCommandCount() > 0 && (newCommands.getTokenCount() <= 0 || !hasRoomForNewCommands());
        boolean areRetriesLimited =
                retries.getCommandCount() > 0 && (retries.getTokenCount() <= 0 || !hasRoom() || storms.isRecovering());
        limitedAt = areNewCommandsLimited || areRetriesLimited || getState() != State.SERVING ? now : limitedAt;
        isShedding = newCommands.expireEntries(now - computeMaxWaitMicros(), this::refuseEntry)
                || (isShedding && now - limitedAt < Timeouts.MAX_QUEUE_DELAY);
        updateSustainedRate(now);
        addTokens(retries, elapsedMicros);
        addTokens(newCommands, elapsedMicros);
        // A refusal now is a better answer than an unknown outcome at the deadline.
        submissions.refuseFailed(now + Timeouts.COMMIT, getRefusal());
        submissions.refuseOverdue(now + Timeouts.COMMIT, getRefusal());
        while (submissions.hasFailedCommands() && retries.getTokenCount() > 0 && hasRoom()) {
            retries.takeTokens(submissions.requeueFailed(retries.getTokenCount()));
        }
        submissions.queueVerifiedCommands(this::hasRoom);
        retries.releaseEntries(this::hasRoomForRetries, this::proposeEntry);
        newCommands.releaseEntries(this::canReleaseNewCommands, this::proposeEntry);
        retryWatcher.removeDequeuedEntries();
    }

    /** Refuses every command that has not been proposed. */
    public void refuseQueued() {
        retries.expireEntries(Long.MAX_VALUE, this::refuseEntry);
        newCommands.expireEntries(Long.MAX_VALUE, this::refuseEntry);
        submissions.refuseFailed(Long.MAX_VALUE, Outcome.NO_QUORUM);
        submissions.refuseQueued(Outcome.NO_QUORUM);
    }

    /** Returns for how long a new command may wait here. */
    private long computeMaxWaitMicros() {
        if (hasSlack()) {
            return Timeouts.MAX_QUEUE_DELAY - load.getOwnCommandDelayMicros();
        }
        // A burst waits for the first commands to execute, which shows whether the executor can take the others.
        long syncMicros = isShedding ? 0 : load.getSyncDelayMicros();
        long extensionMicros = Math.max(0, Math.min(5 * syncMicros / 2, SLOW_SYNC_SLACK_MICROS - 3 * syncMicros));
        return Timeouts.MAX_QUEUE_DELAY
                - load.getQueueingMicros()
                + Math.max(0, extensionMicros - 2 * load.getOwnQueueingMicros());
    }

    /** Slow syncs and a storm's recovery need the time that a longer queue at the executors would take from the 5 s. */
    private boolean hasSlack() {
        return load.getSyncDelayMicros() == 0 && !storms.isRecovering();
    }

    /**
     * Whether {@code queue} takes only commands that may have executed, at the full headroom. No refusal can settle them, and
     * there are only as many as were in flight. See journal/lagging-quorum-throttles-retries.md.
     */
    private boolean isExempt(PacedQueue queue) {
        return queue.equals(retries) && hasSlack() && load.isAheadOfLaggard();
    }

    /** A short interruption keeps the start, or each would exempt all the requests that were refused meanwhile. */
    private void updateExemption(long now) {
        if (isExempt(retries)) {
            exemptSinceMillis = now < exemptionContinuesUntil ? exemptSinceMillis : clock.getClusterMicros() / 1000;
            exemptionContinuesUntil = now + Timeouts.REQUEST_DEADLINE;
        }
    }

    private void updateSustainedRate(long now) {
        double averageRate = newCommands.getAverageRate();
        if (now - limitedAt >= Timeouts.MAX_QUEUE_DELAY) {
            sustainedRate.recordRate(averageRate, now);
        } else if (!load.hasSaturatedLinks()) {
            newCommands.setAverageRate(
                    sustainedRate.restoreRate(averageRate, (double) getRateLimit(), load.getQueueingMicros()));
        }
    }

    private void addTokens(PacedQueue queue, long elapsedMicros) {
        // A saturated link carries only one replica's share. Retries above that rate become Nop and are proposed again.
        double recentRate = load.hasSaturatedLinks()
                ? Math.max(queue.getAverageRate(), (double) load.getMeanRate())
                : getRecentRate(queue);
        queue.addTokens(
                isExempt(queue) ? limit.getMaxHeadroom() : limit.computeRate(recentRate),
                elapsedMicros,
                load.hasSaturatedLinks() ? SATURATED_BURST_MICROS : Timeouts.TARGET_QUEUE_DELAY);
    }

    /** Each replica is entitled to an equal share for new commands, and to half of the cluster's rate for retries. */
    private double getRecentRate(PacedQueue queue) {
        return Math.max(queue.getAverageRate(), (double)
                (queue.equals(retries) ? load.getTotalRate() / 2 : load.getMeanRate()));
    }

    /** Most old requests were only refused or held back, so they leave the queue to those that may have executed. */
    private long getRetryCredits(boolean mayHaveExecuted) {
        if (mayHaveExecuted) {
            return readiness.canAdmitUnresolved() ? computeCredits(retries, Timeouts.MAX_RETRY_DELAY) : 0;
        }
        return readiness.getState() == State.SERVING && !isExempt(retries)
                ? computeCredits(retries, getSheddingQueueMicros())
                : 0;
    }

    /** The queue must cover the wait for the verification of the clock, or that wait would limit the rate. */
    private long getSheddingQueueMicros() {
        return Math.clamp(
                clock.getVerificationAgeMicros() + SHEDDING_QUEUE_MICROS / 2,
                SHEDDING_QUEUE_MICROS,
                Timeouts.MAX_QUEUE_DELAY);
    }

    private long computeCredits(PacedQueue queue, long queueMicros) {
        double rate = isExempt(queue) ? limit.getMaxHeadroom() : limit.computeNominalRate(getRecentRate(queue));
        long capacity = (long) Math.ceil(rate * queueMicros / SECOND);
        return Math.max(0, capacity - queue.getCommandCount());
    }

    private long getRetryCutoffMillis() {
        return (clock.getClusterMicros() - Timeouts.PRIORITY_REQUEST_AGE) / 1000;
    }

    private boolean hasRoom() {
        return submissions.hasRoom() && submissions.getQueuedByteCount() < proposer.getAvailableBytes();
    }

    /** Retries are exempt from the window while syncs are fast, since no refusal can settle them. */
    private boolean hasRoomForNewCommands() {
        long queuedCount = submissions.getQueuedCommandCount();
        return !isTableFull && hasRoom() && window.hasRoom(queuedCount) && queuedCount < instances.countFreeCommands();
    }

    /**
     * In an overload most request IDs have aged in the clients' queues. If they awaited the verification of the clock after taking
     * their tokens, the rate limit would act a round trip late.
     */
    private boolean canReleaseNewCommands(Entry entry) {
        return hasRoomForNewCommands()
                && !(isShedding && submissions.needsClockVerification(entry.commands(), entry.arrivalMicros()));
    }

    /**
     * The retries mostly repeat the commands that are being recovered, and would slow that down. They also await the
     * verification of the clock here, since a later wait would use up their deadline and their tokens. With slow syncs, a whole
     * queue of hedges would leave before any delay shows, so they need room in the window.
     */
    private boolean hasRoomForRetries(Entry entry) {
        return !storms.delaysRetry(entry.arrivalMicros())
                && hasRoom()
                && (load.getSyncDelayMicros() == 0 || window.hasRoom(submissions.getQueuedCommandCount()))
                && !submissions.needsClockVerification(entry.commands(), entry.arrivalMicros());
    }

    private void proposeEntry(Entry entry) {
        submissions.admit(entry.commands(), entry.listener(), entry.arrivalMicros());
    }

    private void refuseEntry(Entry entry) {
        submissions.refuse(entry.commands(), entry.listener(), getRefusal());
    }

    private Outcome getRefusal() {
        State state = readiness.getState();
        return state == State.SERVING || state == State.OVERLOADED ? Outcome.OVERLOADED : Outcome.NO_QUORUM;
    }
}
