package io.seatlog.feed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file beside the log that outlasts a process with disputed results. The replay at the next start can compute others, and so
 * end the dispute, so it must replace what the feed has stored after the checkpoint. Thread-safe.
 */
final class DisputeMarker {
    private static final Logger LOGGER = LoggerFactory.getLogger(DisputeMarker.class);

    private final Path file;
    private volatile boolean needsRewrite;
    private boolean exists;

    DisputeMarker(FeedOptions options) {
        file = getMarkerPath(options.directory());
    }

    static Path getMarkerPath(Path feedDirectory) {
        Path directory = feedDirectory.toAbsolutePath().normalize();
        return directory.resolveSibling(directory.getFileName() + "-disputed");
    }

    synchronized void loadMarker() {
        exists = Files.exists(file);
        needsRewrite = exists;
    }

    /** Whether segments of an earlier process may have wrong results that no later segment replaces. */
    boolean needsRewrite() {
        return needsRewrite;
    }

    void finishRewrite() {
        needsRewrite = false;
    }

    synchronized void setDisputed(boolean isDisputed) {
        try {
            if (isDisputed && !exists) {
                FeedFiles.replaceFile(file, new byte[0]);
                exists = true;
            } else if (!isDisputed && exists && !needsRewrite) {
                Files.deleteIfExists(file);
                exists = false;
            }
        } catch (IOException exception) {
            LOGGER.warn("Cannot update {}: {}", file, exception.toString());
        }
    }
}
