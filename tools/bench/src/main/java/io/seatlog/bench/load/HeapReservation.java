package io.seatlog.bench.load;

import io.seatlog.bench.check.OnlineChecker;
import io.seatlog.bench.workload.Workload;
import java.util.stream.LongStream;

/**
 * Has the operating system back the memory of a run before it starts. A heap that grows under load stalls the
 * allocating threads, which would be measured as latency. See journal/overload.md.
 */
public final class HeapReservation {
    private static final int CHUNK_BYTES = 1 << 20;
    private static final int GARBAGE_BYTES_PER_COMMAND_PER_SECOND = 4_096;
    private static final long MAX_GARBAGE_BYTES =
            Math.min(4L << 30, Runtime.getRuntime().maxMemory() / 6);

    /** Above this rate the checker, whose threads have a low priority, gets too little CPU time to keep up. */
    private static final double SATURATING_RATE_PER_CPU = 125_000;

    private static final int LEDGER_BYTES_PER_COMMAND = 2 * Long.BYTES;
    private static final int IN_FLIGHT_BYTES_PER_COMMAND_PER_SECOND = 512;

    /** The clients limit their outstanding commands, so higher rates add no more. */
    private static final long MAX_IN_FLIGHT_BYTES = 1L << 30;

    /** Garbage and the checker's backlog each take about a sixth of the heap. */
    private static final double HEAP_BYTES_PER_LIVE_BYTE = 1.5;

    private HeapReservation() {}

    /** Refuses a run of {@code commandCount} commands at {@code rate} that would exhaust {@code heapBytes}. */
    public static void checkHeapSize(long commandCount, double rate, long heapBytes) {
        long liveBytes = commandCount * LEDGER_BYTES_PER_COMMAND
                + Math.min(MAX_IN_FLIGHT_BYTES, (long) (rate * IN_FLIGHT_BYTES_PER_COMMAND_PER_SECOND));
        long neededMib = (long) (liveBytes * HEAP_BYTES_PER_LIVE_BYTE) >> 20;
        long heapMib = heapBytes >> 20;
        if (neededMib > heapMib) {
            throw new IllegalArgumentException(
                    "checking %d commands needs a heap of %d MiB, but the limit is %d MiB: lower the rate or the duration, or set -Xmx in SEATLOG_JAVA_OPTS"
                            .formatted(commandCount, neededMib, heapMib));
        }
    }

    /** Returns the space above the live data that lets the collector keep up cheaply at {@code rate}. */
    public static long computeGarbageBytes(double rate) {
        return Math.min(MAX_GARBAGE_BYTES, (long) (rate * GARBAGE_BYTES_PER_COMMAND_PER_SECOND));
    }

    /** Allocates the ledger's pages, and touches the space for garbage and the checker's backlog at {@code rate}. */
    public static void reserveHeap(OnlineChecker checker, Workload workload, double rate) {
        checker.getLedger().allocatePages(workload.streamBlockIndexes());
        boolean saturatesCpus =
                rate > SATURATING_RATE_PER_CPU * Runtime.getRuntime().availableProcessors();
        touchMemory(computeGarbageBytes(rate) + (saturatesCpus ? checker.getMaxBacklogBytes() : 0));
        System.gc();
    }

    /** The list keeps all chunks alive together. It needs its own frame: the interpreter would keep it in the caller's. */
    private static void touchMemory(long byteCount) {
        var _ = LongStream.range(0, byteCount / CHUNK_BYTES)
                .parallel()
                .mapToObj(_ -> new byte[CHUNK_BYTES])
                .toList();
    }
}
