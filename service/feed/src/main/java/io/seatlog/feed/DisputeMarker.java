package io.seatlog.feed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file beside the log that outlasts a process with disputed results. The replay at the next start can compute others, and so
 * end the dispute, so it must replace what the feed has stored after the checkpoint. Thread-safe.
 *
 * <p>A second file in the feed's directory stays with a separate disk that is mounted elsewhere, or whose log is replaced. It
 * is created after the first and deleted before it.
 */
final class DisputeMarker {
    static final String INNER_FILE = "disputed";

    private static final Logger LOGGER = LoggerFactory.getLogger(DisputeMarker.class);

    private final Path file;
    private final Path innerFile;
    private volatile boolean needsRewrite;
    private boolean exists;
    private boolean isDisputed;
    private boolean mayInnerFileExist;

    DisputeMarker(FeedOptions options) {
        file = getMarkerPath(options.directory());
        innerFile = options.directory().resolve(INNER_FILE);
    }

    static Path getMarkerPath(Path feedDirectory) {
        Path directory = feedDirectory.toAbsolutePath().normalize();
        return directory.resolveSibling(directory.getFileName() + "-disputed");
    }

    synchronized void loadMarker() {
        exists = Files.exists(file);
        needsRewrite = exists;
        mayInnerFileExist = exists;
    }

    /** Whether segments of an earlier process may have wrong results that no later segment replaces. */
    boolean needsRewrite() {
        return needsRewrite;
    }

    void finishRewrite() {
        needsRewrite = false;
    }

    /** It waits for the feed's disk without the lock. Only one thread may call it, and repeats it. */
    void updateInnerFile() {
        boolean isNeeded;
        synchronized (this) {
            isNeeded = exists && (isDisputed || needsRewrite);
            mayInnerFileExist |= isNeeded;
            if (!mayInnerFileExist) {
                return;
            }
        }
        try {
            if (isNeeded && !Files.exists(innerFile)) {
                FeedFiles.replaceFile(innerFile, new byte[0]);
            } else if (!isNeeded && Files.deleteIfExists(innerFile)) {
                FeedFiles.syncParentDirectory(innerFile);
            }
        } catch (IOException exception) {
            LOGGER.debug("Cannot update {}: {}", innerFile, exception.toString());
        }
        boolean isAbsent = Files.notExists(innerFile);
        synchronized (this) {
            mayInnerFileExist = !isAbsent;
        }
    }

    synchronized void setDisputed(boolean newIsDisputed) {
        isDisputed = newIsDisputed;
        try {
            if (isDisputed && !exists) {
                FeedFiles.replaceFile(file, new byte[0]);
                exists = true;
            } else if (!isDisputed && exists && !needsRewrite && !mayInnerFileExist) {
                Files.deleteIfExists(file);
                exists = false;
            }
        } catch (IOException exception) {
            LOGGER.warn("Cannot update {}: {}", file, exception.toString());
        }
    }
}
