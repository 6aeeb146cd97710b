package io.seatlog.command;

/** Encodes commands into a {@link Batch}. Reusable, and not thread-safe. */
public final class BatchBuilder {
    private final ByteWriter output = new ByteWriter(256);
    private int commandCount;

    /**
     * Appends a command with the first {@code keyCount} of {@code keys} and the content of {@code payload}.
     *
     * @throws IllegalArgumentException if it is longer than {@link Batch#MAX_COMMAND_BYTES}
     */
    public BatchBuilder addCommand(
            long requestIdHigh, long requestIdLow, long[] keys, int keyCount, ByteWriter payload) {
        int start = output.getLength();
        output.writeLong(requestIdHigh);
        output.writeLong(requestIdLow);
        output.writeVarint(keyCount);
        long previousKey = 0;
        for (int index = 0; index < keyCount; index++) {
            output.writeSignedVarint(keys[index] - previousKey);
            previousKey = keys[index];
        }
        output.writeVarint(payload.getLength());
        output.writeBytes(payload.getArray(), 0, payload.getLength());
        int byteCount = output.getLength() - start;
        if (byteCount > Batch.MAX_COMMAND_BYTES) {
            output.truncate(start);
            throw new IllegalArgumentException(
                    "command has " + byteCount + " bytes; the limit is " + Batch.MAX_COMMAND_BYTES);
        }
        commandCount++;
        return this;
    }

    public int getCommandCount() {
        return commandCount;
    }

    /** Returns the commands added since the last call. */
    public Batch build() {
        var batch = new Batch(output.toByteArray(), commandCount);
        output.truncate(0);
        commandCount = 0;
        return batch;
    }
}
