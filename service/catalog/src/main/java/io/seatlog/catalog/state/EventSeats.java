package io.seatlog.catalog.state;

import static io.seatlog.catalog.CatalogLimits.MAX_CART_SEATS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which seats of an event are held, sold and blocked. Only the channels are stored; the rest follows from the carts.
 *
 * <p>Each seat belongs to one pool: pool 0 is general sale, and pool n is the n-th channel.
 */
final class EventSeats {
    static final int NO_POOL = -1;

    private static final int HELD_COUNT = 0;
    private static final int SOLD_COUNT = 1;

    final EventLayout layout;
    private final SeatBitmap takenSeats;
    private final SeatBitmap soldSeats;
    private final List<Channel> channels = new ArrayList<>();

    /** The held and the sold count of each section. */
    private final long[] counts;

    /** The union of the channels' seats, or null without a channel. */
    private @Nullable SeatBitmap blockedSeats;

    // These two have one element per pool and section.
    private long[] takenGeneralCounts;
    private short[] @Nullable [] rowBounds;

    EventSeats(EventLayout layout) {
        this.layout = layout;
        takenSeats = new SeatBitmap(layout.getCapacity());
        soldSeats = new SeatBitmap(layout.getCapacity());
        counts = new long[2 * layout.getSectionCount()];
        takenGeneralCounts = new long[layout.getSectionCount()];
        rowBounds = new short[layout.getSectionCount()][];
    }

    long prefetchArrays() {
        return layout.getStart(0) + counts[0] + rowBounds.length + takenSeats.getWord(0) + channels.size();
    }

    List<Channel> getChannels() {
        return channels;
    }

    int findPool(String channelName) {
        if (channelName.isEmpty()) {
            return 0;
        }
        for (int index = 0; index < channels.size(); index++) {
            if (channels.get(index).getName().equals(channelName)) {
                return index + 1;
            }
        }
        return NO_POOL;
    }

    /** Adds a channel with the seats that it has already, and returns its pool. */
    int addChannel(Channel channel) {
        SeatBitmap union = blockedSeats != null ? blockedSeats : new SeatBitmap(layout.getCapacity());
        blockedSeats = union;
        for (int wordIndex = 0; wordIndex < union.getWordCount(); wordIndex++) {
            long word = channel.blockedSeats.getWord(wordIndex);
            if (word != 0) {
                union.setWord(wordIndex, union.getWord(wordIndex) | word);
            }
        }
        channels.add(channel);
        int elementCount = (channels.size() + 1) * layout.getSectionCount();
        takenGeneralCounts = Arrays.copyOf(takenGeneralCounts, elementCount);
        rowBounds = Arrays.copyOf(rowBounds, elementCount);
        return channels.size();
    }

    /** Moves seats or a quantity from general sale to a channel's pool, or back. */
    void changeBlock(int pool, int section, int offset, int count, boolean isBlocked) {
        Channel channel = channels.get(pool - 1);
        if (layout.isGeneral(section)) {
            Parity.addLong(channel.quotas, section, isBlocked ? count : -count);
        } else if (blockedSeats != null) {
            channel.blockedSeats.changeRange(offset, count, isBlocked);
            blockedSeats.changeRange(offset, count, isBlocked);
            raiseBounds(section, offset, count);
        }
    }

    int getHeldCount(int section) {
        return (int) Parity.getLong(counts, 2 * section + HELD_COUNT);
    }

    int getSoldCount(int section) {
        return (int) Parity.getLong(counts, 2 * section + SOLD_COUNT);
    }

    int countFreeGeneral(int pool, int section) {
        long quota = pool == 0 ? layout.getCapacity(section) : Parity.getLong(channels.get(pool - 1).quotas, section);
        for (int index = 0; pool == 0 && index < channels.size(); index++) {
            quota -= Parity.getLong(channels.get(index).quotas, section);
        }
        return (int) (quota - Parity.getLong(takenGeneralCounts, getPoolIndex(pool, section)));
    }

    int countFreeInChannels(int section) {
        if (!layout.isGeneral(section)) {
            return countBlockedSeats(layout.getStart(section), layout.getCapacity(section), false);
        }
        int count = 0;
        for (int pool = 1; pool <= channels.size(); pool++) {
            count += countFreeGeneral(pool, section);
        }
        return count;
    }

    /** Counts the channels' seats in a range that are taken, or that are not. */
    int countBlockedSeats(int offset, int count, boolean isTaken) {
        int blockedCount = 0;
        for (int index = offset >>> 6; blockedSeats != null && index <= (offset + count - 1) >>> 6; index++) {
            long candidates = isTaken ? takenSeats.getWord(index) : ~takenSeats.getWord(index);
            blockedCount += Long.bitCount(
                    blockedSeats.getWord(index) & candidates & SeatBitmap.computeMask(index, offset, offset + count));
        }
        return blockedCount;
    }

