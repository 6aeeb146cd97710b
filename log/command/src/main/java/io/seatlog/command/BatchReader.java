package io.seatlog.command;

import java.util.Arrays;

/** Decodes a batch into reusable arrays, and presents one of its commands at a time. Not thread-safe. */
public final class BatchReader implements Command {
    private static final int REQUEST_ID_BYTES = 16;

    private final ByteReader input = new ByteReader();
    private Batch batch = new Batch(new byte[0], 0);
    private long[] keys = new long[16];
    // These two have one more element than there are commands.
    private int[] commandOffsets = new int[1];
    private int[] keyOffsets = new int[1];
    private int[] payloadOffsets = {};
    private int commandIndex;

    /** @throws IllegalArgumentException if the batch is malformed */
    public BatchReader load(Batch newBatch) {
        int commandCount = newBatch.commandCount();
        if (commandCount < 0 || commandCount > newBatch.getByteCount() / REQUEST_ID_BYTES) {
            throw new IllegalArgumentException("commandCount is invalid in " + newBatch);
        }
        decodeCommands(newBatch, commandCount);
        if (input.getRemaining() != 0) {
            throw new IllegalArgumentException(input.getRemaining() + " bytes follow the last command of " + batch);
        }
        return this;
    }

    private void decodeCommands(Batch newBatch, int commandCount) {
        if (payloadOffsets.length < commandCount) {
            payloadOffsets = new int[2 * commandCount];
            commandOffsets = new int[2 * commandCount + 1];
            keyOffsets = new int[2 * commandCount + 1];
        }
        batch = newBatch;
        input.reset(batch.data(), 0, batch.getByteCount());
        for (int index = 0; index < commandCount; index++) {
            input.skipBytes(REQUEST_ID_BYTES);
            keyOffsets[index + 1] = decodeKeys(keyOffsets[index]);
            payloadOffsets[index] = input.skipBytes(input.readCount());
            commandOffsets[index + 1] = input.getPosition();
        }
    }

    private int decodeKeys(int start) {
        int end = start + input.readCount();
        if (keys.length < end) {
            keys = Arrays.copyOf(keys, 2 * end);
        }
        long key = 0;
        for (int index = start; index < end; index++) {
            key += input.readSignedVarint();
            keys[index] = key;
        }
        return end;
    }

    public Batch getBatch() {
        return batch;
    }

    /** Selects the command that the methods of {@link Command} describe. */
    public BatchReader moveTo(int index) {
        commandIndex = index;
        return this;
    }

    public int getCommandIndex() {
        return commandIndex;
    }

    /** Returns the offset of a command in the batch's data; the command count gives the end of the data. */
    public int getCommandOffset(int index) {
        return commandOffsets[index];
    }

    /** Returns the keys of all commands, concatenated. The array is valid up to {@link #getTotalKeyCount}. */
    public long[] getAllKeys() {
        return keys;
    }

    public int getTotalKeyCount() {
        return keyOffsets[batch.commandCount()];
    }

    /** Copies the commands from {@code start} to {@code end}, exclusive. */
    public Batch copyCommands(int start, int end) {
        return new Batch(Arrays.copyOfRange(batch.data(), commandOffsets[start], commandOffsets[end]), end - start);
    }

    /** Ignores {@link #moveTo}, so another thread may call it between two loads. */
    public long getRequestIdHigh(int index) {
        return (long) ByteWriter.LONG_VIEW.get(batch.data(), commandOffsets[index]);
    }

    /** Like {@link #getRequestIdHigh(int)}. */
    public long getRequestIdLow(int index) {
        return (long) ByteWriter.LONG_VIEW.get(batch.data(), commandOffsets[index] + Long.BYTES);
    }

    @Override
    public long getRequestIdHigh() {
        return getRequestIdHigh(commandIndex);
    }

    @Override
    public long getRequestIdLow() {
        return getRequestIdLow(commandIndex);
    }

    @Override
    public long getStartMillis(long timestampMillis) {
        return batch.isFromEarlierRelease()
                ? timestampMillis
                : Math.max(timestampMillis + batch.maxLagMillis(), Command.decodeRequestMillis(getRequestIdHigh()));
    }

    @Override
    public int getKeyCount() {
        return keyOffsets[commandIndex + 1] - keyOffsets[commandIndex];
    }

    @Override
    public long getKey(int index) {
        return keys[keyOffsets[commandIndex] + index];
    }

    @Override
    public ByteReader readPayload() {
        return input.reset(batch.data(), payloadOffsets[commandIndex], commandOffsets[commandIndex + 1]);
    }
}
