package io.seatlog.feed;

import static io.seatlog.feed.ChangeBlock.COLUMN_COUNT;

import io.seatlog.command.ByteWriter;
import java.util.Arrays;

/** Joins blocks, in the order of the feed. Reusable, and not thread-safe. */
final class BlockBuilder {

    private final ByteWriter[] columns = new ByteWriter[COLUMN_COUNT];
    private int changeCount;

    BlockBuilder() {
        Arrays.setAll(columns, _ -> new ByteWriter(32));
    }

    boolean isEmpty() {
        return columns[ChangeBlock.SHAPES].getLength() == 0;
    }

    /** Whether the block should end at the next rank. */
    boolean isFull() {
        int byteCount = 0;
        for (ByteWriter column : columns) {
            byteCount += column.getLength();
        }
        return byteCount >= ChangeBlock.TARGET_BYTES;
    }

    /** Either all blocks or none must be {@linkplain ChangeBlock#selectStoredPart stored parts}. */
    void addBlock(ChangeBlock block) {
        for (int column = 0; column < COLUMN_COUNT; column++) {
            columns[column].writeBytes(block.columns()[column], 0, block.columns()[column].length);
        }
        changeCount += block.changeCount();
    }

    /** Returns the changes that were added since the last call. */
    ChangeBlock buildBlock(long afterMicros, long throughMicros) {
        if (isEmpty()) {
            return ChangeBlock.createEmpty(afterMicros, throughMicros);
        }
        byte[][] arrays = new byte[COLUMN_COUNT][];
        for (int column = 0; column < COLUMN_COUNT; column++) {
            arrays[column] = columns[column].toByteArray();
            columns[column].truncate(0);
        }
        var block = new ChangeBlock(afterMicros, throughMicros, changeCount, arrays);
        changeCount = 0;
        return block;
    }
}
