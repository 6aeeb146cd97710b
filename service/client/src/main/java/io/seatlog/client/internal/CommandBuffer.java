package io.seatlog.client.internal;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.seatlog.api.CommandBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes commands directly into the packed columns of one {@link CommandBatch}. The generated builder would grow new
 * lists for each batch and leave the encoding to the I/O thread; see journal/client-encoding.md.
 */
public final class CommandBuffer {
    public static final int MAX_SEATS_PER_COMMAND = 64;

    /** With 64 seats per command, a full batch stays under 1 MiB. */
    public static final int MAX_COMMANDS = 2_048;

    static final int REQUEST_ID_BYTES = 16;
    private static final int MAX_VARINT32_BYTES = 5;
    private static final int MAX_VARINT64_BYTES = 10;

    private final long[] tags = new long[MAX_COMMANDS];
    private final Column requestIds = new Column(CommandBatch.REQUEST_IDS_FIELD_NUMBER, REQUEST_ID_BYTES);
    private final Column operations = new Column(CommandBatch.OPERATIONS_FIELD_NUMBER, MAX_VARINT32_BYTES);
    private final Column seatCounts = new Column(CommandBatch.SEAT_COUNTS_FIELD_NUMBER, MAX_VARINT32_BYTES);
    private final Column allSeats =
            new Column(CommandBatch.SEATS_FIELD_NUMBER, MAX_SEATS_PER_COMMAND * MAX_VARINT32_BYTES);
    private final Column owners = new Column(CommandBatch.OWNERS_FIELD_NUMBER, MAX_VARINT64_BYTES);
    private final Column ttls = new Column(CommandBatch.TTLS_MS_FIELD_NUMBER, MAX_VARINT64_BYTES);
    private final List<Column> columns = List.of(requestIds, operations, seatCounts, allSeats, owners, ttls);
    private int commandCount;

    int getCommandCount() {
        return commandCount;
    }

    void addCommand(
            long tag,
            long requestIdHigh,
            long requestIdLow,
            int operationNumber,
            int[] seats,
            int seatCount,
            long owner,
            long ttlMillis) {
        tags[commandCount++] = tag;
        try {
            // A fixed64 is little-endian, and a request ID is in network byte order.
            requestIds.output.writeFixed64NoTag(Long.reverseBytes(requestIdHigh));
            requestIds.output.writeFixed64NoTag(Long.reverseBytes(requestIdLow));
            operations.output.writeUInt32NoTag(operationNumber);
            seatCounts.output.writeUInt32NoTag(seatCount);
            for (int i = 0; i < seatCount; i++) {
                allSeats.output.writeUInt32NoTag(seats[i]);
            }
            owners.output.writeInt64NoTag(owner);
            ttls.output.writeInt64NoTag(ttlMillis);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the buffered commands and empties the buffer. */
    PendingBatch takeBatch(long flushNanos, long timeoutNanos) {
        int byteCount = 0;
        for (Column column : columns) {
            byteCount += CodedOutputStream.computeBytesSize(column.fieldNumber, column.getContent());
        }
        byte[] encoded = new byte[byteCount];
        CodedOutputStream output = CodedOutputStream.newInstance(encoded);
        try {
            for (Column column : columns) {
                output.writeBytes(column.fieldNumber, column.getContent());
                column.output = CodedOutputStream.newInstance(column.bytes);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        PendingBatch batch = new PendingBatch(
                UnsafeByteOperations.unsafeWrap(encoded), Arrays.copyOf(tags, commandCount), flushNanos, timeoutNanos);
        commandCount = 0;
        return batch;
    }

    private static final class Column {
        final int fieldNumber;
        final byte[] bytes;
        CodedOutputStream output;

        Column(int fieldNumber, int maxBytesPerCommand) {
            this.fieldNumber = fieldNumber;
            bytes = new byte[MAX_COMMANDS * maxBytesPerCommand];
            output = CodedOutputStream.newInstance(bytes);
        }

        ByteString getContent() {
            return UnsafeByteOperations.unsafeWrap(bytes, 0, output.getTotalBytesWritten());
        }
    }
}
