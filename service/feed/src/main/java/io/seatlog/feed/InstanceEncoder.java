package io.seatlog.feed;

import static io.seatlog.feed.ChangeBlock.COLUMN_COUNT;
import static io.seatlog.feed.ChangeBlock.STORED_KEYS_FLAG;
import static io.seatlog.feed.ChangeBlock.SUCCESS_FLAG;

import io.seatlog.command.Batch;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Encodes the commands of an executed instance that belong in the feed. One pass finds their offsets, so that the later ones
 * copy into columns of the exact size, with few unpredictable branches. Not thread-safe.
 */
final class InstanceEncoder {
    private static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int REQUEST_ID_BYTES = 2 * Long.BYTES;
    private static final int RANDOM_ID_BYTES = Short.BYTES + Long.BYTES;

    private static final int FLAGS = 0;
    private static final int KEY_START = 1;
    private static final int PAYLOAD_START = 2;
    private static final int PAYLOAD_END = 3;
    private static final int RESULT_START = 4;
    private static final int RESULT_END = 5;
    private static final int FIELD_COUNT = 6;

    /** By the ordinal of a {@link ChangeSchema.Kind}. */
    private static final int[] FLAGS_BY_KIND = {0, 0, SUCCESS_FLAG | STORED_KEYS_FLAG, SUCCESS_FLAG};

    private final ChangeSchema schema;
    private final ByteReader commands = new ByteReader();
    private final ByteReader payload = new ByteReader();
    private final ByteReader result = new ByteReader();
    private final ByteWriter varints = new ByteWriter(1024);
    private byte[] data = {};
    private byte[] resultData = {};
    private long timestampMicros;
    private long maxLagMillis;

    /** {@link #FIELD_COUNT} per command. */
    private int[] fields = {};

    // Offsets in fields.
    private int[] successes = {};
    private int[] transients = {};

    InstanceEncoder(ChangeSchema schema) {
        this.schema = schema;
    }

    /** Skips reads, retries and refusals, and returns the number of the other commands. */
    int loadInstance(long newTimestampMicros, Batch batch, Results results) {
        data = batch.data();
        resultData = results.getData();
        commands.reset(data, 0, data.length);
        timestampMicros = newTimestampMicros;
        maxLagMillis = batch.isFromEarlierRelease() ? Change.NO_LAG_RULE : batch.maxLagMillis();
        if (successes.length < results.getCount()) {
            successes = new int[2 * results.getCount()];
            transients = new int[successes.length];
            fields = new int[FIELD_COUNT * successes.length];
        }
        int commandCount = 0;
        ByteReader input = commands;
        int keysStart = 0;
        int lengthStart = 0;
        int contentStart = 0;
        for (int entry = 0, batchIndex = -1; entry < results.getCount(); entry++) {
            for (int nextIndex = results.getCommandIndex(entry); batchIndex < nextIndex; batchIndex++) {
                keysStart = input.skipBytes(REQUEST_ID_BYTES) + REQUEST_ID_BYTES;
                input.skipVarints(input.readCount());
                lengthStart = input.getPosition();
                contentStart = input.skipBytes(input.readCount());
            }
            if (results.getOutcome(entry) != Outcome.EXECUTED) {
                continue;
            }
            ChangeSchema.Kind kind = schema.classifyCommand(
                    payload.reset(data, contentStart, input.getPosition()), results.readResult(entry, result));
            int[] values = fields;
            int offset = FIELD_COUNT * commandCount;
            values[offset + FLAGS] = FLAGS_BY_KIND[kind.ordinal()];
            values[offset + KEY_START] = keysStart;
            values[offset + PAYLOAD_START] = lengthStart;
            values[offset + PAYLOAD_END] = input.getPosition();
            values[offset + RESULT_START] = results.getResultOffset(entry);
            values[offset + RESULT_END] = results.getResultOffset(entry + 1);
            commandCount += kind == ChangeSchema.Kind.IGNORED ? 0 : 1;
        }
        return commandCount;
    }

    /** Returns a view, valid until the next call, that starts with the key count of the command with {@code index}. */
    ByteReader readKeys(int index) {
        int offset = FIELD_COUNT * index;
        return commands.reset(data, fields[offset + KEY_START], fields[offset + PAYLOAD_START]);
    }

