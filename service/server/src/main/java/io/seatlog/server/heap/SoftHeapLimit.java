package io.seatlog.server.heap;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import com.sun.management.VMOption;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Keeps ZGC's soft heap limit a margin above the live data, and {@link HeapPrefaulter} ahead of it. Without a limit, ZGC
 * fills the maximum heap before it collects; with a fixed limit below the live data, it collects continuously. See
 * journal/jvm-options.md.
 */
public final class SoftHeapLimit {
    private static final String OPTION_NAME = "SoftMaxHeapSize";

    /** About 3 s of the reference load's garbage. */
    private static final long MIN_MARGIN_BYTES = 448L << 20;

    private static final int LIVE_BYTES_PER_MARGIN_BYTE = 5;

    /** A large state is primitive arrays that change in place, so a collection costs little more for it. */
    private static final long MAX_MARGIN_BYTES = 1280L << 20;

    /** Twice the allocation rate of the reference load. Up to this rate, the minimum margin suffices. */
    private static final long BASE_BYTES_PER_SECOND = 288L << 20;

    /** A collection costs about the same however much garbage it finds, so the margin holds this much of the rate above the base. */
    private static final long MARGIN_SECONDS = 10;

    private static final long SAMPLE_MILLIS = 3_000;

    private static final long MAX_ALLOCATION_MARGIN_BYTES = 3L << 30;

    /** Clients on many connections cause much garbage and little state, and must not double the heap. */
    private static final int LIVE_BYTES_PER_ALLOCATION_MARGIN_BYTE = 2;

    /**
     * Beyond the live data of the reference load, the margin may rise quickly to this. With less, the commands that are kept for some seconds
     * reach the old generation, and cycles then follow each other at once.
     */
    private static final long PEAK_MARGIN_BYTES = 1536L << 20;

    private static final long REFERENCE_LIVE_BYTES = 1280L << 20;
    private static final int MARGIN_BYTES_PER_EXCESS_BYTE = 2;

