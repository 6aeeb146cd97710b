package io.seatlog.command;

import static io.seatlog.command.ByteWriter.VARINT_CONTINUATION_BITS;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Decodes a batch into reusable arrays, and presents one of its commands at a time. The keys are validated at once, but decoded
 * only when the first is read. Not thread-safe.
 */
public final class BatchReader implements Command {
    private static final VarHandle LITTLE_ENDIAN_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int REQUEST_ID_BYTES = 16;

    /** What {@link #scanShortCommands} reads of a command: the request ID, two counts and two words of keys. */
    private static final int MAX_SCANNED_BYTES = REQUEST_ID_BYTES + 2 + 2 * Long.BYTES;

    private final ByteReader input = new ByteReader();
    private final ByteReader keyInput = new ByteReader();
    private Batch batch = new Batch(new byte[0], 0);
    private long[] keys = new long[16];
    // These two have one more element than there are commands.
    private int[] commandOffsets = new int[1];
    private int[] keyOffsets = new int[1];
    private int[] payloadOffsets = {};
    private int commandIndex;
    private boolean areKeysDecoded;

    /** @throws IllegalArgumentException if the batch is malformed */
    public BatchReader load(Batch newBatch) {
        int commandCount = newBatch.commandCount();
        if (commandCount < 0 || commandCount > newBatch.getByteCount() / REQUEST_ID_BYTES) {
            throw new IllegalArgumentException("commandCount is invalid in " + newBatch);
        }
        if (payloadOffsets.length < commandCount) {
            payloadOffsets = new int[2 * commandCount];
            commandOffsets = new int[2 * commandCount + 1];
            keyOffsets = new int[2 * commandCount + 1];
        }
        batch = newBatch;
        areKeysDecoded = false;
        for (int index = scanShortCommands(0); index < commandCount; index = scanShortCommands(index + 1)) {
            scanCommand(index);
        }
        int trailingBytes = batch.getByteCount() - commandOffsets[commandCount];
        if (trailingBytes != 0) {
            throw new IllegalArgumentException(trailingBytes + " bytes follow the last command of " + batch);
        }
        return this;
    }

    /**
     * Finds the offsets of commands with one-byte counts and at most 16 bytes of keys, with no branch that depends on their
     * lengths. Returns the index of the first other command, which may be malformed.
     */
    private int scanShortCommands(int startIndex) {
        byte[] data = batch.data();
        int commandCount = batch.commandCount();
        int offset = commandOffsets[startIndex];
        int keyOffset = keyOffsets[startIndex];
        int index = startIndex;
        for (; index < commandCount && offset <= data.length - MAX_SCANNED_BYTES; index++) {
            int keyCount = data[offset + REQUEST_ID_BYTES];
            int keyStart = offset + REQUEST_ID_BYTES + 1;
            int finalBytes = findFinalBytes(data, keyStart) | findFinalBytes(data, keyStart + Long.BYTES) << Long.BYTES;
            int keyBytes = Integer.numberOfTrailingZeros(Integer.expand(1 << keyCount, finalBytes << 1 | 1));
            if (keyCount < 0 || keyCount > 2 * Long.BYTES || keyBytes == Integer.SIZE) {
                break;
            }
            int payloadBytes = data[keyStart + keyBytes];
            int payloadOffset = keyStart + keyBytes + 1;
            if (payloadBytes < 0
                    || payloadBytes > data.length - payloadOffset
                    || hasEightAdjacentBits(~finalBytes & ((1 << keyBytes) - 1))) {
                break;
            }
            offset = payloadOffset + payloadBytes;
            keyOffset += keyCount;
            payloadOffsets[index] = payloadOffset;
            commandOffsets[index + 1] = offset;
            keyOffsets[index + 1] = keyOffset;
        }
        return index;
    }

    /** Returns one bit for each of 8 bytes, which is set if that byte would end a varint. */
    private static int findFinalBytes(byte[] data, int offset) {
        return (int) Long.compress(~readLittleEndianWord(data, offset), VARINT_CONTINUATION_BITS);
    }

