package io.seatlog.core.execution;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Nodes that are known to be strongly connected.
 *
 * <p>A component waits for one of its edges at a time, so the waiting components form a forest. An edge that would
 * close a cycle in the forest merges that cycle instead. This finds strongly connected components incrementally, with
 * no recursion and no repeated walk.
 */
final class Component<N> {
    List<N> members = new ArrayList<>(1);

    /** Edges whose targets may not have executed. */
    List<N> edges = new ArrayList<>(0);

    /** Components to resume once this one is removed. May hold stale entries. */
    List<Component<N>> waiters = new ArrayList<>(0);

    boolean hasEdges;
    boolean isRemoved;

    private @Nullable Component<N> mergedInto;
    private @Nullable Component<N> blocker;

    /** A component that this one waits for, transitively. Shortens the search for the root. */
    private @Nullable Component<N> shortcut;

    Component(N node) {
        members.add(node);
    }

    /** Returns the component that contains this one. */
    Component<N> findRepresentative() {
        Component<N> representative = this;
        while (representative.mergedInto != null) {
            representative = representative.mergedInto;
        }
        return representative;
    }

    boolean isBlocked() {
        return resolveLive(blocker) != null;
    }

    /** Waits for {@code target}, unless that waits for this component: then merges the cycle and returns the result. */
    @Nullable
    Component<N> waitOrMerge(Component<N> target) {
        if (waiters.isEmpty() || target.findRoot() != this) {
            blocker = target;
            shortcut = null;
            target.waiters.add(this);
            return null;
        }
        List<Component<N>> cycle = new ArrayList<>();
        for (Component<N> next = target; next != null && next != this; next = resolveLive(next.blocker)) {
            cycle.add(next);
        }
        Component<N> merged = this;
        for (Component<N> member : cycle) {
            merged = merged.members.size() >= member.members.size() ? merged.absorb(member) : member.absorb(merged);
        }
        merged.blocker = null;
        merged.shortcut = null;
        return merged;
    }

    /** Drops all references, so that one retained component does not retain the whole history. */
    void markRemoved() {
        isRemoved = true;
        members = List.of();
        edges = List.of();
        waiters = List.of();
        blocker = null;
        shortcut = null;
    }

    private Component<N> absorb(Component<N> other) {
        members = concatenate(members, other.members);
        edges = concatenate(edges, other.edges);
        waiters = concatenate(waiters, other.waiters);
        other.markRemoved();
        other.mergedInto = this;
        return this;
    }

    private Component<N> findRoot() {
        Component<N> root = this;
        for (Component<N> next = findAncestor(); next != null; next = root.findAncestor()) {
            Component<N> afterNext = next.findAncestor();
            root.shortcut = afterNext != null ? afterNext : next;
            root = next;
        }
        return root;
    }

    private @Nullable Component<N> findAncestor() {
        Component<N> ancestor = resolveLive(shortcut);
        return ancestor != null ? ancestor : resolveLive(blocker);
    }

    private static <N> @Nullable Component<N> resolveLive(@Nullable Component<N> component) {
        Component<N> representative = component == null ? null : component.findRepresentative();
        return representative == null || representative.isRemoved ? null : representative;
    }

    private static <T> List<T> concatenate(List<T> first, List<T> second) {
        List<T> longer = first.size() >= second.size() ? first : second;
        longer.addAll(longer == first ? second : first);
        return longer;
    }
}
