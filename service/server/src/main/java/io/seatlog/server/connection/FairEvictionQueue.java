package io.seatlog.server.connection;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;

/** Elements in groups. The next one to evict is the oldest of the largest groups. Not thread-safe. */
final class FairEvictionQueue<K, E> {
    private final class Group {
        private final K key;
        private final SequencedMap<E, Long> sequenceByElement = new LinkedHashMap<>(2);

        private Group(K key) {
            this.key = key;
        }
    }

    private final Map<K, Group> groupsByKey = new HashMap<>();
    private final Map<E, Group> groupsByElement = new HashMap<>();
    private final NavigableSet<Group> evictionOrder = new TreeSet<>(Comparator.<Group>comparingInt(
                    group -> -group.sequenceByElement.size())
            .thenComparingLong(group -> group.sequenceByElement.firstEntry().getValue()));
    private long nextSequence;

    /** Requires that {@code element} is absent. */
    void addElement(K key, E element) {
        Group group = groupsByKey.computeIfAbsent(key, Group::new);
        if (!group.sequenceByElement.isEmpty()) {
            evictionOrder.remove(group);
        }
        group.sequenceByElement.put(element, nextSequence++);
        groupsByElement.put(element, group);
        evictionOrder.add(group);
    }

    /** Returns false if {@code element} was absent. */
    boolean removeElement(E element) {
        Group group = groupsByElement.remove(element);
        if (group == null) {
            return false;
        }
        evictionOrder.remove(group);
        group.sequenceByElement.remove(element);
        if (group.sequenceByElement.isEmpty()) {
            groupsByKey.remove(group.key);
        } else {
            evictionOrder.add(group);
        }
        return true;
    }

    int getElementCount() {
        return groupsByElement.size();
    }

    /** Requires at least one element. */
    E getEvictionCandidate() {
        return evictionOrder.first().sequenceByElement.firstEntry().getKey();
    }
}
