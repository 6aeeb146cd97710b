package io.seatlog.core.execution;

import io.seatlog.core.model.ConflictIndex;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Finds the edges of one committed node, and pauses at undecided instances.
 *
 * <p>A node has an edge to each conflicting instance that it covers, unless that instance is later and covers the node.
 * Per key and coordinator only the latest such edge is kept, because that instance has a path to the earlier ones.
 */
final class EdgeSearch {
    private final Node source;
    private final long[] keys;
    private final long[] bounds;
    private final Set<Node> targets = new LinkedHashSet<>();
    private int coordinator;
    private int keyIndex;

    /** @param bounds per coordinator the latest timestamp to search, or 0 */
    EdgeSearch(Node source, long[] keys, long[] bounds) {
        this.source = source;
        this.keys = keys;
        this.bounds = bounds;
    }

    /** Returns false if the search has to wait. A {@link DecidedPrefix} then resumes the source node. */
    boolean resume(List<ConflictIndex<Node>> indexes, List<Long2ObjectHashMap<DecidedPrefix>> prefixes) {
        for (; coordinator < bounds.length; coordinator++, keyIndex = 0) {
            for (; bounds[coordinator] > 0 && keyIndex < keys.length; keyIndex++) {
                if (!searchKey(keys[keyIndex], indexes.get(coordinator), prefixes.get(coordinator))) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean searchKey(long key, ConflictIndex<Node> index, Long2ObjectHashMap<DecidedPrefix> prefixes) {
        Node target = index.findLatest(key, bounds[coordinator]);
        if (target != null
                && (target.deps == null || (target.id.isAfter(source.id) && target.deps.covers(source.id)))) {
            // Waiting for the earlier nodes on this key costs nothing: the source has a path to each, or must prune it.
            DecidedPrefix prefix =
                    prefixes.computeIfAbsent(key, (long _) -> new DecidedPrefix(key, index, bounds.length));
            if (!prefix.extendOrWait(target.timestamp, source)) {
                return false;
            }
            // By Visibility, the source covers every conflicting node that does not cover it.
            target = prefix.findLatestNotCovering(source.id);
            if (target == null || !target.id.isAfter(source.id)) {
                target = index.findLatest(key, source.getLastEarlierTimestamp(coordinator));
            }
        }
        if (target != null) {
            targets.add(target);
        }
        return true;
    }

    Set<Node> getTargets() {
        return targets;
    }
}
