package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogLimits;
import java.util.stream.IntStream;

/**
 * Divides an event's holds among {@link HoldTable}s by their offsets, so that a command can free the expired ones among the seats that it needs,
 * and leave the others. See journal/unbounded-work.md.
 */
final class HoldPartitions {
    /** Freeing this many single seats takes under 1 ms. */
    static final int SEATS_PER_PARTITION = 1 << 14;

    /** A reference, and the smallest table, which outlasts its entries. */
    static final int BYTES_PER_PARTITION = 104;

    /** All general admission of a section has its first offset. In a larger section, the hash spreads it, at the cost of finding the section. */
    private static final int MAX_UNSPREAD_CAPACITY = 4 * SEATS_PER_PARTITION;

    private HoldPartitions() {}

    static boolean hasSpreadSection(EventLayout layout) {
        return IntStream.range(0, layout.getSectionCount()).anyMatch(section -> isSpread(layout, section));
    }

    private static boolean isSpread(EventLayout layout, int section) {
        return layout.isGeneral(section) && layout.getCapacity(section) > MAX_UNSPREAD_CAPACITY;
    }

    static int countPartitions(EventLayout layout) {
        return getEndPartition(layout.getCapacity());
    }

    /** Returns the partition of an entry, which for seats is that of the first. */
    static int findPartition(Event event, long key) {
        return findPartition(event, PackedItem.getOffset(HoldTable.getRun(key, 0)), HoldTable.getHash(key));
    }

    /** A prefetch may pass an {@code offset} beyond the event. */
    private static int findPartition(Event event, int offset, int hash) {
        int position = event.hasSpreadSection() ? spreadOffset(event.getSeats().layout, offset, hash) : offset;
        return Math.min(Integer.divideUnsigned(position, SEATS_PER_PARTITION), event.getPartitionCount() - 1);
    }

    private static int spreadOffset(EventLayout layout, int offset, int hash) {
        int section = layout.findSection(Math.clamp(offset, 0, layout.getCapacity() - 1));
        return isSpread(layout, section)
                ? layout.getStart(section)
                        + (int) (((long) hash * layout.getCapacity(section)) >>> CatalogKeys.ID_HASH_BITS)
                : offset;
    }

    /** Returns the first partition with a run that can reach {@code offset}, which is in {@code section}. */
    static int getFirstPartition(EventLayout layout, int section, int offset) {
        return Math.max(layout.getStart(section), offset - CatalogLimits.MAX_CART_SEATS + 1) / SEATS_PER_PARTITION;
    }

    /** Returns the first partition without a run that starts before {@code endOffset}. */
    static int getEndPartition(int endOffset) {
        return Math.ceilDiv(endOffset, SEATS_PER_PARTITION);
    }

    static int countEntries(Event event) {
        int entryCount = 0;
        for (int partition = 0; partition < event.getPartitionCount(); partition++) {
            entryCount += HoldTable.getSize(event.getHolds(partition));
        }
        return entryCount;
    }

    /** Returns a lower bound on all deadlines. */
    static long findEarliestDeadlineMs(Event event) {
        long deadlineMs = HoldTable.NO_DEADLINE;
        for (int partition = 0; partition < event.getPartitionCount(); partition++) {
            deadlineMs = Math.min(deadlineMs, HoldTable.getEarliestDeadlineMs(event.getHolds(partition)));
        }
        return deadlineMs;
    }

    /** For a prefetch. */
    static long loadEntry(Event event, int offset, int cartHash) {
        return HoldTable.loadEntry(event.getHolds(findPartition(event, offset, cartHash)), cartHash);
    }
}
