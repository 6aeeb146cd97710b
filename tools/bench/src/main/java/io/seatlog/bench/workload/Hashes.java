package io.seatlog.bench.workload;

/** Stateless pseudo-random values. */
public final class Hashes {
    private Hashes() {}

    /** The SplitMix64 finalizer. */
    public static long mixBits(long value) {
        value = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        value = (value ^ (value >>> 27)) * 0x94D049BB133111EBL;
        return value ^ (value >>> 31);
    }

    /** Maps the low 32 of {@code bits} uniformly to the range from 0 to {@code bound}, exclusive. */
    static int scaleBits(long bits, int bound) {
        return (int) (((bits & 0xFFFF_FFFFL) * bound) >>> 32);
    }
}
