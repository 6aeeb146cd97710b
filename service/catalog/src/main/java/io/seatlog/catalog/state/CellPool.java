package io.seatlog.catalog.state;

import io.seatlog.command.CorruptedStateException;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Cells of one cache line, numbered from 1. The leading words of a cell are covered by a check value, which is the low half of
 * the next word. The remaining halves are links, each with a parity bit, so that neighbours can change them.
 *
 * <p>The caller keeps the free slots. Threads with separate stacks of them may allocate and write cells concurrently.
 *
 * <p>An evacuation returns pages to the heap: their slots are no longer handed out, and the caller moves their cells.
 */
final class CellPool {
    static final int CELL_WORDS = Prefetching.LINE_WORDS;
    static final int CELL_BYTES = CELL_WORDS * Long.BYTES;

    /** ZGC aligns a large array to 4 KiB, and its header takes two words. */
    private static final int PADDING_WORDS = CELL_WORDS - 2;

    /** Each shard of a restore leaves part of a claim unused. With claims of this fraction of the pool, that is at most 3%. */
    private static final int CLAIM_DIVISOR = 32 * Segments.SHARD_COUNT;

    private static final int MIN_CLAIM_SIZE = 64;

    private final int checkedWordCount;
    private final int pageShift;
    private long[][] pages = new long[1][];
    private int claimedCount;

    /** The pages below {@link #claimedCount} that an evacuation has dropped. They are claimed again first. */
    private final BitSet releasedPages = new BitSet();

    private int releasedSlotCount;

    // The slots of the evacuation in progress.
    private int firstEvacuatedSlot = Integer.MAX_VALUE;
    private int endEvacuatedSlot;

    /** The slots that were free when the evacuation began, until each is known to be outside it. */
    private LongStack unsortedSlots = new LongStack();

    private final AtomicInteger evacuatedCount = new AtomicInteger();

    /** @param checkedWordCount 6 or 7 */
    CellPool(int checkedWordCount, int pageShift) {
        this.checkedWordCount = checkedWordCount;
        this.pageShift = pageShift;
    }

    /** Every slot up to this one is used or free. */
    int getLastSlot() {
        return Math.max(0, claimedCount - 1);
    }

    /** Returns the number of slots that take memory. */
    int getAllocatedCount() {
        return getLastSlot() - releasedSlotCount;
    }

    /** @param freeSlots all free slots that the caller has */
    int countFreeCells(LongStack freeSlots) {
        return freeSlots.getSize() + unsortedSlots.getSize() + evacuatedCount.get();
    }

    int getPageSize() {
        return 1 << pageShift;
    }

    /** A slot without a page is free, and has no cell to read. */
    boolean hasPage(int slot) {
        return getPage(slot) != null;
    }

    long[] getPage(int slot) {
        return pages[slot >>> pageShift];
    }

    int getOffset(int slot) {
        return PADDING_WORDS + (slot & ((1 << pageShift) - 1)) * CELL_WORDS;
    }

    /** Returns a word without verifying it. */
    long peekWord(int slot, int word) {
        return getPage(slot)[getOffset(slot) + word];
    }

    /** Like {@link #peekWord}, for any {@code slot}. Slot 0 has no cart, and loading it saves the caller an unpredictable branch. */
    long loadWord(int slot, int word) {
        long[][] currentPages = pages;
        long[] page = currentPages[(slot >>> pageShift) & (currentPages.length - 1)];
        return page == null ? 0 : page[getOffset(slot) + word];
    }

    /** Loads the cells that the next {@code count} allocations return. */
    long loadFreeCells(LongStack freeSlots, int count) {
        int[] slots = new int[Math.min(count, freeSlots.getSize())];
        for (int depth = 0; depth < slots.length; depth++) {
            slots[depth] = (int) freeSlots.peekValue(depth);
        }
        long sum = 0;
        for (int slot : slots) {
            sum += loadWord(slot, 0);
        }
        return sum;
    }

