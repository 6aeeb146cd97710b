package io.seatlog.feed;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.feed.SegmentIndex.PageTable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One file of adjacent {@linkplain BlockCodec blocks} of successful changes. They follow a {@linkplain Frames frame} with
 * the format version and the cluster ID. Thread-safe.
 */
final class Segment {
    static final Pattern FILE_NAME = Pattern.compile("([0-9]{12})\\.segment");
    private static final int FORMAT_VERSION = 2;

    /** See {@link BlockPacker}. */
    private static final int PACKED_FORMAT_VERSION = 3;

    static final int HEADER_BYTES = encodeHeader(new UUID(0, 0), false).length;

    final Path file;
    private final @Nullable ChangeSchema packingSchema;
    private final AtomicBoolean hasIndexFailed = new AtomicBoolean();
    private volatile SegmentIndex index;
    private volatile Range<Long> range;
    private volatile long byteCount;
    private volatile long endOffset;

    /** @param packingSchema null unless the blocks are packed */
    Segment(Path file, SegmentIndex index, @Nullable ChangeSchema packingSchema) throws IOException {
        this.packingSchema = packingSchema;
        this.file = file;
        this.index = index;
        PageTable table = index.readPageTable();
        range = Range.openClosed(table.ranks()[0], table.getThroughMicros());
        endOffset = table.getEndOffset();
        byteCount = endOffset + (index instanceof IndexFile(Path indexFile) ? Files.size(indexFile) : 0);
    }

    static String formatFileName(long number) {
        return String.format(Locale.ROOT, "%012d.segment", number);
    }

    static Path getIndexPath(Path file) {
        return file.resolveSibling(file.getFileName() + ".index");
    }

    static byte[] encodeHeader(UUID clusterId, boolean isPacked) {
        var header = new ByteWriter(32);
        header.writeVarint(isPacked ? PACKED_FORMAT_VERSION : FORMAT_VERSION);
        header.writeLong(clusterId.getMostSignificantBits());
        header.writeLong(clusterId.getLeastSignificantBits());
        return Frames.createFrame(header);
    }

    /**
     * Changes no file. Without a valid index file, the segment ends before its first damaged or incomplete block.
     *
     * @return null if the file has no valid block
     * @throws ForeignSegmentException if the file belongs to another cluster or release
     */
    static @Nullable Segment loadSegment(Path file, UUID clusterId, ChangeSchema schema) throws IOException {
        try (var channel = FileChannel.open(file)) {
            ByteReader header = Frames.readFrame(FeedFiles.readFrameBytes(channel, 0));
            long version = header.readVarint();
            if (version != FORMAT_VERSION && version != PACKED_FORMAT_VERSION) {
                throw new ForeignSegmentException(file + " has the format " + version + "; expected " + FORMAT_VERSION
                        + " or " + PACKED_FORMAT_VERSION);
            }
            var owner = new UUID(header.readLong(), header.readLong());
            if (!owner.equals(clusterId)) {
                throw new ForeignSegmentException(
                        file + " belongs to the cluster " + owner + "; expected " + clusterId);
            }
            ChangeSchema packingSchema = version == PACKED_FORMAT_VERSION ? schema : null;
            var indexFile = new IndexFile(getIndexPath(file));
            if (isIndexValid(indexFile, channel.size())) {
                return new Segment(file, indexFile, packingSchema);
            }
            return new Segment(file, scanBlocks(channel, schema, packingSchema), packingSchema);
        } catch (DamagedFeedException _) {
            return null;
        }
    }

    private static boolean isIndexValid(IndexFile indexFile, long segmentBytes) {
        try {
            return indexFile.readPageTable().getEndOffset() <= segmentBytes;
        } catch (IOException _) {
            return false;
        }
    }

    /** Replaces an index file that cannot be read with an index in memory, which unseals the segment. */
    synchronized void repairIndex(ChangeSchema schema) throws IOException {
        if (index instanceof IndexFile indexFile && !isIndexValid(indexFile, Long.MAX_VALUE)) {
            try (var channel = FileChannel.open(file)) {
                index = scanBlocks(channel, schema, packingSchema);
            }
        }
    }

    /** @throws DamagedFeedException if not even the first block is valid */
    private static IndexBuilder scanBlocks(
            FileChannel channel, ChangeSchema schema, @Nullable ChangeSchema packingSchema) throws IOException {
        long firstOffset = FeedFiles.readFrameBytes(channel, 0).capacity();
        long afterMicros = BlockCodec.decodeBlock(FeedFiles.readFrameBytes(channel, firstOffset))
                .afterMicros();
        var builder = new IndexBuilder(afterMicros, firstOffset);
        var terms = new TermCollector(schema, afterMicros);
        try {
            while (builder.getEndOffset() < channel.size()) {
                ByteBuffer bytes = FeedFiles.readFrameBytes(channel, builder.getEndOffset());
                ChangeBlock block = decodeBlock(bytes, packingSchema);
                // The remains of a failed write can follow the last block.
                if (block.afterMicros() != builder.getThroughMicros()) {
                    break;
                }
                terms.startBlock();
                terms.addBlock(block);
                builder.addBlock(terms.listHashes(), block.throughMicros(), bytes.capacity());
            }
        } catch (DamagedFeedException _) {
            // A crash leaves an incomplete block. Any other missing range is a gap, which peers fill.
        }
        builder.commitBlocks();
        return builder;
    }

