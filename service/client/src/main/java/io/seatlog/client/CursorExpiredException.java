package io.seatlog.client;

/** No reachable replica retains all changes after the cursor. Read a {@link SeatMap}, and continue from its cursor. */
public final class CursorExpiredException extends Exception {
    CursorExpiredException(String message) {
        super(message);
    }
}
