package io.seatlog.catalog.state;

import static io.seatlog.catalog.CatalogLimits.MAX_CART_SEATS;

import io.seatlog.catalog.Item;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which seats of an event are held, sold and blocked. Only the channels are stored; the rest follows from the carts.
 *
 * <p>Each seat belongs to one pool: pool 0 is general sale, and pool n is the n-th channel.
 */
final class EventSeats {
    static final int NO_POOL = -1;

    /** A scan of this many seats costs fewer cache misses than {@link RowBounds}. */
    static final int MAX_SCANNED_SEATS = 2_048;

    private static final int SOLD_SHIFT = 24;
    private static final int COUNT_MASK = (1 << SOLD_SHIFT) - 1;
    private static final int FULL_WORDS_SHIFT = 2 * SOLD_SHIFT;
    private static final int OBJECT_BYTES = 200;
    private static final int TREE_OBJECT_BYTES = 128;

    final EventLayout layout;

    /**
     * The held count of each section, above it the sold count, and above that a lower bound on the words of {@link #takenSeats} at the section's
     * start that have no free seat of it.
     */
    private final long[] counts;

    // Each is allocated at its first write; see SeatBitmap.
    private long[] takenSeats = SeatBitmap.EMPTY;
    private long[] soldSeats = SeatBitmap.EMPTY;
    private long[] blockedSeats = SeatBitmap.EMPTY;

    // Both are null unless a restore has found the event oversold.
    private @Nullable DuplicateSeats takenDuplicates;
    private @Nullable DuplicateSeats soldDuplicates;

    private List<Channel> channels = List.of();

    /** The trees of large sections, by {@link #getPoolIndex}. */
    private @Nullable Map<Integer, short[]> rowBounds;

    private final LongAdder totalBytes;
    private long chargedBytes;

    /** @param totalBytes receives the most that this object can allocate with its current channels */
    EventSeats(EventLayout layout, LongAdder totalBytes) {
        this.layout = layout;
        this.totalBytes = totalBytes;
        counts = new long[layout.getSectionCount()];
        addBytes(computeMaxBytes(layout));
    }

    /** Returns the size of a sold-out event without channels. */
    static long computeMaxBytes(EventLayout layout) {
        boolean hasSeats = IntStream.range(0, layout.getSectionCount()).anyMatch(section -> !layout.isGeneral(section));
        return OBJECT_BYTES
                + layout.countBytes()
                + (long) Long.BYTES * layout.getSectionCount()
                + (hasSeats ? 2 * SeatBitmap.countBytes(layout.getCapacity()) : 0)
                + (long) HoldPartitions.BYTES_PER_PARTITION * (HoldPartitions.countPartitions(layout) - 1)
                + countTreeBytes(layout);
    }

    /** Returns what one more channel adds to {@link #computeMaxBytes}. */
    long computeChannelBytes() {
        return Channel.countBytes(layout)
                + countTreeBytes(layout)
                + (channels.isEmpty() ? SeatBitmap.countBytes(layout.getCapacity()) : 0);
    }

    /** Returns the size of one pool's {@link RowBounds}. */
    private static long countTreeBytes(EventLayout layout) {
        return IntStream.range(0, layout.getSectionCount())
                .filter(section -> layout.getCapacity(section) > MAX_SCANNED_SEATS && !layout.isGeneral(section))
                .mapToLong(section ->
                        TREE_OBJECT_BYTES + (long) Short.BYTES * RowBounds.countNodes(layout.getCapacity(section)))
                .sum();
    }

    private void addBytes(long byteCount) {
        chargedBytes += byteCount;
        totalBytes.add(byteCount);
    }

    /** Called when the event drops this object. */
    void releaseBytes() {
        addBytes(-chargedBytes);
    }

    private long[] createBitmap() {
        return SeatBitmap.createBitmap(layout.getCapacity());
    }

    /** Loads both ends of this object, for a prefetch. */
    long loadFields() {
        return chargedBytes + (rowBounds == null ? 0 : 1);
    }

    /** Returns a sum of the arrays' headers, for a prefetch. */
    long loadHeaders() {
        return (long) layout.getSectionCount() + counts.length + takenSeats.length;
    }

    /** For a prefetch; see {@link EventPrefetcher#addItem}. */
    int estimateOffset(int section, int position) {
        if (section == CartRequest.NO_SECTION) {
            return position;
        }
        int validSection = Math.min(section, counts.length - 1);
        int searchStart = getSearchStart(validSection);
        return position == Item.NO_SEAT ? searchStart : layout.getStart(validSection) + position;
    }

