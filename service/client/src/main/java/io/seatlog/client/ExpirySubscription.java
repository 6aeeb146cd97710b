package io.seatlog.client;

import io.seatlog.api.ChangeBatch;
import io.seatlog.api.ChangeFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Reads the change feed together with notices of expired holds. Not thread-safe.
 *
 * <p>A notice belongs to the first cursor that is 2 s after its expiry, so it is delivered exactly once, like a change.
 * The subscription keeps the open holds in memory, and at its start finds them in the changes before its cursor.
 */
public final class ExpirySubscription implements AutoCloseable {
    /** @param expiredHolds also precede the cursor of {@code changes} */
    public record Update(Changes changes, List<ExpiredHold> expiredHolds) {}

    private final ClientOptions options;
    private final FeedQuery query;
    private final Duration replayDuration;
    private final HoldTracker holds = new HoldTracker();
    private FeedSubscription feed;
    /** Empty until a replica has named it. */
    private String startCursor;

    private boolean hasReachedStart;

    /**
     * @param query without a filter
     * @param maxTtl at least the longest TTL of any hold or extension; a longer one can expire without a notice
     */
    public ExpirySubscription(ClientOptions options, FeedQuery query, Duration maxTtl) {
        if (!query.request.getFilter().equals(ChangeFilter.getDefaultInstance())) {
            throw new IllegalArgumentException("notices of expired holds need all changes, but the query has a filter");
        }
        if (maxTtl.isNegative() || maxTtl.isZero()) {
            throw new IllegalArgumentException("maxTtl must be positive, got " + maxTtl);
        }
        this.options = options;
        this.query = query;
        // A TTL counts from the request ID's time, which can be ahead of the command's timestamp.
        replayDuration = maxTtl.plusMillis(HoldTracker.NOTICE_DELAY_MILLIS).plusMinutes(2);
        startCursor = query.request.getCursor().strip();
        feed = startCursor.isEmpty() ? new FeedSubscription(options, query) : openReplay();
    }

    private FeedSubscription openReplay() {
        return new FeedSubscription(options, query.withReplayBefore(startCursor, replayDuration));
    }

    /** Like {@link FeedSubscription#pollChanges}. The first call takes as long as reading {@code maxTtl} of the feed. */
    public Optional<Update> pollUpdate(Duration timeout) throws CursorExpiredException, InterruptedException {
        while (true) {
            Optional<Changes> changes = feed.pollChanges(timeout);
            if (changes.isEmpty()) {
                return Optional.empty();
            }
            if (startCursor.isEmpty()) {
                startCursor = changes.get().cursor();
                feed.close();
                feed = openReplay();
                continue;
            }
            Update update = applyChanges(changes.get());
            if (hasReachedStart) {
                return Optional.of(update);
            }
        }
    }

    private Update applyChanges(Changes changes) {
        List<ChangeBatch> batches = new ArrayList<>();
        List<ExpiredHold> expiredHolds = new ArrayList<>();
        for (ChangeBatch batch : changes.batches()) {
            holds.applyBatch(batch);
            List<ExpiredHold> dueHolds = holds.pollExpiredHolds(batch.getCursorMicros());
            if (hasReachedStart) {
                batches.add(batch);
                expiredHolds.addAll(dueHolds);
            }
            hasReachedStart |= batch.getCursor().equals(startCursor);
        }
        return new Update(new Changes(batches, changes.cursor()), expiredHolds);
    }

    /** See {@link FeedSubscription#getLastFailure}. */
    public String getLastFailure() {
        return feed.getLastFailure();
    }

    @Override
    public void close() {
        feed.close();
    }
}
