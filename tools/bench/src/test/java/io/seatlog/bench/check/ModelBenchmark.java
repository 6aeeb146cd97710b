package io.seatlog.bench.check;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import io.seatlog.bench.load.HeapReservation;
import io.seatlog.bench.workload.PlatformCatalog;
import io.seatlog.bench.workload.PlatformTraffic;
import io.seatlog.bench.workload.PlatformWorkload;
import io.seatlog.bench.workload.Workload;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.server.heap.SoftHeapLimit;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Measures the platform workload and its model alone, at 600,000 commands per second of virtual time.
 *
 * <p>Arguments: the number of events, the seconds of load, and the percentage of carts with many events. See journal/carts-on-the-wire.md.
 */
final class ModelBenchmark {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final int BATCH_COMMANDS = 500;
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private ModelBenchmark() {}

    public static void main(String[] arguments) {
        SoftHeapLimit.startAdjusting(HeapReservation.computeGarbageBytes(PlatformWorkload.REFERENCE_RATE));
        var workload = new PlatformWorkload(
                new PlatformCatalog(Integer.parseInt(arguments[0]), 1),
                PlatformTraffic.STEADY.withBundles(Integer.parseInt(arguments[2])),
                1,
                PlatformWorkload.REFERENCE_RATE,
                Duration.ZERO,
                Duration.ofSeconds(Long.parseLong(arguments[1])),
                1);
        var model = new PlatformModel(workload);
        Workload.Arrivals arrivals = workload.openArrivals(0);
        List<CatalogCommand> commands = new ArrayList<>();
        long commandCount = 0;
        long workloadNanos = 0;
        long modelNanos = 0;
        long checksum = 0;
        do {
            long startNanos = THREADS.getCurrentThreadCpuTime();
            commands.clear();
            long timeMillis = START_MILLIS + arrivals.getOffsetMicros() / 1000;
            while (commands.size() < BATCH_COMMANDS && arrivals.advanceCursor()) {
                commands.add(workload.createCommand(arrivals.getIndex(), timeMillis));
            }
            long createdNanos = THREADS.getCurrentThreadCpuTime();
            for (CatalogCommand command : commands) {
                var result = model.executeCommand(command, timeMillis, timeMillis, 0);
                checksum = 31 * checksum + result.status().ordinal();
            }
            model.advanceWatermark(timeMillis * 1000);
            workloadNanos += createdNanos - startNanos;
            modelNanos += THREADS.getCurrentThreadCpuTime() - createdNanos;
            commandCount += commands.size();
        } while (commands.size() == BATCH_COMMANDS);
        System.out.printf(
                "per command: workload %d ns, model %d ns, process %d ns, %d bytes; checksum %x%n",
                workloadNanos / commandCount,
                modelNanos / commandCount,
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime() / commandCount,
                THREADS.getCurrentThreadAllocatedBytes() / commandCount,
                checksum);
    }
}
