package io.seatlog.feed;

import io.seatlog.feed.DiskSpace.Level;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the disk of the data directory while the log grows for lack of feed copies. A command takes up to 200 times as
 * much space there as in the feed, and an idle log grows too. One thread updates it.
 */
final class LogDiskMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogDiskMonitor.class);
    /** Exceeds the time in which a started replica gets its peers' reports. */
    private static final Duration MIN_STALL_DURATION = Duration.ofSeconds(3);

    private final FeedOptions options;
    private @Nullable DiskSpace space;
    private boolean wasStalled;
    private long stallStartNanos;
    private volatile Level level = Level.NORMAL;

    LogDiskMonitor(FeedOptions options) {
        this.options = options;
    }

    /** Returns NORMAL unless the log is stalled. */
    Level getLevel() {
        return level;
    }

    /** @param isStalled whether neither this feed nor enough peers write as usual */
    void updateLevel(boolean isStalled) {
        stallStartNanos = wasStalled ? stallStartNanos : System.nanoTime();
        wasStalled = isStalled;
        if (!isStalled || System.nanoTime() - stallStartNanos < MIN_STALL_DURATION.toNanos()) {
            level = Level.NORMAL;
            return;
        }
        try {
            if (space == null) {
                space = new DiskSpace(options.directory().toAbsolutePath().resolveSibling(""), options);
            }
            level = space.measureLevel();
        } catch (IOException exception) {
            LOGGER.debug("Cannot measure the disk of the log: {}", exception.toString());
        }
    }
}
