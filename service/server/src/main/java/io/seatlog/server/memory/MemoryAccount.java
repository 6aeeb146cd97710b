package io.seatlog.server.memory;

import io.seatlog.catalog.state.CatalogSize;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.server.SupervisedScheduler;
import io.seatlog.server.connection.MemoryBudget;
import io.seatlog.server.metrics.MetricsExporter;
import java.io.IOException;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Keeps what clients can make a process allocate within its heap: the state, what commands in flight can add to it, their results, and
 * the open requests. Thread-safe. See journal/memory-account.md.
 */
public final class MemoryAccount implements AutoCloseable {
    private static final long UPDATE_INTERVAL_MILLIS = 200;

    /** Each replica may have this much growth in flight, so that the last free bytes do not go to one command at a time. */
    private static final long MIN_GROWTH_BYTES = 256 << 10;

    /** Commands that may have executed can exceed the limit by this fraction of the growth in flight, since no refusal settles them. */
    private static final int RETRY_MARGIN_DIVISOR = 8;

    /** Such commands are repeated at least every 400 ms. New ones would take each released byte before then. */
    private static final long RETRY_PRIORITY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** For that long after the refusal of one, new commands may use only this fraction of the memory in flight. */
    private static final int NEW_COMMAND_DIVISOR = 4;

    private static final long NOTICE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Inventory inventory;
    private final Supplier<HeapShares> getShares;
    private final ScheduledExecutorService timer = new SupervisedScheduler("memory-account");

    private long reservedGrowthBytes;
    private long reservedResultBytes;
    private long retryPriorityEndNanos = System.nanoTime();

    // The growth of the last command for which the state had no room, and the time of its refusal.
    private long refusedBytes;
    private long refusedAtNanos;

    /**
     * The memory of one batch.
     *
     * @param refusedIndexes the commands that wait for others in flight
     * @param oversizedIndexes the commands for which the state has no room; only their results are reserved
     */
    record Reservation(BitSet refusedIndexes, BitSet oversizedIndexes, long growthBytes, long resultBytes) {}

