package io.seatlog.command;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.zip.CRC32C;

/**
 * Packs the blocks of {@link RecordTable}s into chunks, and numbers the partitions of all tables consecutively.
 *
 * <p>A chunk is a zero byte and the format version, and then for each block its table's index, its shard, its length and its bytes,
 * and the CRC32C of all that. It protects the records in memory, where they lack their own check values.
 */
public final class RecordChunks {
    /** With one more block, a chunk stays below the 256 KiB from which ZGC puts an array on a larger page. */
    public static final int CHUNK_BYTES = 192 << 10;

    private static final int FORMAT_VERSION = 2;

    private final List<RecordTable> tables;
    private final int partitionCount;
    private final ByteWriter openChunk = new ByteWriter(256);
    private List<byte[]> chunks = new ArrayList<>();
    private long closedBytes;

    public RecordChunks(List<RecordTable> tables) {
        this.tables = tables;
        partitionCount =
                tables.stream().mapToInt(RecordTable::getPartitionCount).reduce(0, Math::addExact);
    }

    /** Whether {@code parts} are such chunks, given that a state machine's earlier format does not start with a zero byte. */
    public static boolean hasRecordFormat(List<byte[]> parts) {
        return parts.isEmpty() || (parts.getFirst().length > 0 && parts.getFirst()[0] == 0);
    }

    /** A range of a chunk. */
    record Block(RecordTable table, int shard, IntPredicate isPartitionNeeded, byte[] chunk, int start, int end) {
        void restoreRecords() {
            table.restoreBlock(shard, new ByteReader().reset(chunk, start, end), isPartitionNeeded);
        }
    }

    /** @throws IllegalArgumentException if {@code chunk} is malformed */
    static void readBlocks(
            byte[] chunk,
            List<RecordTable> tables,
            IntFunction<IntPredicate> selectPartitions,
            Consumer<Block> onBlock) {
        var input = new ByteReader().reset(chunk, 0, Math.max(0, chunk.length - Integer.BYTES));
        input.expectVarint("the first byte of a record chunk", 0);
        input.expectVarint("record chunk format version", FORMAT_VERSION);
        verifyChunk(chunk);
        while (input.getRemaining() > 0) {
            long tableIndex = input.readVarint();
            if (tableIndex < 0 || tableIndex >= tables.size()) {
                throw new IllegalArgumentException(
                        "record chunk has the table index " + tableIndex + "; expected less than " + tables.size());
            }
            int shard = Math.toIntExact(input.readVarint());
            int start = input.skipBytes(input.readCount());
            onBlock.accept(new Block(
                    tables.get((int) tableIndex),
                    shard,
                    selectPartitions.apply((int) tableIndex),
                    chunk,
                    start,
                    input.getPosition()));
        }
    }

    static PartVerifier createVerifier(List<byte[]> chunks) {
        return index -> verifyChunk(chunks.get(index));
    }

    private static void verifyChunk(byte[] chunk) {
        int length = chunk.length - Integer.BYTES;
        if (length < 0 || ByteBuffer.wrap(chunk).getInt(length) != computeChecksum(chunk, length)) {
            throw new CorruptedStateException("a chunk of records");
        }
    }

    private static int computeChecksum(byte[] data, int length) {
        var checksum = new CRC32C();
        checksum.update(data, 0, length);
        return (int) checksum.getValue();
    }

    public int getPartitionCount() {
        return partitionCount;
    }

    public void writePartition(int partition) {
        int tableIndex = 0;
        while (partition >= tables.get(tableIndex).getPartitionCount()) {
            partition -= tables.get(tableIndex++).getPartitionCount();
        }
        tables.get(tableIndex).writePartition(partition, createSink(tableIndex));
    }

    /**
     * Writes about one block of each table's changes, up to the first table that has more. Returns whether none remain. A later
     * table's busy records would otherwise be written again in every slice.
     */
    public boolean writeChanges() {
        for (int tableIndex = 0; tableIndex < tables.size(); tableIndex++) {
            if (!tables.get(tableIndex).writeChanges(createSink(tableIndex))) {
                return false;
            }
        }
        return true;
    }

    /** Returns the size of what {@link #takeChunks} would return. */
    public long getByteCount() {
        return closedBytes + openChunk.getLength();
    }

    /** Returns the chunks with all blocks since the last call. */
    public List<byte[]> takeChunks() {
        closeChunk();
        List<byte[]> takenChunks = chunks;
        chunks = new ArrayList<>();
        closedBytes = 0;
        return new CheckedParts(takenChunks, createVerifier(takenChunks));
    }

    private RecordTable.BlockSink createSink(int tableIndex) {
        return (shard, block) -> {
            if (shard < 0) {
                throw new IllegalArgumentException(
                        "table " + tableIndex + " wrote a block of shard " + shard + "; expected at least 0");
            }
            if (block.getLength() > RecordTable.MAX_BLOCK_BYTES) {
                throw new IllegalArgumentException("table " + tableIndex + " wrote a block of " + block.getLength()
                        + " bytes; expected at most " + RecordTable.MAX_BLOCK_BYTES);
            }
            if (block.getLength() == 0) {
                return;
            }
            if (openChunk.getLength() >= CHUNK_BYTES) {
                closeChunk();
            }
            if (openChunk.getLength() == 0) {
                openChunk.writeByte(0);
                openChunk.writeVarint(FORMAT_VERSION);
            }
            openChunk.writeVarint(tableIndex);
            openChunk.writeVarint(shard);
            openChunk.writeVarint(block.getLength());
            openChunk.writeBytes(block.getArray(), 0, block.getLength());
        };
    }

    private void closeChunk() {
        if (openChunk.getLength() > 0) {
            openChunk.writeUnsigned(computeChecksum(openChunk.getArray(), openChunk.getLength()), Integer.BYTES);
            chunks.add(openChunk.toByteArray());
            closedBytes += openChunk.getLength();
            openChunk.truncate(0);
        }
    }
}
