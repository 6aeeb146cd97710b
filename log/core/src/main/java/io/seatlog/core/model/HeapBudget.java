package io.seatlog.core.model;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;
import io.seatlog.applier.CommandApplier;

/**
 * The limits of everything in a replica that grows with the load. See docs/sizing.md.
 *
 * @param retentionBytes executed instances, from which a lagging peer catches up without a snapshot
 * @param maxStoreBytes all instances, while this replica or a peer catches up from a snapshot, or the log is replayed
 * @param maxQueuedBytes what waits between the stages
 * @param maxDeduplicationBytes all replicas refuse commands while the deduplication table is larger
 * @param maxSnapshotBytes the snapshots that are being sent to peers or received
 * @param maxResultBytes the largest result of one command
 */
public record HeapBudget(
        long retentionBytes,
        long maxStoreBytes,
        long maxQueuedBytes,
        long maxDeduplicationBytes,
        long maxSnapshotBytes,
        int maxResultBytes) {
    /** Class data, the early execution filter, the log's buffers and the results of one step of the executor. */
    private static final long FIXED_BYTES = 64L << 20;

    private static final long MIN_SHARED_BYTES = 128L << 20;

    /** The live state, the snapshot that is being saved, and the one that is being sent or received. */
    private static final int STATE_COPY_COUNT = 3;

    /** The garbage collector needs free memory beside the live data. */
    private static final int COLLECTOR_DIVISOR = 8;

    private static final long MAX_RETENTION_BYTES = 256L << 20;
    private static final long MAX_STORE_BYTES = 3L << 30;
    private static final long MIN_QUEUED_BYTES = 16L << 20;
    private static final long MAX_QUEUED_BYTES = 256L << 20;
    private static final long MAX_DEFERRED_BYTES = 64L << 20;

    /** One queue can then hold two answers to pulls. */
    private static final long MIN_SEND_QUEUE_BYTES = 32L << 20;

    /** The executor holds the results of up to 64 instances at once. */
    private static final int MAX_BATCH_RESULT_BYTES = 512 << 10;

    /** The commands in flight in the whole cluster may add the table's limit divided by this. */
    private static final int IN_FLIGHT_DIVISOR = 16;

    /**
     * @param listenerBytes see {@link io.seatlog.command.ExecutionListener#getMaxRetainedBytes}
     * @throws IllegalArgumentException if {@code heapBytes} is too small
     */
    public static HeapBudget divideHeap(long heapBytes, long stateBytes, long listenerBytes, int maxResultBytes) {
        checkArgument(
                stateBytes >= 0 && listenerBytes >= 0 && maxResultBytes >= 0,
                "maxStateBytes is %s, maxRetainedBytes %s and maxResultBytes %s; none may be negative",
                stateBytes,
                listenerBytes,
                maxResultBytes);
        long copiesBytes = Math.multiplyExact(stateBytes, STATE_COPY_COUNT);
        long reservedBytes = FIXED_BYTES + copiesBytes + copiesBytes / COLLECTOR_DIVISOR + listenerBytes;
        long sharedBytes = heapBytes - reservedBytes;
        checkArgument(
                sharedBytes >= MIN_SHARED_BYTES,
                "the maximum heap is %s MiB, which is too small for a state of %s MiB and its snapshots: set -Xmx to at least %sm",
                heapBytes >> 20,
                stateBytes >> 20,
                // A listener may take a share of the larger heap.
                ((reservedBytes + MIN_SHARED_BYTES) * 5 / 4) >> 20);

        long storeBytes = Math.min(MAX_STORE_BYTES, sharedBytes / 4);
        long queuedBytes = Math.clamp(sharedBytes / 32, MIN_QUEUED_BYTES, MAX_QUEUED_BYTES);
        long networkBytes = computeSendQueueBytes(queuedBytes) + computeDeferredBytes(queuedBytes);
        long collectorBytes = sharedBytes / COLLECTOR_DIVISOR;
        long remainingBytes = sharedBytes - storeBytes - queuedBytes - networkBytes - collectorBytes;

        // A snapshot has the table's entries without their index. A result in flight is also on its way to the client.
        double snapshotRatio =
                1 - (double) CommandApplier.INDEX_BYTES_PER_ENTRY / CommandApplier.estimateEntryBytes(maxResultBytes);
        long tableBytes = (long) (remainingBytes / (1 + snapshotRatio + 2.0 / IN_FLIGHT_DIVISOR));
        return new HeapBudget(
                Math.min(MAX_RETENTION_BYTES, storeBytes / 2),
                storeBytes,
                queuedBytes,
                tableBytes,
                stateBytes + (long) (snapshotRatio * tableBytes),
                maxResultBytes);
    }

    /** Returns the limit of all queues to peers together. */
    public long getMaxSendQueueBytes() {
        return computeSendQueueBytes(maxQueuedBytes);
    }

    /** Returns the limit of the messages that wait for a later turn of the protocol. */
    public long getMaxDeferredBytes() {
        return computeDeferredBytes(maxQueuedBytes);
    }

    /** Returns the unused part of the three largest shares, which clients and a backup may use meanwhile. */
    public long computeSpareBytes(long storeBytes, long tableBytes, long snapshotBytes) {
        long totalBytes = LongMath.saturatedAdd(maxStoreBytes + maxDeduplicationBytes, maxSnapshotBytes);
        return Math.max(0, totalBytes - storeBytes - tableBytes - snapshotBytes);
    }

    private static long computeSendQueueBytes(long queuedBytes) {
        return Math.clamp(queuedBytes, MIN_SEND_QUEUE_BYTES, MAX_QUEUED_BYTES);
    }

    private static long computeDeferredBytes(long queuedBytes) {
        return Math.min(MAX_DEFERRED_BYTES, queuedBytes / 2);
    }

    public int getMaxBatchCommands() {
        return Math.max(1, MAX_BATCH_RESULT_BYTES / Math.max(1, maxResultBytes));
    }

    /** Returns how many commands all replicas together may have in flight, given the lowest limit of their tables. */
    public long computeMaxInFlightCommands(long tableLimitBytes) {
        return tableLimitBytes / IN_FLIGHT_DIVISOR / CommandApplier.estimateEntryBytes(maxResultBytes);
    }
}
