package io.seatlog.server.submission;

import java.util.UUID;
import java.util.random.RandomGenerator;

/** Parses, checks and creates UUIDv7 request IDs (RFC 9562). */
public final class RequestIds {
    public static final int BYTES = 16;
    private static final int TEXT_LENGTH = 36;
    private static final long VERSION_MASK = 0xF000;
    private static final long VERSION_7 = 0x7000;
    private static final long VARIANT_MASK = 0b11L << 62;
    private static final long RFC_VARIANT = 0b10L << 62;

    private RequestIds() {}

    static UUID parseRequestId(String text) throws InvalidInputException {
        if (text.length() != TEXT_LENGTH) {
            throw createError(text);
        }
        UUID requestId;
        try {
            requestId = UUID.fromString(text);
        } catch (IllegalArgumentException malformed) {
            throw createError(text);
        }
        // UUID.fromString also accepts signs and misplaced hyphens, which would give one ID several spellings.
        if (!requestId.toString().equalsIgnoreCase(text)) {
            throw createError(text);
        }
        return requestId;
    }

    public static void checkVersion(long high, long low) throws InvalidInputException {
        if ((high & VERSION_MASK) != VERSION_7 || (low & VARIANT_MASK) != RFC_VARIANT) {
            throw createError(new UUID(high, low).toString());
        }
    }

    public static UUID createRequestId(long unixMillis, RandomGenerator random) {
        return new UUID(unixMillis << 16 | VERSION_7 | random.nextInt(1 << 12), RFC_VARIANT | random.nextLong() >>> 2);
    }

    private static InvalidInputException createError(String text) {
        return new InvalidInputException("request_id", InvalidInputException.quoteText(text), "a UUIDv7");
    }
}
