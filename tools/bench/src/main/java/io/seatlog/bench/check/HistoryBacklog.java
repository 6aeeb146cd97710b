package io.seatlog.bench.check;

import com.google.protobuf.UnsafeByteOperations;
import io.seatlog.api.history.HistoryChunk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The received chunks of one history that wait for the check. What exceeds the memory limit goes to temporary files, since a
 * replica drops what its subscriber does not read. One thread adds chunks, and another takes them.
 */
final class HistoryBacklog implements AutoCloseable {
    private static final int FILE_BYTES = 64 << 20;

    /** An estimate of the heap that a parsed event takes beyond its bytes. */
    private static final int EVENT_BYTES = 100;

    private sealed interface Entry {}

    private record HeapEntry(HistoryChunk chunk, int permitCount) implements Entry {}

    private record FileEntry(RandomAccessFile file, long offset, int byteCount) implements Entry {}

    /** Follows the last chunk of a file. */
    private record FileEnd(RandomAccessFile file) implements Entry {}

    private final int heapBytes;
    private final Path directory;
    private final long minFreeDiskBytes;
    private final Semaphore freeHeapBytes;
    private final BlockingQueue<Entry> entries = new LinkedBlockingQueue<>();
    private @Nullable RandomAccessFile currentFile;
    private long currentFileBytes;

    /** @param minFreeDiskBytes with less free space in {@code directory}, no further file is created */
    HistoryBacklog(int heapBytes, Path directory, long minFreeDiskBytes) {
        this.heapBytes = heapBytes;
        this.directory = directory;
        this.minFreeDiskBytes = minFreeDiskBytes;
        freeHeapBytes = new Semaphore(heapBytes);
    }

    /** Leaves half of the free space of the temporary directory, where the run's own cluster may be. */
    static HistoryBacklog create(int heapBytes) {
        Path directory = Path.of(System.getProperty("java.io.tmpdir"));
        return new HistoryBacklog(heapBytes, directory, directory.toFile().getUsableSpace() / 2);
    }

    /** Blocks while the heap and the disk are at their limits. */
    void addChunk(HistoryChunk chunk) throws InterruptedException {
        int permitCount = Math.min(heapBytes, chunk.getSerializedSize() + EVENT_BYTES * chunk.getEventsCount());
        if (!freeHeapBytes.tryAcquire(permitCount)) {
            if (writeChunk(chunk)) {
                return;
            }
            freeHeapBytes.acquire(permitCount);
        }
        entries.add(new HeapEntry(chunk, permitCount));
    }

    /** Returns false if the disk does not take the chunk. */
    private synchronized boolean writeChunk(HistoryChunk chunk) {
        try {
            if (currentFile != null && currentFileBytes >= FILE_BYTES) {
                entries.add(new FileEnd(currentFile));
                currentFile = null;
            }
            if (currentFile == null) {
                if (directory.toFile().getUsableSpace() <= minFreeDiskBytes) {
                    return false;
                }
                Path path = Files.createTempFile(directory, "seatlog-history", null);
                currentFile = new RandomAccessFile(path.toFile(), "rw");
                currentFileBytes = 0;
                Files.delete(path);
            }
            byte[] bytes = chunk.toByteArray();
            currentFile.seek(currentFileBytes);
            currentFile.write(bytes);
            entries.add(new FileEntry(currentFile, currentFileBytes, bytes.length));
            currentFileBytes += bytes.length;
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    HistoryChunk takeChunk() throws InterruptedException {
        try {
            while (true) {
                switch (entries.take()) {
                    case HeapEntry(HistoryChunk chunk, int permitCount) -> {
                        freeHeapBytes.release(permitCount);
                        return chunk;
                    }
                    case FileEntry entry -> {
                        return HistoryChunk.parseFrom(UnsafeByteOperations.unsafeWrap(readBytes(entry)));
                    }
                    case FileEnd(RandomAccessFile file) -> file.close();
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private synchronized byte[] readBytes(FileEntry entry) throws IOException {
        byte[] bytes = new byte[entry.byteCount];
        entry.file.seek(entry.offset);
        entry.file.readFully(bytes);
        return bytes;
    }

    @Override
    public synchronized void close() {
        if (currentFile != null) {
            entries.add(new FileEnd(currentFile));
        }
        try {
            for (Entry entry = entries.poll(); entry != null; entry = entries.poll()) {
                if (entry instanceof FileEnd(RandomAccessFile file)) {
                    file.close();
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
