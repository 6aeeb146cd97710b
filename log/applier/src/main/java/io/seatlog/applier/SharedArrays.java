package io.seatlog.applier;

import io.seatlog.command.Outcome;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The arrays that are equal for most batches. They may be longer than requested, and must not be modified. */
final class SharedArrays {
    private static final int LENGTH = 1 << 14;
    private static final int[] ALL_INDEXES = createIndexes(LENGTH);
    private static final byte[] EXECUTED_OUTCOMES = createOutcomes(LENGTH);

    private SharedArrays() {}

    /** Returns 0, 1, 2 and so on. */
    static int[] getAllIndexes(int count) {
        return count <= LENGTH ? ALL_INDEXES : createIndexes(count);
    }

    static byte[] getExecutedOutcomes(int count) {
        return count <= LENGTH ? EXECUTED_OUTCOMES : createOutcomes(count);
    }

    private static int[] createIndexes(int count) {
        return IntStream.range(0, count).toArray();
    }

    private static byte[] createOutcomes(int count) {
        byte[] outcomes = new byte[count];
        Arrays.fill(outcomes, (byte) Outcome.EXECUTED.ordinal());
        return outcomes;
    }
}