    long loadSeats(int offset, boolean isSale) {
        return SeatBitmap.loadSeat(takenSeats, offset) + (isSale ? SeatBitmap.loadSeat(soldSeats, offset) : 0);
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
        addBytes(computeChannelBytes());
        if (channels.isEmpty()) {
            channels = new ArrayList<>();
            blockedSeats = createBitmap();
        }
        for (int wordIndex = 0; wordIndex < SeatBitmap.getWordCount(blockedSeats); wordIndex++) {
            long word = getBlockedWord(wordIndex) | SeatBitmap.getWord(channel.blockedSeats, wordIndex);
            SeatBitmap.setWord(blockedSeats, wordIndex, word);
        }
        channels.add(channel);
        return channels.size();
    }

    /** Moves seats or a quantity from general sale to a channel's pool, or back. */
    void changeBlock(int pool, int section, int offset, int count, boolean isBlocked) {
        Channel channel = channels.get(pool - 1);
        if (layout.isGeneral(section)) {
            channel.changeQuota(section, count, isBlocked);
        } else {
            SeatBitmap.changeRange(channel.blockedSeats, offset, count, isBlocked);
            SeatBitmap.changeRange(blockedSeats, offset, count, isBlocked);
            raiseBounds(section, offset, count);
        }
    }

    int getHeldCount(int section) {
        return (int) Parity.getLong(counts, section) & COUNT_MASK;
    }

    int getSoldCount(int section) {
        return (int) (Parity.getLong(counts, section) >>> SOLD_SHIFT) & COUNT_MASK;
    }

    /** @param maxFullWords the new limit of the section's bound */
    private void addCounts(int section, int heldDifference, int soldDifference, int maxFullWords) {
        long word = Parity.getLong(counts, section);
        int heldCount = ((int) word & COUNT_MASK) + heldDifference;
        int soldCount = ((int) (word >>> SOLD_SHIFT) & COUNT_MASK) + soldDifference;
        if ((heldCount | soldCount) < 0) {
            throw new IllegalStateException(
                    "section " + section + " would have " + heldCount + " held and " + soldCount + " sold seats");
        }
        long fullWords = Math.min((int) (word >>> FULL_WORDS_SHIFT), maxFullWords);
        Parity.setLong(counts, section, fullWords << FULL_WORDS_SHIFT | (long) soldCount << SOLD_SHIFT | heldCount);
    }

    /** Returns an offset before which the section has no free seat. */
    private int getSearchStart(int section) {
        int start = layout.getStart(section);
        int fullWords = (int) (Parity.getLong(counts, section) >>> FULL_WORDS_SHIFT);
        return Math.max(start, (start & -Long.SIZE) + Long.SIZE * fullWords);
    }

    /** Like {@link #getSearchStart}, after raising the bound. Requires at most {@link #MAX_SCANNED_SEATS}. */
    private int skipFullWords(int section, int end) {
        int offset = getSearchStart(section);
        while (offset < end && ~getTakenWord(offset >>> 6) >>> offset == 0) {
            offset = (offset | 63) + 1;
            Parity.addLong(counts, section, 1L << FULL_WORDS_SHIFT);
        }
        return offset;
    }

    int countFreeGeneral(int pool, int section) {
        return pool != 0
                ? channels.get(pool - 1).countFreeGeneral(section)
                : layout.getCapacity(section)
                        - getHeldCount(section)
                        - getSoldCount(section)
                        - countFreeInChannels(section);
    }

    int countFreeInChannels(int section) {
        if (blockedSeats == SeatBitmap.EMPTY) {
            return 0;
        }
        if (!layout.isGeneral(section)) {
            return countBlockedSeats(layout.getStart(section), layout.getCapacity(section), false);
        }
        int count = 0;
        for (Channel channel : channels) {
            count += channel.countFreeGeneral(section);
        }
        return count;
    }

    /** Counts the channels' seats in a range that are taken, or that are not. */
    int countBlockedSeats(int offset, int count, boolean isTaken) {
        int blockedCount = 0;
        for (int index = offset >>> 6; index <= (offset + count - 1) >>> 6; index++) {
            long candidates = isTaken ? getTakenWord(index) : ~getTakenWord(index);
            blockedCount += Long.bitCount(
                    getBlockedWord(index) & candidates & SeatBitmap.computeMask(index, offset, offset + count));
        }
        return blockedCount;
    }

    private int getPoolIndex(int pool, int section) {
        return pool * layout.getSectionCount() + section;
    }

    long getTakenWord(int wordIndex) {
        return SeatBitmap.getWord(takenSeats, wordIndex);
    }

    long getSoldWord(int wordIndex) {
        return SeatBitmap.getWord(soldSeats, wordIndex);
    }

    long getBlockedWord(int wordIndex) {
        return SeatBitmap.getWord(blockedSeats, wordIndex);
    }

