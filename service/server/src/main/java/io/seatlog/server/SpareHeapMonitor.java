package io.seatlog.server;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.server.backup.BackupService;
import io.seatlog.server.connection.MemoryBudget;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Keeps a backup and the clients' open requests within the heap that the replica does not use now. See docs/sizing.md. */
final class SpareHeapMonitor implements AutoCloseable {
    private static final long CHECK_INTERVAL_MILLIS = 200;

    private final Supplier<LogStatus> getStatus;
    private final BackupService backups;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("spare-heap-monitor").factory());

    SpareHeapMonitor(Supplier<LogStatus> getStatus, BackupService backups) {
        this.getStatus = getStatus;
        this.backups = backups;
        var _ = timer.scheduleWithFixedDelay(this::applyLimits, 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void applyLimits() {
        Map<Metric, Long> metrics = getStatus.get().metrics();
        long spareBytes = metrics.getOrDefault(Metric.SPARE_HEAP_BYTES, Long.MAX_VALUE);
        long backupBytes = backups.getRetainedBytes();
        // The budget has room for one snapshot. Any other replica can supply the backup.
        if (backupBytes > spareBytes && metrics.getOrDefault(Metric.SNAPSHOT_TRANSFER_BYTES, 0L) > 0) {
            backups.abortDownload(
                    "the backup has " + (backupBytes >> 20) + " MiB, but only " + (spareBytes >> 20)
                            + " MiB of heap are spare beside a snapshot transfer between replicas; use another replica, or retry later");
        }
        MemoryBudget.REQUESTS.setSpareHeapBytes(this, spareBytes - backups.getRetainedBytes());
    }

    @Override
    public void close() {
        timer.close();
        MemoryBudget.REQUESTS.removeSpareHeapBytes(this);
    }
}
