package io.seatlog.feed;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.LongArrayList;

/** The index of a segment that is being written, in memory. Readers see only the committed blocks. */
final class IndexBuilder implements SegmentIndex {
    /** The first page of each index has both, except in those of release 0.5.0, whose schema listed fewer terms. One could match by chance. */
    static final List<Long> MARKER_TERMS = List.of(Long.MIN_VALUE, Long.MAX_VALUE);

    private static final int MIN_PAGE_BYTES = 16 << 10;
    private static final int FILTER_SIZE = 4096;
    private static final int MAX_TERM_COUNT = 1_000_000;

    // These two have an element for the start of each page, and one for the end of the last.
    private final LongArrayList ranks = new LongArrayList();
    private final LongArrayList offsets = new LongArrayList();
    /** The last committed page can also have terms of other blocks, which only make it a false candidate. */
    private final List<int[]> hashesByPage = new ArrayList<>();

    private PageTable committedTable;
    private int termCount;

    IndexBuilder(long afterMicros, long firstOffset) {
        addBoundary(afterMicros, firstOffset);
        committedTable = new PageTable(ranks.toLongArray(), offsets.toLongArray());
    }

    /** @param blockHashes from a {@link TermCollector} whose salt is the start of the segment */
    synchronized void addBlock(int[] blockHashes, long throughMicros, int storedBytes) {
        int[] hashes = blockHashes;
        if (hashesByPage.isEmpty()) {
            hashes = Ints.concat(
                    hashes,
                    MARKER_TERMS.stream()
                            .mapToInt(term -> IndexFile.hashTerm(term, ranks.getLong(0)))
                            .toArray());
        }
        termCount += hashes.length;
        long endOffset = getEndOffset() + storedBytes;
        int pageCount = hashesByPage.size();
        if (pageCount == IndexFile.MAX_PAGE_COUNT
                || (pageCount > 0 && getEndOffset() - offsets.getLong(pageCount - 1) < MIN_PAGE_BYTES)) {
            removeLastBoundary();
            hashes = Ints.concat(hashesByPage.removeLast(), hashes);
        }
        hashesByPage.add(hashes);
        addBoundary(throughMicros, endOffset);
    }

    private void addBoundary(long rankMicros, long offset) {
        ranks.addLong(rankMicros);
        offsets.addLong(offset);
    }

    private void removeLastBoundary() {
        ranks.removeAt(ranks.size() - 1);
        offsets.removeAt(offsets.size() - 1);
    }

    /** Includes uncommitted blocks. */
    synchronized long getThroughMicros() {
        return ranks.getLong(ranks.size() - 1);
    }

    /** Includes uncommitted blocks. */
    synchronized long getEndOffset() {
        return offsets.getLong(offsets.size() - 1);
    }

    synchronized boolean isFull() {
        return getEndOffset() >= (long) MIN_PAGE_BYTES * IndexFile.MAX_PAGE_COUNT || termCount >= MAX_TERM_COUNT;
    }

    synchronized void commitBlocks() {
        committedTable = new PageTable(ranks.toLongArray(), offsets.toLongArray());
    }

    synchronized void discardUncommittedBlocks() {
        while (ranks.size() > committedTable.getPageCount()) {
            removeLastBoundary();
        }
        while (hashesByPage.size() > committedTable.getPageCount()) {
            termCount -= hashesByPage.removeLast().length;
        }
        addBoundary(committedTable.getThroughMicros(), committedTable.getEndOffset());
    }

    /** Requires that all blocks are committed. */
    synchronized byte[] encodeIndex() {
        return IndexFile.encodeIndex(committedTable, hashesByPage);
    }

    @Override
    public synchronized PageTable readPageTable() {
        return committedTable;
    }

    @Override
    public synchronized BitSet findPages(long[] terms) {
        int[] hashes = Arrays.stream(terms)
                .mapToInt(term -> IndexFile.hashTerm(term, ranks.getLong(0)))
                .sorted()
                .toArray();
        boolean[] filter = new boolean[FILTER_SIZE];
        Arrays.stream(hashes).forEach(hash -> filter[hash & (FILTER_SIZE - 1)] = true);
        var pages = new BitSet();
        for (int page = 0; page < committedTable.getPageCount(); page++) {
            for (int hash : hashesByPage.get(page)) {
                if (filter[hash & (FILTER_SIZE - 1)] && Arrays.binarySearch(hashes, hash) >= 0) {
                    pages.set(page);
                    break;
                }
            }
        }
        return pages;
    }
}