    /** Returns the seats that are taken or in another pool. */
    private long getUnavailableWord(int pool, int wordIndex) {
        long otherPools = pool == 0
                ? getBlockedWord(wordIndex)
                : ~SeatBitmap.getWord(channels.get(pool - 1).blockedSeats, wordIndex);
        return otherPools | getTakenWord(wordIndex);
    }

    /** Returns the first unavailable offset from {@code start}, or {@code end}. */
    private int findRunEnd(int pool, int start, int end) {
        for (int offset = start; offset < end; offset = (offset | 63) + 1) {
            long matches = getUnavailableWord(pool, offset >>> 6) >>> offset;
            if (matches != 0) {
                return Math.min(end, offset + Long.numberOfTrailingZeros(matches));
            }
        }
        return end;
    }

    /** Returns the first free offset from {@code start}, or {@code end}. */
    private int findRunStart(int pool, int start, int end) {
        for (int offset = start; offset < end; offset = (offset | 63) + 1) {
            long matches = ~getUnavailableWord(pool, offset >>> 6) >>> offset;
            if (matches != 0) {
                return Math.min(end, offset + Long.numberOfTrailingZeros(matches));
            }
        }
        return end;
    }

    boolean isRangeFree(int pool, int offset, int count) {
        return findRunEnd(pool, offset, offset + count) == offset + count;
    }

    /** Returns the offset of the lowest {@code count} adjacent free seats within one row, or -1. */
    int findBestRun(int pool, int section, int count) {
        int start = layout.getStart(section);
        int end = layout.getStart(section + 1);
        if (end - start <= MAX_SCANNED_SEATS) {
            return findRun(pool, section, skipFullWords(section, end), end, count);
        }
        // A search would visit each of up to a million short rows.
        return layout.hasOnlyShorterRows(section, count) ? -1 : findRunByBounds(pool, section, count);
    }

    /** Like {@link #findBestRun}, for the runs that begin from {@code start} and before {@code end}. */
    private int findRun(int pool, int section, int start, int end, int count) {
        while (start < end) {
            // Checks up to 4 seats within the word without a branch.
            long unavailable = getUnavailableWord(pool, start >>> 6);
            unavailable |= unavailable >>> Math.min(1, count - 1);
            unavailable |= unavailable >>> Math.min(2, Math.max(0, count - 2));
            long matches = ~unavailable >>> start;
            if (matches == 0) {
                start = (start | 63) + 1;
                continue;
            }
            start += Long.numberOfTrailingZeros(matches);
            if (start >= end) {
                break;
            }
            int runEnd = Math.min(layout.findRowEnd(section, start), start + count);
            if (count > 4 || (start & 63) + count > Long.SIZE) {
                runEnd = findRunEnd(pool, start, runEnd);
            }
            if (runEnd - start == count) {
                return start;
            }
            start = runEnd;
        }
        return -1;
    }

    private int findRunEndInRow(int pool, int section, int start, int maxCount) {
        return findRunEnd(pool, start, Math.min(layout.findRowEnd(section, start), start + maxCount));
    }

    private int findRunByBounds(int pool, int section, int count) {
        if (rowBounds == null) {
            rowBounds = new HashMap<>();
        }
        short[] tree = rowBounds.computeIfAbsent(
                getPoolIndex(pool, section), _ -> RowBounds.createTree(layout.getCapacity(section)));
        for (int block; (block = RowBounds.findBlock(tree, count)) >= 0; ) {
            int start = layout.getStart(section) + block * RowBounds.BLOCK_SEATS;
            int end = Math.min(layout.getStart(section + 1), start + RowBounds.BLOCK_SEATS);
            int offset = findRun(pool, section, start, end, count);
            if (offset >= 0) {
                return offset;
            }
            int longestRun = 0;
            while (longestRun < count - 1 && (start = findRunStart(pool, start, end)) < end) {
                int runEnd = findRunEndInRow(pool, section, start, count);
                longestRun = Math.max(longestRun, runEnd - start);
                start = runEnd;
            }
            RowBounds.setBound(tree, block, longestRun);
        }
        return -1;
    }

    void takeItem(long item, boolean isSold) {
        changeItem(item, isSold, true);
    }

    /** Takes the seats of a restored cart. Returns false if other carts have some of them too. */
    boolean restoreItem(long item, boolean isSold) {
        int offset = PackedItem.getOffset(item);
        int section = layout.findSection(offset);
        int pool = PackedItem.getPool(item);
        boolean isAvailable = layout.isGeneral(section)
                ? PackedItem.getCount(item)
                        <= countFreeGeneral(0, section) + (pool == 0 ? 0 : countFreeGeneral(pool, section))
                : !hasTakenSeat(offset, offset + PackedItem.getCount(item));
        if (!isAvailable && takenDuplicates == null) {
            takenDuplicates = new DuplicateSeats();
            soldDuplicates = new DuplicateSeats();
        }
        changeItem(item, section, isSold, true);
        return isAvailable;
    }

