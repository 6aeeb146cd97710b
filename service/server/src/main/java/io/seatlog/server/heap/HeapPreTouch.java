package io.seatlog.server.heap;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Grows the heap to its working size before the load does. The first touch of a GiB takes 1 s, or 3 s on a virtual
 * machine whose host has yet to back it. -XX:+AlwaysPreTouch would add that to every restart. See journal/cold-start.md.
 */
public final class HeapPreTouch {
    /** The heap that the reference load needs. */
    public static final long WORKING_HEAP_BYTES = 2L << 30;

    private static final int ARRAY_BYTES = (128 << 10) - 16;

    private HeapPreTouch() {}

    /** Returns early once {@code isCancelled} is true. */
    public static void touchHeap(BooleanSupplier isCancelled) {
        Runtime runtime = Runtime.getRuntime();
        long softLimitBytes = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("SoftMaxHeapSize")
                .getValue());
        long targetBytes = Math.min(
                Math.min(WORKING_HEAP_BYTES, Math.min(softLimitBytes, runtime.maxMemory() / 2)),
                HeapPrefaulter.computeMaxTargetBytes(runtime.totalMemory(), HeapPrefaulter.readFreeBytes()));
        HeapPrefaulter.prefaultHeap(targetBytes, isCancelled);
        @SuppressWarnings("ModifiedButNotUsed") // It keeps the arrays reachable, so that the heap has to grow.
        List<byte[]> arrays = new ArrayList<>();
        while (runtime.totalMemory() < targetBytes && !isCancelled.getAsBoolean()) {
            arrays.add(new byte[ARRAY_BYTES]);
        }

        arrays.clear();
        // Otherwise the arrays would count as live data until the next collection, and the heap would grow further.
        System.gc();
        HeapPrefaulter.collapseCommittedHeap(isCancelled);
    }
}
