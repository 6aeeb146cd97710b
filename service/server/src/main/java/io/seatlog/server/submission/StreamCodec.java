package io.seatlog.server.submission;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.grpc.Drainable;
import io.grpc.MethodDescriptor;
import io.seatlog.api.CatalogRequestBatch;
import io.seatlog.api.CatalogResponseBatch;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.ResultBatch;
import io.seatlog.api.Status;
import io.seatlog.api.StreamState;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the messages of SubmitStream in buffers that the streams of one event loop share. It can count the
 * commands of a batch without decoding them, which makes a refusal cheap. See journal/overload.md.
 */
public final class StreamCodec {
    /** Bounds a submission, and therefore a result message. */
    public static final int MAX_SUBMISSION_COMMANDS = 4096;

    public static final int MAX_MESSAGE_BYTES = 4 << 20;
    public static final io.grpc.Status OVERSIZED_MESSAGE = io.grpc.Status.RESOURCE_EXHAUSTED.withDescription(
            "a batch exceeds the limit of " + MAX_MESSAGE_BYTES + " uncompressed bytes");

    /** Leaves the encoding to this class. gRPC consumes each stream before the call that takes it returns. */
    public static final MethodDescriptor.Marshaller<InputStream> RAW_MARSHALLER = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(InputStream message) {
            return message;
        }

