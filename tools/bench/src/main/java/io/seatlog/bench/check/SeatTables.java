package io.seatlog.bench.check;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;

/**
 * Allocates the checker's tables of seats, which it accesses at random. Off the heap they can be aligned, and have huge
 * pages, which ZGC's heap lacks by default. See journal/history-checker.md.
 */
final class SeatTables {
    private static final int HUGE_PAGE_BYTES = 2 << 20;
    private static final int MADV_COLLAPSE = 25;

    private SeatTables() {}

    /** Returns zeroed memory that the garbage collector frees. */
    static MemorySegment allocateTable(long byteCount) {
        if (byteCount < HUGE_PAGE_BYTES) {
            return Arena.ofAuto().allocate(byteCount, Long.BYTES);
        }
        MemorySegment table = Arena.ofAuto().allocate(byteCount, HUGE_PAGE_BYTES);
        if (System.getProperty("os.name").equals("Linux")) {
            requestHugePages(table);
        }
        return table;
    }

    /** The call fails before Linux 6.1, or without free huge pages, which only costs speed. */
    @SuppressWarnings("restricted")
    private static void requestHugePages(MemorySegment table) {
        Linker linker = Linker.nativeLinker();
        try {
            var _ = (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("madvise"),
                            FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT))
                    .invokeExact(table, table.byteSize(), MADV_COLLAPSE);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call madvise", failure);
        }
    }
}
