package io.seatlog.core.execution;

import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Timeline;
import io.seatlog.core.model.TimestampVector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An instance in the dependency graph. */
final class Node extends Timeline.Entry {
    /** The committed dependencies; null while undecided. */
    @Nullable
    TimestampVector deps;

    /** Executed, or committed as Nop. */
    boolean isRemoved;

    /** Whether its edges are needed now. See {@link DependencyGraph}. */
    boolean isActive;

    /** Whether it is active although nothing waits for it yet. */
    boolean isSpeculative;

    /** The keys of the decided prefixes that contain this node, or wait for its decision. */
    final List<Long> prefixKeys = new ArrayList<>(0);

    final Component<Node> component = new Component<>(this);

    /** Includes the request IDs. It is 0 until the graph needs it, since counting decodes the batch. */
    int keyCount;

    Node(Proposal proposal) {
        super(proposal);
    }

    /** Whether this instance is committed and covers every earlier one. */
    boolean isWide() {
        return deps != null && deps.getMinimum() >= timestamp;
    }

    /** Returns the latest timestamp of {@code coordinator} that sorts before this node. */
    long getLastEarlierTimestamp(int coordinator) {
        return coordinator < id.coordinator() ? timestamp : timestamp - 1;
    }

    /** Returns the latest timestamp in {@code instances} to which this node can have an edge. */
    long findEdgeBound(int coordinator, Timeline<Node> instances, TimestampVector committedDeps) {
        long lastEarlier = getLastEarlierTimestamp(coordinator);
        return Math.min(committedDeps.get(coordinator), Math.max(lastEarlier, instances.findLastNotCovering(id)));
    }
}
