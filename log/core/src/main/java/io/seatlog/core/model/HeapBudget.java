package io.seatlog.core.model;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;
import io.seatlog.applier.CommandApplier;

/**
 * The limits of everything in a replica that grows with the load. See docs/sizing.md.
 *
 * @param retentionBytes executed instances, from which a lagging peer catches up without a snapshot
 * @param maxStoreBytes all instances, while this replica or a peer catches up from a snapshot, or the log is replayed
 * @param reserveBytes what a full laggard may store beyond that, while a quorum needs its votes
 * @param maxQueuedBytes what waits between the stages
 * @param maxDeduplicationBytes all replicas refuse commands while the deduplication table is larger
 * @param maxSavedTableBytes the periodic checkpoints of a larger table leave its request IDs in the log
 * @param maxResultBytes the largest result of one command
 * @param storedLimits what a start accepts from the data directory
 */
public record HeapBudget(
        long retentionBytes,
        long maxStoreBytes,
        long reserveBytes,
        long maxQueuedBytes,
        long maxDeduplicationBytes,
        long maxSavedTableBytes,
        int maxResultBytes,
        StoredLimits storedLimits) {
    /** Class data, the early execution filter, the log's buffers and the results of one step of the executor. */
    private static final long FIXED_BYTES = 64L << 20;

    private static final long MIN_SHARED_BYTES = 128L << 20;

    /** A capture keeps the table's chunks until they are written or sent, by when up to the table divided by this has expired. */
    private static final int CAPTURED_TABLE_DIVISOR = 4;

    /** The request IDs keep this fraction of their limit, whatever the size of the state. */
    private static final int MIN_TABLE_DIVISOR = 4;

    /** Expires within 14 s at 600,000 commands/s. */
    private static final long MAX_EXPIRED_TABLE_BYTES = 256L << 20;

    private static final long MIN_RECORDED_BYTES = 4L << 20;

    /** About 14,000 commands/s at the default retry window. */
    private static final long MAX_SAVED_TABLE_BYTES = 32L << 20;

    /** The garbage collector needs free memory beside the live data. */
    private static final int COLLECTOR_DIVISOR = 8;

    /** A large state changes in place, so its garbage does not grow with it. Only the unused ends of the heap's pages do. */
    private static final long MAX_STATE_GARBAGE_BYTES = 256L << 20;

    private static final int FRAGMENTATION_DIVISOR = 64;

    private static final long MAX_RETENTION_BYTES = 256L << 20;

    /** Covers 30 s at 600,000 commands/s on events and carts. */
    private static final int LAGGARD_RETENTION_FACTOR = 4;

    /** Leaves 3 GiB beside the reserves. */
    private static final long MAX_INSTANCE_BYTES = (3L << 30) * 6 / 5;

    /** Holds the open instances and retries of the reference load. A heap far too small for that load gets less. */
    private static final long MIN_RESERVE_BYTES = 16L << 20;

    /** The executor's index of the retries that wait for admission. */
    private static final long RETRY_INDEX_BYTES = 8L << 20;

    private static final long MIN_QUEUED_BYTES = 16L << 20;
    private static final long MAX_QUEUED_BYTES = 256L << 20;
    private static final long MAX_DEFERRED_BYTES = 64L << 20;

    /** One queue can then hold two answers to pulls. */
    private static final long MIN_SEND_QUEUE_BYTES = 32L << 20;

    /** The executor holds the results of up to 64 instances at once. */
    private static final int MAX_BATCH_RESULT_BYTES = 512 << 10;

    /** The commands in flight in the whole cluster may add the table's limit divided by this. */
    private static final int IN_FLIGHT_DIVISOR = 16;

    /** Commands in flight and the granularity of the index take a table beyond its limit by up to the limit divided by this. */
    private static final int TABLE_EXCESS_DIVISOR = 8;

    /** Beside any table, a laggard may store its usual limit divided by this, so that it can pull the gaps above a snapshot. */
    private static final int MIN_BACKLOG_DIVISOR = 8;

    /** Creates a budget with the reserve for the reference load, which accepts any data directory. */
    public HeapBudget(
            long retentionBytes,
            long maxStoreBytes,
            long maxQueuedBytes,
            long maxDeduplicationBytes,
            int maxResultBytes) {
        this(
                retentionBytes,
                maxStoreBytes,
                MIN_RESERVE_BYTES,
                maxQueuedBytes,
                maxDeduplicationBytes,
                MAX_SAVED_TABLE_BYTES,
                maxResultBytes,
                StoredLimits.UNLIMITED);
    }

    public HeapBudget withMaxSavedTableBytes(long byteCount) {
        return new HeapBudget(
                retentionBytes,
                maxStoreBytes,
                reserveBytes,
                maxQueuedBytes,
                maxDeduplicationBytes,
                byteCount,
                maxResultBytes,
                storedLimits);
    }

    public HeapBudget withStoredLimits(StoredLimits limits) {
        return new HeapBudget(
                retentionBytes,
                maxStoreBytes,
                reserveBytes,
                maxQueuedBytes,
                maxDeduplicationBytes,
                maxSavedTableBytes,
                maxResultBytes,
                limits);
    }

    /**
     * @param stateBytes the state machine, with any copy that it makes for a snapshot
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
        long stateCollectorBytes =
                Math.min(stateBytes / COLLECTOR_DIVISOR, MAX_STATE_GARBAGE_BYTES + stateBytes / FRAGMENTATION_DIVISOR);
        long reservedBytes = FIXED_BYTES + stateBytes + stateCollectorBytes + listenerBytes;
        long sharedBytes = heapBytes - reservedBytes;
        checkArgument(
                sharedBytes >= MIN_SHARED_BYTES,
                "the maximum heap is %s MiB, which is too small for a state of %s MiB: set -Xmx to at least %sm",
                heapBytes >> 20,
                stateBytes >> 20,
                // A listener may take a quarter of the larger heap.
                ((reservedBytes + MIN_SHARED_BYTES) * 4 / 3) >> 20);

        long instanceBytes = Math.min(MAX_INSTANCE_BYTES, sharedBytes / 4);
        long reserveBytes = Math.clamp(MIN_RESERVE_BYTES, instanceBytes / 9, instanceBytes / 4);
        long storeBytes = instanceBytes - reserveBytes - computeOpenReserveBytes(reserveBytes);
        long queuedBytes = Math.clamp(sharedBytes / 32, MIN_QUEUED_BYTES, MAX_QUEUED_BYTES);
        long networkBytes = computeSendQueueBytes(queuedBytes) + computeDeferredBytes(queuedBytes);
        long collectorBytes = sharedBytes / COLLECTOR_DIVISOR;
        long remainingBytes =
                sharedBytes - instanceBytes - RETRY_INDEX_BYTES - queuedBytes - networkBytes - collectorBytes;

        // A result in flight is also on its way to the client.
        long tableBytes = (long) (remainingBytes / (1 + 1.0 / CAPTURED_TABLE_DIVISOR + 2.0 / IN_FLIGHT_DIVISOR));
        // Earlier releases limited the table to half of the heap. A very large heap admits more.
        long storedLimitBytes = Math.max(heapBytes / 2, tableBytes);
        long storedTableBytes = Math.min(
                storedLimitBytes + storedLimitBytes / TABLE_EXCESS_DIVISOR, heapBytes - FIXED_BYTES - stateBytes);
        return new HeapBudget(
                Math.min(MAX_RETENTION_BYTES, instanceBytes / 2),
                storeBytes,
                reserveBytes,
                queuedBytes,
                tableBytes,
                MAX_SAVED_TABLE_BYTES,
                maxResultBytes,
                new StoredLimits(storedTableBytes, stateBytes + storedTableBytes));
    }

    /** Returns what replaces {@link #retentionBytes} while a peer lacks the oldest instances. It leaves room for unexecuted ones. */
    public long getLaggardRetentionBytes() {
        return Math.max(
                retentionBytes,
                Math.min(LongMath.saturatedMultiply(retentionBytes, LAGGARD_RETENTION_FACTOR), maxStoreBytes / 4 * 3));
    }

    /** Returns a further reserve, only for the instances that were open when a quorum was lost. */
    public long getOpenReserveBytes() {
        return computeOpenReserveBytes(reserveBytes);
    }

    private static long computeOpenReserveBytes(long reserveBytes) {
        return reserveBytes / 2;
    }

    /** Returns how much of the table's limit the state may take, so that a full state still leaves room for commands. */
    public static long computeMaxExcessBytes(long limitBytes) {
        return limitBytes - limitBytes / MIN_TABLE_DIVISOR;
    }

    /** Whether only a replica with a higher limit can have admitted a table of {@code tableBytes}. */
    public boolean isTableOversized(long tableBytes) {
        return isTableOversized(tableBytes, maxDeduplicationBytes);
    }

    /** Like {@link #isTableOversized(long)}, for a replica whose limit is {@code limitBytes}. */
    public static boolean isTableOversized(long tableBytes, long limitBytes) {
        return tableBytes - limitBytes > limitBytes / TABLE_EXCESS_DIVISOR;
    }

    /**
     * Returns what a laggard may store beside a table of {@code tableBytes}. An oversized table from its data directory
     * expires only with execution, so it stays until a snapshot has arrived.
     */
    public long computeMaxBacklogBytes(long tableBytes) {
        long excessBytes = isTableOversized(tableBytes) ? tableBytes - maxDeduplicationBytes : 0;
        return Math.max(maxStoreBytes / MIN_BACKLOG_DIVISOR, maxStoreBytes - excessBytes);
    }

    /** Returns how much of the expired table may stay on the heap for a peer or a backup. */
    public long getMaxExpiredTableBytes() {
        return Math.min(MAX_EXPIRED_TABLE_BYTES, maxDeduplicationBytes / CAPTURED_TABLE_DIVISOR);
    }

    /** Returns the limit of the results that wait for the next capture. They share the room of a captured table. */
    public long getMaxRecordedBytes() {
        return Math.max(MIN_RECORDED_BYTES, maxDeduplicationBytes / CAPTURED_TABLE_DIVISOR / 2);
    }

    /** Returns the limit of all queues to peers together. */
    public long getMaxSendQueueBytes() {
        return computeSendQueueBytes(maxQueuedBytes);
    }

    /** Returns the limit of the messages that wait for a later turn of the protocol. */
    public long getMaxDeferredBytes() {
        return computeDeferredBytes(maxQueuedBytes);
    }

    /** Returns the unused part of the two largest shares, which clients may use meanwhile. */
    public long computeSpareBytes(long storeBytes, long tableBytes) {
        long instanceBytes = maxStoreBytes + reserveBytes + getOpenReserveBytes();
        return Math.max(0, LongMath.saturatedAdd(instanceBytes, maxDeduplicationBytes) - storeBytes - tableBytes);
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
