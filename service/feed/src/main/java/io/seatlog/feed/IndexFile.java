package io.seatlog.feed;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The index of a complete segment. It can be rebuilt from the segment.
 *
 * <p>The first {@linkplain Frames frame} has the page table and the end of each bucket. One frame per bucket follows. The high
 * bits of a term's hash select the bucket. There, 3 bytes hold the page, in as few bits as the table needs, and the hash's low bits.
 */
record IndexFile(Path file) implements SegmentIndex {
    private static final int FORMAT_VERSION = 2;
    private static final int BUCKET_BITS = 10;
    private static final int BUCKET_COUNT = 1 << BUCKET_BITS;
    private static final int POSTING_BYTES = 3;
    private static final int POSTING_MASK = (1 << (Byte.SIZE * POSTING_BYTES)) - 1;

    static final int MAX_PAGE_COUNT = 1024;

    /** @param salt the start of the segment, so that a term which collides with a hot one does so in one segment only */
    static int hashTerm(long term, long salt) {
        long mixed = (term + salt) * 0x9E3779B97F4A7C15L;
        return (int) (((mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L) >>> Integer.SIZE);
    }

    private static int getBucket(int hash) {
        return hash >>> (Integer.SIZE - BUCKET_BITS);
    }

    private static int countPageBits(PageTable table) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(table.getPageCount() - 1);
    }

    private static int createPosting(int hash, int page, int pageBits) {
        return (hash << pageBits | page) & POSTING_MASK;
    }

    static byte[] encodeIndex(PageTable table, List<int[]> hashesByPage) {
        int[] bucketEnds = computeBucketEnds(hashesByPage);
        byte[] header = encodeHeader(table, bucketEnds);
        byte[] output = Arrays.copyOf(header, header.length + bucketEnds[BUCKET_COUNT - 1]);
        int[] starts = new int[BUCKET_COUNT];
        Arrays.setAll(starts, bucket -> header.length + (bucket == 0 ? 0 : bucketEnds[bucket - 1]));
        int[] positions =
                Arrays.stream(starts).map(start -> start + Frames.HEADER_BYTES).toArray();
        for (int page = 0; page < hashesByPage.size(); page++) {
            writePostings(hashesByPage.get(page), page, countPageBits(table), output, positions);
        }
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            Frames.writeHeader(output, starts[bucket], positions[bucket] - starts[bucket] - Frames.HEADER_BYTES);
        }
        return output;
    }

    /** Returns offsets from the end of the first frame. */
    private static int[] computeBucketEnds(List<int[]> hashesByPage) {
        int[] ends = new int[BUCKET_COUNT];
        for (int[] hashes : hashesByPage) {
            countPostings(hashes, ends);
        }
        for (int bucket = 0, end = 0; bucket < BUCKET_COUNT; bucket++) {
            end += Frames.HEADER_BYTES + POSTING_BYTES * ends[bucket];
            ends[bucket] = end;
        }
        return ends;
    }

    private static void countPostings(int[] hashes, int[] countsByBucket) {
        for (int hash : hashes) {
            countsByBucket[getBucket(hash)]++;
        }
    }

    private static void writePostings(int[] hashes, int page, int pageBits, byte[] output, int[] positionsByBucket) {
        for (int hash : hashes) {
            int position = positionsByBucket[getBucket(hash)];
            positionsByBucket[getBucket(hash)] = position + POSTING_BYTES;
            int posting = createPosting(hash, page, pageBits);
            output[position] = (byte) (posting >>> 16);
            output[position + 1] = (byte) (posting >>> 8);
            output[position + 2] = (byte) posting;
        }
    }

    private static byte[] encodeHeader(PageTable table, int[] bucketEnds) {
        var header = new ByteWriter(8192);
        header.writeVarint(FORMAT_VERSION);
        header.writeVarint(table.ranks().length);
        for (int index = 0; index < table.ranks().length; index++) {
            header.writeVarint(table.ranks()[index]);
            header.writeVarint(table.offsets()[index]);
        }
        for (int end : bucketEnds) {
            header.writeUnsigned(end, Integer.BYTES);
        }
        return Frames.createFrame(header);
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
            ByteBuffer headerBytes = FeedFiles.readFrameBytes(channel, 0);
            ByteReader header = Frames.readFrame(headerBytes);
            PageTable table = decodePageTable(header);
            IntBuffer bucketEnds = headerBytes.position(header.getPosition()).asIntBuffer();
            int pageBits = countPageBits(table);
            var pages = new BitSet();
            for (long term : terms) {
                int hash = hashTerm(term, table.ranks()[0]);
                int bucket = getBucket(hash);
                int start = bucket == 0 ? 0 : bucketEnds.get(bucket - 1);
                ByteReader postings = Frames.readFrame(FeedFiles.readBytes(
                        channel, (long) headerBytes.capacity() + start, bucketEnds.get(bucket) - start));
                int firstPosting = createPosting(hash, 0, pageBits);
                while (postings.getRemaining() > 0) {
                    int page = (int) postings.readUnsigned(POSTING_BYTES) ^ firstPosting;
                    if (page < table.getPageCount()) {
                        pages.set(page);
                    }
                }
            }
            return pages;
        }
    }
}
