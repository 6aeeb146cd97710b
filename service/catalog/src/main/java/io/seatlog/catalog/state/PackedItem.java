package io.seatlog.catalog.state;

/**
 * A cart's item in one long: its event's slot (24 bits), its offset in the {@link EventLayout} (24), its count (8), its
 * pool (6) and two flags. General admission has the offset of its section.
 */
final class PackedItem {
    static final int EVENT_SHIFT = 40;

    /** The item counts against the ticket limit of the cart's current owner. */
    static final long CHARGED = 1;

    /** The item of a sold or refunded cart was scanned. */
    static final long SCANNED = 2;

    private PackedItem() {}

    static long packItem(int eventSlot, int offset, int count, int pool) {
        return (long) eventSlot << EVENT_SHIFT | (long) offset << 16 | (count - 1) << 8 | pool << 2;
    }

    /** Returns {@code count} seats of {@code item} after its first {@code skippedCount}, with its pool and flags. */
    static long selectSeats(long item, int skippedCount, int count) {
        return packItem(getEventSlot(item), getOffset(item) + skippedCount, count, getPool(item))
                | (item & (CHARGED | SCANNED));
    }

    static int getEventSlot(long item) {
        return (int) (item >>> EVENT_SHIFT);
    }

    static int getOffset(long item) {
        return (int) (item >>> 16) & 0xFFFFFF;
    }

    static int getCount(long item) {
        return ((int) (item >>> 8) & 0xFF) + 1;
    }

    static int getPool(long item) {
        return (int) (item >>> 2) & 0x3F;
    }

    static boolean hasFlag(long item, long flag) {
        return (item & flag) != 0;
    }
}
