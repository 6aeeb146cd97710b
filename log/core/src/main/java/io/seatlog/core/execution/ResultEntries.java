package io.seatlog.core.execution;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.util.Arrays;

/**
 * Encodes the first results of one batch. Reusable, and not thread-safe.
 *
 * <p>A result's head is its size and its first 8 bytes. Heads repeat within a batch, since they hold a status and a time, so both
 * sides keep the last ones in a small cache. An entry starts with a varint: the cache slot or else the size, and then two flags.
 * The number of skipped commands follows if it is flagged, and then the result without a cached head. See
 * journal/executor-pipeline.md for the comparison with Deflate.
 */
final class ResultEntries {
    /** Receives a result as a range of {@code data}, which is valid only during the call. */
    interface EntryConsumer {
        void acceptEntry(int commandIndex, byte[] data, int start, int byteCount);
    }

    private static final int SKIP_FLAG = 1;
    private static final int CACHED_FLAG = 2;
    private static final int FLAG_BITS = 2;

    /** With the flags, a slot fits in a varint of one byte. */
    private static final int SLOT_BITS = 5;

    private final long[] headWords = new long[1 << SLOT_BITS];
    private final int[] resultSizes = new int[1 << SLOT_BITS];
    private final ByteReader result = new ByteReader();

    /** Appends the entries of the commands with the outcome EXECUTED. */
    void writeEntries(Results results, ByteWriter output) {
        Arrays.fill(resultSizes, -1);
        int nextIndex = 0;
        for (int entry = 0; entry < results.getCount(); entry++) {
            if (results.getOutcome(entry) == Outcome.EXECUTED) {
                int commandIndex = results.getCommandIndex(entry);
                writeEntry(results.readResult(entry, result).getRemaining(), commandIndex - nextIndex, output);
                nextIndex = commandIndex + 1;
            }
        }
    }

    private void writeEntry(int byteCount, int skippedCount, ByteWriter output) {
        int headBytes = Math.min(byteCount, Long.BYTES);
        long headWord = result.readUnsigned(headBytes);
        int slot = findSlot(headWord, byteCount);
        // All bits are set on a hit. A branch would be mispredicted for every other result.
        long difference = (headWords[slot] ^ headWord) | (resultSizes[slot] ^ byteCount);
        int hitMask = (int) (~(difference | -difference) >> (Long.SIZE - 1));
        headWords[slot] = headWord;
        resultSizes[slot] = byteCount;
        int header = (hitMask & (slot << FLAG_BITS | CACHED_FLAG)) | (~hitMask & byteCount << FLAG_BITS);
        output.writeVarint(header | Math.min(skippedCount, SKIP_FLAG));
        if (skippedCount > 0) {
            output.writeVarint(skippedCount);
        }
        output.writeUnsigned(headWord, ~hitMask & headBytes);
        if (byteCount > Long.BYTES) {
            result.copyRemainingTo(output);
        }
    }

    /** Reads all of {@code input}, which has the entries of one call of {@link #writeEntries}. */
    void readEntries(ByteReader input, EntryConsumer consumer) {
        var decoded = new ByteWriter(64);
        var tail = new ByteReader();
        for (int commandIndex = 0; input.getRemaining() > 0; commandIndex++) {
            int header = (int) input.readVarint();
            commandIndex += (header & SKIP_FLAG) == 0 ? 0 : (int) input.readVarint();
            int slot = header >>> FLAG_BITS;
            if ((header & CACHED_FLAG) == 0) {
                int byteCount = header >>> FLAG_BITS;
                long headWord = input.readUnsigned(Math.min(byteCount, Long.BYTES));
                slot = findSlot(headWord, byteCount);
                headWords[slot] = headWord;
                resultSizes[slot] = byteCount;
            }
            decoded.truncate(0);
            decoded.writeUnsigned(headWords[slot], Math.min(resultSizes[slot], Long.BYTES));
            input.readSlice(resultSizes[slot] - decoded.getLength(), tail).copyRemainingTo(decoded);
            consumer.acceptEntry(commandIndex, decoded.getArray(), 0, decoded.getLength());
        }
    }

    private static int findSlot(long headWord, int byteCount) {
        return (int) (((headWord + byteCount) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
    }
}
