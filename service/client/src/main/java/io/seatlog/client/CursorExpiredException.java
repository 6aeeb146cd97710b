package io.seatlog.client;

/** Every endpoint has reported that it does not retain all changes after the cursor. See "Copying the seats" in docs/feed.md. */
public final class CursorExpiredException extends Exception {
    CursorExpiredException(String message) {
        super(message);
    }
}
