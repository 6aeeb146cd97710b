package io.seatlog.catalog.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A stack of non-negative numbers with parity bits. It grows and shrinks by pages, so no operation copies much. */
final class LongStack {
    private static final int MIN_CAPACITY = 16;
    private static final int PAGE_WORDS = 4096;
    private static final long[] NO_PAGE = {};

    /** The full pages below {@link #top}. */
    private List<long[]> pages = new ArrayList<>();

    private long[] top = new long[MIN_CAPACITY];
    private int topSize;

    /** Saves an allocation each time that the size crosses the same page boundary. */
    private long[] sparePage = NO_PAGE;

    boolean isEmpty() {
        return topSize == 0 && pages.isEmpty();
    }

    int getSize() {
        return pages.size() * PAGE_WORDS + topSize;
    }

    long getAllocatedBytes() {
        return Long.BYTES * ((long) pages.size() * PAGE_WORDS + top.length + sparePage.length);
    }

    void pushValue(long value) {
        if (topSize == top.length) {
            growTop();
        }
        Parity.setLong(top, topSize++, value);
    }

    private void growTop() {
        if (top.length < PAGE_WORDS) {
            top = Arrays.copyOf(top, 2 * top.length);
            return;
        }
        pages.add(top);
        top = sparePage == NO_PAGE ? new long[PAGE_WORDS] : sparePage;
        sparePage = NO_PAGE;
        topSize = 0;
    }

    long popValue() {
        if (topSize == 0) {
            dropTop();
        }
        return Parity.getLong(top, --topSize);
    }

    private void dropTop() {
        sparePage = top;
        top = pages.removeLast();
        topSize = PAGE_WORDS;
    }

    /** Moves the top {@code count} values to {@code target}, in any order. */
    void moveValues(LongStack target, int count) {
        while (count > 0) {
            if (topSize == 0) {
                dropTop();
            }
            if (target.topSize == target.top.length) {
                target.growTop();
            }
            int length = Math.min(count, Math.min(topSize, target.top.length - target.topSize));
            topSize -= length;
            System.arraycopy(top, topSize, target.top, target.topSize, length);
            target.topSize += length;
            count -= length;
        }
    }

    /** Moves all values to a new stack, in constant time. */
    LongStack takeValues() {
        var target = new LongStack();
        target.pages = pages;
        target.top = top;
        target.topSize = topSize;
        clearValues();
        return target;
    }

    /** Returns the value below {@code depth} others. */
    long peekValue(int depth) {
        int index = getSize() - 1 - depth;
        return Parity.getLong(depth < topSize ? top : pages.get(index / PAGE_WORDS), index % PAGE_WORDS);
    }

    void clearValues() {
        pages = new ArrayList<>();
        top = new long[MIN_CAPACITY];
        sparePage = NO_PAGE;
        topSize = 0;
    }
}
