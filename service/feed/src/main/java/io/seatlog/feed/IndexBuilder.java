package io.seatlog.feed;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongConsumer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** The index of a segment that is being written, in memory. Readers see only the committed blocks. */
final class IndexBuilder implements SegmentIndex {
    private static final int MIN_PAGE_BYTES = 16 << 10;
    private static final int MAX_TERM_COUNT = 1_000_000;

    private final ChangeSchema schema;
    // These three have an element for the start of each page, and one for the end of the last.
    private final LongArrayList ranks = new LongArrayList();
    private final LongArrayList offsets = new LongArrayList();
    private final IntArrayList termOffsets = new IntArrayList();
    private final IntArrayList termHashes = new IntArrayList();
    private PageTable committedTable;
    private int committedTermCount;

    IndexBuilder(ChangeSchema schema, long afterMicros, long firstOffset) {
        this.schema = schema;
        addBoundary(afterMicros, firstOffset);
        committedTable = new PageTable(ranks.toLongArray(), offsets.toLongArray());
    }

    synchronized void addBlock(ChangeBlock block, int storedBytes) {
        long endOffset = getEndOffset() + storedBytes;
        int pageCount = ranks.size() - 1;
        if (pageCount == IndexFile.MAX_PAGE_COUNT
                || (pageCount > 0 && getEndOffset() - offsets.getLong(pageCount - 1) < MIN_PAGE_BYTES)) {
            removeLastBoundary();
        }
        var reader = new BlockReader(block);
        LongConsumer addTerm = term -> termHashes.addInt(IndexFile.hashTerm(term));
        while (reader.moveToNext()) {
            schema.listIndexTerms(reader, addTerm);
        }
        addBoundary(block.throughMicros(), endOffset);
    }

    private void addBoundary(long rankMicros, long offset) {
        ranks.addLong(rankMicros);
        offsets.addLong(offset);
        termOffsets.addInt(termHashes.size());
    }

    private void removeLastBoundary() {
        ranks.removeAt(ranks.size() - 1);
        offsets.removeAt(offsets.size() - 1);
        termOffsets.removeAt(termOffsets.size() - 1);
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
        return getEndOffset() >= (long) MIN_PAGE_BYTES * IndexFile.MAX_PAGE_COUNT
                || termHashes.size() >= MAX_TERM_COUNT;
    }

    synchronized void commitBlocks() {
        committedTable = new PageTable(ranks.toLongArray(), offsets.toLongArray());
        committedTermCount = termHashes.size();
    }

    synchronized void discardUncommittedBlocks() {
        while (ranks.size() > committedTable.getPageCount()) {
            removeLastBoundary();
        }
        while (termHashes.size() > committedTermCount) {
            termHashes.removeAt(termHashes.size() - 1);
        }
        addBoundary(committedTable.getThroughMicros(), committedTable.getEndOffset());
    }

    /** Requires that all blocks are committed. */
    synchronized byte[] encodeIndex() {
        return IndexFile.encodeIndex(committedTable, termOffsets, termHashes);
    }

    @Override
    public synchronized PageTable readPageTable() {
        return committedTable;
    }

    @Override
    public synchronized BitSet findPages(long[] terms) {
        int[] hashes =
                Arrays.stream(terms).mapToInt(IndexFile::hashTerm).sorted().toArray();
        var pages = new BitSet();
        for (int page = 0; page < committedTable.getPageCount(); page++) {
            for (int index = termOffsets.getInt(page), end = termOffsets.getInt(page + 1); index < end; index++) {
                if (Arrays.binarySearch(hashes, termHashes.getInt(index)) >= 0) {
                    pages.set(page);
                }
            }
        }
        return pages;
    }
}
