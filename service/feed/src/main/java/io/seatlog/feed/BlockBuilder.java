package io.seatlog.feed;

import static io.seatlog.feed.ChangeBlock.COLUMN_COUNT;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import java.util.Arrays;
import java.util.function.Predicate;

/** Encodes changes, in the order of the feed, into a {@link ChangeBlock}. Reusable, and not thread-safe. */
public final class BlockBuilder {
    private static final long NO_RUN = Long.MIN_VALUE;

    private final ByteWriter[] columns = new ByteWriter[COLUMN_COUNT];
    private int changeCount;
    private long runRankMicros = NO_RUN;
    private long runTimestampMicros;
    private long runMaxLagMillis;

    public BlockBuilder() {
        Arrays.setAll(columns, _ -> new ByteWriter(32));
    }

    public int getChangeCount() {
        return changeCount;
    }

    /** Whether the block should end at the next rank. */
    public boolean isFull() {
        int byteCount = 0;
        for (ByteWriter column : columns) {
            byteCount += column.getLength();
        }
        return byteCount >= ChangeBlock.TARGET_BYTES;
    }

    public void addChange(Change change) {
        addChange(change, change.getKeyCount());
    }

    private void addChange(Change change, int keyCount) {
        int flags = (change.isSuccessful() ? ChangeBlock.SUCCESS_FLAG : 0) | addRunIfNew(change);
        long requestIdHigh = change.getRequestIdHigh();
        columns[ChangeBlock.REQUEST_AGES].writeSignedVarint(
                runTimestampMicros / 1000 - Command.decodeRequestMillis(requestIdHigh));
        columns[ChangeBlock.REQUEST_BITS].writeUnsigned(requestIdHigh, Short.BYTES);
        columns[ChangeBlock.REQUEST_BITS].writeLong(change.getRequestIdLow());
        long previousKey = 0;
        for (int index = 0; index < keyCount; index++) {
            long key = change.getKey(index);
            columns[ChangeBlock.KEYS].writeSignedVarint(key - previousKey);
            previousKey = key;
        }
        columns[ChangeBlock.SHAPES].writeVarint((long) keyCount << ChangeBlock.FLAG_BITS | flags);
        addBytes(change.readPayload(), ChangeBlock.PAYLOADS);
        addBytes(change.readResult(), ChangeBlock.RESULTS);
        changeCount++;
    }

    /** Returns the flag for the shape. */
    private int addRunIfNew(Change change) {
        if (change.getRankMicros() == runRankMicros
                && change.getTimestampMicros() == runTimestampMicros
                && change.getMaxLagMillis() == runMaxLagMillis) {
            return 0;
        }
        runRankMicros = change.getRankMicros();
        runTimestampMicros = change.getTimestampMicros();
        runMaxLagMillis = change.getMaxLagMillis();
        columns[ChangeBlock.RUNS].writeVarint(runTimestampMicros);
        columns[ChangeBlock.RUNS].writeVarint(runRankMicros - runTimestampMicros);
        columns[ChangeBlock.RUNS].writeSignedVarint(runMaxLagMillis);
        return ChangeBlock.NEW_RUN_FLAG;
    }

    private void addBytes(ByteReader source, int column) {
        columns[ChangeBlock.SHAPES].writeVarint(source.getRemaining());
        source.copyRemainingTo(columns[column]);
    }

    public void addChanges(ChangeBlock block, Predicate<Change> filter) {
        var reader = new BlockReader(block);
        while (reader.moveToNext()) {
            if (filter.test(reader)) {
                addChange(reader);
            }
        }
    }

    /** Adds what the disk stores of {@code block}. */
    public void addSuccessfulChanges(ChangeBlock block, ChangeSchema schema) {
        var reader = new BlockReader(block);
        while (reader.moveToNext()) {
            if (reader.isSuccessful()) {
                addChange(reader, schema.areKeysNeeded(reader) ? reader.getKeyCount() : 0);
            }
        }
    }

    public void addBlock(ChangeBlock block) {
        for (int column = 0; column < COLUMN_COUNT; column++) {
            columns[column].writeBytes(block.columns()[column], 0, block.columns()[column].length);
        }
        changeCount += block.changeCount();
        runRankMicros = NO_RUN;
    }

    /** Returns the changes that were added since the last call. */
    public ChangeBlock buildBlock(long afterMicros, long throughMicros) {
        if (changeCount == 0) {
            return ChangeBlock.createEmpty(afterMicros, throughMicros);
        }
        byte[][] arrays = new byte[COLUMN_COUNT][];
        for (int column = 0; column < COLUMN_COUNT; column++) {
            arrays[column] = columns[column].toByteArray();
            columns[column].truncate(0);
        }
        var block = new ChangeBlock(afterMicros, throughMicros, changeCount, arrays);
        changeCount = 0;
        runRankMicros = NO_RUN;
        return block;
    }
}
