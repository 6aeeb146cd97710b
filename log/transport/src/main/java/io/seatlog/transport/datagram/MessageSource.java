package io.seatlog.transport.datagram;

import org.jspecify.annotations.Nullable;

/** A stream's unsent messages. They stay with the caller, which can drop stale ones, until the rate limit admits them. */
public interface MessageSource {
    /** Returns null if there is none. */
    byte @Nullable [] pollMessage();
}
