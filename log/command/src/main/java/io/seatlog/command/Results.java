package io.seatlog.command;

import java.util.Arrays;
import java.util.stream.IntStream;

/** The immutable outcomes and results of some commands of one batch, in ascending order of command index. */
public final class Results {
    private static final Outcome[] OUTCOMES = Outcome.values();

    private final int[] commandIndexes;
    private final byte[] outcomes;
    private final int[] resultOffsets;
    private final byte[] data;
    private final int start;
    private final int end;
    private final int indexShift;

    /**
     * Takes ownership of the arrays. Entry i has the outcome with ordinal {@code outcomes[i]}, and the result from
     * {@code resultOffsets[i]} to {@code resultOffsets[i + 1]} in {@code data}.
     */
    public Results(int[] commandIndexes, byte[] outcomes, int[] resultOffsets, byte[] data) {
        this(commandIndexes.length, commandIndexes, outcomes, resultOffsets, data);
    }

    /** Uses only the first {@code count} entries, and never modifies the arrays, so several results can share one. */
    public Results(int count, int[] commandIndexes, byte[] outcomes, int[] resultOffsets, byte[] data) {
        this(commandIndexes, outcomes, resultOffsets, data, 0, count, 0);
    }

    private Results(
            int[] commandIndexes,
            byte[] outcomes,
            int[] resultOffsets,
            byte[] data,
            int start,
            int end,
            int indexShift) {
        this.commandIndexes = commandIndexes;
        this.outcomes = outcomes;
        this.resultOffsets = resultOffsets;
        this.data = data;
        this.start = start;
        this.end = end;
        this.indexShift = indexShift;
    }

    /** Returns one outcome, with an empty result, for each of {@code commandIndexes}. */
    public static Results createUniform(IntStream commandIndexes, Outcome outcome) {
        int[] indexes = commandIndexes.toArray();
        byte[] outcomes = new byte[indexes.length];
        Arrays.fill(outcomes, (byte) outcome.ordinal());
        return new Results(indexes, outcomes, new int[indexes.length + 1], new byte[0]);
    }

    public int getCount() {
        return end - start;
    }

    public int countResultBytes() {
        return resultOffsets[end] - resultOffsets[start];
    }

    /** Returns the index in the batch of the command that {@code entry} describes. */
    public int getCommandIndex(int entry) {
        return commandIndexes[start + entry] + indexShift;
    }

    public Outcome getOutcome(int entry) {
        return OUTCOMES[outcomes[start + entry]];
    }

    /** Returns the array of all results, which must not be modified. */
    public byte[] getData() {
        return data;
    }

    /** Returns the start in {@link #getData} of the result of {@code entry}, which is the end of the previous one. */
    public int getResultOffset(int entry) {
        return resultOffsets[start + entry];
    }

    /** Points {@code reader} at the result of {@code entry}, and returns it. */
    public ByteReader readResult(int entry, ByteReader reader) {
        return reader.reset(data, resultOffsets[start + entry], resultOffsets[start + entry + 1]);
    }

    /** Returns a view of {@code commandCount} commands from {@code firstIndex}, renumbered from {@code newIndex}. */
    public Results selectCommands(int firstIndex, int commandCount, int newIndex) {
        return new Results(
                commandIndexes,
                outcomes,
                resultOffsets,
                data,
                findEntry(firstIndex),
                findEntry(firstIndex + commandCount),
                indexShift + newIndex - firstIndex);
    }

    /** Returns these results with each command index i replaced by {@code newIndexes[i]}, which must be ascending. */
    public Results renumberCommands(int[] newIndexes) {
        int[] indexes = new int[getCount()];
        Arrays.setAll(indexes, entry -> newIndexes[getCommandIndex(entry)]);
        return new Results(
                indexes,
                Arrays.copyOfRange(outcomes, start, end),
                Arrays.copyOfRange(resultOffsets, start, end + 1),
                data);
    }

    private int findEntry(int commandIndex) {
        int entry = Arrays.binarySearch(commandIndexes, start, end, commandIndex - indexShift);
        return entry >= 0 ? entry : -entry - 1;
    }
}
