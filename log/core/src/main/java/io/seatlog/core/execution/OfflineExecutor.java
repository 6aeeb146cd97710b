package io.seatlog.core.execution;

import static com.google.common.base.Preconditions.checkState;

import io.seatlog.applier.CommandApplier;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.IntervalSet;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import java.util.BitSet;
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
    private @Nullable Snapshot latestSnapshot;

    public OfflineExecutor(int replicaCount) {
        decidedByCoordinator =
                Stream.generate(IntervalSet::new).limit(replicaCount).toList();
    }

    /** The log that goes with {@code snapshot} must be added too. */
    public void addSnapshot(Snapshot snapshot) {
        if (latestSnapshot == null || snapshot.watermark() > latestSnapshot.watermark()) {
            latestSnapshot = snapshot;
            decidedByCoordinator.forEach(decided -> decided.add(new Interval(0, snapshot.watermark())));
        }
    }

    /** @throws IllegalStateException if two logs have different decisions for one instance */
    public void addRecord(Message record) {
        if (record instanceof Message.Payload(Proposal proposal)) {
            InstanceId id = proposal.id();
            proposals.putIfAbsent(id, proposal);
            getDecided(id.coordinator()).add(new Interval(proposal.previousTimestamp(), id.timestamp() - 1));
        } else if (record instanceof Message.Commit(InstanceId id, TimestampVector deps)) {
            TimestampVector otherDeps = committedDeps.put(id, deps);
            checkState(
                    otherDeps == null || otherDeps.equals(deps),
                    "the logs have different decisions for instance %s",
                    id);
            getDecided(id.coordinator()).add(Interval.createSingleton(id.timestamp()));
        } else if (record instanceof Message.CommitNop(int coordinator, List<Interval> intervals)) {
            intervals.forEach(getDecided(coordinator)::add);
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

    private IntervalSet getDecided(int coordinator) {
        return decidedByCoordinator.get(coordinator);
    }
}
