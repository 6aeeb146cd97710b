package io.seatlog.replica;

import static com.google.common.base.Preconditions.checkArgument;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.seatlog.command.StateMachine;
import java.lang.management.ManagementFactory;

/**
 * The units in which the garbage collector allocates. No small array spans two, and a large one takes whole regions.
 *
 * @param regionBytes Long.MAX_VALUE if no part of a snapshot is large for the collector
 */
record HeapRegions(long regionBytes) {
    private static final int ARRAY_HEADER_BYTES = 24;

    /** The collector's share of the heap covers the padding of parts up to this size, or an eighth of a region. */
    private static final int SMALL_PART_BYTES = 64 << 10;

    /** From this heap, ZGC's medium pages hold the largest part. */
    private static final long ZGC_MEDIUM_PAGE_HEAP_BYTES = 512L << 20;

    private static final long ZGC_PAGE_BYTES = 2 << 20;
    private static final long SHENANDOAH_MIN_REGION_BYTES = 256 << 10;
    private static final int SHENANDOAH_REGION_COUNT = 2048;

    static HeapRegions readFromJvm() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        if (usesCollector("G1")) {
            return new HeapRegions(Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .getVMOption("G1HeapRegionSize")
                    .getValue()));
        }
        if (usesCollector("Shenandoah")) {
            return new HeapRegions(
                    Math.max(SHENANDOAH_MIN_REGION_BYTES, Long.highestOneBit(heapBytes / SHENANDOAH_REGION_COUNT)));
        }
        return new HeapRegions(
                usesCollector("ZGC") && heapBytes < ZGC_MEDIUM_PAGE_HEAP_BYTES ? ZGC_PAGE_BYTES : Long.MAX_VALUE);
    }

    /** Returns the most heap that stays unused beside a snapshot of {@code stateBytes}. */
    long computePaddingBytes(long stateBytes, int maxPartBytes) {
        checkArgument(
                maxPartBytes > 0 && maxPartBytes <= StateMachine.MAX_SNAPSHOT_PART_BYTES,
                "maxSnapshotPartBytes is %s, expected 1 to %s",
                maxPartBytes,
                StateMachine.MAX_SNAPSHOT_PART_BYTES);
        if (maxPartBytes <= Math.max(SMALL_PART_BYTES, regionBytes / 8)) {
            return 0;
        }
        long arraysPerRegion = Math.max(1, regionBytes / (maxPartBytes + ARRAY_HEADER_BYTES));
        return stateBytes / arraysPerRegion;
    }

    private static boolean usesCollector(String name) {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .anyMatch(collector -> collector.getName().startsWith(name));
    }
}
