package io.seatlog.core.execution;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.core.message.Message;
import io.seatlog.core.model.EpochState;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.IntervalSet;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.ResultSums;
import io.seatlog.core.model.Seal;
import io.seatlog.core.model.TimestampVector;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The snapshot and the logged decisions of one data directory in one epoch. */
public final class StoredHistory {
    /**
     * How far the log of a running replica can end before a peer's snapshot, since it omits announcements for which no command
     * waits. No cluster gets from old copies to a snapshot in this time.
     */
    private static final long MAX_LOG_LAG_MICROS = 2_000_000;

    final @Nullable Snapshot snapshot;
    final List<IntervalSet> decidedByCoordinator;
    final Map<InstanceId, Proposal> proposals = new HashMap<>();
    final NavigableMap<InstanceId, TimestampVector> committedDeps = new TreeMap<>();
    final String name;

    /** False if {@link #snapshot} is the state at the start of the epoch, computed from the logs. Its sums have no history. */
    private final boolean hasOwnSnapshot;

    /** @param name identifies the directory in errors */
    public StoredHistory(String name, int replicaCount, @Nullable Snapshot snapshot, List<Message> records) {
        this(name, replicaCount, snapshot, snapshot != null, records);
    }

    StoredHistory(
            String name, int replicaCount, @Nullable Snapshot snapshot, boolean hasOwnSnapshot, List<Message> records) {
        this.name = name;
        this.hasOwnSnapshot = hasOwnSnapshot;
        this.snapshot = snapshot;
        decidedByCoordinator =
                Stream.generate(IntervalSet::new).limit(replicaCount).toList();
        records.forEach(this::addRecord);
    }

    long getSnapshotWatermark() {
        return snapshot == null ? 0 : snapshot.watermark();
    }

    boolean hasOwnSnapshot() {
        return hasOwnSnapshot;
    }

    EpochState getEpochState() {
        return snapshot == null ? EpochState.FIRST : snapshot.epochState();
    }

    /** Histories fork if a whole cluster runs again from old copies. A merge would then drop or change results. */
    void checkNotForkedFrom(StoredHistory other) {
        boolean hasOtherDecision = committedDeps.entrySet().stream()
                .anyMatch(commit -> other.isDecided(commit.getKey())
                        && !commit.getValue().equals(other.committedDeps.get(commit.getKey())));
        checkSameHistory(!hasOtherDecision, name, other.name);
        checkSumsOf(other, other.getEndMicros());
    }

    /**
     * The sums continue across epochs, so {@code other} may belong to a later one.
     *
     * @param endMicros the end of this epoch in the history of {@code other}, or {@link Long#MAX_VALUE}
     */
    void checkSumsOf(StoredHistory other, long endMicros) {
        checkSameHistory(
                other.snapshot == null || !contradictsSums(other.snapshot.resultSums(), endMicros), name, other.name);
    }

    /**
     * Whether the last commit precedes the snapshot of {@code latest}, which only its sums show to include it. An entry there may
     * stand for other commands of the same checkpoint.
     */
    boolean requiresResultComparison(StoredHistory latest) {
        if (equals(latest) || !latest.hasOwnSnapshot || committedDeps.isEmpty() || isContainedIn(latest)) {
            return false;
        }
        long timestamp = committedDeps.lastKey().timestamp();
        return timestamp <= latest.getSnapshotWatermark()
                && (snapshot == null || timestamp > snapshot.resultSums().through());
    }

    /** @param executedSums from an execution of the logs in {@code sourceName}, which the snapshot here must continue */
    void checkExecutedSums(ResultSums executedSums, String sourceName) {
        if (snapshot != null && hasOwnSnapshot) {
            ResultSums sums = snapshot.resultSums();
            long checkpoint =
                    executedSums.raiseOrigin(sums.origin()).findDifference(sums.raiseOrigin(executedSums.origin()));
            checkSameHistory(checkpoint == ResultSums.NO_CHECKPOINT, sourceName, name);
        }
    }

    private static void checkSameHistory(boolean isSame, String name, String otherName) {
        checkArgument(
                isSame,
                "%s and %s have different histories; back up each alone, and compare the exports",
                name,
                otherName);
    }

    /** The snapshot of {@code latest} replaces this history. Only an overlap of the two can show a fork. */
    void checkOverlapWith(StoredHistory latest) {
        long end = decidedByCoordinator.stream()
                .mapToLong(IntervalSet::getMaximum)
                .reduce(getSnapshotWatermark(), Math::max);
        long maxLagMicros = lacksComparableSums(latest) ? 0 : MAX_LOG_LAG_MICROS;
        checkArgument(
                isContainedIn(latest) || end + maxLagMicros >= latest.getSnapshotWatermark(),
                "%s ends before the snapshot in %s, so nothing shows that the snapshot has its commands. Leave it out; if"
                        + " the cluster has ever run from old copies, also back it up alone, and compare the exports",
                name,
                latest.name);
        // Without sums, only a shared commit after that snapshot shows that the commits here continue it.
        Set<InstanceId> laterIds = getCommitIdsAfterSnapshot(latest);
        checkArgument(
                !lacksComparableSums(latest)
                        || laterIds.isEmpty()
                        || laterIds.stream().anyMatch(latest.committedDeps::containsKey),
                "nothing shows that the commands in %s follow the snapshot in %s, which has no result sums for that time;"
                        + " back up each alone, and compare the exports",
                name,
                latest.name);
    }