    private static final Duration ALLOCATING_INTERVAL = Duration.ofMillis(50);
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);

    private final HotSpotDiagnosticMXBean diagnostics =
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    private final LiveDataSampler liveData;
    private final long minMarginBytes;
    private final LongSupplier estimateStateBytes;
    private final BooleanSupplier isServing;
    private final boolean isAdjustable;
    private final LongSupplier countCommandBytes;
    private long limitBytes;
    private long stateBytes;
    private long sampledNanos = System.nanoTime();
    private long sampledAllocatedBytes = readAllocatedBytes();
    private long sampledCommandBytes;
    private final AllocationRate allocationRate = new AllocationRate();

    private SoftHeapLimit(
            MemoryPoolMXBean oldGeneration,
            long minMarginBytes,
            LongSupplier estimateStateBytes,
            BooleanSupplier isServing,
            LongSupplier countCommandBytes) {
        this.countCommandBytes = countCommandBytes;
        this.isServing = isServing;
        this.estimateStateBytes = estimateStateBytes;
        GarbageCollectorMXBean majorCycles = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> collector.getName().equals("ZGC Major Cycles"))
                .findAny()
                .orElseThrow();
        liveData = new LiveDataSampler(
                majorCycles::getCollectionCount,
                () -> oldGeneration.getCollectionUsage().getUsed());
        this.minMarginBytes = minMarginBytes;
        VMOption option = diagnostics.getVMOption(OPTION_NAME);
        isAdjustable = option.getOrigin() == VMOption.Origin.DEFAULT || option.getOrigin() == VMOption.Origin.ERGONOMIC;
        limitBytes = Long.parseLong(option.getValue());
    }

    /** Does nothing with another collector. A limit that the command line sets is kept. */
    public static void startAdjusting() {
        startAdjusting(0);
    }

    /** Like {@link #startAdjusting()}, and keeps at least {@code minMarginBytes} above the live data. */
    public static void startAdjusting(long minMarginBytes) {
        startAdjusting(minMarginBytes, () -> 0, () -> true, SoftHeapLimit::readAllocatedBytes);
    }

    /**
     * Like {@link #startAdjusting()}, and prepares the heap for a state that is about to be restored. A restore outruns the usual
     * prefaulting: it would wait for ZGC's serial commits, and leave the state in small pages.
     *
     * @param isServing false during a restore and a catch-up, whose garbage would otherwise widen the margin for good
     * @param countCommandBytes a counter of the load, which bounds the garbage that widens the margin
     */
    public static void startAdjusting(
            LongSupplier estimateStateBytes, BooleanSupplier isServing, LongSupplier countCommandBytes) {
        startAdjusting(0, estimateStateBytes, isServing, countCommandBytes);
    }

    /** Returns what the process has allocated. It serves as the counter of a load whose garbage all counts. */
    public static long readAllocatedBytes() {
        return ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getTotalThreadAllocatedBytes();
    }

    private static void startAdjusting(
            long minMarginBytes,
            LongSupplier estimateStateBytes,
            BooleanSupplier isServing,
            LongSupplier countCommandBytes) {
        ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals("ZGC Old Generation"))
                .map(pool -> new SoftHeapLimit(pool, minMarginBytes, estimateStateBytes, isServing, countCommandBytes))
                .forEach(limit ->
                        Thread.ofPlatform().daemon().name("soft-heap-limit").start(limit::runAdjustments));
    }

    private void runAdjustments() {
        adjustLimit();
        HeapPrefaulter.prefaultHeap(minMarginBytes, () -> false);
        long previousFreeBytes = 0;
        while (true) {
            adjustLimit();
            HeapPrefaulter.prefaultState(stateBytes);
            if (!HeapPrefaulter.advanceLead(limitBytes)) {
                long freeBytes = Runtime.getRuntime().freeMemory();
                LockSupport.parkNanos((freeBytes == previousFreeBytes ? IDLE_INTERVAL : ALLOCATING_INTERVAL).toNanos());
                previousFreeBytes = freeBytes;
            }
        }
    }

    private void adjustLimit() {
        sampleAllocationRate();
        stateBytes = estimateStateBytes.getAsLong();
        long newLimitBytes = computeLimitBytes(
                Math.max(liveData.getLiveBytes(), stateBytes) + Math.max(0, minMarginBytes - MIN_MARGIN_BYTES),
                allocationRate.getSustainedBytesPerSecond(),
                Runtime.getRuntime().maxMemory());
        // A replica keeps the memory that it has committed, so a limit below that would only add cycles.
        newLimitBytes = Math.max(
                newLimitBytes, Math.min(limitBytes, Runtime.getRuntime().totalMemory()));
        if (isAdjustable && newLimitBytes != limitBytes) {
            limitBytes = newLimitBytes;
            diagnostics.setVMOption(OPTION_NAME, Long.toString(limitBytes));
        }
    }

    private void sampleAllocationRate() {
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sampledNanos);
        if (elapsedMillis >= SAMPLE_MILLIS) {
            long allocatedBytes = readAllocatedBytes();
            long commandBytes = countCommandBytes.getAsLong();
            allocationRate.recordSample(
                    allocatedBytes - sampledAllocatedBytes,
                    isServing.getAsBoolean() ? commandBytes - sampledCommandBytes : 0,
                    elapsedMillis);
            sampledCommandBytes = commandBytes;
            sampledAllocatedBytes = allocatedBytes;
            sampledNanos = System.nanoTime();
        }
    }

    static long computeLimitBytes(long liveBytes, long allocatedBytesPerSecond, long maxHeapBytes) {
        long excessMarginBytes = REFERENCE_LIVE_BYTES / LIVE_BYTES_PER_ALLOCATION_MARGIN_BYTE
                + MARGIN_BYTES_PER_EXCESS_BYTE * (liveBytes - REFERENCE_LIVE_BYTES);
        long allocationMarginBytes = Math.min(
                (allocatedBytesPerSecond - BASE_BYTES_PER_SECOND) * MARGIN_SECONDS,
                Math.max(
                        liveBytes / LIVE_BYTES_PER_ALLOCATION_MARGIN_BYTE,
                        Math.min(excessMarginBytes, PEAK_MARGIN_BYTES)));
        long marginBytes = Math.max(
                Math.clamp(allocationMarginBytes, MIN_MARGIN_BYTES, MAX_ALLOCATION_MARGIN_BYTES),
                Math.min(liveBytes / LIVE_BYTES_PER_MARGIN_BYTE, MAX_MARGIN_BYTES));
        return Math.min(maxHeapBytes, Math.max(HeapPreTouch.WORKING_HEAP_BYTES, liveBytes + marginBytes));
    }

    /** The heap never shrinks, so only the lasting garbage of commands counts, and not that of a burst or a peer's catch-up. */
    static final class AllocationRate {
        /** A command's garbage is 10 to 15 times its size. */
        private static final int MAX_BYTES_PER_COMMAND_BYTE = 20;

        private long previousBytesPerSecond;
        private long sustainedBytesPerSecond;

        void recordSample(long allocatedBytes, long commandBytes, long elapsedMillis) {
            long bytesPerSecond =
                    Math.min(allocatedBytes, MAX_BYTES_PER_COMMAND_BYTE * commandBytes) * 1_000 / elapsedMillis;
            sustainedBytesPerSecond = Math.min(bytesPerSecond, previousBytesPerSecond);
            previousBytesPerSecond = bytesPerSecond;
        }

        long getSustainedBytesPerSecond() {
            return sustainedBytesPerSecond;
        }
    }

    /**
     * Reads the old generation's usage once per major cycle. After a minor cycle the usage includes promoted garbage, and
     * a limit that followed it would delay the major one.
     */
    static final class LiveDataSampler {
        private final LongSupplier majorCycleCount;
        private final LongSupplier usedBytes;
        private long sampledCycleCount = -1;
        private long liveBytes;

        LiveDataSampler(LongSupplier majorCycleCount, LongSupplier usedBytes) {
            this.majorCycleCount = majorCycleCount;
            this.usedBytes = usedBytes;
        }

        long getLiveBytes() {
            long cycleCount = majorCycleCount.getAsLong();
            if (cycleCount != sampledCycleCount) {
                sampledCycleCount = cycleCount;
                liveBytes = usedBytes.getAsLong();
            }
            return liveBytes;
        }
    }
}
