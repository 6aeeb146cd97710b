package io.seatlog.feed;

import java.io.IOException;

/** A segment is intact, but belongs to another cluster or release. */
final class ForeignSegmentException extends IOException {
    ForeignSegmentException(String message) {
        super(message);
    }
}
