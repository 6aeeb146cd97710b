package io.seatlog.core.execution;

import io.seatlog.core.model.ConflictIndex;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.TimestampVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The leading decided nodes of one coordinator on one key. All edge searches on that key share it, so that each node is
 * visited once, instead of once per search that passes it.
 */
final class DecidedPrefix {
    private final long key;
    private final ConflictIndex<Node> index;

    /**
     * Per coordinator, the nodes by their dependency on it. A node drops out once a later one has no higher dependency,
     * so timestamps ascend with the map's keys.
     */
    private final List<NavigableMap<Long, Node>> nodesByDependency = new ArrayList<>();

    /** The nodes whose edge search waits until the prefix reaches a timestamp. */
    private final NavigableMap<Long, List<Node>> waiters = new TreeMap<>();

    private long through;
    private long observedThrough;

    DecidedPrefix(long key, ConflictIndex<Node> index, int replicaCount) {
        this.key = key;
        this.index = index;
        for (int coordinator = 0; coordinator < replicaCount; coordinator++) {
            nodesByDependency.add(new TreeMap<>());
        }
    }

    /** Returns whether the prefix reaches {@code timestamp}. Otherwise {@link #update} resumes {@code source} later. */
    boolean extendOrWait(long timestamp, Node source) {
        if (extendThrough(timestamp)) {
            return true;
        }
        waiters.computeIfAbsent(timestamp, _ -> new ArrayList<>()).add(source);
        return false;
    }

    @Nullable
    Node findLatestNotCovering(InstanceId id) {
        Map.Entry<Long, Node> entry = nodesByDependency.get(id.coordinator()).lowerEntry(id.timestamp());
        return entry == null ? null : entry.getValue();
    }

    /** Must be called when a node that lists this prefix is decided or removed. */
    void update(Queue<Node> resumedNodes) {
        while (!waiters.isEmpty() && extendThrough(waiters.firstKey())) {
            resumedNodes.addAll(waiters.pollFirstEntry().getValue());
        }
        // The nodes of one coordinator on one key execute in timestamp order.
        for (NavigableMap<Long, Node> nodes : nodesByDependency) {
            while (!nodes.isEmpty() && nodes.firstEntry().getValue().isRemoved) {
                nodes.pollFirstEntry();
            }
        }
    }

    boolean isEmpty() {
        return waiters.isEmpty() && nodesByDependency.getFirst().isEmpty();
    }

    private boolean extendThrough(long timestamp) {
        for (Node node = index.findNext(key, through);
                node != null && node.timestamp <= timestamp;
                node = index.findNext(key, through)) {
            if (node.timestamp > observedThrough) {
                observedThrough = node.timestamp;
                node.prefixKeys.add(key);
            }
            TimestampVector deps = node.deps;
            if (deps == null) {
                return false;
            }
            for (int coordinator = 0; coordinator < deps.getSize(); coordinator++) {
                NavigableMap<Long, Node> nodes = nodesByDependency.get(coordinator);
                nodes.tailMap(deps.get(coordinator), false).clear();
                nodes.put(deps.get(coordinator), node);
            }
            through = node.timestamp;
        }
        return true;
    }
}
