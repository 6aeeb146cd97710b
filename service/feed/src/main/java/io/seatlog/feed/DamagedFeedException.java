package io.seatlog.feed;

import java.io.IOException;

/** Bytes of the feed are truncated, or fail their checksum. */
public final class DamagedFeedException extends IOException {
    DamagedFeedException(String message) {
        super(message);
    }
}
