package io.seatlog.client.internal;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.WireFormat;
import io.seatlog.api.CatalogResponse;
import io.seatlog.api.CatalogResponseBatch;
import io.seatlog.api.ResultBatch;
import io.seatlog.api.Status;
import io.seatlog.api.StreamState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes a {@link ResultBatch} into reused arrays. The generated parser would grow three new lists per message. */
final class ResultColumns {
    private final Column sequences = new Column();
    private final Column statuses = new Column();
    private final Column details = new Column();
    private final List<String> errors = new ArrayList<>();
    private final List<CatalogResponse> bodies = new ArrayList<>();
    private @Nullable StreamState state;

    /** @throws IOException if the message is malformed, or its columns differ in length */
    void decodeMessage(ByteString message) throws IOException {
        sequences.size = 0;
        statuses.size = 0;
        details.size = 0;
        errors.clear();
        bodies.clear();
        state = null;
        CodedInputStream input = message.newCodedInput();
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case ResultBatch.SEQUENCES_FIELD_NUMBER -> sequences.readField(input, tag);
                case ResultBatch.STATUSES_FIELD_NUMBER -> statuses.readField(input, tag);
                case ResultBatch.DETAILS_FIELD_NUMBER -> details.readField(input, tag);
                case ResultBatch.ERRORS_FIELD_NUMBER -> errors.add(input.readString());
                case ResultBatch.STATE_FIELD_NUMBER -> state = StreamState.parseFrom(input.readByteArray());
                case CatalogResponseBatch.RESPONSES_FIELD_NUMBER ->
                    bodies.add(input.readMessage(CatalogResponse.parser(), ExtensionRegistryLite.getEmptyRegistry()));
                default -> input.skipField(tag);
            }
        }
        if (statuses.size != sequences.size || details.size != sequences.size) {
            throw new IOException("ResultBatch has " + sequences.size + " sequences, " + statuses.size
                    + " statuses and " + details.size + " details");
        }
        if (!bodies.isEmpty() && bodies.size() != sequences.size) {
            throw new IOException(
                    "CatalogResponseBatch has " + sequences.size + " sequences and " + bodies.size() + " results");
        }
    }

    @Nullable
    StreamState getState() {
        return state;
    }

    int getResultCount() {
        return sequences.size;
    }

    long getSequence(int index) {
        return sequences.values[index];
    }

    Status getStatus(int index) {
        Status status = Status.forNumber((int) statuses.values[index]);
        return status == null ? Status.UNRECOGNIZED : status;
    }

    long getDetail(int index) {
        return details.values[index];
    }

    /** Returns null unless the message is a {@link CatalogResponseBatch}. */
    @Nullable
    CatalogResponse getBody(int index) {
        return bodies.isEmpty() ? null : bodies.get(index);
    }

    /** Returns the message of the INVALID result with this index among those, or an empty string. */
    String getError(int errorIndex) {
        return errorIndex < errors.size() ? errors.get(errorIndex) : "";
    }

    private static final class Column {
        long[] values = new long[CommandBuffer.MAX_COMMANDS];
        int size;

        /** Protocol buffers allow both the packed and the unpacked encoding. */
        void readField(CodedInputStream input, int tag) throws IOException {
            if (WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                addValue(input.readInt64());
                return;
            }
            int outerLimit = input.pushLimit(input.readRawVarint32());
            while (input.getBytesUntilLimit() > 0) {
                addValue(input.readInt64());
            }
            input.popLimit(outerLimit);
        }

        private void addValue(long value) {
            if (size == values.length) {
                values = Arrays.copyOf(values, 2 * size);
            }
            values[size++] = value;
        }
    }
}
