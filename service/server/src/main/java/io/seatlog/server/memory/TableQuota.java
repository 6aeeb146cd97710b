package io.seatlog.server.memory;

import io.seatlog.command.Command;
import io.seatlog.command.Metric;
import io.seatlog.core.model.HeapBudget;
import java.time.Duration;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Keeps reads and large results from filling the deduplication table, which would make the log refuse every command. They pass freely until it
 * is three quarters full. Then they may add half of its free memory per retry window, plus a quarter of what other commands add. Thread-safe. See
 * journal/reads-fill-the-table.md.
 */
public final class TableQuota {
    private static final long UPDATE_INTERVAL_NANOS = 20_000_000;

    private static final int FREE_ROOM_DIVISOR = 4;

    /** Unused quota accumulates up to this fraction of the table. */
    private static final int BURST_DIVISOR = 64;

    /** With the result of a small cart. A wrong estimate only changes how fast the quota falls. */
    private static final int BYTES_PER_ENTRY = 64;

    private static final int BYTES_PER_ITEM = 8;

    private final Supplier<Map<Metric, Long>> getMetrics;
    private final LongSupplier getExcessBytes;
    private final IntSupplier getReplicaCount;
    private final Duration retryWindow;
    private final LongSupplier readNanos;

    private volatile long updatedAtNanos;
    private volatile boolean isLimiting;
    private volatile long maxExpiredMillis = -1;
    private double burstBytes;
    private double remainingBytes;

    /** @param getExcessBytes the state's part of {@link Metric#DEDUPLICATION_BYTES} */
    public TableQuota(
            Supplier<Map<Metric, Long>> getMetrics,
            LongSupplier getExcessBytes,
            IntSupplier getReplicaCount,
            Duration retryWindow,
            LongSupplier readNanos) {
        this.getMetrics = getMetrics;
        this.getExcessBytes = getExcessBytes;
        this.getReplicaCount = getReplicaCount;
        this.retryWindow = retryWindow;
        this.readNanos = readNanos;
        updatedAtNanos = readNanos.getAsLong() - retryWindow.toNanos();
    }

    /** Returns whether reads and large results need {@link #tryReserveResult}. */
    boolean isLimiting() {
        if (readNanos.getAsLong() - updatedAtNanos >= UPDATE_INTERVAL_NANOS) {
            updateQuota();
        }
        return isLimiting;
    }

    private synchronized void updateQuota() {
        long elapsedNanos = readNanos.getAsLong() - updatedAtNanos;
        updatedAtNanos += elapsedNanos;
        Map<Metric, Long> metrics = getMetrics.get();
        long limitBytes = metrics.getOrDefault(Metric.DEDUPLICATION_LIMIT_BYTES, Long.MAX_VALUE);
        long excessBytes = getExcessBytes.getAsLong();
        long roomBytes = limitBytes - Math.min(excessBytes, HeapBudget.computeMaxExcessBytes(limitBytes));
        long tableBytes = metrics.getOrDefault(Metric.DEDUPLICATION_BYTES, 0L) - excessBytes;
        int replicaCount = getReplicaCount.getAsInt();
        double windowBytes = Math.max(0, roomBytes - tableBytes) / 2.0 / replicaCount;
        burstBytes = (double) roomBytes / BURST_DIVISOR / replicaCount;
        remainingBytes = Math.min(burstBytes, remainingBytes + windowBytes * elapsedNanos / retryWindow.toNanos());
        isLimiting = tableBytes > roomBytes - roomBytes / FREE_ROOM_DIVISOR;
        maxExpiredMillis =
                metrics.getOrDefault(Metric.EXECUTED_WATERMARK_MICROS, 0L) / 1000 - retryWindow.toMillis() - 1;
    }

    /**
     * @param itemCount of the command's cart, or 0
     * @param isRetry whether the command may have executed; it may then overdraw the quota by one burst
     */
    synchronized boolean tryReserveResult(int itemCount, boolean isRetry) {
        if (remainingBytes <= (isRetry ? -burstBytes : 0)) {
            return false;
        }
        remainingBytes -= BYTES_PER_ENTRY + BYTES_PER_ITEM * itemCount;
        return true;
    }

    synchronized void recordOtherCommands(int commandCount) {
        remainingBytes += commandCount * BYTES_PER_ENTRY / 4.0;
    }

    /** Returns true only if the request ID has expired at every timestamp that the command can get, so that it takes no memory. */
    boolean hasExpired(Command command) {
        return Command.decodeRequestMillis(command.getRequestIdHigh()) <= maxExpiredMillis;
    }
}
