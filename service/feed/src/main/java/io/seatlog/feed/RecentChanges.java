package io.seatlog.feed;

import com.google.common.primitives.Longs;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest output of the sequencer, failed commands included, in memory. It is also the queue of the
 * {@link FeedWriter}. It evicts only durable changes, so its producer must limit the {@linkplain #countBacklogBytes backlog}.
 * Thread-safe.
 */
final class RecentChanges {
    /** About one second at peak load, so that a small retention does not let every slow sync stop the execution. */
    private static final long MIN_CAPACITY_BYTES = 16 << 20;

    private static final int OVERHEAD_BYTES_PER_BLOCK = 320;

    /** @param startByteOffset the size of all earlier blocks */
    private record Entry(ChangeBlock block, long startByteOffset) {}

    private final long retentionBytes;
    private final NavigableMap<Long, Entry> entriesByThrough = new TreeMap<>();
    private long endByteOffset;
    private long durableMicros;
    private long floorMicros;
    private long headMicros;
    private long firstMicros;
    private long writtenMicros;
    private long otherBytes;

    RecentChanges(long retentionBytes) {
        this.retentionBytes = retentionBytes;
    }

    /** Returns the size beyond which even blocks that only peers have written are evicted. */
    long getCapacityBytes() {
        return Math.max(retentionBytes, MIN_CAPACITY_BYTES);
    }

    synchronized void addBlock(ChangeBlock block) {
        if (headMicros == 0) {
            firstMicros = block.afterMicros();
        }
        if (block.afterMicros() != headMicros) {
            entriesByThrough.clear();
            floorMicros = block.afterMicros();
            // The log can regenerate only what follows a snapshot.
            raiseDurableRank(floorMicros);
        }
        headMicros = block.throughMicros();
        if (!block.isEmpty()) {
            entriesByThrough.put(headMicros, new Entry(block, endByteOffset));
            endByteOffset += OVERHEAD_BYTES_PER_BLOCK + block.countBytes();
        }
        evictBlocks();
    }

    /** Sets what the sequencer and the readers use of the capacity. */
    synchronized void setOtherBytes(long byteCount) {
        otherBytes = byteCount;
        evictBlocks();
    }

    private void evictBlocks() {
        while (!entriesByThrough.isEmpty()
                && entriesByThrough.firstKey() <= durableMicros
                && countBytesAfter(floorMicros)
                        > (entriesByThrough.firstKey() <= writtenMicros
                                ? Math.min(retentionBytes, getCapacityBytes() - otherBytes)
                                : getCapacityBytes())) {
            floorMicros = entriesByThrough.pollFirstEntry().getKey();
        }
    }

    synchronized void setWrittenMicros(long newWrittenMicros) {
        writtenMicros = newWrittenMicros;
        raiseDurableRank(writtenMicros);
    }

    /** Allows the eviction of the changes through {@code rankMicros}. */
    synchronized void raiseDurableRank(long rankMicros) {
        durableMicros = Math.max(durableMicros, rankMicros);
    }

    /** Forgets the peers' copies after {@code releasedMicros}, as far as the changes are still in memory. */
    synchronized void resetDurableRank(long releasedMicros) {
        durableMicros = Math.min(durableMicros, Longs.max(releasedMicros, floorMicros, writtenMicros));
    }

    synchronized long getDurableMicros() {
        return durableMicros;
    }

    /** Returns the size of the blocks that cannot be evicted yet. */
    synchronized long countBacklogBytes() {
        return countBytesAfter(durableMicros);
    }

    /**
     * Returns the changes that follow {@code cursorMicros}, or null if they are not retained. The range is empty at
     * the head and beyond it.
     */
    @Nullable
    ChangeBlock readBlock(long cursorMicros) {
        ChangeBlock block;
        synchronized (this) {
            if (cursorMicros < floorMicros) {
                return null;
            }
            Map.Entry<Long, Entry> next = entriesByThrough.higherEntry(cursorMicros);
            if (next == null) {
                return ChangeBlock.createEmpty(cursorMicros, Math.max(cursorMicros, headMicros));
            }
            block = next.getValue().block();
        }
        return block.afterMicros() < cursorMicros
                ? block.selectRange(cursorMicros, Long.MAX_VALUE)
                : block.extendRange(cursorMicros);
    }

    synchronized long countBytesAfter(long cursorMicros) {
        Map.Entry<Long, Entry> next = entriesByThrough.higherEntry(cursorMicros);
        return next == null ? 0 : endByteOffset - next.getValue().startByteOffset();
    }

    synchronized long getFloorMicros() {
        return floorMicros;
    }

    /** Returns the rank of the checkpoint from which this process has started. */
    synchronized long getFirstMicros() {
        return firstMicros;
    }

    synchronized long getHeadMicros() {
        return headMicros;
    }
}
