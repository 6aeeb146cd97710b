package io.seatlog.client;

import java.util.UUID;
import java.util.regex.Pattern;

/** Creates request IDs. */
public final class RequestIds {
    private static final int TIMESTAMP_SHIFT = 16;
    private static final long VERSION_7 = 0x7000;
    private static final long RANDOM_HIGH_BITS = 0x0fff;
    private static final Pattern TEXT_PATTERN =
            Pattern.compile("\\p{XDigit}{8}-\\p{XDigit}{4}-7\\p{XDigit}{3}-\\p{XDigit}{4}-\\p{XDigit}{12}");

    private RequestIds() {}

    /** Returns a UUIDv7 with the current time and 74 random bits. Its retry window starts now. */
    public static UUID createRequestId() {
        UUID random = UUID.randomUUID();
        long high = (System.currentTimeMillis() << TIMESTAMP_SHIFT)
                | VERSION_7
                | (random.getMostSignificantBits() & RANDOM_HIGH_BITS);
        return new UUID(high, random.getLeastSignificantBits());
    }

    /**
     * Unlike {@link UUID#fromString}, it refuses a truncated ID, which would run a command again under another ID.
     *
     * @throws IllegalArgumentException unless {@code text} is a UUIDv7
     */
    public static UUID parseRequestId(String text) {
        if (!TEXT_PATTERN.matcher(text).matches()) {
            throw new IllegalArgumentException("requestId is \"" + text + "\"; expected a UUIDv7");
        }
        return UUID.fromString(text);
    }

    static long getUnixMillis(UUID requestId) {
        return requestId.getMostSignificantBits() >>> TIMESTAMP_SHIFT;
    }
}
