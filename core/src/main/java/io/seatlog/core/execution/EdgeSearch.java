package io.seatlog.core.execution;

import io.seatlog.core.model.ConflictIndex;
import io.seatlog.core.model.TimestampVector;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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
    private long cursor = Long.MAX_VALUE;

    /** @param bounds per coordinator the latest timestamp to search, or 0 */
    EdgeSearch(Node source, long[] keys, long[] bounds) {
        this.source = source;
        this.keys = keys;
        this.bounds = bounds;
    }

    /** Returns the instance whose decision the search needs, or null once it is complete. */
    @Nullable
    Node resume(List<ConflictIndex<Node>> indexes) {
        for (; coordinator < bounds.length; coordinator++, keyIndex = 0) {
            for (; bounds[coordinator] > 0 && keyIndex < keys.length; keyIndex++, cursor = Long.MAX_VALUE) {
                Node undecided = searchKey(indexes.get(coordinator));
                if (undecided != null) {
                    return undecided;
                }
            }
        }
        return null;
    }

    private @Nullable Node searchKey(ConflictIndex<Node> index) {
        while (true) {
            Node candidate = index.findLatest(keys[keyIndex], Math.min(cursor, bounds[coordinator]));
            if (candidate == null) {
                return null;
            }
            TimestampVector deps = candidate.deps;
            if (deps == null) {
                return candidate;
            }
            if (!candidate.id.isAfter(source.id) || !deps.covers(source.id)) {
                targets.add(candidate);
                return null;
            }
            cursor = candidate.timestamp - 1;
        }
    }

    Set<Node> getTargets() {
        return targets;
    }
}
