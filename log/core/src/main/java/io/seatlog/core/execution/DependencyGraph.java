package io.seatlog.core.execution;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.command.Command;
import io.seatlog.core.model.ConflictIndex;
import io.seatlog.core.model.ConflictKeys;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Timeline;
import io.seatlog.core.model.TimestampVector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The unexecuted instances and their edges. Emits strongly connected components in dependency order, each sorted by
 * instance ID. The edges depend only on decided values, so conflicting instances have one order on all replicas.
 *
 * <p>A wide instance, which covers all earlier ones, probably conflicts with one of them. Its edges are searched
 * only once it is the earliest node or another node needs it. By then it usually has none, and no key is ever indexed.
 * The same goes for every instance while many large batches or a backlog are pending, since one search would index all their keys.
 */
final class DependencyGraph {
    private static final int MANY_COMMANDS = 10_000;
    private static final int LARGE_BATCH_COMMANDS = 16;

    /** The index takes about 40 bytes per key, which the instance store counts as 1 to 3. */
    private static final int MAX_SPECULATIVE_KEYS = 400_000;

    /** The rest of the bound is for edges to later instances, each of which spans at most the staleness bound. */
    private static final long MAX_LEAD_MICROS = Command.MAX_REORDERING_MICROS / 3;

    private final List<Timeline<Node>> timelines = new ArrayList<>();
    private final List<ConflictIndex<Node>> indexes = new ArrayList<>();

    /** Per coordinator, the nodes that may not cover every earlier instance. Only they can have an edge from one. */
    private final List<Timeline<Node>> narrowNodes = new ArrayList<>();

    private final List<Long2ObjectHashMap<DecidedPrefix>> prefixes = new ArrayList<>();

    /** Per coordinator, the nodes that wait until its proposals are known through a timestamp. */
    private final List<NavigableMap<Long, List<Node>>> knownWaiters = new ArrayList<>();

    private final Map<InstanceId, EdgeSearch> pausedSearches = new HashMap<>();
    private final Queue<Node> nodesToSearch = new ArrayDeque<>();
    private final Queue<Component<Node>> componentsToResume = new ArrayDeque<>();
    private final long[] countedThrough;
    private final BatchReader reader = new BatchReader();
    private TimestampVector knownThrough;
    private int largestComponentSize;
    private int nodeCount;
    private long commandCount;

    /** Covers the nodes up to {@link #countedThrough} of their coordinator. */
    private long keyCount;

    DependencyGraph(int replicaCount, long watermark) {
        knownThrough = TimestampVector.create(replicaCount, _ -> watermark);
        countedThrough = new long[replicaCount];
        for (int coordinator = 0; coordinator < replicaCount; coordinator++) {
            timelines.add(new Timeline<>());
            indexes.add(new ConflictIndex<>());
            narrowNodes.add(new Timeline<>());
            prefixes.add(new Long2ObjectHashMap<>());
            knownWaiters.add(new TreeMap<>());
        }
    }

    Node addProposal(Proposal proposal) {
        var node = new Node(proposal);
        nodeCount++;
        commandCount += proposal.batch().commandCount();
        getTimeline(node.id.coordinator()).add(node);
        indexes.get(node.id.coordinator()).add(node);
        narrowNodes.get(node.id.coordinator()).add(node);
        return node;
    }

    /** Returns the node, or null if the instance is not in the graph. */
    @Nullable
    Node commitInstance(InstanceId id, TimestampVector deps) {
        Node node = getTimeline(id.coordinator()).get(id.timestamp());
        if (node != null) {
            node.deps = deps;
            updatePrefixes(node);
            if (node.isWide()) {
                narrowNodes.get(id.coordinator()).remove(node);
            } else if (commandCount < Math.max(MANY_COMMANDS, (long) LARGE_BATCH_COMMANDS * nodeCount)) {
                activateNode(node);
                node.isSpeculative = true;
            }
        }
        return node;
    }

    void discardInstance(InstanceId id) {
        Node node = getTimeline(id.coordinator()).get(id.timestamp());
        if (node != null) {
            removeNode(node);
        }
    }

