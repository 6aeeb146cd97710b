package io.seatlog.catalog;

/** A Bloom filter for up to about 64 values, which spares most searches for a repetition. As a local variable it stays in registers. */
final class RepetitionFilter {
    private long firstBits;
    private long secondBits;
    private long thirdBits;

    /** Returns false only if {@code value} was not added before. */
    boolean addValue(long value) {
        long hash = value * 0x9E3779B97F4A7C15L;
        long firstBit = 1L << (hash >>> 58);
        long secondBit = 1L << (hash >>> 52);
        long thirdBit = 1L << (hash >>> 46);
        long newBits = (firstBit & ~firstBits) | (secondBit & ~secondBits) | (thirdBit & ~thirdBits);
        firstBits |= firstBit;
        secondBits |= secondBit;
        thirdBits |= thirdBit;
        return newBits == 0;
    }
}
