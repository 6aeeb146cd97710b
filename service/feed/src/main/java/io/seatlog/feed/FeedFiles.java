package io.seatlog.feed;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** File operations of the feed. */
public final class FeedFiles {
    /** The JDK keeps a direct buffer per thread, as large as its largest transfer. */
    private static final int MAX_TRANSFER_BYTES = 256 << 10;

    private FeedFiles() {}

    static ByteBuffer readBytes(FileChannel channel, long offset, int byteCount) throws IOException {
        var bytes = ByteBuffer.allocate(byteCount);
        while (bytes.position() < byteCount) {
            bytes.limit(Math.min(byteCount, bytes.position() + MAX_TRANSFER_BYTES));
            if (channel.read(bytes, offset + bytes.position()) < 0) {
                throw new DamagedFeedException("the file ends before offset " + (offset + byteCount));
            }
        }
        return bytes.flip();
    }

    /** Reads the whole {@linkplain Frames frame} at {@code offset}, without verifying its checksum. */
    static ByteBuffer readFrameBytes(FileChannel channel, long offset) throws IOException {
        int length = readBytes(channel, offset, Frames.HEADER_BYTES).getInt(Integer.BYTES);
        if (length < 0 || length > channel.size() - offset) {
            throw new DamagedFeedException("the frame at offset " + offset + " has the length " + length);
        }
        return readBytes(channel, offset, Frames.HEADER_BYTES + length);
    }

    static void writeBytes(FileChannel channel, long offset, byte[] bytes, int byteCount) throws IOException {
        for (int start = 0; start < byteCount; ) {
            start += channel.write(
                    ByteBuffer.wrap(bytes, start, Math.min(byteCount - start, MAX_TRANSFER_BYTES)), offset + start);
        }
    }

    /** Replaces {@code file} atomically and durably. */
    public static void replaceFile(Path file, byte[] bytes) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        try (var channel = FileChannel.open(temporaryFile, CREATE, WRITE, TRUNCATE_EXISTING)) {
            writeBytes(channel, 0, bytes, bytes.length);
            channel.force(false);
        }
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        syncParentDirectory(file);
    }

    static void syncParentDirectory(Path file) throws IOException {
        try (var channel = FileChannel.open(file.resolveSibling(""), READ)) {
            channel.force(true);
        }
    }
}