    void advanceKnown(TimestampVector through) {
        knownThrough = knownThrough.union(through);
        for (int coordinator = 0; coordinator < timelines.size(); coordinator++) {
            var waiters = knownWaiters.get(coordinator);
            while (!waiters.isEmpty() && waiters.firstKey() <= knownThrough.get(coordinator)) {
                nodesToSearch.addAll(waiters.pollFirstEntry().getValue());
            }
        }
    }

    /** Passes each instance that can execute to {@code execute}, in a valid order, and removes it. */
    void executeReadyNodes(Consumer<Node> execute) {
        while (true) {
            if (!nodesToSearch.isEmpty()) {
                searchEdges(nodesToSearch.remove());
            } else if (!componentsToResume.isEmpty()) {
                resumeComponent(componentsToResume.remove().findRepresentative(), execute);
            } else {
                Node earliest = findEarliestNode();
                if (earliest == null || earliest.isActive || !areTargetsDecided(earliest)) {
                    return;
                }
                activateNode(earliest);
            }
        }
    }

    /** Returns the timestamp through which every instance has been removed. */
    long getWatermark() {
        Node earliest = findEarliestNode();
        long watermark = earliest == null ? Long.MAX_VALUE : earliest.timestamp - 1;
        for (int coordinator = 0; coordinator < timelines.size(); coordinator++) {
            watermark = Math.min(watermark, knownThrough.get(coordinator));
        }
        return watermark;
    }

    /** Whether every instance that can precede the committed {@code node} is known: the earlier and the covered ones. */
    boolean hasAllPredecessors(Node node) {
        TimestampVector deps = Objects.requireNonNull(node.deps);
        for (int coordinator = 0; coordinator < timelines.size(); coordinator++) {
            if (knownThrough.get(coordinator) < Math.max(node.timestamp, deps.get(coordinator))) {
                return false;
            }
        }
        return true;
    }

    /** Whether {@code node} is too far ahead of the earliest node to execute before it, unless an edge leads to it. */
    boolean isFarAhead(Node node) {
        Node earliest = findEarliestNode();
        return earliest != null && node.timestamp - earliest.timestamp > MAX_LEAD_MICROS;
    }

    /** Returns the latest timestamp of {@code coordinator} that can precede the committed {@code node}. */
    long findPredecessorBound(Node node, int coordinator) {
        return coordinator == node.id.coordinator()
                ? node.timestamp - 1
                : Math.max(
                        node.timestamp,
                        node.findEdgeBound(coordinator, getTimeline(coordinator), Objects.requireNonNull(node.deps)));
    }

    TimestampVector getKnownThrough() {
        return knownThrough;
    }

    Timeline<Node> getTimeline(int coordinator) {
        return timelines.get(coordinator);
    }

    int getNodeCount() {
        return nodeCount;
    }

    long countIndexedKeys() {
        return indexes.stream().mapToLong(ConflictIndex::getKeyCount).sum();
    }

    int getLargestComponentSize() {
        return largestComponentSize;
    }

    private @Nullable Node findEarliestNode() {
        Node earliest = null;
        for (Timeline<Node> timeline : timelines) {
            Node first = timeline.getFirst();
            if (first != null && (earliest == null || earliest.id.isAfter(first.id))) {
                earliest = first;
            }
        }
        return earliest;
    }

    /** Whether the node is committed, and so is the last possible target of each coordinator. */
    private boolean areTargetsDecided(Node node) {
        TimestampVector deps = node.deps;
        for (int coordinator = 0; deps != null && coordinator < timelines.size(); coordinator++) {
            Node target = findLastCandidate(node, coordinator, deps);
            if (knownThrough.get(coordinator) < deps.get(coordinator) || (target != null && target.deps == null)) {
                return false;
            }
        }
        return deps != null;
    }

    /** Returns the coordinator's latest node to which {@code node} has an edge if they conflict and it is not Nop. */
    private @Nullable Node findLastCandidate(Node node, int coordinator, TimestampVector deps) {
        long bound = node.findEdgeBound(coordinator, getTimeline(coordinator), deps);
        Node later = narrowNodes.get(coordinator).getFloor(bound);
        return later != null && later.id.isAfter(node.id)
                ? later
                : getTimeline(coordinator).getFloor(Math.min(bound, node.getLastEarlierTimestamp(coordinator)));
    }

