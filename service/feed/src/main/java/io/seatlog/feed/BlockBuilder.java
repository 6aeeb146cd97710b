package io.seatlog.feed;

import static io.seatlog.feed.ChangeBlock.COLUMN_COUNT;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import java.util.Arrays;

/** Encodes changes, in the order of the feed, into a {@link ChangeBlock}. Reusable, and not thread-safe. */
final class BlockBuilder {
    private static final long NO_RUN = Long.MIN_VALUE;

    private final ByteWriter[] columns = new ByteWriter[COLUMN_COUNT];
    private int changeCount;
    private long runTimestampMillis;
    private long runRankMicros = NO_RUN;
    private long runTimestampMicros;
    private long runMaxLagMillis;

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

    /** @param areKeysStored see {@link ChangeSchema#areKeysNeeded} */
    void addChange(EncodedChange change, boolean areKeysStored) {
        int flags = addRunIfNew(change);
        ByteReader result = change.readResult();
        ByteWriter transients = columns[ChangeBlock.TRANSIENTS];
        if (!change.isSuccessful) {
            columns[ChangeBlock.SHAPES].writeByte(flags);
            transients.writeLong(change.requestIdHigh);
            transients.writeLong(change.requestIdLow);
            copyKeys(change, transients);
            copyPayload(change, transients);
            transients.writeVarint(result.getRemaining());
            result.copyRemainingTo(transients);
            return;
        }
        flags |= ChangeBlock.SUCCESS_FLAG | (areKeysStored ? ChangeBlock.STORED_KEYS_FLAG : 0);
        columns[ChangeBlock.SHAPES].writeVarint((long) result.getRemaining() << ChangeBlock.FLAG_BITS | flags);
        columns[ChangeBlock.REQUEST_AGES].writeSignedVarint(
                runTimestampMillis - Command.decodeRequestMillis(change.requestIdHigh));
        columns[ChangeBlock.REQUEST_BITS].writeUnsigned(change.requestIdHigh, Short.BYTES);
        columns[ChangeBlock.REQUEST_BITS].writeLong(change.requestIdLow);
        copyKeys(change, areKeysStored ? columns[ChangeBlock.KEYS] : transients);
        copyPayload(change, columns[ChangeBlock.PAYLOADS]);
        result.copyRemainingTo(columns[ChangeBlock.RESULTS]);
        changeCount++;
    }

    private static void copyKeys(EncodedChange change, ByteWriter column) {
        column.writeShortBytes(change.keyData, change.keyStart, change.keyEnd - change.keyStart);
    }

    private static void copyPayload(EncodedChange change, ByteWriter column) {
        column.writeShortBytes(change.payloadData, change.payloadStart, change.payloadEnd - change.payloadStart);
    }

    /** Returns the flag for the shape. */
    private int addRunIfNew(EncodedChange change) {
        if (change.getRankMicros() == runRankMicros
                && change.getTimestampMicros() == runTimestampMicros
                && change.getMaxLagMillis() == runMaxLagMillis) {
            return 0;
        }
        runRankMicros = change.getRankMicros();
        runTimestampMicros = change.getTimestampMicros();
        runTimestampMillis = runTimestampMicros / 1000;
        runMaxLagMillis = change.getMaxLagMillis();
        columns[ChangeBlock.RUNS].writeVarint(runTimestampMicros);
        columns[ChangeBlock.RUNS].writeVarint(runRankMicros - runTimestampMicros);
        columns[ChangeBlock.RUNS].writeSignedVarint(runMaxLagMillis);
        return ChangeBlock.NEW_RUN_FLAG;
    }

    /** Either all blocks or none must be {@linkplain ChangeBlock#selectStoredPart stored parts}. */
    void addBlock(ChangeBlock block) {
        for (int column = 0; column < COLUMN_COUNT; column++) {
            columns[column].writeBytes(block.columns()[column], 0, block.columns()[column].length);
        }
        changeCount += block.changeCount();
        runRankMicros = NO_RUN;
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
        runRankMicros = NO_RUN;
        return block;
    }
}
