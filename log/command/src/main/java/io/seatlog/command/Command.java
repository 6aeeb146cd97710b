package io.seatlog.command;

/** A view of one command, valid only during the call that receives it. */
public interface Command {
    /**
     * A command executes after every command whose timestamp is lower by this much, even if they share no key. So it may depend on a
     * permanent change of other keys' state that is this old. See journal/exchanged-cart-is-sold-again.md.
     */
    long MAX_REORDERING_MICROS = 30_000_000;

    /** Returns the creation time in a request ID. */
    static long decodeRequestMillis(long requestIdHigh) {
        return requestIdHigh >>> 16;
    }

    /** Returns the most significant half of the request ID, a UUIDv7. */
    long getRequestIdHigh();

    long getRequestIdLow();

    /**
     * Returns the time from which a duration that must not end early counts. It is after the command's timestamp if the
     * clocks of the client or the replicas show that cluster time may be behind, and so may step forward.
     */
    default long getStartMillis(long timestampMillis) {
        return timestampMillis;
    }

    int getKeyCount();

    long getKey(int index);

    /** Returns a reader positioned at the start of the payload. */
    ByteReader readPayload();
}
