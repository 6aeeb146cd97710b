package io.seatlog.server.feed;

import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.WatchRequest;
import io.seatlog.feed.ChangeFeed;
import io.seatlog.feed.MissingChangesException;
import io.seatlog.server.submission.InvalidInputException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What gRPC and HTTP share to serve consumers of the feed. Thread-safe. */
final class FeedQueries {
    /** The last Unix time with a year of four digits. */
    static final long MAX_TIME_MILLIS = 253_402_300_799_999L;

    /** The execution lag up to which a replica is SERVING. An OVERLOADED one can lag further. */
    private static final long MAX_START_STALENESS_MILLIS = 2_500;

    final ChangeFeed feed;
    final FeedHost host;
    final ExpiryTrackers expiryTrackers;
    private final CursorCodec cursors;
    private final AtomicLong expiredCursorCount = new AtomicLong();
    private volatile boolean isStopping;
    private volatile boolean isDiskHung;

    FeedQueries(ChangeFeed feed, CursorCodec cursors, FeedHost host, long retryWindowMillis) {
        this.feed = feed;
        this.cursors = cursors;
        this.host = host;
        expiryTrackers = new ExpiryTrackers(feed, retryWindowMillis);
    }

    void checkAvailable() throws StatusException {
        if (isStopping) {
            throw Status.UNAVAILABLE.withDescription("the replica is stopping").asException();
        }
        host.checkAvailable();
    }

    void setDiskHung(boolean isHung) {
        isDiskHung = isHung;
    }

    /** Like {@link #checkAvailable()}, and fails if reading after {@code cursorMicros} would block on a hung disk. */
    void checkAvailable(long cursorMicros) throws StatusException {
        checkAvailable();
        if (isDiskHung && cursorMicros < feed.getRecentFloorMicros()) {
            throw Status.UNAVAILABLE
                    .withDescription("a read of this replica's feed disk does not return")
                    .asException();
        }
    }

    void stopServing() {
        isStopping = true;
    }

    /** Does not block. */
    FeedReader openReader(WatchRequest request) throws InvalidInputException, StatusException {
        checkAvailable();
        return new FeedReader(feed, expiryTrackers, cursors, request, findStartMicros(request));
    }

    private long findStartMicros(WatchRequest request) throws InvalidInputException, StatusException {
        boolean hasFrom = request.getFromOldest() || request.hasFromMs();
        if (!request.getCursor().isEmpty()) {
            if (hasFrom) {
                throw new InvalidInputException("from", "present", "none together with a cursor");
            }
            return cursors.parseCursor(request.getCursor());
        }
        if (request.hasFromMs()) {
            checkTime("from", request.getFromMs());
            return Math.max(0, request.getFromMs() * 1000 - 1);
        }
        try {
            return hasFrom ? feed.findOldestCursorMicros() : getCurrentCursorMicros();
        } catch (MissingChangesException exception) {
            throw FeedErrors.convertException(exception);
        }
    }

    static void checkTime(String field, long timeMillis) throws InvalidInputException {
        if (timeMillis < 0 || timeMillis > MAX_TIME_MILLIS) {
            throw new InvalidInputException(field, timeMillis, "Unix milliseconds from 0 to " + MAX_TIME_MILLIS);
        }
    }

    /** The watermark of a replica that is cut off or lags is not the present. */
    private long getCurrentCursorMicros() throws StatusException {
        long watermarkMicros = host.getWatermarkMicros();
        if (!host.isServing()
                || watermarkMicros < feed.getRecentFloorMicros()
                || host.computeStalenessMillis() > MAX_START_STALENESS_MILLIS) {
            throw Status.UNAVAILABLE
                    .withDescription("the replica has no current cursor, since it lags or does not serve commands")
                    .asException();
        }
        return watermarkMicros;
    }

    /** See {@link FeedReader#pollBatch}. */
    @Nullable
    ChangeBatch pollBatch(FeedReader reader, int maxCommandCount) throws StatusException {
        return pollBatch(reader, () -> reader.pollBatch(maxCommandCount));
    }

    /** @param source returns the batches of {@code reader} */
    @Nullable
    ChangeBatch pollBatch(FeedReader reader, FeedStreams.Source<ChangeBatch.Builder> source) throws StatusException {
        checkAvailable(reader.getCompleteMicros());
        try {
            ChangeBatch.Builder batch = source.pollMessage();
            return batch == null ? null : addStaleness(batch);
        } catch (StatusException exception) {
            if (exception.getStatus().getCode() == Status.Code.OUT_OF_RANGE && !reader.needsFailedCommands()) {
                expiredCursorCount.incrementAndGet();
            }
            throw exception;
        }
    }

    ChangeBatch addStaleness(ChangeBatch.Builder batch) {
        return batch.setStalenessMs(host.computeStalenessMillis()).build();
    }

    long getExpiredCursorCount() {
        return expiredCursorCount.get();
    }
}
