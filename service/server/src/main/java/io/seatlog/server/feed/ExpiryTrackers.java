package io.seatlog.server.feed;

import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.command.FutureRequestId;
import io.seatlog.feed.ChangeFeed;
import io.seatlog.feed.MissingChangesException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The few {@link ExpiryTracker}s of a process. None belongs to a consumer, so the next HTTP request continues where the last
 * one ended. Their memory is part of the feed's. Thread-safe.
 */
final class ExpiryTrackers {
    static final int MAX_TRACKER_COUNT = 4;

    private static final long MAX_IDLE_NANOS = TimeUnit.MINUTES.toNanos(2);
    /** After this time, a tracker yields to another that needs its memory. */
    private static final long MIN_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ChangeFeed feed;
    private final long replayMarginMicros;
    private final Map<ExpiryTracker, Long> usedNanosByTracker = new HashMap<>();

    ExpiryTrackers(ChangeFeed feed, long retryWindowMillis) {
        this.feed = feed;
        // A TTL counts from the request ID's time, or from the timestamp plus a lag. The cluster's clock bounds both by
        // this.
        long maxStartDelayMicros = FutureRequestId.MAX_LEAD_MICROS + retryWindowMillis * 1000;
        replayMarginMicros = maxStartDelayMicros + OpenHolds.NOTICE_DELAY_MILLIS * 1000;
    }

    /**
     * Returns null while the open holds are still being found. It reads files.
     *
     * @throws StatusException with the code RESOURCE_EXHAUSTED beyond the limits
     */
    ExpiryTracker.@Nullable Notices readNotices(long cursorMicros, long maxTtlMillis)
            throws MissingChangesException, StatusException {
        long replayMicros = maxTtlMillis * 1000 + replayMarginMicros;
        ExpiryTracker tracker = selectTracker(cursorMicros, replayMicros);
        try {
            ExpiryTracker.Notices notices = tracker.readNotices(cursorMicros);
            checkMemory(tracker);
            return notices;
        } catch (MissingChangesException exception) {
            if (exception.isTemporary()) {
                throw exception;
            }
            removeTracker(tracker);
            // Without the earlier holds, notices would be missing, and those after an extension early.
            throw new MissingChangesException(
                    false,
                    "its expiry notices need the changes of the preceding %d s, but %s. Read without notices, or from at least that much later"
                            .formatted(Math.ceilDiv(replayMicros, 1_000_000), exception.getMessage()));
        }
    }

    private synchronized void removeTracker(ExpiryTracker tracker) {
        usedNanosByTracker.remove(tracker);
        reportBytes();
    }

    private synchronized ExpiryTracker selectTracker(long cursorMicros, long replayMicros) throws StatusException {
        ExpiryTracker tracker = usedNanosByTracker.keySet().stream()
                .filter(candidate -> candidate.canServe(cursorMicros, replayMicros))
                .max(Comparator.comparingLong(ExpiryTracker::getNoticedMicros))
                .orElse(null);
        if (tracker == null) {
            if (usedNanosByTracker.size() == MAX_TRACKER_COUNT && !removeOldestTracker(MIN_IDLE_NANOS)) {
                throw Status.RESOURCE_EXHAUSTED
                        .withDescription(
                                "this replica already finds expired holds at " + MAX_TRACKER_COUNT + " distant cursors")
                        .asException();
            }
            tracker = new ExpiryTracker(feed, cursorMicros, replayMicros);
        }
        usedNanosByTracker.put(tracker, System.nanoTime());
        return tracker;
    }

    private synchronized void checkMemory(ExpiryTracker tracker) throws StatusException {
        usedNanosByTracker.replace(tracker, System.nanoTime());
        while (reportBytes() > feed.getMaxBorrowedBytes()) {
            if (!removeOldestTracker(MIN_IDLE_NANOS)) {
                removeTracker(tracker);
                throw Status.RESOURCE_EXHAUSTED
                        .withDescription("the open holds need more than " + (feed.getMaxBorrowedBytes() >> 20)
                                + " MiB of this replica; raise feed_retention_mib and its heap")
                        .asException();
            }
        }
    }

    synchronized void removeIdleTrackers() {
        while (removeOldestTracker(MAX_IDLE_NANOS)) {
            reportBytes();
        }
    }

    private boolean removeOldestTracker(long minIdleNanos) {
        long nowNanos = System.nanoTime();
        return usedNanosByTracker.entrySet().stream()
                .filter(entry -> nowNanos - entry.getValue() >= minIdleNanos)
                .max(Comparator.comparingLong(entry -> nowNanos - entry.getValue()))
                .map(entry -> usedNanosByTracker.remove(entry.getKey()))
                .isPresent();
    }

    private long reportBytes() {
        long byteCount = usedNanosByTracker.keySet().stream()
                .mapToLong(ExpiryTracker::getByteCount)
                .sum();
        feed.setBorrowedBytes(byteCount);
        return byteCount;
    }
}
