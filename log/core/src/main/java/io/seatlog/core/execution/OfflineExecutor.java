package io.seatlog.core.execution;

import static com.google.common.base.Preconditions.checkState;

import io.seatlog.applier.CommandApplier;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.IntervalSet;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Executes every instance that the logs of stopped replicas show as committed, without waiting for the others.
 *
 * <p>A replica executes a command only once it has logged the commits of that command and of its predecessors, so what it
 * has acknowledged gets the same result here. Any further command may lack a predecessor.
 */
public final class OfflineExecutor {
    private final List<IntervalSet> decidedByCoordinator;
    private final Map<InstanceId, Proposal> proposals = new HashMap<>();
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

    /** Returns the timestamp through which the new {@code applier} then has every command. */
    public long executeInstances(CommandApplier applier) {
        long snapshotWatermark = latestSnapshot == null ? 0 : latestSnapshot.watermark();
        Map<InstanceId, BitSet> executedCommands =
                latestSnapshot == null ? Map.of() : latestSnapshot.executedCommands();
        if (latestSnapshot != null) {
            applier.restoreSnapshot(latestSnapshot.applierParts());
        }
        var graph = new DependencyGraph(decidedByCoordinator.size(), snapshotWatermark);
        committedDeps.tailMap(new InstanceId(0, snapshotWatermark + 1)).forEach((id, deps) -> {
            graph.addProposal(Objects.requireNonNull(proposals.get(id), "a commit lacks its proposal"));
            graph.commitInstance(id, deps);
        });
        graph.advanceKnown(TimestampVector.create(decidedByCoordinator.size(), _ -> Long.MAX_VALUE));
        graph.executeReadyNodes(node -> {
            var selection = new BitSet();
            selection.set(0, node.proposal.batch().commandCount());
            selection.andNot(executedCommands.getOrDefault(node.id, new BitSet()));
            applier.applyBatch(node.proposal.batch(), node.timestamp, selection);
        });
        checkState(graph.getNodeCount() == 0, "%s committed instances have not executed", graph.getNodeCount());
        long watermark = decidedByCoordinator.stream()
                .mapToLong(IntervalSet::getPrefixEnd)
                .min()
                .orElseThrow();
        applier.expireResults(watermark);
        return watermark;
    }
}
