package io.seatlog.core.protocol.store;

import static com.google.common.base.Preconditions.checkState;

import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.AcceptNopOk;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.message.Message.Commit;
import io.seatlog.core.message.Message.CommitNop;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.Promise;
import io.seatlog.core.message.Message.Vote;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.runtime.Outbox;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The durable consensus state. It changes only by log records, which apply in the same way when replayed. */
public final class InstanceStore {
    private static final long INSTANCE_OVERHEAD_BYTES = 400;
    /** A restart can lower the decided watermark by this much. */
    public static final long UNUSED_LOGGING_STEP_MICROS = 1_000_000;

    private final List<CoordinatorLog> logs = new ArrayList<>();
    private final Outbox outbox;
    private final Queue<Instance> newlyDecided = new ArrayDeque<>();

    /** Earlier timestamps belong to earlier epochs. Only their state decides them, and never a Nop. */
    private final long epochStartMicros;

    private long truncatedThrough;
    /** The end of the gap that {@link #discardInstances} has left and only a snapshot closes, or 0. */
    private long discardedThrough;

    private long uncachedThrough;
    private long retainedBytes;
    private long inheritedBytes;

    /** The highest timestamp of a committed instance or of its dependencies. */
    private long highestCommittedTimestamp;

    private long untakenCommandBytes;

    public InstanceStore(int replicaCount, Outbox outbox) {
        this(replicaCount, 0, outbox);
    }

    public InstanceStore(int replicaCount, long epochStartMicros, Outbox outbox) {
        this.epochStartMicros = epochStartMicros;
        this.outbox = outbox;
        for (int coordinator = 0; coordinator < replicaCount; coordinator++) {
            logs.add(new CoordinatorLog());
        }
    }

    public CoordinatorLog getLog(int coordinator) {
        return logs.get(coordinator);
    }

    public int getReplicaCount() {
        return logs.size();
    }

    public @Nullable Instance getInstance(InstanceId id) {
        return getLog(id.coordinator()).instances.get(id.timestamp());
    }

    public boolean isDecided(InstanceId id) {
        return id.timestamp() <= discardedThrough
                || getLog(id.coordinator()).decided.contains(id.timestamp());
    }

    public long getDecidedThrough(int coordinator) {
        return getLog(coordinator).decided.getPrefixEnd();
    }

    public long getKnownThrough(int coordinator) {
        return getLog(coordinator).known.getPrefixEnd();
    }

    /** Returns the timestamp through which the instances of all coordinators are decided here. */
    public long getDecidedWatermark() {
        long watermark = Long.MAX_VALUE;
        for (int coordinator = 0; coordinator < logs.size(); coordinator++) {
            watermark = Math.min(watermark, getDecidedThrough(coordinator));
        }
        return watermark;
    }

    /**
     * Whether every instance of this epoch up to {@code through} is decided, apart from those that a snapshot may reflect. A peer's
     * snapshot can reflect instances that are undecided here.
     */
    public boolean isDecidedAfterSnapshot(long through) {
        var interval =
                new Interval(Math.max(truncatedThrough + Proposal.STALENESS_BOUND_MICROS, epochStartMicros), through);
        return interval.isEmpty() || logs.stream().allMatch(log -> log.decided.encloses(interval));
    }

    /** Whether the executor can be given every instance up to {@code through} with its decision, after the epoch's first state. */
    public boolean isCompleteThrough(long through) {
        return isDecidedAfterSnapshot(through) && logs.stream().allMatch(log -> log.known.getPrefixEnd() >= through);
    }

    /**
     * Whether the execution is certain to reach {@code through}, since no committed instance can wait for an undecided one. Unlike
     * {@link #isDecidedAfterSnapshot}, it exempts no instance: the state at an epoch's start reflects none of that epoch.
     */
    public boolean canExecuteThrough(long through) {
        return getDecidedWatermark() >= Math.max(through, highestCommittedTimestamp);
    }

    public long getTruncatedThrough() {
        return truncatedThrough;
    }

    /** Returns the argument of {@link #discardInstances}, or 0 once a snapshot has replaced those instances. */
    public long getDiscardedThrough() {
        return discardedThrough;
    }

