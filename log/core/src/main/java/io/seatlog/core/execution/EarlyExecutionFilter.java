package io.seatlog.core.execution;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.core.model.ConflictKeys;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;

/**
 * Selects the commands of a committed but blocked instance that conflict with nothing that can precede it. They commute
 * with all that the instance waits for, so their clients need not wait.
 *
 * <p>Possible predecessors are marked in sequence. A hash slot holds the sequence number of the last instance that
 * touches it, and is free once all instances up to that number have executed. A collision only delays a command.
 */
final class EarlyExecutionFilter {
    private final DependencyGraph graph;
    private final int bitCount;
    private final int[] sequenceBySlot;
    private final long[] markedThrough;
    private final Queue<Node> markedNodes = new ArrayDeque<>();
    private final BatchReader reader = new BatchReader();

    /** The sequence number of the last element of {@link #markedNodes}. It may overflow. */
    private int lastSequence;

    EarlyExecutionFilter(DependencyGraph graph, int bitCount) {
        this.graph = graph;
        this.bitCount = bitCount;
        sequenceBySlot = new int[1 << bitCount];
        markedThrough = new long[graph.getKnownThrough().getSize()];
    }

    /** Returns the indexes of the independent commands, which the caller must execute at once. */
    BitSet selectIndependentCommands(Node node) {
        var selection = new BitSet();
        if (markedThrough[node.id.coordinator()] >= node.timestamp || graph.isFarAhead(node)) {
            return selection;
        }
        markPredecessors(node);
        markedThrough[node.id.coordinator()] = node.timestamp;
        startSequence(node);
        reader.load(node.proposal.batch());
        for (int index = 0; index < node.proposal.batch().commandCount(); index++) {
            long requestKey = ConflictKeys.getRequestKey(reader.moveTo(index));
            boolean isBlocked = isMarked(requestKey);
            for (int keyIndex = 0; keyIndex < reader.getKeyCount(); keyIndex++) {
                isBlocked |= isMarked(reader.getKey(keyIndex));
            }
            if (!isBlocked) {
                selection.set(index);
                continue;
            }
            markKey(requestKey);
            for (int keyIndex = 0; keyIndex < reader.getKeyCount(); keyIndex++) {
                markKey(reader.getKey(keyIndex));
            }
        }
        return selection;
    }

    void releaseExecutedNodes() {
        while (!markedNodes.isEmpty() && markedNodes.element().isRemoved) {
            markedNodes.remove();
        }
    }

    private void markPredecessors(Node node) {
        for (int coordinator = 0; coordinator < markedThrough.length; coordinator++) {
            var timeline = graph.getTimeline(coordinator);
            long bound = graph.findPredecessorBound(node, coordinator);
            for (Node predecessor : timeline.listEntries(markedThrough[coordinator], bound)) {
                startSequence(predecessor);
                markAllKeys(predecessor.proposal.batch());
            }
            markedThrough[coordinator] = Math.max(markedThrough[coordinator], bound);
        }
    }

    private void markAllKeys(Batch batch) {
        long[] keys = reader.load(batch).getAllKeys();
        for (int index = reader.getTotalKeyCount() - 1; index >= 0; index--) {
            markKey(keys[index]);
        }
        for (int index = 0; index < batch.commandCount(); index++) {
            markKey(ConflictKeys.getRequestKey(reader.moveTo(index)));
        }
    }

    private void startSequence(Node node) {
        markedNodes.add(node);
        lastSequence++;
    }

    private void markKey(long key) {
        sequenceBySlot[ConflictKeys.getSlot(key, bitCount)] = lastSequence;
    }

    private boolean isMarked(long key) {
        int age = lastSequence - sequenceBySlot[ConflictKeys.getSlot(key, bitCount)];
        return Integer.compareUnsigned(age, markedNodes.size()) < 0;
    }
}