    /** Has the edges of a committed node searched without delay. */
    void activateNode(Node node) {
        node.isSpeculative = false;
        if (!node.isActive) {
            node.isActive = true;
            nodesToSearch.add(node);
        }
    }

    private void updatePrefixes(Node node) {
        var prefixesByKey = prefixes.get(node.id.coordinator());
        for (long key : node.prefixKeys) {
            DecidedPrefix prefix = prefixesByKey.get(key);
            if (prefix != null) {
                prefix.update(nodesToSearch);
                if (prefix.isEmpty()) {
                    prefixesByKey.remove(key);
                }
            }
        }
    }

    private void searchEdges(Node node) {
        EdgeSearch pausedSearch = pausedSearches.remove(node.id);
        EdgeSearch search = pausedSearch != null ? pausedSearch : startEdgeSearch(node);
        if (search == null) {
            return;
        }
        if (!search.resume(indexes, prefixes)) {
            pausedSearches.put(node.id, search);
            return;
        }
        node.component.edges.addAll(search.getTargets());
        node.component.hasEdges = true;
        componentsToResume.add(node.component);
    }

    private long countKeys() {
        for (int coordinator = 0; coordinator < countedThrough.length; coordinator++) {
            for (Node node : getTimeline(coordinator).listEntries(countedThrough[coordinator], Long.MAX_VALUE)) {
                Batch batch = node.proposal.batch();
                node.keyCount = reader.load(batch).getTotalKeyCount() + batch.commandCount();
                keyCount += node.keyCount;
                countedThrough[coordinator] = node.timestamp;
            }
        }
        return keyCount;
    }

    /** Returns null if the node has to wait for a proposal that it covers, or until it is needed. */
    private @Nullable EdgeSearch startEdgeSearch(Node node) {
        if (node.isSpeculative && (isFarAhead(node) || countKeys() > MAX_SPECULATIVE_KEYS)) {
            node.isActive = false;
            return null;
        }
        TimestampVector deps = Objects.requireNonNull(node.deps);
        for (int coordinator = 0; coordinator < timelines.size(); coordinator++) {
            if (knownThrough.get(coordinator) < deps.get(coordinator)) {
                knownWaiters
                        .get(coordinator)
                        .computeIfAbsent(deps.get(coordinator), _ -> new ArrayList<>())
                        .add(node);
                return null;
            }
        }
        long[] bounds = new long[timelines.size()];
        boolean hasCandidates = false;
        for (int coordinator = 0; coordinator < bounds.length; coordinator++) {
            Node last = findLastCandidate(node, coordinator, deps);
            if (last != null) {
                indexes.get(coordinator).indexEntries(0, last.timestamp);
                bounds[coordinator] = last.timestamp;
                hasCandidates = true;
            }
        }
        long[] keys = hasCandidates ? ConflictKeys.listKeys(reader.load(node.proposal.batch())) : new long[0];
        return new EdgeSearch(node, keys, bounds);
    }

    private void resumeComponent(Component<Node> component, Consumer<Node> execute) {
        if (component.isRemoved || !component.hasEdges || component.isBlocked()) {
            return;
        }
        while (!component.edges.isEmpty()) {
            Node target = component.edges.removeLast();
            Component<Node> targetComponent = target.component.findRepresentative();
            if (!target.isRemoved && targetComponent != component) {
                activateNode(target);
                Component<Node> merged = component.waitOrMerge(targetComponent);
                if (merged == null) {
                    return;
                }
                component = merged;
            }
        }
        largestComponentSize = Math.max(largestComponentSize, component.members.size());
        component.members.sort(Comparator.comparing(member -> member.id));
        for (Node member : component.members) {
            removeNode(member);
            execute.accept(member);
        }
        componentsToResume.addAll(component.waiters);
        component.markRemoved();
    }

    private void removeNode(Node node) {
        node.isRemoved = true;
        nodeCount--;
        keyCount -= node.keyCount;
        commandCount -= node.proposal.batch().commandCount();
        getTimeline(node.id.coordinator()).remove(node);
        indexes.get(node.id.coordinator()).remove(node);
        narrowNodes.get(node.id.coordinator()).remove(node);
        updatePrefixes(node);
    }
}
