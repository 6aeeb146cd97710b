package io.seatlog.applier;

/**
 * A linear-probing table for the request IDs of one index whose hashes share {@link #depth} leading bits.
 *
 * <p>A slot holds the leading 30 bits of the hash and an address in {@link #arena} or {@link PendingCommands}, so neither a miss nor a rehash
 * reads the arena. An empty slot is 0, which is no entry's address.
 */
final class IndexSegment {
    /** Selects among the segments of one index. */
    interface Directory {
        IndexSegment getSegment(long hash);

        /** Replaces the full segment of {@code hash}. */
        void growSegment(long hash);
    }

    // One more bit marks a pending address.
    private static final int ADDRESS_BITS = EntryArena.ADDRESS_BITS + 1;
    private static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - 1;
    private static final double MAX_LOAD = 0.8;

    final Directory directory;
    final EntryArena arena;
    final long[] slots;
    final int depth;
    private final int maxEntryCount;
    private int entryCount;

    IndexSegment(Directory directory, EntryArena arena, int slotCount, int depth) {
        this.directory = directory;
        this.arena = arena;
        this.depth = depth;
        slots = new long[slotCount];
        maxEntryCount = (int) (slotCount * MAX_LOAD);
    }

    int getHomePosition(long hash) {
        long fraction = (hash & ~ADDRESS_MASK) << depth >>> 32;
        return (int) ((fraction * slots.length) >>> 32);
    }

    /** Returns the position of a request ID, or that of the empty slot in which it belongs. */
    int findPosition(long hash, long idHigh, long idLow, PendingCommands pendingCommands) {
        int position = getHomePosition(hash);
        for (long slot = slots[position]; slot != 0; slot = slots[position]) {
            if ((slot ^ hash) >>> ADDRESS_BITS == 0
                    && hasRequestId(slot & ADDRESS_MASK, idHigh, idLow, pendingCommands)) {
                break;
            }
            position = getNextPosition(position);
        }
        return position;
    }

    private boolean hasRequestId(long address, long idHigh, long idLow, PendingCommands pendingCommands) {
        return PendingCommands.isPending(address)
                ? pendingCommands.hasRequestId(address, idHigh, idLow)
                : arena.getIdLow(address) == idLow && arena.getIdHigh(address) == idHigh;
    }

    /** Returns the address at {@code position}, or 0 if the slot is empty. */
    long getAddress(int position) {
        return slots[position] & ADDRESS_MASK;
    }

    /** Inserts an entry that is not present. Only the bits of {@code hash} and {@code address} that fit are used. */
    void insertAddress(long hash, long address) {
        int position = getHomePosition(hash);
        while (slots[position] != 0) {
            position = getNextPosition(position);
        }
        writeSlot(position, hash, address);
    }

    /** Fills an empty slot. If that exceeds the maximum load, the index replaces this segment. */
    void writeSlot(int position, long hash, long address) {
        setSlot(position, hash, address);
        if (++entryCount > maxEntryCount) {
            directory.growSegment(hash);
        }
    }

    void setSlot(int position, long hash, long address) {
        slots[position] = (hash & ~ADDRESS_MASK) | (address & ADDRESS_MASK);
    }

    boolean isReplaced() {
        return entryCount > maxEntryCount;
    }

    int getEntryCount() {
        return entryCount;
    }

    private int getNextPosition(int position) {
        return position + 1 == slots.length ? 0 : position + 1;
    }
}