    /** Whether all commands precede the snapshot of {@code latest}, and neither sums nor a shared commit show that it has them. */
    boolean requiresStateComparison(StoredHistory latest) {
        return lacksComparableSums(latest)
                && getCommitIdsAfterSnapshot(latest).isEmpty()
                && (!isContainedIn(latest) || hasGapBeforeSnapshot());
    }

    void checkEqualState(StoredHistory latest, List<byte[]> stateParts, List<byte[]> latestStateParts) {
        checkArgument(
                Arrays.deepEquals(stateParts.toArray(), latestStateParts.toArray()),
                "%s ends in another state than the snapshot in %s, which has no result sums for that time, so nothing shows"
                        + " that the snapshot has its commands; back up each alone, and compare the exports",
                name,
                latest.name);
    }

    private boolean isContainedIn(StoredHistory latest) {
        return committedDeps.isEmpty() ? snapshot == null : latest.committedDeps.containsKey(committedDeps.lastKey());
    }

    private long getEndMicros() {
        Seal seal = getEpochState().closingSeal();
        return seal == null ? Long.MAX_VALUE : seal.getEndMicros();
    }

    /** A snapshot from a peer can have commands after the last commit in this log. */
    private boolean hasGapBeforeSnapshot() {
        long after = committedDeps.isEmpty() ? 0 : committedDeps.lastKey().timestamp();
        long through = getSnapshotWatermark() - OfflineExecutor.MAX_UNLOGGED_MICROS;
        return after < through && !hasOnlyNops(new Interval(after, through));
    }

    /** Whether the sums of {@code latest} start after the snapshot here, or cannot be compared with its sums. */
    private boolean lacksComparableSums(StoredHistory latest) {
        if (equals(latest) || latest.snapshot == null) {
            return false;
        }
        ResultSums sums = latest.snapshot.resultSums();
        return sums.entries().getFirst().checkpoint() > getSnapshotWatermark() + Proposal.STALENESS_BOUND_MICROS
                || (snapshot != null
                        && hasOwnSnapshot
                        && snapshot.resultSums().findCommonCheckpoint(sums) == ResultSums.NO_CHECKPOINT);
    }

    private Set<InstanceId> getCommitIdsAfterSnapshot(StoredHistory latest) {
        return committedDeps
                .tailMap(new InstanceId(0, latest.getSnapshotWatermark() + 1))
                .keySet();
    }

    private boolean contradictsSums(ResultSums sums, long endMicros) {
        if (snapshot != null && snapshot.resultSums().findDifference(sums) != ResultSums.NO_CHECKPOINT) {
            return true;
        }
        // Each entry after the first stands for commands, which the other log may have dropped.
        return hasCommitWithoutEntry(sums, endMicros)
                || sums.entries().stream()
                        .skip(1)
                        .filter(entry -> entry.checkpoint() <= endMicros)
                        .anyMatch(entry -> hasOnlyNops(
                                new Interval(entry.checkpoint() - ResultSums.CHECKPOINT_MICROS, entry.checkpoint())));
    }

    private boolean hasCommitWithoutEntry(ResultSums sums, long endMicros) {
        long after = sums.entries().getFirst().checkpoint();
        Set<Long> checkpoints =
                sums.entries().stream().map(ResultSums.Entry::checkpoint).collect(Collectors.toSet());
        return committedDeps
                .subMap(new InstanceId(0, after + 1), new InstanceId(0, sums.through() + 1))
                .keySet()
                .stream()
                .filter(id -> id.timestamp() <= endMicros && !isClosingSeal(id, endMicros))
                .anyMatch(id -> !checkpoints.contains(ResultSums.findCheckpoint(id.timestamp())));
    }

    /** A seal has no results. A truncated log can have its commit without its proposal. */
    private boolean isClosingSeal(InstanceId id, long endMicros) {
        Proposal proposal = proposals.get(id);
        return Seal.computeEndMicros(id.timestamp()) >= endMicros && (proposal == null || proposal.seal() != null);
    }

    private boolean hasOnlyNops(Interval interval) {
        InstanceId nextCommit = committedDeps.ceilingKey(new InstanceId(0, interval.after() + 1));
        return (nextCommit == null || nextCommit.timestamp() > interval.through())
                && decidedByCoordinator.stream().allMatch(decided -> decided.encloses(interval));
    }

    private boolean isDecided(InstanceId id) {
        return decidedByCoordinator.get(id.coordinator()).contains(id.timestamp());
    }

    private void addRecord(Message record) {
        if (record instanceof Message.Payload(Proposal proposal)) {
            InstanceId id = proposal.id();
            proposals.putIfAbsent(id, proposal);
            decidedByCoordinator
                    .get(id.coordinator())
                    .add(new Interval(proposal.previousTimestamp(), id.timestamp() - 1));
        } else if (record instanceof Message.Commit(InstanceId id, TimestampVector deps)) {
            committedDeps.put(id, deps);
            decidedByCoordinator.get(id.coordinator()).add(Interval.createSingleton(id.timestamp()));
        } else if (record instanceof Message.CommitNop(int coordinator, List<Interval> intervals)) {
            intervals.forEach(decidedByCoordinator.get(coordinator)::add);
        }
    }
}
