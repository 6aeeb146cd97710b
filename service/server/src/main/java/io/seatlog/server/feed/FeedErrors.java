package io.seatlog.server.feed;

import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.feed.MissingChangesException;

/** Maps the feed's exceptions to those of the API. */
public final class FeedErrors {
    private FeedErrors() {}

    public static StatusException convertException(MissingChangesException exception) {
        return (exception.isTemporary() ? Status.UNAVAILABLE : Status.OUT_OF_RANGE)
                .withDescription(exception.getMessage())
                .asException();
    }
}
