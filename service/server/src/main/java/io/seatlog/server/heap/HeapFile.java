package io.seatlog.server.heap;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The memory file that backs ZGC's heap on Linux. ZGC commits it from offset 0 upwards, and finds populated ranges
 * already allocated. This class maps the file read-only, so it cannot change the heap's content.
 */
final class HeapFile {
    static final long HUGE_PAGE_BYTES = 2L << 20;

    private static final Path DESCRIPTOR_DIRECTORY = Path.of("/proc/self/fd");
    private static final String NAME = "/memfd:java_heap (deleted)";

    private static final int PROT_NONE = 0;
    private static final int PROT_READ = 1;
    private static final int MAP_SHARED_FIXED = 0x11;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final long MAP_FAILED = -1;
    private static final int MADV_POPULATE_READ = 22; // Linux 5.14
    private static final int MADV_COLLAPSE = 25; // Linux 6.1

    private final int descriptor;
    // A thread in a native call delays no safepoint, unlike one that waits for a page fault in Java code.
    private final MethodHandle mmap =
            linkFunction("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    private final MethodHandle madvise = linkFunction("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    private final MethodHandle munmap = linkFunction("munmap", JAVA_INT, JAVA_LONG, JAVA_LONG);

    private HeapFile(int descriptor) {
        this.descriptor = descriptor;
    }

    /** Returns nothing with another collector or operating system, or with a heap on hugetlbfs. */
    static Optional<HeapFile> findFile() {
        return findLink()
                .map(link -> new HeapFile(Integer.parseInt(link.getFileName().toString())));
    }

    static Optional<Path> findLink() {
        try (DirectoryStream<Path> links = Files.newDirectoryStream(DESCRIPTOR_DIRECTORY, HeapFile::isHeapLink)) {
            var iterator = links.iterator();
            return iterator.hasNext() ? Optional.of(iterator.next()) : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static boolean isHeapLink(Path link) {
        try {
            return Files.readSymbolicLink(link).toString().equals(NAME);
        } catch (IOException _) {
            // Another thread has closed the descriptor.
            return false;
        }
    }

    /**
     * Allocates memory for a range, in huge pages if the kernel provides them. Both arguments are multiples of {@link
     * #HUGE_PAGE_BYTES}. Returns false if the kernel is too old or out of memory, or if the range exceeds the file.
     */
    boolean populateRange(long offsetBytes, long lengthBytes) {
        // A huge page needs an address that is aligned like its offset.
        long reservedBytes = lengthBytes + HUGE_PAGE_BYTES;
        long reserved = callFunction(mmap, 0L, reservedBytes, PROT_NONE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
        if (reserved == MAP_FAILED) {
            return false;
        }
        try {
            long address = Math.ceilDiv(reserved, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
            if (callFunction(mmap, address, lengthBytes, PROT_READ, MAP_SHARED_FIXED, descriptor, offsetBytes)
                    == MAP_FAILED) {
                return false;
            }
            // The kernel collapses only a range that has at least one page.
            for (long page = address; page < address + lengthBytes; page += HUGE_PAGE_BYTES) {
                callFunction(madvise, page, 1L, MADV_POPULATE_READ);
            }
            callFunction(madvise, address, lengthBytes, MADV_COLLAPSE);
            // Small pages fill what was not collapsed. Each call is short, since it blocks the process's mmap calls.
            for (long page = address; page < address + lengthBytes; page += HUGE_PAGE_BYTES) {
                if (callFunction(madvise, page, HUGE_PAGE_BYTES, MADV_POPULATE_READ) != 0) {
                    return false;
                }
            }
            return true;
        } finally {
            callFunction(munmap, reserved, reservedBytes);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, MemoryLayout result, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
    }

    private static long callFunction(MethodHandle function, Object... arguments) {
        try {
            return ((Number) function.invokeWithArguments(arguments)).longValue();
        } catch (Throwable exception) {
            throw new IllegalStateException("native call " + function + " failed", exception);
        }
    }
}
