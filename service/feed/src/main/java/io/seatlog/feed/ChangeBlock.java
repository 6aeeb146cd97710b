package io.seatlog.feed;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;

/**
 * The changes with ranks in {@code (afterMicros, throughMicros]}, sorted by rank and then in execution order. Immutable.
 *
 * <p>Like values are adjacent, which makes them compress. No column refers to an earlier block, so blocks concatenate.
 *
 * @param columns by the constants of this class; all numbers are varints
 */
public record ChangeBlock(long afterMicros, long throughMicros, int changeCount, byte[][] columns) {
    /** Producers end a block at the next rank after this size. A rank is never split, so a block can be larger. */
    static final int TARGET_BYTES = 128 << 10;

    /** Per change: the key count shifted by {@link #FLAG_BITS} with the flags, and the lengths of payload and result. */
    static final int SHAPES = 0;
    /** Per change with {@link #NEW_RUN_FLAG}: the timestamp, the rank's distance from it, and the lag. */
    static final int RUNS = 1;
    /** Per change: the timestamp in milliseconds minus the time in the request ID. */
    static final int REQUEST_AGES = 2;
    /** Per change: the other 10 bytes of the request ID, which are random. */
    static final int REQUEST_BITS = 3;
    /** Each key as its difference from the previous key of the same change. */
    static final int KEYS = 4;

    static final int PAYLOADS = 5;
    static final int RESULTS = 6;
    static final int COLUMN_COUNT = 7;

    static final int SUCCESS_FLAG = 1;
    static final int NEW_RUN_FLAG = 2;
    static final int FLAG_BITS = 2;

    private static final byte[][] EMPTY_COLUMNS = new byte[COLUMN_COUNT][0];

    public ChangeBlock {
        checkArgument(
                afterMicros <= throughMicros, "afterMicros %s exceeds throughMicros %s", afterMicros, throughMicros);
    }

    public static ChangeBlock createEmpty(long afterMicros, long throughMicros) {
        return new ChangeBlock(afterMicros, throughMicros, 0, EMPTY_COLUMNS);
    }

    public int countBytes() {
        return Arrays.stream(columns).mapToInt(column -> column.length).sum();
    }

    /** Returns the part of this block that lies in {@code (minAfterMicros, maxThroughMicros]}. */
    public ChangeBlock selectRange(long minAfterMicros, long maxThroughMicros) {
        if (minAfterMicros <= afterMicros && throughMicros <= maxThroughMicros) {
            return this;
        }
        var builder = new BlockBuilder();
        builder.addChanges(
                this, change -> change.getRankMicros() > minAfterMicros && change.getRankMicros() <= maxThroughMicros);
        return builder.buildBlock(Math.max(afterMicros, minAfterMicros), Math.min(throughMicros, maxThroughMicros));
    }
}
