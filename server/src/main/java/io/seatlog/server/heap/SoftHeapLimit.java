package io.seatlog.server.heap;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Keeps ZGC's soft heap limit a margin above the live data. Without a limit, ZGC fills the maximum heap before it
 * collects; with a fixed limit below the live data, it collects continuously. See journal/jvm-options.md.
 */
public final class SoftHeapLimit {
    private static final String OPTION_NAME = "SoftMaxHeapSize";
    private static final long MIN_MARGIN_BYTES = 640L << 20;
    private static final int LIVE_BYTES_PER_MARGIN_BYTE = 5;

    private SoftHeapLimit() {}

    /** Does nothing with another collector, or if the command line sets the limit. */
    public static void startAdjusting() {
        startAdjusting(0);
    }

    /** Like {@link #startAdjusting()}, and keeps at least {@code minMarginBytes} above the live data. */
    public static void startAdjusting(long minMarginBytes) {
        var diagnostics = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        VMOption.Origin origin = diagnostics.getVMOption(OPTION_NAME).getOrigin();
        Optional<MemoryPoolMXBean> oldGeneration = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals("ZGC Old Generation"))
                .findAny();
        if (oldGeneration.isEmpty() || (origin != VMOption.Origin.DEFAULT && origin != VMOption.Origin.ERGONOMIC)) {
            return;
        }
        Runnable adjustLimit = () -> {
            long liveBytes = oldGeneration.get().getCollectionUsage().getUsed();
            long limitBytes = computeLimitBytes(
                    liveBytes + Math.max(0, minMarginBytes - MIN_MARGIN_BYTES),
                    Runtime.getRuntime().maxMemory());
            diagnostics.setVMOption(OPTION_NAME, Long.toString(limitBytes));
        };
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().daemon().name("soft-heap-limit").factory())
                .scheduleWithFixedDelay(adjustLimit, 0, 1, TimeUnit.SECONDS);
    }

    static long computeLimitBytes(long liveBytes, long maxHeapBytes) {
        long marginBytes = Math.max(MIN_MARGIN_BYTES, liveBytes / LIVE_BYTES_PER_MARGIN_BYTE);
        return Math.min(maxHeapBytes, Math.max(HeapPreTouch.WORKING_HEAP_BYTES, liveBytes + marginBytes));
    }
}
