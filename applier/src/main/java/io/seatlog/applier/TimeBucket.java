package io.seatlog.applier;

/** The first results of all request IDs whose timestamps lie in one interval of 256 ms. They expire together. */
record TimeBucket(long number, EntryArena arena, EntryIndex index) {
    static final long DURATION_MICROS = 1000L << (EntryArena.STORED_ID_BITS - 16);

    static long getNumberOfId(long idHigh) {
        return idHigh >>> EntryArena.STORED_ID_BITS;
    }

    long getAllocatedBytes() {
        return arena.getAllocatedBytes() + index.getAllocatedBytes();
    }
}
