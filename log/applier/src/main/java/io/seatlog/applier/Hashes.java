package io.seatlog.applier;

import io.seatlog.command.BatchReader;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Non-cryptographic hash functions built on a 128-bit multiplication. They allocate nothing. */
final class Hashes {
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    // The fractional parts of the golden ratio and of the square roots of 3 and 5.
    private static final long CONSTANT_1 = 0x9E3779B97F4A7C15L;
    private static final long CONSTANT_2 = 0xBB67AE8584CAA73BL;
    private static final long CONSTANT_3 = 0x3C6EF372FE94F82BL;

    private Hashes() {}

    static long hashRequestId(long idHigh, long idLow, long seed) {
        return mixWords(mixWords(idHigh ^ seed, idLow ^ Long.rotateLeft(seed, 29) ^ CONSTANT_3), seed);
    }

    /** Snapshots store the value. The request ID is the salt, so that no two commands collide under every ID. */
    static long computeFingerprint(BatchReader commands, int commandIndex) {
        long salt = hashRequestId(commands.getRequestIdHigh(commandIndex), commands.getRequestIdLow(commandIndex), 0);
        return hashCommand(commands, commandIndex, salt);
    }

    /** Another replica may have the entry of an earlier release's command from a snapshot, and all must compare alike. */
    static long computeStoredFingerprint(BatchReader commands, int commandIndex) {
        return commands.getBatch().isFromEarlierRelease()
                ? computeShortFingerprint(commands, commandIndex)
                : computeFingerprint(commands, commandIndex);
    }

    /** Returns the fingerprint that snapshots of format 1 store. */
    static int computeShortFingerprint(BatchReader commands, int commandIndex) {
        return Long.hashCode(hashCommand(commands, commandIndex, 0));
    }

    private static long hashCommand(BatchReader commands, int commandIndex, long salt) {
        byte[] data = commands.getBatch().data();
        // The range starts inside the ID, which all attempts share, so that it has at least 8 bytes.
        int start = commands.getCommandOffset(commandIndex) + Long.BYTES;
        int offset = commands.getCommandOffset(commandIndex + 1);
        long hash = (offset - start) ^ Long.rotateLeft(salt, 32);
        // Steps of 32 bytes from the end, clamped to the start: a typical command takes one step and no branch.
        do {
            hash = mixWords(readWord(data, start, offset - 8) ^ salt, readWord(data, start, offset - 16) ^ hash);
            hash ^= mixWords(readWord(data, start, offset - 24) ^ hash, readWord(data, start, offset - 32) ^ salt);
            offset -= 32;
        } while (offset > start);
        return hash;
    }

    /**
     * Hashes the result in {@code data} from {@code start} to {@code end}, which 8 more bytes of any value must follow.
     * Snapshots store sums of the values, and replicas compare them.
     */
    static long hashResult(long idHigh, long idLow, byte outcome, byte[] data, int start, int end) {
        long hash = idLow ^ ((long) (end - start) << Byte.SIZE | outcome);
        int offset = start;
        for (; end - offset > Long.BYTES; offset += Long.BYTES) {
            hash = mixWords(hash, (long) LONG_VIEW.get(data, offset) ^ idHigh);
        }
        // Two shifts, because one cannot shift by 64 bits.
        int halfBitCount = 4 * (end - offset);
        long lastWord = (long) LONG_VIEW.get(data, offset) & ~(-1L << halfBitCount << halfBitCount);
        return mixWords(hash, lastWord ^ idHigh);
    }

    private static long readWord(byte[] data, int minOffset, int offset) {
        return (long) LONG_VIEW.get(data, Math.max(minOffset, offset));
    }

    private static long mixWords(long first, long second) {
        long left = first ^ CONSTANT_1;
        long right = second ^ CONSTANT_2;
        return left * right ^ Math.multiplyHigh(left, right);
    }
}
