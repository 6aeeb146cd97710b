package io.seatlog.core.execution;

import com.google.common.primitives.Longs;
import io.seatlog.applier.CommandApplier;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.IntervalSet;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Executes each command whose predecessors the logs of stopped replicas determine, and so with the cluster's result.
 *
 * <p>A replica executes a command only once its log does that, so this includes all that those replicas acknowledged.
 */
public final class OfflineExecutor {
    /** The build d081118 logged announcements in steps of this length. */
    private static final long MAX_UNLOGGED_MICROS = 1_000_000;

    private final List<IntervalSet> decidedByCoordinator;
    private final NavigableMap<InstanceId, Proposal> proposals = new TreeMap<>();
    private final NavigableMap<InstanceId, TimestampVector> committedDeps = new TreeMap<>();
    private final @Nullable Snapshot latestSnapshot;

    /** @throws IllegalArgumentException if {@code histories} have forked, or one is too old to tell */
    public OfflineExecutor(List<StoredHistory> histories) {
        StoredHistory latest =
                Collections.max(histories, Comparator.comparingLong(StoredHistory::getSnapshotWatermark));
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
    }

    /** Earlier releases executed on announcements that they did not log. Only a successor shows that a gap has an instance. */
    private TimestampVector findKnownThrough() {
        long end = 0;
        Set<InstanceId> previousIds = new HashSet<>();
        for (Proposal proposal : proposals.values()) {
            previousIds.add(new InstanceId(proposal.id().coordinator(), proposal.previousTimestamp()));
            TimestampVector deps = committedDeps.get(proposal.id());
            if (deps != null && proposal.batch().isFromEarlierRelease()) {
                end = Longs.max(end, proposal.id().timestamp(), deps.getMaximum());
            }
        }
        long assumedThrough = end;
        // Release 0.3.0 has no sums, and logged no announcements at all.
        long maxGapMicros =
                latestSnapshot != null && latestSnapshot.resultSums().entries().size() > 1 ? MAX_UNLOGGED_MICROS : end;
        return TimestampVector.create(decidedByCoordinator.size(), coordinator -> {
            var known = new IntervalSet();
            decidedByCoordinator.get(coordinator).listIntervals().forEach(known::add);
            proposals.keySet().stream()
                    .filter(id -> id.coordinator() == coordinator)
                    .forEach(id -> known.add(Interval.createSingleton(id.timestamp())));
            known.listGaps(new Interval(0, Long.MAX_VALUE)).stream()
                    .filter(gap -> !previousIds.contains(new InstanceId(coordinator, gap.through())))
                    .forEach(gap -> known.add(gap.intersect(0, Math.min(assumedThrough, gap.after() + maxGapMicros))));
            return known.getPrefixEnd();
        });
    }

    /** Returns the timestamp through which the new {@code applier} then has every command. */
    public long executeInstances(CommandApplier applier) {
        long snapshotWatermark = latestSnapshot == null ? 0 : latestSnapshot.watermark();
        if (latestSnapshot != null) {
            applier.restoreSnapshot(latestSnapshot.applierParts());
        }
        var graph = new DependencyGraph(decidedByCoordinator.size(), snapshotWatermark);
        TimestampVector knownThrough = findKnownThrough();
        List<Node> nodes = new ArrayList<>();
        proposals.tailMap(new InstanceId(0, snapshotWatermark + 1)).forEach((id, proposal) -> {
            TimestampVector deps = committedDeps.get(id);
            boolean isNop =
                    deps == null && decidedByCoordinator.get(id.coordinator()).contains(id.timestamp());
            if (knownThrough.covers(id) && !isNop) {
                nodes.add(graph.addProposal(proposal));
                if (deps != null) {
                    graph.commitInstance(id, deps);
                }
            }
        });
        graph.advanceKnown(knownThrough);
        graph.executeReadyNodes(node -> applyCommands(applier, node, _ -> true));
        // In a long log, the graph defers instances that a running replica has executed past an undecided one.
        nodes.stream().filter(node -> !node.isRemoved && node.deps != null).forEach(graph::activateNode);
        graph.executeReadyNodes(node -> applyCommands(applier, node, _ -> true));
        nodes.removeIf(node -> node.isRemoved);
        var blockedKeys = new BlockedKeys(graph, nodes);
        nodes.forEach(node -> applyCommands(applier, node, blockedKeys.selectIndependentCommands(node)::get));
        long watermark = decidedByCoordinator.stream()
                .mapToLong(IntervalSet::getPrefixEnd)
                .min()
                .orElseThrow();
        applier.expireResults(watermark);
        return watermark;
    }

    private void applyCommands(CommandApplier applier, Node node, IntPredicate isSelected) {
        var selection = new BitSet();
        IntStream.range(0, node.proposal.batch().commandCount())
                .filter(isSelected)
                .forEach(selection::set);
        if (latestSnapshot != null) {
            selection.andNot(latestSnapshot.executedCommands().getOrDefault(node.id, new BitSet()));
        }
        applier.applyBatch(node.proposal.batch(), node.timestamp, selection);
    }
}