    private static long readLittleEndianWord(byte[] data, int offset) {
        return (long) LITTLE_ENDIAN_VIEW.get(data, offset);
    }

    private static boolean hasEightAdjacentBits(int bits) {
        int pairs = bits & bits >>> 1;
        int quadruples = pairs & pairs >>> 2;
        return (quadruples & quadruples >>> 4) != 0;
    }

    private void scanCommand(int index) {
        input.reset(batch.data(), commandOffsets[index], batch.getByteCount());
        input.skipBytes(REQUEST_ID_BYTES);
        int keyCount = input.readCount();
        skipKeys(keyCount);
        keyOffsets[index + 1] = keyOffsets[index] + keyCount;
        payloadOffsets[index] = input.skipBytes(input.readCount());
        commandOffsets[index + 1] = input.getPosition();
    }

    /** Skips the whole varints of one word at a time, since a branch on each one's length is unpredictable. */
    private void skipKeys(int keyCount) {
        while (keyCount > 0) {
            int finalBytes = input.getRemaining() < Long.BYTES ? 0 : findFinalBytes(batch.data(), input.getPosition());
            if (finalBytes == 0) {
                input.readVarint();
                keyCount--;
            } else {
                int count = Math.min(keyCount, Integer.bitCount(finalBytes));
                input.skipBytes(Integer.numberOfTrailingZeros(Integer.expand(1 << (count - 1), finalBytes)) + 1);
                keyCount -= count;
            }
        }
    }

    private void decodeKeys() {
        if (keys.length < getTotalKeyCount()) {
            keys = new long[2 * getTotalKeyCount()];
        }
        byte[] data = batch.data();
        for (int index = 0; index < batch.commandCount(); index++) {
            int countOffset = commandOffsets[index] + REQUEST_ID_BYTES;
            boolean isShort = data[countOffset] >= 0 && payloadOffsets[index] <= data.length - Long.BYTES;
            if (!isShort || !decodeShortKeys(data, countOffset + 1, keyOffsets[index], keyOffsets[index + 1])) {
                decodeAnyKeys(countOffset, keyOffsets[index]);
            }
        }
        areKeysDecoded = true;
    }

    /** Returns false if a key has more than 8 bytes. */
    private boolean decodeShortKeys(byte[] data, int offset, int startIndex, int endIndex) {
        long key = 0;
        int keyIndex = startIndex;
        while (keyIndex != endIndex) {
            long word = readLittleEndianWord(data, offset);
            long finalByteFlags = ~word & VARINT_CONTINUATION_BITS;
            if (finalByteFlags == 0) {
                return false;
            }
            long zigzag = Long.compress(word & (finalByteFlags ^ (finalByteFlags - 1)), ~VARINT_CONTINUATION_BITS);
            key += (zigzag >>> 1) ^ -(zigzag & 1);
            keys[keyIndex++] = key;
            offset += (Long.numberOfTrailingZeros(finalByteFlags) >>> 3) + 1;
        }
        return true;
    }

    /** Has its own reader, since a caller may be in the middle of a payload. */
    private void decodeAnyKeys(int countOffset, int startIndex) {
        keyInput.reset(batch.data(), countOffset, batch.getByteCount());
        int endIndex = startIndex + keyInput.readCount();
        long key = 0;
        for (int keyIndex = startIndex; keyIndex < endIndex; keyIndex++) {
            key += keyInput.readSignedVarint();
            keys[keyIndex] = key;
        }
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
        if (!areKeysDecoded) {
            decodeKeys();
        }
        return keys;
    }

    /** Returns the offset of a command's keys in {@link #getAllKeys}; the command count gives the end. */
    public int getKeyOffset(int index) {
        return keyOffsets[index];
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
        return getAllKeys()[keyOffsets[commandIndex] + index];
    }

    @Override
    public ByteReader readPayload() {
        return input.reset(batch.data(), payloadOffsets[commandIndex], commandOffsets[commandIndex + 1]);
    }
}
