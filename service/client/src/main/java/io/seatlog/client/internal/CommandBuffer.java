package io.seatlog.client.internal;

import java.util.Arrays;

/** The commands that the next flush sends. A subclass encodes one type of command. */
public abstract class CommandBuffer {
    public static final int MAX_COMMANDS = 2_048;

    static final int REQUEST_ID_BYTES = 16;

    private final long[] tags = new long[MAX_COMMANDS];
    private int commandCount;

    /** Returns the encoded commands and discards them. */
    abstract EncodedCommands takeCommands();

    final void addTag(long tag) {
        tags[commandCount++] = tag;
    }

    final int getCommandCount() {
        return commandCount;
    }

    boolean isFull() {
        return commandCount == MAX_COMMANDS;
    }

    /** Returns the buffered commands and empties the buffer. */
    final PendingBatch takeBatch(long flushNanos, long timeoutNanos) {
        var batch = new PendingBatch(takeCommands(), Arrays.copyOf(tags, commandCount), flushNanos, timeoutNanos);
        commandCount = 0;
        return batch;
    }
}
