package io.seatlog.command;

import java.util.Arrays;
import java.util.List;

/**
 * An immutable sequence of encoded commands. The same bytes go to peers, to disk and to the executor.
 *
 * <p>Each command is: request ID (16 bytes), key count (varint), each key as a zigzag varint difference from the
 * previous key, payload length (varint), payload. Commands are self-contained, so batches concatenate bytewise.
 *
 * @param isFromEarlierRelease whether a release before 0.4.0 proposed it, whose results it must keep
 * @param maxLagMillis how far cluster time may have been behind at its proposal, by the replicas' wall clocks
 * @param keyCount the keys of all commands, or {@link #UNKNOWN_KEY_COUNT}; it only saves decoding, and is not compared
 */
public record Batch(byte[] data, int commandCount, boolean isFromEarlierRelease, long maxLagMillis, int keyCount) {
    public static final int UNKNOWN_KEY_COUNT = -1;

    /** The largest encoded command, in bytes. */
    public static final int MAX_COMMAND_BYTES = 64 * 1024;

    public Batch(byte[] data, int commandCount) {
        this(data, commandCount, false, 0);
    }

    public Batch(byte[] data, int commandCount, boolean isFromEarlierRelease, long maxLagMillis) {
        this(data, commandCount, isFromEarlierRelease, maxLagMillis, UNKNOWN_KEY_COUNT);
    }

    public static Batch concatenate(List<Batch> batches) {
        if (batches.size() == 1) {
            return batches.getFirst();
        }
        byte[] data = new byte[batches.stream().mapToInt(Batch::getByteCount).sum()];
        int offset = 0;
        int commandCount = 0;
        for (Batch batch : batches) {
            System.arraycopy(batch.data, 0, data, offset, batch.data.length);
            offset += batch.data.length;
            commandCount += batch.commandCount;
        }
        return new Batch(data, commandCount);
    }

    public Batch withMaxLagMillis(long millis) {
        return new Batch(data, commandCount, isFromEarlierRelease, millis, keyCount);
    }

    public Batch withKeyCount(int newKeyCount) {
        return new Batch(data, commandCount, isFromEarlierRelease, maxLagMillis, newKeyCount);
    }

    public int getByteCount() {
        return data.length;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Batch batch
                && commandCount == batch.commandCount
                && isFromEarlierRelease == batch.isFromEarlierRelease
                && maxLagMillis == batch.maxLagMillis
                && Arrays.equals(data, batch.data);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(data);
    }

    @Override
    public String toString() {
        return "Batch[" + commandCount + " commands, " + data.length + " bytes]";
    }
}