    /** Encodes the commands with the first {@code count} of the ascending {@code indexes}, at least one. */
    ChangeBlock encodeBlock(long blockRankMicros, int[] indexes, int count) {
        byte[][] columns = new byte[COLUMN_COUNT][];
        int[] values = fields;
        int successCount = 0;
        int transientCount = 0;
        varints.truncate(0);
        for (int position = 0; position < count; position++) {
            int offset = FIELD_COUNT * indexes[position];
            int flags = values[offset + FLAGS];
            int resultBytes = (values[offset + RESULT_END] - values[offset + RESULT_START]) & -(flags & SUCCESS_FLAG);
            varints.writeUnpredictableVarint((long) resultBytes << ChangeBlock.FLAG_BITS | flags);
            successes[successCount] = offset;
            successCount += flags & SUCCESS_FLAG;
            transients[transientCount] = offset;
            transientCount += (~flags & STORED_KEYS_FLAG) / STORED_KEYS_FLAG;
        }
        columns[ChangeBlock.SHAPES] = varints.toByteArray();
        columns[ChangeBlock.SHAPES][0] |= ChangeBlock.NEW_RUN_FLAG;
        columns[ChangeBlock.RUNS] = encodeRun(blockRankMicros);
        encodeSuccesses(successCount, columns);
        columns[ChangeBlock.TRANSIENTS] = encodeTransients(transientCount);
        return new ChangeBlock(blockRankMicros - 1, blockRankMicros, successCount, columns);
    }

    private byte[] encodeRun(long blockRankMicros) {
        varints.truncate(0);
        varints.writeVarint(timestampMicros);
        varints.writeVarint(blockRankMicros - timestampMicros);
        varints.writeSignedVarint(maxLagMillis);
        return varints.toByteArray();
    }

    private void encodeSuccesses(int count, byte[][] columns) {
        int[] values = fields;
        int[] offsets = successes;
        int keyBytes = 0;
        int payloadBytes = 0;
        int resultBytes = 0;
        for (int index = 0; index < count; index++) {
            int offset = offsets[index];
            keyBytes += countStoredKeyBytes(values, offset);
            payloadBytes += values[offset + PAYLOAD_END] - values[offset + PAYLOAD_START];
            resultBytes += values[offset + RESULT_END] - values[offset + RESULT_START];
        }
        encodeRequestIds(count, columns);
        columns[ChangeBlock.KEYS] = copyStoredKeys(count, keyBytes);
        columns[ChangeBlock.PAYLOADS] = copyRanges(data, PAYLOAD_START, count, payloadBytes);
        columns[ChangeBlock.RESULTS] = copyRanges(resultData, RESULT_START, count, resultBytes);
    }

    private static int countStoredKeyBytes(int[] values, int offset) {
        return (values[offset + FLAGS] & STORED_KEYS_FLAG) == 0
                ? 0
                : values[offset + PAYLOAD_START] - values[offset + KEY_START];
    }

    private void encodeRequestIds(int count, byte[][] columns) {
        byte[] source = data;
        byte[] bits = new byte[RANDOM_ID_BYTES * count];
        long timestampMillis = timestampMicros / 1000;
        varints.truncate(0);
        for (int index = 0; index < count; index++) {
            int idEnd = fields[successes[index] + KEY_START];
            long idHigh = (long) LONG_VIEW.get(source, idEnd - REQUEST_ID_BYTES);
            varints.writeSignedVarint(timestampMillis - Command.decodeRequestMillis(idHigh));
            LONG_VIEW.set(bits, RANDOM_ID_BYTES * index, idHigh << (Long.SIZE - Short.SIZE));
            LONG_VIEW.set(
                    bits, RANDOM_ID_BYTES * index + Short.BYTES, (long) LONG_VIEW.get(source, idEnd - Long.BYTES));
        }
        columns[ChangeBlock.REQUEST_AGES] = varints.toByteArray();
        columns[ChangeBlock.REQUEST_BITS] = bits;
    }

    private byte[] copyStoredKeys(int count, int byteCount) {
        byte[] column = new byte[byteCount];
        for (int index = 0, position = 0; index < count && position < byteCount; index++) {
            int offset = successes[index];
            position =
                    copyBytes(data, fields[offset + KEY_START], countStoredKeyBytes(fields, offset), column, position);
        }
        return column;
    }

    /** @param startField precedes the field of the range's end */
    private byte[] copyRanges(byte[] source, int startField, int count, int byteCount) {
        int[] values = fields;
        int[] offsets = successes;
        byte[] column = new byte[byteCount];
        for (int index = 0, position = 0; index < count; index++) {
            int field = offsets[index] + startField;
            position = copyBytes(source, values[field], values[field + 1] - values[field], column, position);
        }
        return column;
    }

    private static int copyBytes(byte[] source, int start, int byteCount, byte[] target, int position) {
        System.arraycopy(source, start, target, position, byteCount);
        return position + byteCount;
    }

    private byte[] encodeTransients(int count) {
        int[] values = fields;
        varints.truncate(0);
        for (int index = 0; index < count; index++) {
            int offset = transients[index];
            int start = values[offset + KEY_START];
            if (values[offset + FLAGS] == SUCCESS_FLAG) {
                varints.writeBytes(data, start, values[offset + PAYLOAD_START] - start);
            } else {
                start -= REQUEST_ID_BYTES;
                varints.writeBytes(data, start, values[offset + PAYLOAD_END] - start);
                int resultBytes = values[offset + RESULT_END] - values[offset + RESULT_START];
                varints.writeVarint(resultBytes);
                varints.writeBytes(resultData, values[offset + RESULT_START], resultBytes);
            }
        }
        return varints.toByteArray();
    }
}
