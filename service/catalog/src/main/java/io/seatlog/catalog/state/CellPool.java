package io.seatlog.catalog.state;

import io.seatlog.command.CheckValues;
import io.seatlog.command.CorruptedStateException;
import java.util.Arrays;

/**
 * Cells of eight longs in pages, numbered from 1. The leading words of a cell are covered by a check value, which is the
 * low half of the next word. The remaining halves are links, each with a parity bit, so that neighbours can change them.
 */
final class CellPool {
    static final int CELL_WORDS = 8;

    private static final int PAGE_SHIFT = 10;

    private final int checkedWordCount;
    private long[][] pages = new long[1][];
    private int lastSlot;
    private int firstFreeSlot;
    private int usedCount;

    CellPool(int checkedWordCount) {
        this.checkedWordCount = checkedWordCount;
    }

    int getLastSlot() {
        return lastSlot;
    }

    int getUsedCount() {
        return usedCount;
    }

    long[] getPage(int slot) {
        return pages[slot >>> PAGE_SHIFT];
    }

    static int getOffset(int slot) {
        return (slot & ((1 << PAGE_SHIFT) - 1)) * CELL_WORDS;
    }

    /** The caller must write the cell's words and then call {@link #sealCell}. */
    int allocateCell() {
        usedCount++;
        int slot = Parity.decodeInt(firstFreeSlot);
        if (slot != 0) {
            firstFreeSlot = Parity.encodeInt(getLink(slot, 0));
            return slot;
        }
        slot = Math.incrementExact(lastSlot);
        lastSlot = slot;
        int pageIndex = slot >>> PAGE_SHIFT;
        if (pageIndex == pages.length) {
            pages = Arrays.copyOf(pages, 2 * pageIndex);
        }
        if (pages[pageIndex] == null) {
            pages[pageIndex] = new long[CELL_WORDS << PAGE_SHIFT];
        }
        return slot;
    }

    /** A free cell is zero, with a valid check value. */
    void freeCell(int slot) {
        usedCount--;
        Arrays.fill(getPage(slot), getOffset(slot), getOffset(slot) + CELL_WORDS, 0);
        sealCell(slot);
        setLink(slot, 0, Parity.decodeInt(firstFreeSlot));
        firstFreeSlot = Parity.encodeInt(slot);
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

    private int computeCheck(long[] page, int slot) {
        long state = CheckValues.startCheck(slot);
        for (int index = 0; index < checkedWordCount; index++) {
            state = CheckValues.addWord(state, page[getOffset(slot) + index]);
        }
        return CheckValues.finishCheck(state);
    }

    int getLink(int slot, int link) {
        long word = getPage(slot)[getOffset(slot) + checkedWordCount + (link + 1) / 2];
        return Parity.decodeInt((int) (word >>> getLinkShift(link)));
    }

    void setLink(int slot, int link, int target) {
        long[] page = getPage(slot);
        int index = getOffset(slot) + checkedWordCount + (link + 1) / 2;
        int shift = getLinkShift(link);
        page[index] =
                (page[index] & ~(0xFFFFFFFFL << shift)) | Integer.toUnsignedLong(Parity.encodeInt(target)) << shift;
    }

    private static int getLinkShift(int link) {
        return (link & 1) == 0 ? Integer.SIZE : 0;
    }

    /** Frees all cells, and keeps the pages for the next ones. */
    void clearCells() {
        lastSlot = 0;
        firstFreeSlot = 0;
        usedCount = 0;
    }
}
