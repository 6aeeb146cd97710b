package io.seatlog.core.execution;

import io.seatlog.applier.AppliedBatch;
import io.seatlog.applier.CommandApplier;
import io.seatlog.applier.FoundDuplicates;
import io.seatlog.applier.OrderedBatch;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.core.model.InstanceId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Answers a command of an own instance as soon as another attempt has executed here. The command is then ordered after that
 * attempt, so the answer is the one that its own execution will give. See journal/joining.md.
 *
 * <p>Any command may be a retry, so all are watched. A matching hash only causes a lookup in the deduplication table.
 */
final class RetryJoiner {
    /**
     * @param firstSequence the sequence number of its first command in {@link #hashes}
     * @param matches the commands whose request ID may have executed since the last lookup
     */
    private record WatchedInstance(Node node, long firstSequence, BitSet matches) {}

    private final CommandApplier applier;
    private final Consumer<ExecutorOutput> output;
    private final Queue<Node> newNodes = new ArrayDeque<>();
    private final RequestHashQueue hashes = new RequestHashQueue();
    private final NavigableMap<Long, WatchedInstance> instancesBySequence = new TreeMap<>();
    private final Long2ObjectHashMap<WatchedInstance> instancesByTimestamp = new Long2ObjectHashMap<>();
    private final List<WatchedInstance> matchedInstances = new ArrayList<>();
    private final LongConsumer onMatch = this::recordMatch;

    RetryJoiner(CommandApplier applier, Consumer<ExecutorOutput> output) {
        this.applier = applier;
        this.output = output;
    }

    void addOwnNode(Node node) {
        newNodes.add(node);
    }

    /** @param startedIds the instances that have applied some commands, which a lookup would report again */
    void watchNewNodes(Set<InstanceId> startedIds) {
        for (Node node = newNodes.poll(); node != null; node = newNodes.poll()) {
            if (!node.isRemoved && !startedIds.contains(node.id)) {
                var instance = new WatchedInstance(node, hashes.getNextSequence(), new BitSet(0));
                FoundDuplicates found =
                        applier.findDuplicates(new OrderedBatch(node.proposal.batch(), node.timestamp, null));
                hashes.addHashes(found.requestHashes());
                instancesBySequence.put(instance.firstSequence, instance);
                instancesByTimestamp.put(node.timestamp, instance);
                reportDuplicates(instance, found.results());
            }
        }
    }

    /** Whether {@link #matchRequests} needs the request hashes of the next batches. */
    boolean isWatching() {
        return !instancesBySequence.isEmpty();
    }

    /** Stops watching the commands that the own instance at {@code timestamp} has applied. */
    void onOwnResults(long timestamp, Results results) {
        WatchedInstance instance = instancesByTimestamp.get(timestamp);
        if (instance != null) {
            unwatchCommands(instance, results);
        }
    }

    /** Records which watched commands may repeat a command that {@code batch} has executed. */
    void matchRequests(AppliedBatch batch) {
        for (int entry = 0; entry < batch.requestHashes().length; entry++) {
            if (batch.results().getOutcome(entry) == Outcome.EXECUTED) {
                hashes.findSequences(batch.requestHashes()[entry], onMatch);
            }
        }
    }

    /** Requires that {@link #onOwnResults} has seen everything that the applier has applied. */
    void reportMatches() {
        for (WatchedInstance instance : matchedInstances) {
            if (!instance.matches.isEmpty() && !instance.node.isRemoved) {
                var batch = new OrderedBatch(instance.node.proposal.batch(), instance.node.timestamp, instance.matches);
                reportDuplicates(instance, applier.findDuplicates(batch).results());
            }
            instance.matches.clear();
        }
        matchedInstances.clear();
    }

    void releaseRemovedNodes() {
        while (!newNodes.isEmpty() && newNodes.element().isRemoved) {
            newNodes.remove();
        }
        while (!instancesBySequence.isEmpty()
                && instancesBySequence.firstEntry().getValue().node.isRemoved) {
            WatchedInstance instance = instancesBySequence.pollFirstEntry().getValue();
            instancesByTimestamp.remove(instance.node.timestamp);
            hashes.removeEntriesBefore(
                    instance.firstSequence + instance.node.proposal.batch().commandCount());
        }
    }

    private void recordMatch(long sequence) {
        WatchedInstance instance =
                Objects.requireNonNull(instancesBySequence.floorEntry(sequence)).getValue();
        if (instance.matches.isEmpty()) {
            matchedInstances.add(instance);
        }
        instance.matches.set((int) (sequence - instance.firstSequence));
    }

    private void reportDuplicates(WatchedInstance instance, Results duplicates) {
        if (duplicates.getCount() > 0) {
            unwatchCommands(instance, duplicates);
            output.accept(new ExecutorOutput.Joined(instance.node.timestamp, duplicates));
        }
    }

    private void unwatchCommands(WatchedInstance instance, Results results) {
        for (int entry = 0; entry < results.getCount(); entry++) {
            hashes.hideEntry(instance.firstSequence + results.getCommandIndex(entry));
            instance.matches.clear(results.getCommandIndex(entry));
        }
    }
}
