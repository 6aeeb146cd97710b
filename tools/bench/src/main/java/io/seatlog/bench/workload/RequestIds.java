package io.seatlog.bench.workload;

import java.util.UUID;

/**
 * Maps submission indexes to the UUIDv7s of one run, and back. The index and a checksum are scrambled by a bijection,
 * so the replicas see random-looking IDs, and an ID from another run or client fails to decode.
 *
 * @param nonce distinguishes this run from others on the same cluster
 */
public record RequestIds(long nonce) {
    private static final long PAYLOAD_MASK = (1L << 62) - 1;
    private static final long INDEX_MASK = (1L << Workload.INDEX_BITS) - 1;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long MULTIPLIER_INVERSE = 0xF1DE83E19937733DL;
    private static final long VERSION_BITS = 0x7000;
    private static final long VARIANT_BITS = Long.MIN_VALUE;

    public long encodeHigh(long index, long unixMillis) {
        return (unixMillis << 16) | VERSION_BITS | (computeChecksum(index, unixMillis) & 0xFFF);
    }

    public long encodeLow(long index, long unixMillis) {
        long payload = (computeChecksum(index, unixMillis) & ~INDEX_MASK) | index;
        long scrambled = (payload * MULTIPLIER) & PAYLOAD_MASK;
        return VARIANT_BITS | (scrambled ^ (scrambled >>> 31));
    }

    /** Returns the index, or {@link Workload#NO_INDEX} if the ID does not belong to this run. */
    public long decodeIndex(long high, long low) {
        long scrambled = low & PAYLOAD_MASK;
        long index = ((scrambled ^ (scrambled >>> 31)) * MULTIPLIER_INVERSE) & INDEX_MASK;
        long unixMillis = getUnixMillis(high);
        return high == encodeHigh(index, unixMillis) && low == encodeLow(index, unixMillis) ? index : Workload.NO_INDEX;
    }

    public static long getUnixMillis(long high) {
        return high >>> 16;
    }

    public static String formatId(long high, long low) {
        return new UUID(high, low).toString();
    }

    private long computeChecksum(long index, long unixMillis) {
        return Hashes.mixBits(nonce + index * MULTIPLIER + (unixMillis << 22));
    }
}
