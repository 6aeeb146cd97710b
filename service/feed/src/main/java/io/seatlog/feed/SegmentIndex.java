package io.seatlog.feed;

import java.io.IOException;
import java.util.BitSet;

/** Finds changes in one {@link Segment}, by rank and by {@linkplain ChangeSchema#listIndexTerms term}. Thread-safe. */
interface SegmentIndex {
    /**
     * Divides a segment into <em>pages</em> of whole blocks. Page i has the ranks in {@code (ranks[i], ranks[i + 1]]} and
     * the bytes from {@code offsets[i]} to {@code offsets[i + 1]}.
     */
    record PageTable(long[] ranks, long[] offsets) {
        int getPageCount() {
            return ranks.length - 1;
        }

        long getThroughMicros() {
            return ranks[getPageCount()];
        }

        long getEndOffset() {
            return offsets[getPageCount()];
        }
    }

    PageTable readPageTable() throws IOException;

    /** Returns the pages that have one of {@code terms}, and rarely another. */
    BitSet findPages(long[] terms) throws IOException;
}
