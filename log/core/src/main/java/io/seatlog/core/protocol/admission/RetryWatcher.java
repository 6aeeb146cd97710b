package io.seatlog.core.protocol.admission;

import io.seatlog.command.Metric;
import io.seatlog.command.Results;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.protocol.admission.PacedQueue.Entry;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.runtime.Counters;
import io.seatlog.core.protocol.runtime.Outbox;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Has the executor answer the retries that wait for admission or for the clock. Most repeat a command that has executed or
 * that recovery commits, and proposing them again would double the load after a crash. See journal/retry-waits-exceed-bound.md.
 */
final class RetryWatcher {
    /** Bounds the executor's index of request hashes to 8 MiB. */
    private static final int MAX_WATCHED_COMMANDS = 250_000;

    private final ClusterClock clock;
    private final Outbox outbox;
    private final Counters counters;
    private final NavigableMap<Long, Entry> entriesBySequence = new TreeMap<>();
    private long nextSequence;
    private long watchedCommandCount;

    RetryWatcher(ClusterClock clock, Outbox outbox, Counters counters) {
        this.clock = clock;
        this.outbox = outbox;
        this.counters = counters;
    }

    /** Does nothing if {@code entry} no longer waits. */
    void watchEntry(Entry entry) {
        int commandCount = entry.commands().commandCount();
        if (isWaiting(entry) && watchedCommandCount + commandCount <= MAX_WATCHED_COMMANDS) {
            watchedCommandCount += commandCount;
            entriesBySequence.put(nextSequence, entry);
            outbox.sendToExecutor(
                    new ExecutorInput.RetryQueued(nextSequence++, entry.commands(), clock.getClusterMicros()));
        }
    }

    /** An entry that no longer waits has been refused, or gets its answers through its own instance. */
    void onJoined(long sequence, Results results) {
        Entry entry = entriesBySequence.get(sequence);
        if (entry != null && isWaiting(entry)) {
            counters.add(Metric.JOINED_COMMANDS_TOTAL, entry.listener().reportJoinedResults(results));
        }
    }

    void removeDequeuedEntries() {
        int previousCount = entriesBySequence.size();
        while (!entriesBySequence.isEmpty()
                && !isWaiting(entriesBySequence.firstEntry().getValue())) {
            watchedCommandCount -=
                    entriesBySequence.pollFirstEntry().getValue().commands().commandCount();
        }
        if (entriesBySequence.size() < previousCount) {
            outbox.sendToExecutor(new ExecutorInput.RetriesDequeued(nextSequence - entriesBySequence.size()));
        }
    }

    private static boolean isWaiting(Entry entry) {
        return entry.listener().isWaiting() && entry.countUnanswered() > 0;
    }
}
