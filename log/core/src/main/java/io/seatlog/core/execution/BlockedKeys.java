package io.seatlog.core.execution;

import io.seatlog.command.BatchReader;
import io.seatlog.core.model.ConflictKeys;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;

/**
 * The keys of the instances that remain in a final graph. It selects every command that {@link EarlyExecutionFilter} can
 * have selected, which that filter would not repeat because of its hash collisions.
 */
final class BlockedKeys {
    private final DependencyGraph graph;

    /** Per coordinator, the timestamp of the first instance with each key. */
    private final List<Long2LongHashMap> firstTimestamps;

    /** Per coordinator, the keys of the commands that have not been selected so far. */
    private final List<Set<Long>> skippedKeysByCoordinator;

    private final BatchReader reader = new BatchReader();

    /** @param nodes all of {@code graph}, sorted by ID */
    BlockedKeys(DependencyGraph graph, List<Node> nodes) {
        this.graph = graph;
        firstTimestamps = Stream.generate(() -> new Long2LongHashMap(Long.MAX_VALUE))
                .limit(graph.getKnownThrough().getSize())
                .toList();
        skippedKeysByCoordinator = Stream.<Set<Long>>generate(HashSet::new)
                .limit(firstTimestamps.size())
                .toList();
        for (Node node : nodes.reversed()) {
            for (long key : ConflictKeys.listKeys(reader.load(node.proposal.batch()))) {
                firstTimestamps.get(node.id.coordinator()).put(key, node.timestamp);
            }
        }
    }

    /** Returns the indexes of the commands that share no key with an unexecuted one that can precede them. Call it for each node in turn. */
    BitSet selectIndependentCommands(Node node) {
        boolean isEligible = node.deps != null && graph.hasAllPredecessors(node);
        long[] bounds = IntStream.range(0, firstTimestamps.size())
                .mapToLong(coordinator -> isEligible && coordinator != node.id.coordinator()
                        ? graph.findPredecessorBound(node, coordinator)
                        : 0)
                .toArray();
        var selection = new BitSet();
        Set<Long> skippedKeys = skippedKeysByCoordinator.get(node.id.coordinator());
        reader.load(node.proposal.batch());
        for (int index = 0; index < node.proposal.batch().commandCount(); index++) {
            List<Long> keys = Stream.concat(
                            Stream.of(ConflictKeys.getRequestKey(reader.moveTo(index))),
                            IntStream.range(0, reader.getKeyCount()).mapToObj(reader::getKey))
                    .toList();
            if (!isEligible
                    || keys.stream().anyMatch(key -> skippedKeys.contains(key) || hasPredecessor(key, bounds))) {
                skippedKeys.addAll(keys);
            } else {
                selection.set(index);
            }
        }
        return selection;
    }

    private boolean hasPredecessor(long key, long[] bounds) {
        return IntStream.range(0, bounds.length)
                .anyMatch(coordinator -> firstTimestamps.get(coordinator).get(key) <= bounds[coordinator]);
    }
}