    public long getRetainedBytes() {
        return retainedBytes + inheritedBytes;
    }

    /** Counts the instances of earlier epochs that wait for the executor in {@link #getRetainedBytes}. */
    public void setInheritedBytes(long byteCount) {
        inheritedBytes = byteCount;
    }

    /** Returns the next instance that has become decided. */
    public @Nullable Instance pollDecided() {
        return newlyDecided.poll();
    }

    /** Returns the instance of {@code proposal}, which is stored if it is new, or null if it is truncated. */
    public @Nullable Instance storeProposal(Proposal proposal) {
        Instance instance = getInstance(proposal.id());
        if (instance != null || proposal.id().timestamp() <= truncatedThrough) {
            return instance;
        }
        write(new Payload(proposal));
        return getInstance(proposal.id());
    }

    public void commitInstance(Instance instance, TimestampVector deps) {
        if (!deps.equals(instance.committedDeps)) {
            write(new Commit(instance.id, deps));
        }
    }

    public void commitNops(int coordinator, List<Interval> intervals) {
        if (!intervals.stream()
                .map(this::omitDiscarded)
                .filter(interval -> !interval.isEmpty())
                .allMatch(getLog(coordinator).decided::encloses)) {
            logNops(coordinator, intervals);
        }
    }

    /** Includes the unlogged announcements, such as a crashed coordinator's last one, at which a replay would stop. */
    private void logNops(int coordinator, List<Interval> intervals) {
        write(new CommitNop(coordinator, intervals));
        logAnnouncements(coordinator);
    }

    /**
     * Records a coordinator's announcement. Peers repeat it, so it is logged only in long steps: without these, the replay
     * would end at an idle coordinator's last proposal, which the peers may have truncated.
     */
    public void markUnused(int coordinator, Interval announced) {
        Interval interval = omitDiscarded(announced);
        CoordinatorLog log = getLog(coordinator);
        if (interval.through() - Math.max(interval.after(), log.unusedLoggedThrough) >= UNUSED_LOGGING_STEP_MICROS) {
            log.unusedLoggedThrough = interval.through();
            logNops(coordinator, List.of(interval));
        } else if (!log.decided.encloses(interval)) {
            List<Interval> newIntervals = log.decided.listGaps(interval);
            applyNop(log, interval);
            newIntervals.forEach(log.unlogged::add);
        }
    }

    /** Logs the announcements that {@link #markUnused} has not, so that a replay decides all that is decided now. */
    public void logAnnouncements() {
        for (int coordinator = 0; coordinator < logs.size(); coordinator++) {
            logAnnouncements(coordinator);
        }
    }

    /** Logs the announcements of each coordinator that has an unlogged one at or before {@code timestamp}. */
    public void logAnnouncementsThrough(long timestamp) {
        var bounds = new Interval(0, timestamp);
        for (int coordinator = 0; coordinator < logs.size(); coordinator++) {
            if (!getLog(coordinator).unlogged.listIntervals(bounds).isEmpty()) {
                logAnnouncements(coordinator);
            }
        }
    }

    private void logAnnouncements(int coordinator) {
        List<Interval> intervals = getLog(coordinator).unlogged.listIntervals();
        if (!intervals.isEmpty()) {
            write(new CommitNop(coordinator, intervals));
        }
    }

    /** Raises the promise, unless it already includes {@code ballot} up to {@code through}. */
    public void raisePromise(int coordinator, long ballot, long through) {
        CoordinatorLog log = getLog(coordinator);
        if (ballot == Ballots.NOP_ONLY) {
            if (through > log.abstainedThrough) {
                write(new Promise(coordinator, ballot, through));
            }
        } else if (ballot > log.promisedBallot || through > log.promisedThrough) {
            write(new Promise(coordinator, ballot, Math.max(through, log.promisedThrough)));
        }
    }

    /** Applies {@code record} and appends it to the log. */
    public void write(Message record) {
        outbox.appendRecord(record, applyRecord(record));
    }

