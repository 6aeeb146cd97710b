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

    int getKeyCount();

    long getKey(int index);

    /** Returns a reader positioned at the start of the payload. */
    ByteReader readPayload();
}
