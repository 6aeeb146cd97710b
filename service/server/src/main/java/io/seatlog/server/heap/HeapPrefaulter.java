package io.seatlog.server.heap;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates the heap's memory before ZGC commits it. ZGC commits serially on the allocating threads, which on a virtual
 * machine limits all allocation to 250 MB/s while the heap grows. See journal/jvm-options.md.
 */
public final class HeapPrefaulter {
    private static final Logger LOGGER = LoggerFactory.getLogger(HeapPrefaulter.class);
    private static final long STEP_BYTES = 8 * HeapFile.HUGE_PAGE_BYTES;

    /** The heap exceeds its soft limit when a collection starts late. */
    private static final int HEAP_BYTES_PER_RESERVE_BYTE = 16;

    /** Several replicas can share a small machine. */
    private static final int FREE_BYTES_PER_POPULATED_BYTE = 6;

    /** With this much populated beyond the committed heap, one thread suffices. */
    private static final long SAFE_LEAD_BYTES = 128L << 20;

    private static final int MAX_THREAD_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    private static final int MAX_STATE_THREAD_COUNT =
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 12);
    private static final Optional<HeapFile> FILE = findFile();

    private static final OperatingSystemMXBean OPERATING_SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private static long nextOffsetBytes;
    private static volatile boolean hasFailed;

    private HeapPrefaulter() {}

    private static Optional<HeapFile> findFile() {
        var diagnostics = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        // With several NUMA nodes, ZGC commits the file in one partition per node.
        boolean isNuma = Boolean.parseBoolean(diagnostics.getVMOption("UseNUMA").getValue());
        // The property is for a kernel or JDK on which prefaulting misbehaves.
        boolean isEnabled = Boolean.parseBoolean(System.getProperty("seatlog.heap.prefault", "true"));
        return isEnabled && !isNuma ? HeapFile.findFile() : Optional.empty();
    }

    /** Populates the first {@code targetBytes} of the heap, or returns early once {@code isCancelled} is true. */
    public static void prefaultHeap(long targetBytes, BooleanSupplier isCancelled) {
        prefaultHeap(targetBytes, MAX_THREAD_COUNT, isCancelled);
    }

    /** Populates the heap for a state that it must hold soon, with at most half of the free memory. */
    static void prefaultState(long stateBytes) {
        if (needsStep(stateBytes)) {
            prefaultHeap(
                    Math.min(stateBytes, Runtime.getRuntime().totalMemory() + readFreeBytes() / 2),
                    MAX_STATE_THREAD_COUNT,
                    () -> false);
        }
    }

    private static void prefaultHeap(long targetBytes, int threadCount, BooleanSupplier isCancelled) {
        if (!needsStep(targetBytes)) {
            return;
        }
        List<Thread> threads = Stream.generate(() -> Thread.ofPlatform()
                        .daemon()
                        .name("heap-prefault")
                        .start(() -> populateSteps(targetBytes, isCancelled)))
                .limit(threadCount)
                .toList();
        threads.forEach(Uninterruptibles::joinUninterruptibly);
    }

    /**
     * Converts what ZGC has committed in small pages: the initial heap, and growth that overtook the prefaulting. The copy
     * blocks the threads that use a page, so this is for an idle process.
     */
    static void collapseCommittedHeap(BooleanSupplier isCancelled) {
        long endBytes = FILE.isPresent() ? Runtime.getRuntime().totalMemory() : 0;
        for (long offsetBytes = 0; offsetBytes + STEP_BYTES <= endBytes; offsetBytes += STEP_BYTES) {
            if (isCancelled.getAsBoolean() || !FILE.orElseThrow().populateRange(offsetBytes, STEP_BYTES)) {
                return;
            }
        }
    }

    /** Populates towards the size that the heap is about to reach. Returns false if there was nothing to do. */
    static boolean advanceLead(long softLimitBytes) {
        long committedBytes = Runtime.getRuntime().totalMemory();
        // In a container, the free memory is read from several files, so a lead that is complete skips that.
        if (!needsStep(computeTargetBytes(committedBytes, softLimitBytes, Long.MAX_VALUE))) {
            return false;
        }
        long targetBytes = computeTargetBytes(committedBytes, softLimitBytes, readFreeBytes());
        if (!needsStep(targetBytes)) {
            return false;
        }
        prefaultHeap(Math.min(targetBytes, committedBytes + SAFE_LEAD_BYTES), () -> false);
        populateStep(targetBytes);
        return true;
    }

    /** A heap far below its soft limit may never reach it, as in a test, and so only doubles. */
    static long computeTargetBytes(long committedBytes, long softLimitBytes, long freeBytes) {
        long expectedBytes = Math.clamp(softLimitBytes, committedBytes, 2 * committedBytes);
        return Math.min(
                expectedBytes + expectedBytes / HEAP_BYTES_PER_RESERVE_BYTE,
                computeMaxTargetBytes(committedBytes, freeBytes));
    }

    /** When memory runs out, populating starts the kernel's OOM killer instead of failing. */
    static long computeMaxTargetBytes(long committedBytes, long freeBytes) {
        return committedBytes + freeBytes / FREE_BYTES_PER_POPULATED_BYTE;
    }

    /** Returns the free memory of the container, or else of the machine. */
    static long readFreeBytes() {
        return OPERATING_SYSTEM.getFreeMemorySize();
    }

    private static void populateSteps(long targetBytes, BooleanSupplier isCancelled) {
        boolean hasPopulated = true;
        while (hasPopulated && !isCancelled.getAsBoolean()) {
            hasPopulated = populateStep(targetBytes);
        }
    }

    private static boolean populateStep(long targetBytes) {
        OptionalLong offsetBytes = claimStep(targetBytes);
        if (offsetBytes.isPresent() && !FILE.orElseThrow().populateRange(offsetBytes.getAsLong(), STEP_BYTES)) {
            hasFailed = true;
            LOGGER.info(
                    "Prefaulting the heap stopped at offset {} MiB; it needs free memory and Linux 5.14 or later",
                    offsetBytes.getAsLong() >> 20);
        }
        return offsetBytes.isPresent();
    }

    private static synchronized OptionalLong claimStep(long targetBytes) {
        if (!needsStep(targetBytes)) {
            return OptionalLong.empty();
        }
        nextOffsetBytes += STEP_BYTES;
        return OptionalLong.of(nextOffsetBytes - STEP_BYTES);
    }

    private static synchronized boolean needsStep(long targetBytes) {
        Runtime runtime = Runtime.getRuntime();
        // Collapsing memory that is in use would block its users during the copy.
        nextOffsetBytes = Math.max(nextOffsetBytes, runtime.totalMemory());
        return FILE.isPresent()
                && !hasFailed
                && nextOffsetBytes + STEP_BYTES <= Math.min(targetBytes, runtime.maxMemory());
    }
}