    private boolean hasTakenSeat(int start, int end) {
        long taken = 0;
        for (int index = start >>> 6; index <= (end - 1) >>> 6; index++) {
            taken |= getTakenWord(index) & SeatBitmap.computeMask(index, start, end);
        }
        return taken != 0;
    }

    private static void changeBits(
            long[] bitmap, @Nullable DuplicateSeats duplicates, int offset, int count, boolean value) {
        if (duplicates == null) {
            SeatBitmap.changeRange(bitmap, offset, count, value);
        } else {
            duplicates.changeRange(bitmap, offset, count, value);
        }
    }

    void freeItem(long item, boolean isSold) {
        changeItem(item, isSold, false);
    }

    /** Like {@link #freeItem}, but the caller must {@linkplain #raiseBounds(int, int) raise the bounds}. */
    void freeHeldSeats(long item) {
        changeSeats(item, layout.findSection(PackedItem.getOffset(item)), false, false);
    }

    void changeItem(long item, boolean isSold, boolean isTaken) {
        changeItem(item, layout.findSection(PackedItem.getOffset(item)), isSold, isTaken);
    }

    void changeItem(long item, int section, boolean isSold, boolean isTaken) {
        changeSeats(item, section, isSold, isTaken);
        if (!isTaken && rowBounds != null && !layout.isGeneral(section)) {
            raiseBounds(section, PackedItem.getOffset(item), PackedItem.getCount(item));
        }
    }

    private void changeSeats(long item, int section, boolean isSold, boolean isTaken) {
        int offset = PackedItem.getOffset(item);
        int count = PackedItem.getCount(item);
        int difference = isTaken ? count : -count;
        int maxFullWords = isTaken ? Integer.MAX_VALUE : (offset >>> 6) - (layout.getStart(section) >>> 6);
        addCounts(section, isSold ? 0 : difference, isSold ? difference : 0, maxFullWords);
        if (layout.isGeneral(section)) {
            changeGeneralPool(PackedItem.getPool(item), section, difference);
            return;
        }
        if (takenSeats == SeatBitmap.EMPTY) {
            takenSeats = createBitmap();
        }
        changeBits(takenSeats, takenDuplicates, offset, count, isTaken);
        if (isSold) {
            changeSoldSeats(offset, count, isTaken);
        }
    }

    private void changeGeneralPool(int pool, int section, int difference) {
        if (pool != 0) {
            Parity.addLong(channels.get(pool - 1).takenCounts, section, difference);
        }
        if (difference > 0 && countFreeGeneral(0, section) < 0 && takenDuplicates == null) {
            throw new IllegalStateException("section " + section + " is oversold in pool " + pool);
        }
    }

    private void changeSoldSeats(int offset, int count, boolean isSold) {
        if (soldSeats == SeatBitmap.EMPTY) {
            soldSeats = createBitmap();
        }
        changeBits(soldSeats, soldDuplicates, offset, count, isSold);
    }

    /** Turns a held item into a sold one. */
    void sellItem(long item) {
        sellItem(item, layout.findSection(PackedItem.getOffset(item)));
    }

    void sellItem(long item, int section) {
        int offset = PackedItem.getOffset(item);
        int count = PackedItem.getCount(item);
        addCounts(section, -count, count, Integer.MAX_VALUE);
        if (!layout.isGeneral(section)) {
            changeSoldSeats(offset, count, true);
        }
    }

    /** Follows the freeing of any seats in a range, which may span sections. */
    void raiseBounds(int startOffset, int endOffset) {
        for (int section = layout.findSection(startOffset); layout.getStart(section) < endOffset; section++) {
            if (layout.getCapacity(section) > MAX_SCANNED_SEATS && !layout.isGeneral(section)) {
                int start = Math.max(startOffset, layout.getStart(section));
                raiseBounds(section, start, Math.min(endOffset, layout.getStart(section + 1)) - start);
            }
        }
    }

    private void raiseBounds(int section, int offset, int count) {
        for (int pool = 0; rowBounds != null && pool <= channels.size(); pool++) {
            short[] tree = rowBounds.get(getPoolIndex(pool, section));
            if (tree != null) {
                // A run that reaches these seats can begin earlier in their row.
                int rowStart = layout.getRowStart(section, layout.findRow(section, offset));
                int firstSeat = Math.max(rowStart, offset - MAX_CART_SEATS + 1) - layout.getStart(section);
                int endSeat = offset + count - layout.getStart(section);
                for (int block = firstSeat / RowBounds.BLOCK_SEATS; block * RowBounds.BLOCK_SEATS < endSeat; block++) {
                    RowBounds.setBound(tree, block, MAX_CART_SEATS);
                }
            }
        }
    }
}