    /** Applies {@code record}, and returns the highest timestamp that it concerns. */
    public long applyRecord(Message record) {
        return switch (record) {
            case Payload(Proposal proposal) -> applyProposal(proposal);
            case Vote vote -> applyToInstance(vote.id(), true, instance -> instance.vote = vote.deps());
            case AcceptOk ok ->
                applyToInstance(ok.id(), true, instance -> {
                    instance.acceptedBallot = ok.ballot();
                    instance.acceptedDeps = ok.deps();
                });
            case Commit commit -> applyToInstance(commit.id(), false, instance -> applyCommit(instance, commit.deps()));
            case AcceptNopOk ok -> {
                CoordinatorLog log = getLog(ok.coordinator());
                ok.intervals()
                        .forEach(
                                interval -> log.acceptedNopBallots.merge(interval, ok.ballot(), (_, ballot) -> ballot));
                log.dropDecidedNopBallots();
                yield getEnd(ok.intervals());
            }
            case CommitNop commit -> {
                commit.intervals().forEach(interval -> applyLoggedNop(getLog(commit.coordinator()), interval));
                yield getEnd(commit.intervals());
            }
            case Promise promise -> applyPromise(promise);
            default -> throw new IllegalArgumentException("not an instance store record: " + record);
        };
    }

    public static long getEnd(List<Interval> intervals) {
        return intervals.stream().mapToLong(Interval::through).max().orElse(0);
    }

    /**
     * Continues from a durable snapshot. The instances up to {@code watermark} are decided, though perhaps not known
     * here, and conflicts that a vote on them would have to report are dropped: so this replica no longer votes on them.
     */
    public void adoptSnapshot(long watermark) {
        for (CoordinatorLog log : logs) {
            log.abstainedThrough = Math.max(log.abstainedThrough, watermark);
        }
        truncate(Math.max(watermark - Proposal.STALENESS_BOUND_MICROS, epochStartMicros));
    }

    /** Continues from a saved checkpoint, with the {@link #getDiscardedThrough} of its time. */
    public void adoptCheckpoint(long watermark, long savedDiscardedThrough) {
        adoptSnapshot(watermark);
        if (savedDiscardedThrough > truncatedThrough) {
            discardInstances(savedDiscardedThrough);
        }
    }

    /**
     * Like {@link #adoptSnapshot} at the staleness bound above {@code through}, but without its state: the decided watermark stops
     * until a real snapshot covers the gap. More than f peers must have executed and truncated through {@code through}.
     */
    public void discardInstances(long through) {
        var gap = new Interval(getDecidedWatermark(), through);
        checkState(
                !gap.isEmpty() && through > truncatedThrough,
                "the instances through %s are decided or dropped",
                through);
        dropInstances(through);
        discardedThrough = through;
        for (CoordinatorLog log : logs) {
            log.abstainedThrough = Math.max(log.abstainedThrough, through + Proposal.STALENESS_BOUND_MICROS);
            log.decided.remove(gap);
            log.known.remove(gap);
            log.unlogged.remove(gap);
            log.acceptedNopBallots.remove(gap);
        }
    }

    private Interval omitDiscarded(Interval interval) {
        return interval.intersect(discardedThrough, Long.MAX_VALUE);
    }

    /** Frees the decoded and indexed keys up to {@code through}, which every undecided instance must cover. */
    public void dropCachedKeys(long through) {
        for (CoordinatorLog log : logs) {
            for (Instance instance : log.instances.listEntries(uncachedThrough, through)) {
                instance.cachedKeys = null;
                log.conflicts.remove(instance);
            }
        }
        uncachedThrough = Math.max(uncachedThrough, through);
    }

    /** Drops all state up to {@code through}, which must be the staleness bound or more below the executed watermark. */
    public void truncate(long through) {
        if (through < truncatedThrough || (through == truncatedThrough && discardedThrough == 0)) {
            return;
        }

        dropInstances(through);
        discardedThrough = 0;
        for (CoordinatorLog log : logs) {
            log.decided.add(new Interval(0, through));
            log.known.add(new Interval(0, through));
        }
    }

