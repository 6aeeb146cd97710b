package io.seatlog.client.internal;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.seatlog.api.CatalogRequest;
import io.seatlog.api.CatalogRequestBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Encodes each command as it arrives, so that the I/O thread only copies bytes of a {@link CatalogRequestBatch}. */
final class CatalogCommandBuffer extends CommandBuffer {
    /** The limit of a replica. */
    static final int MAX_COMMAND_BYTES = 256 << 10;

    /** With one more command, a full batch stays under 1 MiB. */
    private static final int FULL_BYTES = 512 << 10;

    private static final int MAX_FIELD_HEADER_BYTES = 6;

    private final ByteBuffer requestIds = ByteBuffer.allocate(MAX_COMMANDS * REQUEST_ID_BYTES);
    private final byte[] commandFields = new byte[FULL_BYTES + MAX_FIELD_HEADER_BYTES + MAX_COMMAND_BYTES];
    /** Command i takes the bytes of {@link #commandFields} from element i to element i + 1. */
    private final int[] offsets = new int[MAX_COMMANDS + 1];

    private CodedOutputStream output = CodedOutputStream.newInstance(commandFields);

    void addCommand(long tag, long requestIdHigh, long requestIdLow, CatalogRequest command) {
        addTag(tag);
        requestIds.putLong(requestIdHigh).putLong(requestIdLow);
        try {
            output.writeMessage(CatalogRequestBatch.REQUESTS_FIELD_NUMBER, command);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        offsets[getCommandCount()] = output.getTotalBytesWritten();
    }

    @Override
    boolean isFull() {
        return super.isFull() || output.getTotalBytesWritten() >= FULL_BYTES;
    }

    @Override
    EncodedCommands takeCommands() {
        var commands = new Rows(
                Arrays.copyOf(requestIds.array(), requestIds.position()),
                Arrays.copyOf(commandFields, output.getTotalBytesWritten()),
                Arrays.copyOf(offsets, getCommandCount() + 1));
        requestIds.clear();
        output = CodedOutputStream.newInstance(commandFields);
        return commands;
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
    private record Rows(byte[] requestIds, byte[] commandFields, int[] offsets) implements EncodedCommands {
        @Override
        public ByteString getMessage() {
            return CatalogRequestBatch.newBuilder()
                    .setRequestIds(UnsafeByteOperations.unsafeWrap(requestIds))
                    .build()
                    .toByteString()
                    .concat(UnsafeByteOperations.unsafeWrap(commandFields));
        }

        @Override
        public ByteString selectCommands(int[] indexes) {
            ByteString.Output selection = ByteString.newOutput();
            CodedOutputStream fields = CodedOutputStream.newInstance(selection);
            try {
                fields.writeTag(CatalogRequestBatch.REQUEST_IDS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
                fields.writeUInt32NoTag(indexes.length * REQUEST_ID_BYTES);
                for (int index : indexes) {
                    fields.writeRawBytes(requestIds, index * REQUEST_ID_BYTES, REQUEST_ID_BYTES);
                }
                for (int index : indexes) {
                    fields.writeRawBytes(commandFields, offsets[index], offsets[index + 1] - offsets[index]);
                }
                fields.flush();
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
            return selection.toByteString();
        }
    }
}
