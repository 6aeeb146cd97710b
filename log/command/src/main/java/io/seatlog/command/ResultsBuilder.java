package io.seatlog.command;

import java.util.Arrays;

/** Collects {@link Results} whose count is not known in advance. */
public final class ResultsBuilder {
    private final ByteWriter data = new ByteWriter(16);
    private int[] commandIndexes = {};
    private byte[] outcomes = {};
    private int[] resultOffsets = {0};
    private int count;

    /** Returns the writer to which the entry's result is appended. Each {@code commandIndex} must exceed the last. */
    public ByteWriter addEntry(int commandIndex, Outcome outcome) {
        if (count == commandIndexes.length) {
            commandIndexes = Arrays.copyOf(commandIndexes, 2 * count + 1);
            outcomes = Arrays.copyOf(outcomes, commandIndexes.length);
            resultOffsets = Arrays.copyOf(resultOffsets, commandIndexes.length + 1);
        }
        commandIndexes[count] = commandIndex;
        outcomes[count] = (byte) outcome.ordinal();
        resultOffsets[count++] = data.getLength();
        return data;
    }

    /** The builder must not be used afterwards. */
    public Results buildResults() {
        resultOffsets[count] = data.getLength();
        return new Results(Arrays.copyOf(commandIndexes, count), outcomes, resultOffsets, data.toByteArray());
    }
}
