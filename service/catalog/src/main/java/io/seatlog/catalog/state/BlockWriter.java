package io.seatlog.catalog.state;

import io.seatlog.command.ByteWriter;
import io.seatlog.command.RecordTable;
import io.seatlog.command.RecordTable.BlockSink;

/** Cuts a sequence of records into the blocks of a {@link RecordTable}. */
final class BlockWriter {
    private final ByteWriter block = new ByteWriter(256);

    /** Returns the writer for one record, after passing a full block to {@code sink}. */
    ByteWriter startRecord(BlockSink sink) {
        if (isFull()) {
            flushBlock(sink);
        }
        return block;
    }

    boolean isFull() {
        return block.getLength() >= RecordTable.BLOCK_BYTES;
    }

    void flushBlock(BlockSink sink) {
        if (block.getLength() > 0) {
            sink.addBlock(block);
            block.truncate(0);
        }
    }
}
