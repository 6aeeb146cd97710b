package io.seatlog.catalog.state;

import io.seatlog.command.ByteWriter;
import io.seatlog.command.RecordTable;
import io.seatlog.command.RecordTable.BlockSink;
import java.util.stream.Stream;

/** Cuts records into the blocks of a {@link RecordTable}, with one open block per shard. */
final class BlockWriter {
    private final ByteWriter[] blocks;

    BlockWriter(int shardCount) {
        blocks = Stream.generate(() -> new ByteWriter(64)).limit(shardCount).toArray(ByteWriter[]::new);
    }

    /** Returns the writer for one record, after passing a full block to {@code sink}. */
    ByteWriter startRecord(int shard, BlockSink sink) {
        if (blocks[shard].getLength() >= RecordTable.BLOCK_BYTES) {
            flushBlock(shard, sink);
        }
        return blocks[shard];
    }

    /** Returns whether the open blocks together have the size of one. */
    boolean isFull() {
        int byteCount = 0;
        for (ByteWriter block : blocks) {
            byteCount += block.getLength();
        }
        return byteCount >= RecordTable.BLOCK_BYTES;
    }

    void flushBlocks(BlockSink sink) {
        for (int shard = 0; shard < blocks.length; shard++) {
            flushBlock(shard, sink);
        }
    }

    private void flushBlock(int shard, BlockSink sink) {
        if (blocks[shard].getLength() > 0) {
            sink.addBlock(shard, blocks[shard]);
            blocks[shard].truncate(0);
        }
    }
}