    private void dropInstances(long through) {
        dropCachedKeys(through);
        truncatedThrough = through;
        for (CoordinatorLog log : logs) {
            for (Instance instance : log.instances.listEntries(0, through)) {
                retainedBytes -= getByteCount(instance.proposal);
            }
            log.instances.removeEntries(0, through);
        }
    }

    /** Returns the bytes of the commands that were stored since the last call. */
    public long takeStoredCommandBytes() {
        long byteCount = untakenCommandBytes;
        untakenCommandBytes = 0;
        return byteCount;
    }

    /** Returns the lowest timestamp of a retained instance, or Long.MAX_VALUE. */
    public long findOldestTimestamp() {
        return logs.stream()
                .map(log -> log.instances.getFirst())
                .filter(Objects::nonNull)
                .mapToLong(instance -> instance.timestamp)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private long applyProposal(Proposal proposal) {
        long timestamp = proposal.id().timestamp();
        if (timestamp > truncatedThrough && getInstance(proposal.id()) == null) {
            CoordinatorLog log = getLog(proposal.id().coordinator());
            var instance = new Instance(proposal);
            instance.isNop = log.decided.contains(timestamp);
            log.instances.add(instance);
            if (timestamp > uncachedThrough) {
                log.conflicts.add(instance);
            }

            log.known.add(Interval.createSingleton(timestamp));
            applyLoggedNop(log, new Interval(proposal.previousTimestamp(), timestamp - 1));
            retainedBytes += getByteCount(proposal);
            untakenCommandBytes += proposal.batch().getByteCount();
            log.storedInstanceCount++;
            log.storedCommandCount += proposal.batch().commandCount();
        }
        return timestamp;
    }

    private long applyToInstance(InstanceId id, boolean isVote, Consumer<Instance> change) {
        if (id.timestamp() > truncatedThrough) {
            change.accept(Objects.requireNonNull(getInstance(id), "log record precedes its proposal"));
        }
        if (isVote) {
            CoordinatorLog log = getLog(id.coordinator());
            log.lastVotedTimestamp = Math.max(log.lastVotedTimestamp, id.timestamp());
        }
        return id.timestamp();
    }

    private void applyCommit(Instance instance, TimestampVector deps) {
        checkState(!instance.isDecided(), "instance %s is decided, but now commits with %s", instance.id, deps);
        instance.committedDeps = deps;
        highestCommittedTimestamp =
                Math.max(highestCommittedTimestamp, Math.max(instance.timestamp, deps.getMaximum()));
        getLog(instance.id.coordinator()).decided.add(Interval.createSingleton(instance.timestamp));
        newlyDecided.add(instance);
    }

    private void applyLoggedNop(CoordinatorLog log, Interval interval) {
        applyNop(log, interval);
        log.unlogged.remove(interval);
    }

    private void applyNop(CoordinatorLog log, Interval timestamps) {
        Interval interval = omitDiscarded(timestamps).intersect(epochStartMicros, Long.MAX_VALUE);
        if (interval.isEmpty()) {
            return;
        }
        for (Instance instance = log.instances.getHigher(interval.after());
                instance != null && instance.timestamp <= interval.through();
                instance = log.instances.getHigher(instance.timestamp)) {
            checkState(instance.committedDeps == null, "instance %s is committed, but now becomes Nop", instance.id);
            if (!instance.isNop) {
                instance.isNop = true;
                newlyDecided.add(instance);
            }
        }
        log.decided.add(interval);
        log.known.add(interval);
    }

    private long applyPromise(Promise promise) {
        CoordinatorLog log = getLog(promise.coordinator());
        if (promise.ballot() == Ballots.NOP_ONLY) {
            log.abstainedThrough = Math.max(log.abstainedThrough, promise.through());
        } else {
            log.promisedBallot = Math.max(log.promisedBallot, promise.ballot());
            log.promisedThrough = Math.max(log.promisedThrough, promise.through());
        }
        return promise.through();
    }

    /** Returns what {@code proposal} adds to {@link #getRetainedBytes}. */
    public static long getByteCount(Proposal proposal) {
        return INSTANCE_OVERHEAD_BYTES + proposal.batch().getByteCount();
    }
}
