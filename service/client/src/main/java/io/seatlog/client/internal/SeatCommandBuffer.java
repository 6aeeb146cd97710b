package io.seatlog.client.internal;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.seatlog.api.CommandBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Encodes commands directly into the packed columns of one {@link CommandBatch}. The generated builder would grow new
 * lists for each batch and leave the encoding to the I/O thread; see journal/client-encoding.md.
 */
public final class SeatCommandBuffer extends CommandBuffer {
    /** A full batch then stays under 1 MiB. */
    public static final int MAX_SEATS_PER_COMMAND = 64;

    private static final int MAX_VARINT32_BYTES = 5;
    private static final int MAX_VARINT64_BYTES = 10;

    private final Column requestIds = new Column(CommandBatch.REQUEST_IDS_FIELD_NUMBER, REQUEST_ID_BYTES);
    private final Column operations = new Column(CommandBatch.OPERATIONS_FIELD_NUMBER, MAX_VARINT32_BYTES);
    private final Column seatCounts = new Column(CommandBatch.SEAT_COUNTS_FIELD_NUMBER, MAX_VARINT32_BYTES);
    private final Column allSeats =
            new Column(CommandBatch.SEATS_FIELD_NUMBER, MAX_SEATS_PER_COMMAND * MAX_VARINT32_BYTES);
    private final Column owners = new Column(CommandBatch.OWNERS_FIELD_NUMBER, MAX_VARINT64_BYTES);
    private final Column ttls = new Column(CommandBatch.TTLS_MS_FIELD_NUMBER, MAX_VARINT64_BYTES);
    private final List<Column> columns = List.of(requestIds, operations, seatCounts, allSeats, owners, ttls);

    void addCommand(
            long tag,
            long requestIdHigh,
            long requestIdLow,
            int operationNumber,
            int[] seats,
            int seatCount,
            long owner,
            long ttlMillis) {
        addTag(tag);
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

    @Override
    EncodedCommands takeCommands() {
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
        return new Columns(UnsafeByteOperations.unsafeWrap(encoded));
    }

    private record Columns(ByteString message) implements EncodedCommands {
        @Override
        public ByteString getMessage() {
            return message;
        }

        @Override
        public ByteString selectCommands(int[] indexes) {
            try {
                return copyCommands(CommandBatch.parseFrom(message), indexes).toByteString();
            } catch (InvalidProtocolBufferException e) {
                throw new IllegalStateException("SeatCommandBuffer encoded an invalid CommandBatch", e);
            }
        }
    }

    private static CommandBatch copyCommands(CommandBatch commands, int[] indexes) {
        CommandBatch.Builder selection = CommandBatch.newBuilder();
        byte[] allRequestIds = commands.getRequestIds().toByteArray();
        byte[] requestIds = new byte[indexes.length * REQUEST_ID_BYTES];
        int seatOffset = 0;
        int selectedCount = 0;
        for (int index = 0; selectedCount < indexes.length; index++) {
            int seatCount = commands.getSeatCounts(index);
            if (index == indexes[selectedCount]) {
                System.arraycopy(
                        allRequestIds,
                        index * REQUEST_ID_BYTES,
                        requestIds,
                        selectedCount++ * REQUEST_ID_BYTES,
                        REQUEST_ID_BYTES);
                selection
                        .addOperationsValue(commands.getOperationsValue(index))
                        .addSeatCounts(seatCount)
                        .addOwners(commands.getOwners(index))
                        .addTtlsMs(commands.getTtlsMs(index));
                for (int i = 0; i < seatCount; i++) {
                    selection.addSeats(commands.getSeats(seatOffset + i));
                }
            }
            seatOffset += seatCount;
        }
        return selection.setRequestIds(ByteString.copyFrom(requestIds)).build();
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
