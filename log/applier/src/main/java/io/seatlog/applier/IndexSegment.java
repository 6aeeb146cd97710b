package io.seatlog.applier;

import io.seatlog.command.CorruptedStateException;
import java.util.Arrays;

/**
 * A linear-probing table for the request IDs of one index whose hashes share {@link #depth} leading bits.
 *
 * <p>A slot holds the leading 29 bits of the hash, a parity bit, and an address in {@link #arena} or {@link PendingCommands},
 * so neither a miss nor a rehash reads the arena. The parity is odd, also in an empty slot, and is verified for every slot
 * that a probe passes: a flipped bit or a zeroed slot would hide an entry, and its retry would execute again.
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
    private static final long HASH_MASK = -1L << (ADDRESS_BITS + 1);
    /** Only the parity bit is set. 0 is no entry's address. */
    private static final long EMPTY_SLOT = 1L << ADDRESS_BITS;

    private static final double MAX_LOAD = 0.8;

    final Directory directory;
    final EntryArena arena;
    final long[] slots;
    final int depth;
    private final int invertedDepth;
    private final int maxEntryCount;
    private int entryCount;

    IndexSegment(Directory directory, EntryArena arena, int slotCount, int depth) {
        this.directory = directory;
        this.arena = arena;
        this.depth = depth;
        invertedDepth = ~depth;
        slots = new long[slotCount];
        Arrays.fill(slots, EMPTY_SLOT);
        maxEntryCount = (int) (slotCount * MAX_LOAD);
    }

    int getHomePosition(long hash) {
        verifyDepth();
        long fraction = (hash & HASH_MASK) << depth >>> 32;
        return (int) ((fraction * slots.length) >>> 32);
    }

    /** Returns the position of a request ID, or that of the empty slot in which it belongs. */
    int findPosition(long hash, long idHigh, long idLow, PendingCommands pendingCommands) {
        int position = getHomePosition(hash);
        for (long slot = readSlot(position); slot != EMPTY_SLOT; slot = readSlot(position)) {
            if (((slot ^ hash) & HASH_MASK) == 0 && hasRequestId(slot & ADDRESS_MASK, idHigh, idLow, pendingCommands)) {
                break;
            }
            position = getNextPosition(position);
        }
        return position;
    }

    /**
     * Inserts {@code address} unless a slot has the same hash bits, so that a new request ID need not be read.
     *
     * @return its position, or -1 if nothing was inserted
     */
    int insertIfHashIsNew(int homePosition, long hash, long address) {
        int position = homePosition;
        for (long slot = slots[position]; slot != EMPTY_SLOT; slot = slots[position]) {
            if (((verifySlot(slot) ^ hash) & HASH_MASK) == 0) {
                return -1;
            }
            position = getNextPosition(position);
        }
        writeSlot(position, hash, address);
        return position;
    }

    private boolean hasRequestId(long address, long idHigh, long idLow, PendingCommands pendingCommands) {
        return PendingCommands.isPending(address)
                ? pendingCommands.hasRequestId(address, idHigh, idLow)
                : arena.hasRequestId(address, idHigh, idLow);
    }

    private long readSlot(int position) {
        return verifySlot(slots[position]);
    }

    private static long verifySlot(long slot) {
        if ((Long.bitCount(slot) & 1) == 0) {
            throw new CorruptedStateException("an index slot of the stored results");
        }
        return slot;
    }

    private void verifyDepth() {
        if (depth != ~invertedDepth) {
            throw new CorruptedStateException("an index segment of the stored results");
        }
    }

    /** Inserts all entries into the segments that have replaced this one. */
    void moveEntries() {
        verifyDepth();
        for (int position = 0; position < slots.length; position++) {
            long slot = readSlot(position);
            if (slot != EMPTY_SLOT) {
                directory.getSegment(slot).insertAddress(slot, slot);
            }
        }
    }

    /** Returns the address at {@code position}, or 0 if the slot is empty. */
    long getAddress(int position) {
        return readSlot(position) & ADDRESS_MASK;
    }

    /** Inserts an entry that is not present. Only the bits of {@code hash} and {@code address} that fit are used. */
    void insertAddress(long hash, long address) {
        int position = getHomePosition(hash);
        while (readSlot(position) != EMPTY_SLOT) {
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
        long content = (hash & HASH_MASK) | (address & ADDRESS_MASK);
        slots[position] = content | ((~Long.bitCount(content) & 1L) << ADDRESS_BITS);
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
