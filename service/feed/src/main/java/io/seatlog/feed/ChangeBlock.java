package io.seatlog.feed;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.command.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * The changes with ranks in {@code (afterMicros, throughMicros]}, sorted by rank and then in execution order. Immutable.
 *
 * <p>Like values are adjacent, which makes them compress. No column refers to an earlier block, so blocks concatenate.
 * Keys and payloads have the encoding of a {@link io.seatlog.command.Batch}.
 *
 * @param changeCount of the successful commands
 * @param columns by the constants of this class; all numbers are varints
 */
public record ChangeBlock(long afterMicros, long throughMicros, int changeCount, byte[][] columns) {
    /** Producers end a block at the next rank after this size. A rank is never split, so a block can be larger. */
    static final int TARGET_BYTES = 128 << 10;

    /** Per command: the flags, and for a successful one the length of its result above {@link #FLAG_BITS}. */
    static final int SHAPES = 0;
    /** Per command with {@link #NEW_RUN_FLAG}: the timestamp, the rank's distance from it, and the lag. */
    static final int RUNS = 1;
    /** Per successful command, like the next four: the timestamp in milliseconds minus the time in the request ID. */
    static final int REQUEST_AGES = 2;
    /** The other 10 bytes of the request ID, which are random. */
    static final int REQUEST_BITS = 3;
    /** Only with {@link #STORED_KEYS_FLAG}. */
    static final int KEYS = 4;

    static final int PAYLOADS = 5;
    static final int RESULTS = 6;
    /**
     * What stays in memory only: the other keys, and the request ID, keys, payload, result length and result of each failed
     * command. Without it, readers skip those commands.
     */
    static final int TRANSIENTS = 7;

    static final int COLUMN_COUNT = 8;

    static final int SUCCESS_FLAG = 1;
    static final int NEW_RUN_FLAG = 2;
    static final int STORED_KEYS_FLAG = 4;
    static final int FLAG_BITS = 3;

    private static final byte[][] EMPTY_COLUMNS = new byte[COLUMN_COUNT][0];

    public ChangeBlock {
        checkArgument(
                afterMicros <= throughMicros, "afterMicros %s exceeds throughMicros %s", afterMicros, throughMicros);
    }

    public static ChangeBlock createEmpty(long afterMicros, long throughMicros) {
        return new ChangeBlock(afterMicros, throughMicros, 0, EMPTY_COLUMNS);
    }

    static void concatenateColumn(List<ChangeBlock> blocks, int column, ByteWriter output) {
        for (ChangeBlock block : blocks) {
            output.writeBytes(block.columns[column], 0, block.columns[column].length);
        }
    }

    public int countBytes() {
        int byteCount = 0;
        for (byte[] column : columns) {
            byteCount += column.length;
        }
        return byteCount;
    }

    /** Whether it has no command, not even a failed one. */
    boolean isEmpty() {
        return columns[SHAPES].length == 0;
    }

    /** Requires that no change lies between {@code newAfterMicros} and this block. */
    ChangeBlock extendRange(long newAfterMicros) {
        return new ChangeBlock(newAfterMicros, throughMicros, changeCount, columns);
    }

    /** Returns what the disk stores of this block, without a copy. */
    public ChangeBlock selectStoredPart() {
        if (changeCount == 0) {
            return createEmpty(afterMicros, throughMicros);
        }
        byte[][] storedColumns = columns.clone();
        storedColumns[TRANSIENTS] = EMPTY_COLUMNS[TRANSIENTS];
        return new ChangeBlock(afterMicros, throughMicros, changeCount, storedColumns);
    }

    /** Returns the part of this block that lies in {@code (minAfterMicros, maxThroughMicros]}. */
    public ChangeBlock selectRange(long minAfterMicros, long maxThroughMicros) {
        if (minAfterMicros <= afterMicros && throughMicros <= maxThroughMicros) {
            return this;
        }
        var reader = new BlockReader(this);
        reader.skipRanksThrough(minAfterMicros);
        int[] starts = reader.listPositions();
        int partChangeCount = reader.skipRanksThrough(maxThroughMicros);
        int[] ends = reader.listPositions();
        byte[][] partColumns = new byte[COLUMN_COUNT][];
        Arrays.setAll(partColumns, column -> Arrays.copyOfRange(columns[column], starts[column], ends[column]));
        var part = new ChangeBlock(
                Math.max(afterMicros, minAfterMicros),
                Math.min(throughMicros, maxThroughMicros),
                partChangeCount,
                partColumns);
        return columns[TRANSIENTS].length == 0 ? part.selectStoredPart() : part;
    }
}