    private int getPoolIndex(int pool, int section) {
        return pool * layout.getSectionCount() + section;
    }

    long getTakenWord(int wordIndex) {
        return takenSeats.getWord(wordIndex);
    }

    long getSoldWord(int wordIndex) {
        return soldSeats.getWord(wordIndex);
    }

    long getBlockedWord(int wordIndex) {
        return blockedSeats == null ? 0 : blockedSeats.getWord(wordIndex);
    }

    private long getFreeWord(int pool, int wordIndex) {
        long poolWord = pool == 0
                ? ~getBlockedWord(wordIndex)
                : channels.get(pool - 1).blockedSeats.getWord(wordIndex);
        return poolWord & ~takenSeats.getWord(wordIndex);
    }

    /** Returns the first offset from {@code start} that is free in the pool, or that is not; {@code end} if there is none. */
    private int findOffset(int pool, int start, int end, boolean isFree) {
        for (int offset = start; offset < end; offset = (offset | 63) + 1) {
            long word = getFreeWord(pool, offset >>> 6);
            long matches = (isFree ? word : ~word) >>> offset;
            if (matches != 0) {
                return Math.min(end, offset + Long.numberOfTrailingZeros(matches));
            }
        }
        return end;
    }

    boolean isRangeFree(int pool, int offset, int count) {
        return findOffset(pool, offset, offset + count, false) == offset + count;
    }

    /** Returns the offset of the lowest {@code count} adjacent free seats within one row, or -1. */
    int findBestRun(int pool, int section, int count) {
        short[] tree = rowBounds[getPoolIndex(pool, section)];
        if (tree == null) {
            tree = RowBounds.createTree(layout.getRowCount(section));
            rowBounds[getPoolIndex(pool, section)] = tree;
        }
        for (int row = RowBounds.findRow(tree, count); row >= 0; row = RowBounds.findRow(tree, count)) {
            int rowEnd = layout.getRowStart(section, row + 1);
            int longestRun = 0;
            int start = findOffset(pool, layout.getRowStart(section, row), rowEnd, true);
            while (start < rowEnd) {
                int end = findOffset(pool, start, Math.min(rowEnd, start + count), false);
                if (end - start == count) {
                    return start;
                }
                longestRun = Math.max(longestRun, end - start);
                start = findOffset(pool, end, rowEnd, true);
            }
            RowBounds.setBound(tree, row, longestRun);
        }
        return -1;
    }

    void takeItem(long item, boolean isSold) {
        changeItem(item, isSold, true);
    }

    void freeItem(long item, boolean isSold) {
        changeItem(item, isSold, false);
    }

    void changeItem(long item, boolean isSold, boolean isTaken) {
        int offset = PackedItem.getOffset(item);
        int count = PackedItem.getCount(item);
        int section = layout.findSection(offset);
        int difference = isTaken ? count : -count;
        Parity.addLong(counts, 2 * section + (isSold ? SOLD_COUNT : HELD_COUNT), difference);
        if (layout.isGeneral(section)) {
            int pool = PackedItem.getPool(item);
            Parity.addLong(takenGeneralCounts, getPoolIndex(pool, section), difference);
            if (isTaken && countFreeGeneral(pool, section) < 0) {
                throw new IllegalStateException("section " + section + " is oversold in pool " + pool);
            }
            return;
        }
        takenSeats.changeRange(offset, count, isTaken);
        if (isSold) {
            soldSeats.changeRange(offset, count, isTaken);
        }
        if (!isTaken) {
            raiseBounds(section, offset, count);
        }
    }

    /** Turns a held item into a sold one. */
    void sellItem(long item) {
        int offset = PackedItem.getOffset(item);
        int count = PackedItem.getCount(item);
        int section = layout.findSection(offset);
        Parity.addLong(counts, 2 * section + HELD_COUNT, -count);
        Parity.addLong(counts, 2 * section + SOLD_COUNT, count);
        if (!layout.isGeneral(section)) {
            soldSeats.changeRange(offset, count, true);
        }
    }

    private void raiseBounds(int section, int offset, int count) {
        for (int pool = 0; pool <= channels.size(); pool++) {
            short[] tree = rowBounds[getPoolIndex(pool, section)];
            if (tree != null) {
                int row = layout.findRow(section, offset);
                do {
                    RowBounds.setBound(tree, row++, MAX_CART_SEATS);
                } while (layout.getRowStart(section, row) < offset + count);
            }
        }
    }
}
