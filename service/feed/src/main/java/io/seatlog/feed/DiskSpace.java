package io.seatlog.feed;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;

/** The free space of one file system, relative to the reserve that the feed leaves to the log. Thread-safe. */
final class DiskSpace {
    private static final long MAX_RESERVED_BYTES = 2L << 30;
    private static final int DISK_BYTES_PER_RESERVED_BYTE = 20;

    /** In the order of decreasing space. */
    enum Level {
        NORMAL,
        /** Only a margin is left above the reserve. */
        LOW,
        IN_RESERVE,
        /** Less than half of the reserve is left. */
        CRITICAL,
        /** Less than an eighth is left. */
        EXHAUSTED;

        boolean hasReached(Level other) {
            return compareTo(other) >= 0;
        }
    }

    private final FileStore fileSystem;
    private final long reservedBytes;
    private final long marginBytes;

    DiskSpace(Path directory, FeedOptions options) throws IOException {
        fileSystem = Files.getFileStore(directory);
        reservedBytes = Math.min(MAX_RESERVED_BYTES, fileSystem.getTotalSpace() / DISK_BYTES_PER_RESERVED_BYTE);
        // A full disk then stops the cluster after as many changes as a failed one.
        marginBytes = Math.min(reservedBytes, options.memoryBytes() / 2);
    }

    Level measureLevel() throws IOException {
        long usableBytes = fileSystem.getUsableSpace();
        Level reachedLevel = Level.NORMAL;
        for (Level level : Level.values()) {
            reachedLevel = usableBytes < getThresholdBytes(level) ? level : reachedLevel;
        }
        return reachedLevel;
    }

    /** @throws IOException if the free space has reached {@code level} */
    void checkAbove(Level level) throws IOException {
        if (measureLevel().hasReached(level)) {
            throw new IOException("its disk has less than " + (getThresholdBytes(Level.LOW) >> 20) + " MiB free");
        }
    }

    private long getThresholdBytes(Level level) {
        return switch (level) {
            case NORMAL -> Long.MAX_VALUE;
            case LOW -> reservedBytes + marginBytes;
            case IN_RESERVE -> reservedBytes;
            case CRITICAL -> reservedBytes / 2;
            case EXHAUSTED -> reservedBytes / 8;
        };
    }
}