    /** Returns a cell whose links are 0. The caller must write its words and then call {@link #sealCell}. */
    int allocateCell(LongStack freeSlots) {
        if (freeSlots.isEmpty()) {
            addFreeCells(freeSlots);
        }
        return (int) freeSlots.popValue();
    }

    /** Moves {@code count} free slots from {@code source} to {@code target}. */
    void reserveCells(LongStack source, LongStack target, int count) {
        while (source.getSize() < count) {
            addFreeCells(source);
        }
        source.moveValues(target, count);
    }

    /** Allocates a whole page outside the monitor, since that can take a millisecond. */
    private void addFreeCells(LongStack freeSlots) {
        int firstSlot = claimReleasedPage();
        int slotCount = getPageSize();
        if (firstSlot == 0) {
            firstSlot = claimSlots();
            slotCount = computeClaimSize(firstSlot);
        }
        if (getPage(firstSlot) == null) {
            setPage(firstSlot >>> pageShift, createPage());
        }
        for (int slot = firstSlot + slotCount - 1; slot >= Math.max(1, firstSlot); slot--) {
            freeCell(slot, freeSlots);
        }
    }

    /** Returns a power of two that divides {@code firstSlot}. */
    private int computeClaimSize(int firstSlot) {
        return Math.clamp(Integer.highestOneBit(firstSlot / CLAIM_DIVISOR), MIN_CLAIM_SIZE, 1 << pageShift);
    }

    private long[] createPage() {
        return new long[PADDING_WORDS + (CELL_WORDS << pageShift)];
    }

    /** Returns its first slot, or 0. */
    private synchronized int claimReleasedPage() {
        int pageIndex = releasedPages.nextSetBit(0);
        if (pageIndex < 0 || isEvacuated(pageIndex << pageShift)) {
            return 0;
        }
        releasedPages.clear(pageIndex);
        releasedSlotCount -= getPageSize();
        return pageIndex << pageShift;
    }

    /** Returns the first of the claimed slots. Their page exists, unless they are the whole page. */
    private synchronized int claimSlots() {
        int firstSlot = claimedCount;
        int pageIndex = firstSlot >>> pageShift;
        claimedCount = Math.addExact(firstSlot, computeClaimSize(firstSlot));
        if (pageIndex == pages.length) {
            long[][] newPages = Arrays.copyOf(pages, 2 * pageIndex);
            VarHandle.storeStoreFence();
            pages = newPages;
        }
        if (pages[pageIndex] == null && claimedCount - firstSlot < 1 << pageShift) {
            pages[pageIndex] = createPage();
        }
        return firstSlot;
    }

    private synchronized void setPage(int pageIndex, long[] page) {
        pages[pageIndex] = page;
    }

    /** A free cell is zero, with a valid check value. */
    void freeCell(int slot, LongStack freeSlots) {
        long[] page = getPage(slot);
        int offset = getOffset(slot);
        for (int word = 0; word < CELL_WORDS; word++) {
            page[offset + word] = 0;
        }
        sealCell(slot);
        addFreeSlot(slot, freeSlots);
    }

    private void addFreeSlot(int slot, LongStack freeSlots) {
        if (isEvacuated(slot)) {
            evacuatedCount.incrementAndGet();
        } else {
            freeSlots.pushValue(slot);
        }
    }

    boolean isEvacuated(int slot) {
        return slot >= firstEvacuatedSlot && slot < endEvacuatedSlot;
    }

    boolean isEvacuating() {
        return endEvacuatedSlot > 0;
    }

    int getFirstEvacuatedSlot() {
        return firstEvacuatedSlot;
    }

    /**
     * Selects as many of the last pages as the other pages' free cells can replace, if any.
     *
     * @param freeSlots all free slots; {@link #sortFreeSlots} returns those that remain
     */
    void startEvacuation(LongStack freeSlots) {
        int endPage = claimedCount >>> pageShift;
        int firstPage = endPage;
        for (int pageCount = freeSlots.getSize() >>> pageShift; pageCount > 0 && firstPage > 1; ) {
            pageCount -= releasedPages.get(--firstPage) ? 0 : 1;
        }
        if (firstPage < endPage) {
            firstEvacuatedSlot = firstPage << pageShift;
            endEvacuatedSlot = endPage << pageShift;
            unsortedSlots = freeSlots.takeValues();
        }
    }

