package io.seatlog.client;

import io.seatlog.api.ChangeFilter;
import io.seatlog.api.WatchRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;

/** Where a {@link FeedSubscription} starts, and which commands it selects. Immutable. */
public final class FeedQuery {
    final WatchRequest request;

    private FeedQuery(WatchRequest.Builder request) {
        this.request = request.build();
    }

    public static FeedQuery startNow() {
        return new FeedQuery(WatchRequest.newBuilder());
    }

    /** @param cursor from {@link Changes#cursor} or {@link SeatMap#getCursor} of any replica; empty to start now */
    public static FeedQuery startAfter(String cursor) {
        return new FeedQuery(WatchRequest.newBuilder().setCursor(cursor));
    }

    /** Includes every command from that millisecond on, and possibly some that took effect slightly earlier. */
    public static FeedQuery startAt(Instant time) {
        return new FeedQuery(WatchRequest.newBuilder().setFromMs(time.toEpochMilli()));
    }

    public static FeedQuery startAtOldest() {
        return new FeedQuery(WatchRequest.newBuilder().setFromOldest(true));
    }

    public FeedQuery withoutFailedCommands() {
        return new FeedQuery(request.toBuilder().setFailedCommands(WatchRequest.FailedCommands.FAILED_COMMANDS_NONE));
    }

    /** Selects the commands on any of these numbered seats. Each filter replaces the previous one. */
    public FeedQuery withSeats(Collection<Integer> seats) {
        return withFilter(ChangeFilter.newBuilder().addAllSeats(seats).build());
    }

    /** Selects the commands on any of these events. */
    public FeedQuery withEvents(Collection<Long> events) {
        return withFilter(ChangeFilter.newBuilder().addAllEvents(events).build());
    }

    /** Selects the successful commands on carts that have any of these seats. */
    public FeedQuery withEventSeats(long event, int section, Collection<Integer> seats) {
        return withFilter(ChangeFilter.newBuilder()
                .addEvents(event)
                .setSection(section)
                .addAllSeats(seats)
                .build());
    }

    /**
     * Adds {@link Changes#listExpiredHolds}. The replica may first have to read {@code maxTtl} of the feed.
     *
     * @param maxTtl at least the longest TTL of any hold or extension; a longer one can expire without a notice
     */
    public FeedQuery withExpiries(Duration maxTtl) {
        if (maxTtl.toMillis() < 1) {
            throw new IllegalArgumentException("maxTtl is " + maxTtl + "; expected at least 1 ms");
        }
        return new FeedQuery(request.toBuilder().setExpiriesMaxTtlMs(maxTtl.toMillis()));
    }

    public FeedQuery withFilter(ChangeFilter filter) {
        return new FeedQuery(request.toBuilder().setFilter(filter));
    }
}
