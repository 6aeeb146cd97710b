package io.seatlog.server;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.server.connection.MemoryBudget;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Keeps the clients' open requests within the heap that the replica does not use now. See docs/sizing.md. */
final class SpareHeapMonitor implements AutoCloseable {
    private static final long CHECK_INTERVAL_MILLIS = 200;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("spare-heap-monitor").factory());

    SpareHeapMonitor(Supplier<LogStatus> getStatus) {
        var _ = timer.scheduleWithFixedDelay(
                () -> MemoryBudget.REQUESTS.setSpareHeapBytes(
                        this, getStatus.get().metrics().getOrDefault(Metric.SPARE_HEAP_BYTES, Long.MAX_VALUE)),
                0,
                CHECK_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        timer.close();
        MemoryBudget.REQUESTS.removeSpareHeapBytes(this);
    }
}