    /** Handles up to {@code maxCount} slots, and returns whether none remains. */
    boolean sortFreeSlots(LongStack freeSlots, long maxCount) {
        for (; maxCount > 0 && !unsortedSlots.isEmpty(); maxCount--) {
            addFreeSlot((int) unsortedSlots.popValue(), freeSlots);
        }
        return unsortedSlots.isEmpty();
    }

    /** Requires that all evacuated cells are free. */
    void finishEvacuation() {
        if (!isEvacuating()) {
            return;
        }
        int firstPage = firstEvacuatedSlot >>> pageShift;
        int endPage = endEvacuatedSlot >>> pageShift;
        int slotCount =
                (endPage - firstPage - releasedPages.get(firstPage, endPage).cardinality()) << pageShift;
        if (slotCount != evacuatedCount.get()) {
            throw new IllegalStateException(evacuatedCount + " evacuated cells are free; expected " + slotCount);
        }
        Arrays.fill(pages, firstPage, endPage, null);
        releasedPages.set(firstPage, endPage);
        releasedSlotCount += slotCount;
        resetEvacuation();
    }

    private void resetEvacuation() {
        firstEvacuatedSlot = Integer.MAX_VALUE;
        endEvacuatedSlot = 0;
        unsortedSlots.clearValues();
        evacuatedCount.set(0);
    }

    void sealCell(int slot) {
        long[] page = getPage(slot);
        int index = getOffset(slot) + checkedWordCount;
        page[index] = (page[index] & ~0xFFFFFFFFL) | Integer.toUnsignedLong(computeCheck(page, slot));
    }

    /** Returns the page of a cell whose check value matches. */
    long[] verifyCell(int slot) {
        long[] page = getPage(slot);
        if ((int) page[getOffset(slot) + checkedWordCount] != computeCheck(page, slot)) {
            throw new CorruptedStateException("the cart in slot " + slot);
        }
        return page;
    }

    /** The multipliers are odd, and have mixed bits in each window of 32, so a flipped bit changes the upper half. Unlike a chain of hashes, the products overlap. */
    private int computeCheck(long[] page, int slot) {
        int offset = getOffset(slot);
        long sum = (page[offset] + slot + 1) * 0x9E3779B97F4A7C15L
                + page[offset + 1] * 0xD6E8FEB86659FD93L
                + page[offset + 2] * 0xBF58476D1CE4E5B9L
                + page[offset + 3] * 0x94D049BB133111EBL
                + page[offset + 4] * 0xC2B2AE3D27D4EB4FL
                + page[offset + 5] * 0xFF51AFD7ED558CCDL
                + (checkedWordCount > 6 ? page[offset + 6] * 0xC4CEB9FE1A85EC53L : 0);
        return (int) (sum >>> Integer.SIZE);
    }

    int getLink(int slot, int link) {
        return Parity.decodeInt((int) (peekWord(slot, checkedWordCount + (link + 1) / 2) >>> getLinkShift(link)));
    }

    void setLink(int slot, int link, int target) {
        long[] page = getPage(slot);
        int index = getOffset(slot) + checkedWordCount + (link + 1) / 2;
        int shift = getLinkShift(link);
        page[index] =
                (page[index] & ~(0xFFFFFFFFL << shift)) | Integer.toUnsignedLong(Parity.encodeInt(target)) << shift;
    }

    private static int getLinkShift(int link) {
        return (~link & 1) * Integer.SIZE;
    }

    /** Invalidates all slots, also the free ones, and keeps the pages for the next cells. */
    void clearCells() {
        claimedCount = 0;
        releasedPages.clear();
        releasedSlotCount = 0;
        resetEvacuation();
    }

    /** Drops the pages that {@link #clearCells} has kept, and that no cell has used since. */
    void releaseUnusedPages() {
        Arrays.fill(pages, Math.ceilDiv(claimedCount, 1 << pageShift), pages.length, null);
    }
}
