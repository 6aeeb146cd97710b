package io.seatlog.client;

import java.util.UUID;

/** Creates request IDs. */
public final class RequestIds {
    private static final int TIMESTAMP_SHIFT = 16;
    private static final long VERSION_7 = 0x7000;
    private static final long RANDOM_HIGH_BITS = 0x0fff;

    private RequestIds() {}

    /** Returns a UUIDv7 with the current time and 74 random bits. Its retry window starts now. */
    public static UUID createRequestId() {
        UUID random = UUID.randomUUID();
        long high = (System.currentTimeMillis() << TIMESTAMP_SHIFT)
                | VERSION_7
                | (random.getMostSignificantBits() & RANDOM_HIGH_BITS);
        return new UUID(high, random.getLeastSignificantBits());
    }
}
