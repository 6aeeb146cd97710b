package io.seatlog.feed;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Range;
import io.seatlog.command.ByteWriter;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds blocks to a {@link FeedStore}, and starts a segment when one is full or a block is not adjacent. After an
 * exception, the blocks since the last sync are discarded, and the appender remains usable. Not thread-safe.
 */
final class SegmentAppender implements AutoCloseable {
    /** Retention deletes whole segments. */
    private static final long MAX_SEGMENT_MICROS = TimeUnit.DAYS.toMicros(1);

    private record OpenSegment(
            Segment segment, FileChannel channel, IndexBuilder index, TermCollector terms, long firstThroughMicros) {}

    private final FeedStore store;
    private final Consumer<Range<Long>> onPublished;
    private final ChangeSchema schema;
    private final BlockPacker packer;
    private final ColumnCompressor compressor = new ColumnCompressor();
    private final ByteWriter frame = new ByteWriter(1024);
    private @Nullable OpenSegment current;
    private DiskSpace.Level stopLevel = DiskSpace.Level.LOW;

    /** @param onPublished gets each range once the store provides it */
    SegmentAppender(FeedStore store, Consumer<Range<Long>> onPublished) {
        this.onPublished = onPublished;
        this.store = store;
        schema = store.getOptions().schemas().get();
        packer = new BlockPacker(schema);
    }

    void setUsesReserve(boolean usesReserve) {
        stopLevel = usesReserve ? DiskSpace.Level.EXHAUSTED : DiskSpace.Level.LOW;
    }

    /** Writes the adjacent {@code parts} as one block. */
    void appendBlock(List<ChangeBlock> parts) throws IOException {
        long afterMicros = parts.getFirst().afterMicros();
        long throughMicros = parts.getLast().throughMicros();
        checkArgument(afterMicros < throughMicros, "the block after %s has no range", afterMicros);
        if (current != null
                && (current.index.isFull()
                        || current.segment.isPacked() != store.packsChanges()
                        || current.index.getThroughMicros() != afterMicros
                        || throughMicros - current.firstThroughMicros > MAX_SEGMENT_MICROS)) {
            sealSegment();
        }
        OpenSegment open = current != null ? current : createSegment(afterMicros, throughMicros);
        current = open;
        try {
            store.getDiskSpace().checkAbove(stopLevel);
        } catch (FileSystemException exception) {
            abandonSegment(open, exception);
            throw exception;
        } catch (IOException exception) {
            open.index.discardUncommittedBlocks();
            throw exception;
        }
        try {
            frame.truncate(0);
            frame.writeUnsigned(0, Frames.HEADER_BYTES);
            BlockCodec.writeContent(prepareParts(parts, open), compressor, frame);
            Frames.writeHeader(frame.getArray(), 0, frame.getLength() - Frames.HEADER_BYTES);
            FeedFiles.writeBytes(open.channel, open.index.getEndOffset(), frame.getArray(), frame.getLength());
            open.index.addBlock(open.terms.listHashes(), throughMicros, frame.getLength());
        } catch (IOException | RuntimeException exception) {
            abandonSegment(open, exception);
            throw exception;
        }
    }

    /** Its descriptor may belong to a file system that has failed, and keeps that from being mounted again. */
    private void abandonSegment(OpenSegment open, Exception cause) {
        open.index.discardUncommittedBlocks();
        try {
            close();
            if (open.segment.getRange().isEmpty()) {
                open.segment.deleteFiles();
            }
        } catch (IOException exception) {
            cause.addSuppressed(exception);
        }
    }

    /** Collects their terms, and returns them in the format of the segment. */
    private List<ChangeBlock> prepareParts(List<ChangeBlock> parts, OpenSegment open) {
        open.terms.startBlock();
        if (open.segment.isPacked()) {
            return packer.packParts(parts, open.terms);
        }
        parts.forEach(open.terms::addBlock);
        return parts;
    }

    private OpenSegment createSegment(long afterMicros, long firstThroughMicros) throws IOException {
        store.getDiskSpace().checkAbove(stopLevel);
        Path file = store.allocateSegmentPath();
        var channel = FileChannel.open(file, CREATE_NEW, WRITE);
        try {
            boolean isPacked = store.packsChanges();
            byte[] header = Segment.encodeHeader(store.getOptions().clusterId(), isPacked);
            FeedFiles.writeBytes(channel, 0, header, header.length);
            FeedFiles.syncParentDirectory(file);
            var index = new IndexBuilder(afterMicros, header.length);
            return new OpenSegment(
                    new Segment(file, index, isPacked ? schema : null),
                    channel,
                    index,
                    new TermCollector(schema, afterMicros),
                    firstThroughMicros);
        } catch (IOException exception) {
            channel.close();
            Files.deleteIfExists(file);
            throw exception;
        }
    }

    /** Makes the appended blocks durable, and then visible in the store. */
    void syncBlocks() throws IOException {
        OpenSegment open = current;
        if (open == null || open.segment.getRange().upperEndpoint() == open.index.getThroughMicros()) {
            return;
        }
        try {
            open.channel.force(false);
        } catch (IOException exception) {
            // The kernel may have marked the pages as clean, so only writing them again makes them durable.
            abandonSegment(open, exception);
            throw exception;
        }
        long previousMicros = open.segment.getRange().upperEndpoint();
        open.index.commitBlocks();
        open.segment.extendRange(open.index.readPageTable());
        store.addRange(open.segment, previousMicros);
        onPublished.accept(Range.openClosed(previousMicros, open.index.getThroughMicros()));
    }

    void sealSegment() throws IOException {
        syncBlocks();
        OpenSegment open = current;
        if (open == null) {
            return;
        }
        try {
            if (open.segment.getRange().isEmpty()) {
                open.segment.deleteFiles();
            } else {
                open.segment.sealSegment();
            }
        } finally {
            close();
        }
    }

    /** The store or the next start seals the segment. */
    @Override
    public void close() throws IOException {
        OpenSegment open = current;
        current = null;
        if (open != null) {
            if (!open.segment.getRange().isEmpty()) {
                store.closeSegment(open.segment);
            }
            open.channel.close();
        }
    }
}
