package io.seatlog.core.protocol.admission;

import io.seatlog.command.Metric;
import io.seatlog.command.Results;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.protocol.admission.PacedQueue.Entry;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.results.JoinableListener;
import io.seatlog.core.protocol.runtime.Counters;
import io.seatlog.core.protocol.runtime.Outbox;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Has the executor answer the retries that wait for admission. After a crash most of them repeat commands that recovery
 * commits, and proposing them again would double the load. See journal/retry-waits-exceed-bound.md.
 */
final class RetryWatcher {
    /** Bounds the executor's index of request hashes to 8 MiB. */
    private static final int MAX_WATCHED_COMMANDS = 250_000;

    private final PacedQueue retries;
    private final ClusterClock clock;
    private final Outbox outbox;
    private final Counters counters;
    private final NavigableMap<Long, JoinableListener> listenersBySequence = new TreeMap<>();

    RetryWatcher(PacedQueue retries, ClusterClock clock, Outbox outbox, Counters counters) {
        this.retries = retries;
        this.clock = clock;
        this.outbox = outbox;
        this.counters = counters;
    }

    /** Does nothing if {@code entry}, the last one that was added to the queue, has left it. */
    void watchEntry(Entry entry, long sequence) {
        removeDequeuedEntries();
        if (sequence >= retries.getFirstSequence() && retries.getCommandCount() <= MAX_WATCHED_COMMANDS) {
            listenersBySequence.put(sequence, entry.listener());
            outbox.sendToExecutor(new ExecutorInput.RetryQueued(sequence, entry.commands(), clock.getClusterMicros()));
        }
    }

    /** An entry that has left the queue has been refused, or gets its answers through its own instance. */
    void onJoined(long sequence, Results results) {
        JoinableListener listener = sequence < retries.getFirstSequence() ? null : listenersBySequence.get(sequence);
        if (listener != null) {
            counters.add(Metric.JOINED_COMMANDS_TOTAL, listener.reportJoinedResults(results));
        }
    }

    void removeDequeuedEntries() {
        Map<Long, JoinableListener> dequeued = listenersBySequence.headMap(retries.getFirstSequence());
        if (!dequeued.isEmpty()) {
            dequeued.clear();
            outbox.sendToExecutor(new ExecutorInput.RetriesDequeued(retries.getFirstSequence()));
        }
    }
}