        @Override
        public InputStream parse(InputStream message) {
            return message;
        }
    };

    /** @param commandCount 0 if it cannot be known without decoding the columns */
    record BatchHeader(
            long firstSequence,
            int commandCount,
            int requestIdOffset,
            int requestIdBytes,
            long oldestRequestMillis,
            boolean mayHaveExecuted,
            long ping,
            long refusedCount) {}

    /** A result message ends once its bodies have this size, well within gRPC's default limit of 4 MiB. */
    private static final int MAX_BODY_BYTES = 1 << 20;

    private static final int MAX_VARINT_BYTES = 10;
    private static final int MAX_COLUMN_BYTES = MAX_VARINT_BYTES * MAX_SUBMISSION_COMMANDS;
    private static final int FIRST_SEQUENCE_TAG =
            CommandBatch.FIRST_SEQUENCE_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;
    private static final int REQUEST_IDS_TAG =
            CommandBatch.REQUEST_IDS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int OPERATIONS_TAG =
            CommandBatch.OPERATIONS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int COMMANDS_TAG =
            CatalogRequestBatch.REQUESTS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int RESULTS_TAG =
            CatalogResponseBatch.RESPONSES_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int MAY_HAVE_EXECUTED_TAG =
            CommandBatch.MAY_HAVE_EXECUTED_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;
    private static final int PING_TAG = CommandBatch.PING_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;
    private static final int REFUSED_COUNT_TAG =
            CommandBatch.REFUSED_COUNT_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;

    final BatchBuilder batchBuilder = new BatchBuilder();

    private final ByteWriter sequences = new ByteWriter(MAX_COLUMN_BYTES);
    private final ByteWriter statuses = new ByteWriter(MAX_COLUMN_BYTES);
    private final ByteWriter details = new ByteWriter(MAX_COLUMN_BYTES);
    private final ByteWriter bodies = new ByteWriter(MAX_COLUMN_BYTES);
    private final ByteWriter body = new ByteWriter(256);
    private final ResultBatch.Builder otherFields = ResultBatch.newBuilder();
    private byte[] output = new byte[4 * MAX_COLUMN_BYTES];
    private byte[] input = new byte[1 << 16];
    private int inputLength;
    private int resultCount;

    /** The session whose results have been added and not sent. */
    private @Nullable StreamSession owner;

    /** Copies {@code message} for {@link #openBatch}, or throws {@link #OVERSIZED_MESSAGE}. */
    BatchHeader readBatch(InputStream message) throws IOException {
        inputLength = message.readNBytes(input, 0, input.length);
        while (inputLength == input.length) {
            if (inputLength > MAX_MESSAGE_BYTES) {
                throw OVERSIZED_MESSAGE.asRuntimeException();
            }
            input = Arrays.copyOf(input, Math.min(2 * input.length, MAX_MESSAGE_BYTES + 1));
            inputLength += message.readNBytes(input, inputLength, input.length - inputLength);
        }
        CodedInputStream fields = CodedInputStream.newInstance(input, 0, inputLength);
        long firstSequence = 0;
        int requestIdOffset = 0;
        int requestIdBytes = 0;
        long oldestRequestMillis = Long.MAX_VALUE;
        boolean mayHaveExecuted = false;
        long ping = 0;
        long refusedCount = 0;
        int commandCount = 0;
        for (int tag = fields.readTag(); tag != 0; tag = fields.readTag()) {
            switch (tag) {
                case FIRST_SEQUENCE_TAG -> firstSequence = fields.readInt64();
                case REQUEST_IDS_TAG -> {
                    requestIdBytes = skipColumn(fields);
                    requestIdOffset = fields.getTotalBytesRead() - requestIdBytes;
                    oldestRequestMillis = findOldestRequestMillis(requestIdOffset, requestIdBytes);
                }
                // A valid operation takes one byte.
                case OPERATIONS_TAG -> commandCount += skipColumn(fields);
                case COMMANDS_TAG -> {
                    skipColumn(fields);
                    commandCount++;
                }
                case MAY_HAVE_EXECUTED_TAG -> mayHaveExecuted = fields.readBool();
                case PING_TAG -> ping = fields.readInt64();
                case REFUSED_COUNT_TAG -> refusedCount = Integer.toUnsignedLong(fields.readUInt32());
                default -> fields.skipField(tag);
            }
        }
        return new BatchHeader(
                firstSequence,
                requestIdBytes == RequestIds.BYTES * commandCount ? commandCount : 0,
                requestIdOffset,
                requestIdBytes,
                oldestRequestMillis,
                mayHaveExecuted,
                ping,
                refusedCount);
    }

    private long findOldestRequestMillis(int offset, int byteCount) {
        ByteBuffer requestIds = ByteBuffer.wrap(input);
        long oldestMillis = Long.MAX_VALUE;
        for (int index = 0; index < byteCount / RequestIds.BYTES; index++) {
            long requestIdHigh = requestIds.getLong(offset + index * RequestIds.BYTES);
            oldestMillis = Math.min(oldestMillis, Command.decodeRequestMillis(requestIdHigh));
        }
        return oldestMillis;
    }

    static int skipColumn(CodedInputStream fields) throws IOException {
        int byteCount = fields.readRawVarint32();
        fields.skipRawBytes(byteCount);
        return byteCount;
    }

    /** Passes the last message to {@code format}, and returns its number of commands. */
    int openBatch(BatchHeader header, StreamFormat format) throws IOException, InvalidInputException {
        int commandCount = format.openBatch(input, inputLength);
        if (header.requestIdBytes() != (long) RequestIds.BYTES * commandCount) {
            throw new InvalidInputException(
                    "request_ids",
                    "has length " + header.requestIdBytes() + "; expected " + (long) RequestIds.BYTES * commandCount
                            + " for " + commandCount + " commands");
        }
        return commandCount;
    }

    /** Returns a view of the request IDs of the last message. */
    ByteBuffer getRequestIds(BatchHeader header) {
        return ByteBuffer.wrap(input).slice(header.requestIdOffset(), header.requestIdBytes());
    }

    /** At most {@link #MAX_SUBMISSION_COMMANDS} calls precede each {@link #takeResults}. */
    void addResult(long sequence, Status status, long detail) {
        sequences.writeVarint(sequence);
        statuses.writeVarint(status.getNumber());
        details.writeVarint(detail);
        resultCount++;
    }

    /** Lets {@code session} add results until {@link #flushResults}. */
    void claimResults(StreamSession session) {
        if (!session.equals(owner)) {
            flushResults();
            owner = session;
        }
    }

    /** Has the session that claimed the results send them. */
    void flushResults() {
        StreamSession session = owner;
        owner = null;
        if (session != null) {
            session.flushResults();
        }
    }

    /** Discards the added results, because their stream has ended. */
    void discardResults() {
        var _ = takeResults();
    }

    /** Adds the body of the last result, which {@code decoder} has decoded. */
    void addBody(OutcomeDecoder decoder) {
        body.truncate(0);
        decoder.writeBody(body);
        bodies.writeVarint(RESULTS_TAG);
        bodies.writeVarint(body.getLength());
        bodies.writeBytes(body.getArray(), 0, body.getLength());
    }

    void addEmptyBody() {
        bodies.writeVarint(RESULTS_TAG);
        bodies.writeVarint(0);
    }

    boolean isFull() {
        return resultCount >= MAX_SUBMISSION_COMMANDS || bodies.getLength() >= MAX_BODY_BYTES;
    }

    /** Adds the message of the last result, which is INVALID. */
    void addError(String message) {
        otherFields.addErrors(message);
    }

    void setState(StreamState state) {
        otherFields.setState(state);
    }

    /** Returns the added results as a {@link ResultBatch}, which is valid until the next call. */
    InputStream takeResults() {
        ResultBatch suffix = otherFields.build();
        otherFields.clear();
        resultCount = 0;
        int maxByteCount = 4 * MAX_COLUMN_BYTES + bodies.getLength() + suffix.getSerializedSize();
        if (output.length < maxByteCount) {
            output = new byte[maxByteCount + MAX_COLUMN_BYTES];
        }
        CodedOutputStream fields = CodedOutputStream.newInstance(output);
        try {
            moveColumn(sequences, ResultBatch.SEQUENCES_FIELD_NUMBER, fields);
            moveColumn(statuses, ResultBatch.STATUSES_FIELD_NUMBER, fields);
            moveColumn(details, ResultBatch.DETAILS_FIELD_NUMBER, fields);
            fields.writeRawBytes(bodies.getArray(), 0, bodies.getLength());
            bodies.truncate(0);
            // Concatenated protobuf messages decode as one message.
            suffix.writeTo(fields);
            return new EncodedMessage(output, fields.getTotalBytesWritten());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static void moveColumn(ByteWriter column, int fieldNumber, CodedOutputStream fields) throws IOException {
        fields.writeByteArray(fieldNumber, column.getArray(), 0, column.getLength());
        column.truncate(0);
    }

    /** gRPC copies a {@link Drainable} without an intermediate buffer. */
    private static final class EncodedMessage extends ByteArrayInputStream implements Drainable {
        EncodedMessage(byte[] bytes, int length) {
            super(bytes, 0, length);
        }

        @Override
        public int drainTo(OutputStream target) throws IOException {
            return (int) transferTo(target);
        }
    }
}