    private static ChangeBlock decodeBlock(ByteBuffer bytes, @Nullable ChangeSchema packingSchema)
            throws DamagedFeedException {
        ChangeBlock block = BlockCodec.decodeBlock(bytes);
        return packingSchema == null ? block : BlockPacker.unpackBlock(block, packingSchema);
    }

    boolean isPacked() {
        return packingSchema != null;
    }

    Range<Long> getRange() {
        return range;
    }

    /** Includes the index file. */
    long getByteCount() {
        return byteCount;
    }

    /** Returns whether it is the first. */
    boolean recordIndexFailure() {
        return !hasIndexFailed.getAndSet(true);
    }

    boolean isSealed() {
        return index instanceof IndexFile;
    }

    void extendRange(PageTable table) {
        range = Range.openClosed(table.ranks()[0], table.getThroughMicros());
        endOffset = table.getEndOffset();
        byteCount = endOffset;
    }

    /** Whether the path is known not to lead to the blocks that were written. */
    boolean isFileMissing() {
        long writtenBytes = endOffset;
        try {
            return Files.size(file) < writtenBytes && !isSealed();
        } catch (IOException exception) {
            // On a failed file system, the next write must fail too, which closes its descriptor.
            return exception instanceof NoSuchFileException;
        }
    }

    /** After a crash of the process, the blocks may be in the page cache only. */
    void syncFile() throws IOException {
        try (var channel = FileChannel.open(file)) {
            channel.force(false);
        }
    }

    /** Moves the index from memory to its file. All blocks must be durable, and none may follow. */
    synchronized void sealSegment() throws IOException {
        if (index instanceof IndexBuilder builder) {
            byte[] bytes = builder.encodeIndex();
            FeedFiles.replaceFile(getIndexPath(file), bytes);
            byteCount = builder.getEndOffset() + bytes.length;
            index = new IndexFile(getIndexPath(file));
        }
    }

    long[] readPageBounds() throws IOException {
        return index.readPageTable().ranks();
    }

    /** Returns the range of the page that has {@code rankMicros}. */
    Range<Long> findPageRange(long rankMicros) throws IOException {
        PageTable table = index.readPageTable();
        return getPageRange(table, findPage(table, rankMicros));
    }

    /** Returns all changes of the page that has {@code rankMicros}. */
    ChangeBlock readPage(long rankMicros) throws IOException {
        PageTable table = index.readPageTable();
        int page = findPage(table, rankMicros);
        ByteBuffer bytes;
        try (var channel = FileChannel.open(file)) {
            bytes = FeedFiles.readBytes(
                    channel, table.offsets()[page], Math.toIntExact(table.offsets()[page + 1] - table.offsets()[page]));
        }
        ChangeBlock block = decodeBlock(bytes, packingSchema);
        long afterMicros = block.afterMicros();
        if (bytes.hasRemaining()) {
            var builder = new BlockBuilder();
            builder.addBlock(block);
            while (bytes.hasRemaining()) {
                block = decodeBlock(bytes, packingSchema);
                builder.addBlock(block);
            }
            block = builder.buildBlock(afterMicros, block.throughMicros());
        }
        if (afterMicros != table.ranks()[page] || block.throughMicros() != table.ranks()[page + 1]) {
            throw new DamagedFeedException("page " + page + " does not have the range that the index states");
        }
        return block;
    }

    /** Returns ranges that include every change with one of {@code terms}. */
    RangeSet<Long> findCandidateRanges(long[] terms) throws IOException {
        SegmentIndex currentIndex = index;
        BitSet pages = currentIndex.findPages(terms);
        RangeSet<Long> ranges = TreeRangeSet.create();
        if (!pages.isEmpty()) {
            PageTable table = currentIndex.readPageTable();
            pages.stream().forEach(page -> ranges.add(getPageRange(table, page)));
        }
        return ranges;
    }

    /** Whether release 0.5.0 has written the index. */
    boolean hasOldIndex() throws IOException {
        for (long term : IndexBuilder.MARKER_TERMS) {
            if (!index.findPages(new long[] {term}).get(0)) {
                return true;
            }
        }
        return false;
    }

    private static int findPage(PageTable table, long rankMicros) throws DamagedFeedException {
        int position = Arrays.binarySearch(table.ranks(), rankMicros);
        int page = (position >= 0 ? position : -position - 1) - 1;
        if (page < 0 || page >= table.getPageCount()) {
            throw new DamagedFeedException("the index has no page for the rank " + rankMicros);
        }
        return page;
    }

    private static Range<Long> getPageRange(PageTable table, int page) {
        return Range.openClosed(table.ranks()[page], table.ranks()[page + 1]);
    }

    void deleteFiles() throws IOException {
        Files.deleteIfExists(getIndexPath(file));
        Files.deleteIfExists(file);
    }
}