    /** @param getShares called for each batch, from any thread */
    public MemoryAccount(Inventory inventory, Supplier<HeapShares> getShares) {
        this.inventory = inventory;
        this.getShares = getShares;
        var _ = timer.scheduleWithFixedDelay(
                () -> MemoryBudget.REQUESTS.setSpareHeapBytes(
                        this, getShares.get().spareBytes()),
                0,
                UPDATE_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    public void registerMetrics(MetricsExporter metrics) {
        metrics.addMetric(
                "catalog_bytes",
                "Memory of the catalog, with what its events and held carts can still allocate",
                () -> getCatalogSize().getTotalBytes());
        metrics.addMetric(
                "catalog_limit_bytes",
                "Size of the catalog from which new carts, events and channels are refused; the smallest heap sets it",
                () -> computeMaxCatalogBytes(getShares.get()));
    }

    private CatalogSize getCatalogSize() {
        return inventory.getCatalog().getSize();
    }

    private long computeMaxCatalogBytes(HeapShares shares) {
        return Math.min(
                CatalogSize.MAX_TOTAL_BYTES,
                shares.maxStateBytes() - inventory.getSeats().getMaxStateBytes().orElseThrow());
    }

    /**
     * Reserves the memory of each command that fits. A command without growth never depends on the size of the state.
     *
     * @param growthBytes by command, like {@code resultBytes}
     * @param isRetry whether the commands may have executed
     */
    Reservation reserveMemory(long[] growthBytes, int[] resultBytes, boolean isRetry) {
        HeapShares shares = getShares.get();
        long maxCatalogBytes =
                computeMaxCatalogBytes(shares) + (isRetry ? shares.maxGrowthBytes() / RETRY_MARGIN_DIVISOR : 0);
        long nowNanos = System.nanoTime();
        var refusedIndexes = new BitSet(0);
        var oversizedIndexes = new BitSet(0);
        synchronized (this) {
            int divisor = !isRetry && nowNanos - retryPriorityEndNanos < 0 ? NEW_COMMAND_DIVISOR : 1;
            long maxResultBytes = shares.maxResultBytes() / shares.replicaCount() / divisor;
            // The size includes each command before its reservation is released.
            long freeBytes = maxCatalogBytes - getCatalogSize().getTotalBytes();
            long maxGrowthBytes = Math.max(
                            Math.min(freeBytes, shares.maxGrowthBytes()) / shares.replicaCount(),
                            Math.min(freeBytes, MIN_GROWTH_BYTES))
                    / divisor;
            long totalGrowthBytes = reservedGrowthBytes;
            long totalResultBytes = reservedResultBytes;
            for (int index = 0; index < growthBytes.length; index++) {
                long growth = growthBytes[index];
                if (resultBytes[index] > 0 && totalResultBytes >= maxResultBytes) {
                    refusedIndexes.set(index);
                } else if (growth > Math.max(0, freeBytes)) {
                    oversizedIndexes.set(index);
                    totalResultBytes += resultBytes[index];
                    refusedBytes = growth;
                } else if (growth > 0
                        && (totalGrowthBytes >= maxGrowthBytes || totalGrowthBytes + growth > freeBytes)) {
                    // The last may exceed this replica's part, or small commands would starve a large event.
                    refusedIndexes.set(index);
                } else {
                    totalGrowthBytes += growth;
                    totalResultBytes += resultBytes[index];
                }
            }
            refusedAtNanos = oversizedIndexes.isEmpty() ? refusedAtNanos : nowNanos;
            if (isRetry && !refusedIndexes.isEmpty()) {
                retryPriorityEndNanos = nowNanos + RETRY_PRIORITY_NANOS;
            }
            var reservation = new Reservation(
                    refusedIndexes,
                    oversizedIndexes,
                    totalGrowthBytes - reservedGrowthBytes,
                    totalResultBytes - reservedResultBytes);
            reservedGrowthBytes = totalGrowthBytes;
            reservedResultBytes = totalResultBytes;
            return reservation;
        }
    }

    synchronized void releaseMemory(long growthBytes, long resultBytes) {
        reservedGrowthBytes -= growthBytes;
        reservedResultBytes -= resultBytes;
    }

    /** Returns a notice while the catalog has no room for any command, or for one that was refused lately. */
    Optional<String> describeShortage() {
        long maxBytes = computeMaxCatalogBytes(getShares.get());
        CatalogSize size = getCatalogSize();
        if (size.getTotalBytes() + getRecentlyRefusedBytes() <= maxBytes) {
            return Optional.empty();
        }
        return Optional.of(
                ("Refuses new carts, events and channels that do not fit: the catalog takes %d of the %d MiB that the smallest"
                                + " heap allows, for carts (%d), events and channels (%d), and counts of ticket limits (%d). Raise -Xmx on every"
                                + " replica, or archive events and retire their limit groups; see docs/catalog.md#memory.")
                        .formatted(
                                size.getTotalBytes() >> 20,
                                maxBytes >> 20,
                                (size.cartBytes() + size.pendingBytes()) >> 20,
                                size.eventBytes() >> 20,
                                size.countBytes() >> 20));
    }

    private synchronized long getRecentlyRefusedBytes() {
        return System.nanoTime() - refusedAtNanos < NOTICE_NANOS ? refusedBytes : 0;
    }

    /**
     * For a reader, which cannot refuse what the voters have executed.
     *
     * @param subject the start of the exception's message
     * @throws IOException if a state of {@code byteCount} does not fit
     */
    public void checkStateBytes(String subject, long byteCount) throws IOException {
        long maxBytes = getShares.get().maxStateBytes();
        if (byteCount > maxBytes) {
            throw new IOException("%s %d MiB; expected at most %d MiB, so the reader needs a larger heap (-Xmx)"
                    .formatted(subject, byteCount >> 20, maxBytes >> 20));
        }
    }

    /** Like {@link #checkStateBytes}, for the voters' reserve for {@code catalogSeats}. */
    public void checkCapacity(long catalogSeats) throws IOException {
        checkStateBytes(
                "catalog_seats = " + catalogSeats + " and the numbered seats need",
                inventory
                        .computeMaxStateBytes(Map.of(Inventory.CAPACITY_KEY, catalogSeats))
                        .orElseThrow());
    }

    @Override
    public void close() {
        timer.close();
        MemoryBudget.REQUESTS.removeSpareHeapBytes(this);
    }
}
