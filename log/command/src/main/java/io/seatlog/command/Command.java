package io.seatlog.command;

/** A view of one command, valid only during the call that receives it. */
public interface Command {
    /** Returns the creation time in a request ID. */
    static long decodeRequestMillis(long requestIdHigh) {
        return requestIdHigh >>> 16;
    }

    /** Returns the most significant half of the request ID, a UUIDv7. */
    long getRequestIdHigh();

    long getRequestIdLow();

    /**
     * Returns the creation time in the request ID. It is up to 10 s after the command's timestamp while cluster time is
     * behind the client's clock. Returns 0 for a command that a release before 0.4.0 logged, so that it keeps its result.
     */
    default long getRequestMillis() {
        return decodeRequestMillis(getRequestIdHigh());
    }

    int getKeyCount();

    long getKey(int index);

    /** Returns a reader positioned at the start of the payload. */
    ByteReader readPayload();
}
