package io.seatlog.core.execution;

import com.google.common.primitives.Longs;
import io.seatlog.applier.CommandApplier;
import io.seatlog.applier.OrderedBatch;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.command.Command;
import io.seatlog.command.UndeterminedCommand;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.IntervalSet;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.ResultSums;
import io.seatlog.core.model.TimestampVector;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Executes each command whose predecessors the logs of stopped replicas determine, and so with the cluster's result.
 *
 * <p>A replica executes a command only once its log does that, so this includes all that those replicas acknowledged.
 * Releases before 0.4.0 also executed on announcements that they had not logged yet; see {@link #listUndeterminedCommands}.
 */
public final class OfflineExecutor {
    /** Release 0.3.0 and the build d081118 logged announcements in steps of this length. */
    static final long MAX_UNLOGGED_MICROS = 1_000_000;

    /**
     * @param indexesByInstance the commands to execute, in execution order
     * @param watermark every instance through this timestamp is selected whole
     */
    private record Selection(Map<InstanceId, BitSet> indexesByInstance, long watermark) {}

    private final List<IntervalSet> decidedByCoordinator;
    private final NavigableMap<InstanceId, Proposal> proposals = new TreeMap<>();
    private final NavigableMap<InstanceId, TimestampVector> committedDeps = new TreeMap<>();
    private final List<StoredHistory> histories;
    private final StoredHistory latest;
    private final @Nullable Snapshot latestSnapshot;

    /** The commands whose results the logs determine. */
    private final Selection determined;

    /**
     * The same if each gap that an earlier release can have left unlogged is unused. That holds if a majority of the
     * replicas have an intact log here, but old copies can have the same records as intact logs.
     */
    private final Selection assumed;

    private final ResultAccumulator accumulator = new ResultAccumulator();

    /** @throws IllegalArgumentException if {@code histories} have forked, or one is too old to tell */
    public OfflineExecutor(List<StoredHistory> histories) {
        this.histories = histories;
        latest = Collections.max(
                histories,
                Comparator.comparingLong(StoredHistory::getSnapshotWatermark)
                        .thenComparing(StoredHistory::hasOwnSnapshot));
        latestSnapshot = latest.snapshot;

        decidedByCoordinator = Stream.generate(IntervalSet::new)
                .limit(latest.decidedByCoordinator.size())
                .toList();
        decidedByCoordinator.forEach(decided -> decided.add(new Interval(0, latest.getSnapshotWatermark())));
        for (StoredHistory history : histories) {
            histories.stream().filter(other -> !other.equals(history)).forEach(history::checkNotForkedFrom);
            history.checkOverlapWith(latest);
            proposals.putAll(history.proposals);
            committedDeps.putAll(history.committedDeps);
            for (int coordinator = 0; coordinator < decidedByCoordinator.size(); coordinator++) {
                history.decidedByCoordinator
                        .get(coordinator)
                        .listIntervals()
                        .forEach(decidedByCoordinator.get(coordinator)::add);
            }
        }
        TimestampVector determinedThrough = findKnownThrough(0);
        TimestampVector assumedThrough = findKnownThrough(findEarlierReleaseEnd());
        determined = selectCommands(determinedThrough);
        assumed = assumedThrough.equals(determinedThrough) ? determined : selectCommands(assumedThrough);
    }

    /** Returns the commands that {@link #executeInstances} executes only with {@code assumesIdlePeers}, by timestamp. */
    public List<UndeterminedCommand> listUndeterminedCommands() {
        List<UndeterminedCommand> commands = new ArrayList<>();
        var reader = new BatchReader();
        new TreeMap<>(assumed.indexesByInstance).forEach((id, assumedIndexes) -> {
            var indexes = (BitSet) assumedIndexes.clone();
            indexes.andNot(determined.indexesByInstance.getOrDefault(id, new BitSet()));
            reader.load(getBatch(id));
            indexes.stream().forEach(index -> {
                Command command = reader.moveTo(index);
                commands.add(new UndeterminedCommand(
                        Instant.ofEpochMilli(id.timestamp() / 1000),
                        new UUID(command.getRequestIdHigh(), command.getRequestIdLow()),
                        IntStream.range(0, command.getKeyCount())
                                .mapToObj(command::getKey)
                                .toList()));
            });
        });
        return commands;
    }

    /**
     * Returns the timestamp through which the new {@code applier} then has every command.
     *
     * @param assumesIdlePeers whether to execute the undetermined commands too, which can give them other results than the cluster did
     * @throws IllegalArgumentException if only the states of the histories can show a fork, and they differ
     */
    public long executeInstances(CommandApplier applier, boolean assumesIdlePeers) {
        if (latestSnapshot != null) {
            checkStates(applier, latestSnapshot);
            applier.restoreSnapshot(latestSnapshot.applierParts());
            accumulator.restoreSnapshot(latestSnapshot);
        }
        (assumesIdlePeers ? assumed : determined)
                .indexesByInstance.forEach((id, selection) -> applier.applyBatches(
                        List.of(new OrderedBatch(getBatch(id), id.timestamp(), selection)),
                        false,
                        (_, _, resultSum) -> accumulator.addSum(id.timestamp(), resultSum)));
        // A decided instance can wait for a later, undecided one.
        long watermark = decidedByCoordinator.stream()
                .mapToLong(IntervalSet::getPrefixEnd)
                .reduce(determined.watermark, Math::min);
        applier.expireResults(watermark);
        accumulator.advanceWatermark(watermark);
        return watermark;
    }

    /** Returns the sums after {@link #executeInstances}. */
    ResultSums getResultSums() {
        return accumulator.getSums();
    }

    /** Overwrites the state of the new {@code applier}. Refusing these histories instead would refuse an idle cluster. */
    private void checkStates(CommandApplier applier, Snapshot snapshot) {
        List<byte[]> initialParts = applier.captureSnapshot();
        for (StoredHistory history : histories) {
            if (history.requiresStateComparison(latest)) {
                applier.restoreSnapshot(initialParts);
                new OfflineExecutor(List.of(history)).executeInstances(applier, true);
                List<byte[]> stateParts = applier.captureStateMachineParts();
                applier.restoreSnapshot(snapshot.applierParts());
                history.checkEqualState(latest, stateParts, applier.captureStateMachineParts());
            } else if (history.requiresResultComparison(latest)) {
                applier.restoreSnapshot(initialParts);
                var executor = new OfflineExecutor(List.of(history));
                executor.executeInstances(applier, false);
                latest.checkExecutedSums(executor.getResultSums(), history.name);
            }
        }
    }

    /** Returns the latest timestamp for which a committed instance of an earlier release waits, or 0. */
    private long findEarlierReleaseEnd() {
        long end = 0;
        for (Proposal proposal : proposals.values()) {
            TimestampVector deps = committedDeps.get(proposal.id());
            if (deps != null && proposal.batch().isFromEarlierRelease()) {
                end = Longs.max(end, proposal.id().timestamp(), deps.getMaximum());
            }
        }
        return end;
    }

    /** Takes the start of each gap as unused, as far as it can have been announced and up to {@code unusedThrough}. */
    private TimestampVector findKnownThrough(long unusedThrough) {
        Set<InstanceId> previousIds = new HashSet<>();
        for (Proposal proposal : proposals.values()) {
            previousIds.add(new InstanceId(proposal.id().coordinator(), proposal.previousTimestamp()));
        }
        return TimestampVector.create(decidedByCoordinator.size(), coordinator -> {
            var known = new IntervalSet();
            decidedByCoordinator.get(coordinator).listIntervals().forEach(known::add);
            proposals.keySet().stream()
                    .filter(id -> id.coordinator() == coordinator)
                    .forEach(id -> known.add(Interval.createSingleton(id.timestamp())));
            for (Interval gap : known.listGaps(new Interval(0, Long.MAX_VALUE))) {
                boolean endsWithInstance = previousIds.contains(new InstanceId(coordinator, gap.through()));
                long through = endsWithInstance ? gap.through() - 1 : gap.through();
                known.add(new Interval(
                        gap.after(), Longs.min(through, unusedThrough, gap.after() + MAX_UNLOGGED_MICROS)));
            }
            return known.getPrefixEnd();
        });
    }

    private Selection selectCommands(TimestampVector knownThrough) {
        long snapshotWatermark = latestSnapshot == null ? 0 : latestSnapshot.watermark();
        var graph = new DependencyGraph(decidedByCoordinator.size(), snapshotWatermark);
        var fence = new Fence(
                decidedByCoordinator.size(),
                snapshotWatermark,
                latest.getEpochState().closingSeal());
        List<Node> nodes = new ArrayList<>();
        proposals.tailMap(new InstanceId(0, snapshotWatermark + 1)).forEach((id, proposal) -> {
            TimestampVector deps = committedDeps.get(id);
            boolean isNop =
                    deps == null && decidedByCoordinator.get(id.coordinator()).contains(id.timestamp());
            if (knownThrough.covers(id) && !isNop) {
                nodes.add(graph.addProposal(proposal));
                if (proposal.seal() != null) {
                    fence.addSeal(id, proposal.seal());
                }
                if (deps != null) {
                    graph.commitInstance(id, deps);
                    fence.decideInstance(id, true);
                }
            }
        });
        Map<InstanceId, BitSet> selections = new LinkedHashMap<>();
        Consumer<Node> selectAll = node -> selections.put(node.id, createSelection(node, _ -> true));
        fence.advanceKnown(knownThrough);
        graph.advanceKnown(fence.getKnownThrough());
        graph.executeReadyNodes(selectAll);
        // In a long log, the graph defers instances that a running replica has executed past an undecided one.
        nodes.stream().filter(node -> !node.isRemoved && node.deps != null).forEach(graph::activateNode);
        graph.executeReadyNodes(selectAll);
        nodes.removeIf(node -> node.isRemoved);
        var blockedKeys = new BlockedKeys(graph, nodes);
        nodes.forEach(node ->
                selections.put(node.id, createSelection(node, blockedKeys.selectIndependentCommands(node)::get)));
        selections.keySet().removeIf(id -> id.timestamp() > fence.getEndMicros());
        return new Selection(selections, Math.min(graph.getWatermark(), fence.getEndMicros()));
    }

    private BitSet createSelection(Node node, IntPredicate isSelected) {
        var selection = new BitSet();
        IntStream.range(0, node.proposal.batch().commandCount())
                .filter(isSelected)
                .forEach(selection::set);
        if (latestSnapshot != null) {
            selection.andNot(latestSnapshot.executedCommands().getOrDefault(node.id, new BitSet()));
        }
        return selection;
    }

    private Batch getBatch(InstanceId id) {
        return Objects.requireNonNull(proposals.get(id)).batch();
    }
}
