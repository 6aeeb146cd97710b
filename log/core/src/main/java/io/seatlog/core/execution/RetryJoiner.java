package io.seatlog.core.execution;

import io.seatlog.applier.CommandApplier;
import io.seatlog.applier.FoundDuplicates;
import io.seatlog.applier.OrderedBatch;
import io.seatlog.command.Batch;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Answers a command of an own instance, or of a queued retry, as soon as another attempt has executed here. The command is
 * then ordered after that attempt, so the answer is the one that its own execution will give. See journal/joining.md.
 *
 * <p>Any command may be a retry, so all are watched. A matching hash only causes a lookup in the deduplication table.
 */
final class RetryJoiner {
    /**
     * @param key identifies it in the output
     * @param isRemoved whether it needs no further answer; attempts are released in the order of their addition
     */
    record Attempt(long key, Batch batch, long timestamp, BooleanSupplier isRemoved) {}

    /**
     * @param firstSequence the sequence number of its first command in {@link #hashes}
     * @param matches the commands whose request ID may have executed since the last lookup
     */
    private record WatchedInstance(Attempt attempt, long firstSequence, BitSet matches) {}

    private final CommandApplier applier;
    private final Consumer<ExecutorOutput> output;
    private final BiFunction<Long, Results, ExecutorOutput> createOutput;
    private final Queue<Attempt> newAttempts = new ArrayDeque<>();
    private final RequestHashQueue hashes = new RequestHashQueue();
    private final NavigableMap<Long, WatchedInstance> instancesBySequence = new TreeMap<>();
    private final Long2ObjectHashMap<WatchedInstance> instancesByKey = new Long2ObjectHashMap<>();
    private final List<WatchedInstance> matchedInstances = new ArrayList<>();
    private final LongConsumer onMatch = this::recordMatch;

    RetryJoiner(
            CommandApplier applier,
            BiFunction<Long, Results, ExecutorOutput> createOutput,
            Consumer<ExecutorOutput> output) {
        this.createOutput = createOutput;
        this.applier = applier;
        this.output = output;
    }

    void addAttempt(Attempt attempt) {
        newAttempts.add(attempt);
    }

    /** @param hasStarted whether the attempt with a key has applied some commands, which a lookup would report again */
    void watchNewAttempts(LongPredicate hasStarted) {
        for (Attempt attempt = newAttempts.poll(); attempt != null; attempt = newAttempts.poll()) {
            if (!attempt.isRemoved.getAsBoolean() && !hasStarted.test(attempt.key)) {
                var instance = new WatchedInstance(attempt, hashes.getNextSequence(), new BitSet(0));
                FoundDuplicates found =
                        applier.findDuplicatesAndConflicts(new OrderedBatch(attempt.batch, attempt.timestamp, null));
                hashes.addHashes(found.requestHashes());
                instancesBySequence.put(instance.firstSequence, instance);
                instancesByKey.put(attempt.key, instance);
                reportDuplicates(instance, found.results());
            }
        }
    }

    /** Stops watching the commands that the own instance at {@code timestamp} has applied. */
    void onOwnResults(long timestamp, Results results) {
        WatchedInstance instance = instancesByKey.get(timestamp);
        if (instance != null) {
            unwatchCommands(instance, results);
        }
    }

    /** Records which watched commands may repeat an executed one; see {@link io.seatlog.applier.BatchObserver#onStored}. */
    void matchRequests(Results results, long[] requestHashes) {
        if (instancesBySequence.isEmpty()) {
            return;
        }
        for (int entry : hashes.selectCandidates(requestHashes, results.getCount())) {
            if (results.getOutcome(entry) == Outcome.EXECUTED) {
                hashes.findSequences(requestHashes[entry], onMatch);
            }
        }
    }

    /** Requires that {@link #onOwnResults} has seen everything that the applier has applied. */
    void reportMatches() {
        for (WatchedInstance instance : matchedInstances) {
            if (!instance.matches.isEmpty() && !instance.attempt.isRemoved.getAsBoolean()) {
                var batch = new OrderedBatch(instance.attempt.batch, instance.attempt.timestamp, instance.matches);
                reportDuplicates(
                        instance, applier.findDuplicatesAndConflicts(batch).results());
            }
            instance.matches.clear();
        }
        matchedInstances.clear();
    }

    void releaseRemovedAttempts() {
        while (!newAttempts.isEmpty() && newAttempts.element().isRemoved.getAsBoolean()) {
            newAttempts.remove();
        }
        while (!instancesBySequence.isEmpty()
                && instancesBySequence.firstEntry().getValue().attempt.isRemoved.getAsBoolean()) {
            WatchedInstance instance = instancesBySequence.pollFirstEntry().getValue();
            instancesByKey.remove(instance.attempt.key);
            hashes.removeEntriesBefore(instance.firstSequence + instance.attempt.batch.commandCount());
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
            output.accept(createOutput.apply(instance.attempt.key, duplicates));
        }
    }

    private void unwatchCommands(WatchedInstance instance, Results results) {
        for (int entry = 0; entry < results.getCount(); entry++) {
            hashes.hideEntry(instance.firstSequence + results.getCommandIndex(entry));
            instance.matches.clear(results.getCommandIndex(entry));
        }
    }
}
