package io.seatlog.command;

/** The commands of one batch that execute, which excludes retries and expired requests, and their results. Reusable, and not thread-safe. */
public final class NewCommands {
    private final BatchReader reader;
    private final ByteWriter resultWriter = new ByteWriter(64);
    private int[] commandIndexes = {};
    private int[] resultOffsets = {0};
    private int count;
    private int resultCount;
    private long timestampMicros;

    public NewCommands(BatchReader reader) {
        this.reader = reader;
    }

    /**
     * Selects commands of the batch that the reader has loaded, and discards all results.
     *
     * @param indexes ascending up to {@code indexCount}; it must not change until the next call
     */
    public void selectCommands(int[] indexes, int indexCount, long newTimestampMicros) {
        commandIndexes = indexes;
        count = indexCount;
        timestampMicros = newTimestampMicros;
        if (resultOffsets.length <= count) {
            resultOffsets = new int[2 * count + 1];
        }
        resultCount = 0;
        resultWriter.truncate(0);
    }

    public int getCount() {
        return count;
    }

    /** See {@link StateMachine#execute}. */
    public long getTimestampMicros() {
        return timestampMicros;
    }

    /** Returns the reader of the whole batch. */
    public BatchReader getReader() {
        return reader;
    }

    /** Returns the index in the batch of the command at {@code position}, which is below {@link #getCount}. */
    public int getCommandIndex(int position) {
        return commandIndexes[position];
    }

    /** Returns {@link #getReader}, moved to the command at {@code position}. */
    public BatchReader moveTo(int position) {
        return reader.moveTo(commandIndexes[position]);
    }

    /** Returns the writer of all results, to which the next one is appended. */
    public ByteWriter getResultWriter() {
        return resultWriter;
    }

    /** Ends the result of the next command. Call it once for each, in order. */
    public void endResult() {
        int byteCount = resultWriter.getLength() - resultOffsets[resultCount];
        if (byteCount < 0 || byteCount > StateMachine.MAX_RESULT_BYTES) {
            throw new IllegalStateException("the state machine wrote a result of " + byteCount + " bytes; the limit is "
                    + StateMachine.MAX_RESULT_BYTES);
        }
        resultOffsets[++resultCount] = resultWriter.getLength();
    }

    /** Returns the offset of each result in {@link #getResultWriter}, and at {@link #getCount} the end of the last. */
    public int[] getResultOffsets() {
        if (resultCount != count) {
            throw new IllegalStateException("the state machine ended " + resultCount + " results; expected " + count);
        }
        return resultOffsets;
    }
}
