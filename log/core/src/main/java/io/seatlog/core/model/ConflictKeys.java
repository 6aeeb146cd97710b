package io.seatlog.core.model;

import io.seatlog.command.BatchReader;
import io.seatlog.command.Command;
import java.util.Arrays;

/** Defines conflict: two commands conflict if they share a key, where the request ID counts as one more key. */
public final class ConflictKeys {
    private ConflictKeys() {}

    /** Returns the key that stands for the request ID. A collision only orders two unrelated commands. */
    public static long getRequestKey(Command command) {
        return command.getRequestIdHigh() * 0x9E3779B97F4A7C15L + command.getRequestIdLow();
    }

    /** Returns the keys of all commands that {@code reader} has loaded, possibly with repetitions. */
    public static long[] listKeys(BatchReader reader) {
        int commandCount = reader.getBatch().commandCount();
        int keyCount = reader.getTotalKeyCount();
        long[] keys = Arrays.copyOf(reader.getAllKeys(), keyCount + commandCount);
        for (int index = 0; index < commandCount; index++) {
            keys[keyCount + index] = getRequestKey(reader.moveTo(index));
        }
        return keys;
    }

    /** Maps a key to an index in a table of {@code 1 << bitCount} slots. */
    public static int getSlot(long key, int bitCount) {
        return (int) ((key * 0xD6E8FEB86659FD93L) >>> (Long.SIZE - bitCount));
    }
}
