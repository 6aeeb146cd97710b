package io.seatlog.server.feed;

import io.seatlog.command.Batch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Results;
import io.seatlog.server.history.RecordedEvent;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * What this replica executed most recently, in its own execution order. When the log is full, the oldest entries go.
 *
 * <p>The executor thread stores one reference per instance. It takes no lock and knows nothing of the readers.
 */
public final class ExecutionLog implements ExecutionListener {
    /**
     * @param watermarkMicros every instance through this timestamp executed before this entry
     * @param horizonMicros no command up to and including this entry has a later timestamp
     * @param byteCount stored, so that eviction does not load the batch and the results into the executor's cache
     */
    record Entry(
            long sequence, long watermarkMicros, long horizonMicros, long byteCount, RecordedEvent.Executed executed) {}

    /** @param floorMicros no command before {@code sequence} has a later timestamp */
    private record Start(long sequence, long floorMicros) {}

    private final long capacityBytes;
    private final SubscriberBudget subscriberBudget;
    private final AtomicReferenceArray<@Nullable Entry> ring;
    private final AtomicLongArray commandCounts;
    private volatile Start start = new Start(0, 0);
    private volatile long endSequence;
    private volatile long watermarkMicros;
    private volatile long firstWatermarkMicros;
    // Only the executor thread uses these two.
    private long retainedBytes;
    private long horizonMicros;

    public ExecutionLog(int replicaCount, long capacityBytes) {
        this.capacityBytes = capacityBytes;
        subscriberBudget = SubscriberBudget.createForRetention(capacityBytes);
        // Every entry counts at least the overhead, so the ring is never full before the byte limit is reached.
        ring = new AtomicReferenceArray<>(Math.toIntExact(capacityBytes / RecordedEvent.OVERHEAD_BYTES + 1));
        commandCounts = new AtomicLongArray(replicaCount);
    }

    @Override
    public void onExecuted(int coordinator, long timestampMicros, Batch batch, Results results) {
        var executed = new RecordedEvent.Executed(coordinator, timestampMicros, batch, results);
        long sequence = endSequence;
        horizonMicros = Math.max(horizonMicros, timestampMicros);
        var entry = new Entry(sequence, watermarkMicros, horizonMicros, executed.estimateBytes(), executed);
        ring.setRelease(getRingIndex(sequence), entry);
        endSequence = sequence + 1;
        retainedBytes += entry.byteCount();
        evictEntries(capacityBytes);
        commandCounts.setRelease(coordinator, commandCounts.getPlain(coordinator) + results.getCount());
    }

    @Override
    public void onWatermarkAdvanced(long newWatermarkMicros) {
        if (firstWatermarkMicros == 0) {
            firstWatermarkMicros = newWatermarkMicros;
        }
        watermarkMicros = newWatermarkMicros;
    }

    @Override
    public void onSnapshotRestored(long newWatermarkMicros, long newHorizonMicros) {
        evictEntries(0);
        horizonMicros = newHorizonMicros;
        // An unused sequence number stands for the gap, so that a reader at the end finds an entry missing too.
        long sequence = endSequence + 1;
        start = new Start(sequence, newHorizonMicros);
        endSequence = sequence;
        watermarkMicros = newWatermarkMicros;
    }

    @Override
    public long getMaxRetainedBytes() {
        return capacityBytes + subscriberBudget.getTotalBytes();
    }

    private void evictEntries(long maxRetainedBytes) {
        while (retainedBytes > maxRetainedBytes) {
            Entry oldest = Objects.requireNonNull(findEntry(start.sequence()));
            start = new Start(oldest.sequence() + 1, oldest.horizonMicros());
            ring.setRelease(getRingIndex(oldest.sequence()), null);
            retainedBytes -= oldest.byteCount();
        }
    }

    /** Returns the timestamp through which every instance has executed, or 0. Read it before the state it describes. */
    public long getWatermarkMicros() {
        return watermarkMicros;
    }

    /** Returns how many commands of {@code coordinator} this process has executed, with reads and retries. */
    public long getCommandCount(int coordinator) {
        return commandCounts.get(coordinator);
    }

    /** Returns how far a cursor can lie behind the watermark. A log that has everything counts from its start. */
    public long getRetainedMicros() {
        long endMicros = watermarkMicros;
        long floorMicros = getFloorMicros();
        return Math.max(0, endMicros - (floorMicros > 0 ? floorMicros : firstWatermarkMicros));
    }

    /** Returns the rank of the oldest cursor that this log can serve. */
    long getFloorMicros() {
        return start.floorMicros();
    }

    SubscriberBudget getSubscriberBudget() {
        return subscriberBudget;
    }

    long getEndSequence() {
        return endSequence;
    }

    /** Returns null if the entry is no longer retained. */
    @Nullable
    Entry findEntry(long sequence) {
        Entry entry = ring.get(getRingIndex(sequence));
        return entry != null && entry.sequence() == sequence ? entry : null;
    }

    /** Returns a sequence number before which no command is later than {@code cursorMicros}, or -1 if it has expired. */
    long findStartSequence(long cursorMicros) {
        Start current = start;
        if (cursorMicros < current.floorMicros()) {
            return -1;
        }
        long low = current.sequence();
        long high = endSequence;
        while (low < high) {
            long middle = (low + high) >>> 1;
            Entry entry = findEntry(middle);
            // An entry that was evicted during the search counts as later, so that the reader finds it missing.
            if (entry == null || entry.horizonMicros() > cursorMicros) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private int getRingIndex(long sequence) {
        return (int) (sequence % ring.length());
    }
}
