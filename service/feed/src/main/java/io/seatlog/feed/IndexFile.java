package io.seatlog.feed;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.BitSet;
import org.agrona.collections.IntArrayList;

/**
 * The index of a complete segment. It can be rebuilt from the segment.
 *
 * <p>The first {@linkplain Frames frame} has the page table and the length of each bucket. One frame per bucket follows.
 * The high bits of a term's hash select the bucket, in which 3 bytes hold the other bits and the page.
 */
record IndexFile(Path file) implements SegmentIndex {
    private static final int FORMAT_VERSION = 1;
    private static final int BUCKET_BITS = 10;
    private static final int FINGERPRINT_BITS = 14;
    private static final int PAGE_BITS = 10;
    private static final int POSTING_BYTES = 3;
    private static final int BUCKET_COUNT = 1 << BUCKET_BITS;
    static final int MAX_PAGE_COUNT = 1 << PAGE_BITS;

    static int hashTerm(long term) {
        long mixed = (term ^ (term >>> 32)) * 0x9E3779B97F4A7C15L;
        return (int) (mixed >>> (Long.SIZE - BUCKET_BITS - FINGERPRINT_BITS));
    }

    /** @param termOffsets the index in {@code termHashes} at which each page starts, and then their size */
    static byte[] encodeIndex(PageTable table, IntArrayList termOffsets, IntArrayList termHashes) {
        var buckets = new ByteWriter[BUCKET_COUNT];
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            buckets[bucket] = new ByteWriter(termHashes.size() / BUCKET_COUNT * (POSTING_BYTES + 1));
        }
        // A hot term occurs many times in a page, and mostly follows itself in its bucket.
        int[] lastPostings = new int[BUCKET_COUNT];
        for (int page = 0; page < table.getPageCount(); page++) {
            for (int index = termOffsets.getInt(page), end = termOffsets.getInt(page + 1); index < end; index++) {
                int hash = termHashes.getInt(index);
                int bucket = hash >>> FINGERPRINT_BITS;
                int posting = getFingerprint(hash) << PAGE_BITS | page;
                if (posting != lastPostings[bucket] || buckets[bucket].getLength() == 0) {
                    buckets[bucket].writeUnsigned(posting, POSTING_BYTES);
                    lastPostings[bucket] = posting;
                }
            }
        }
        var output = new ByteWriter(POSTING_BYTES * termHashes.size() + 32 * BUCKET_COUNT);
        addFrame(output, encodeHeader(table, buckets));
        for (ByteWriter bucket : buckets) {
            addFrame(output, bucket);
        }
        return output.toByteArray();
    }

    private static ByteWriter encodeHeader(PageTable table, ByteWriter[] buckets) {
        var header = new ByteWriter(4096);
        header.writeVarint(FORMAT_VERSION);
        header.writeVarint(table.ranks().length);
        for (int index = 0; index < table.ranks().length; index++) {
            header.writeVarint(table.ranks()[index]);
            header.writeVarint(table.offsets()[index]);
        }
        for (ByteWriter bucket : buckets) {
            header.writeVarint(bucket.getLength());
        }
        return header;
    }

    private static void addFrame(ByteWriter output, ByteWriter content) {
        byte[] frame = Frames.createFrame(content);
        output.writeBytes(frame, 0, frame.length);
    }

    private static int getFingerprint(int hash) {
        return hash & ((1 << FINGERPRINT_BITS) - 1);
    }

    @Override
    public PageTable readPageTable() throws IOException {
        try (var channel = FileChannel.open(file)) {
            return decodePageTable(Frames.readFrame(FeedFiles.readFrameBytes(channel, 0)));
        }
    }

    private static PageTable decodePageTable(ByteReader header) throws DamagedFeedException {
        long version = header.readVarint();
        if (version != FORMAT_VERSION) {
            throw new DamagedFeedException("the index has the format " + version + "; expected " + FORMAT_VERSION);
        }
        long[] ranks = new long[header.readCount()];
        long[] offsets = new long[ranks.length];
        for (int index = 0; index < ranks.length; index++) {
            ranks[index] = header.readVarint();
            offsets[index] = header.readVarint();
        }
        return new PageTable(ranks, offsets);
    }

    @Override
    public BitSet findPages(long[] terms) throws IOException {
        try (var channel = FileChannel.open(file)) {
            ByteReader header = Frames.readFrame(FeedFiles.readFrameBytes(channel, 0));
            decodePageTable(header);
            long[] bucketOffsets = new long[BUCKET_COUNT + 1];
            bucketOffsets[0] = (long) header.getPosition() + header.getRemaining();
            for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
                bucketOffsets[bucket + 1] = bucketOffsets[bucket] + Frames.HEADER_BYTES + header.readVarint();
            }
            var pages = new BitSet();
            for (long term : terms) {
                int hash = hashTerm(term);
                int bucket = hash >>> FINGERPRINT_BITS;
                ByteReader postings = Frames.readFrame(FeedFiles.readBytes(
                        channel, bucketOffsets[bucket], (int) (bucketOffsets[bucket + 1] - bucketOffsets[bucket])));
                while (postings.getRemaining() > 0) {
                    int posting = (int) postings.readUnsigned(POSTING_BYTES);
                    if (posting >>> PAGE_BITS == getFingerprint(hash)) {
                        pages.set(posting & (MAX_PAGE_COUNT - 1));
                    }
                }
            }
            return pages;
        }
    }
}
