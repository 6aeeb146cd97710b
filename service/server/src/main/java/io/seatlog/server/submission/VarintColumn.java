package io.seatlog.server.submission;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A repeated integer field of a protobuf message, packed or not. It is read in place unless it has several parts. Reusable. */
final class VarintColumn {
    private final ByteReader values = new ByteReader();
    private @Nullable ByteWriter joinedParts;
    private int valueCount;
    private long positiveSum;

    void clearValues() {
        joinedParts = null;
        valueCount = 0;
        positiveSum = 0;
    }

    /** Adds the field whose {@code tag} {@code fields} has just read from {@code message}. Skips one of another wire type. */
    void addField(int tag, CodedInputStream fields, byte[] message) throws IOException {
        int wireType = WireFormat.getTagWireType(tag);
        int start = fields.getTotalBytesRead();
        if (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
            int byteCount = fields.readRawVarint32();
            start = fields.getTotalBytesRead();
            fields.skipRawBytes(byteCount);
        } else {
            skipField(tag, fields);
        }
        if (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED || wireType == WireFormat.WIRETYPE_VARINT) {
            addPart(message, start, fields.getTotalBytesRead());
        }
    }

    static void skipField(int tag, CodedInputStream fields) throws IOException {
        if (!fields.skipField(tag)) {
            throw new InvalidProtocolBufferException("the tag " + tag + " ends a group that has not started");
        }
    }

    private void addPart(byte[] message, int start, int end) throws InvalidProtocolBufferException {
        if (valueCount > 0 && joinedParts == null) {
            joinedParts = new ByteWriter(values.getRemaining() + end - start);
            values.copyRemainingTo(joinedParts);
        }
        try {
            for (values.reset(message, start, end); values.getRemaining() > 0; valueCount++) {
                positiveSum += Math.max(0, (int) values.readVarint());
            }
        } catch (IllegalArgumentException exception) {
            throw new InvalidProtocolBufferException(exception);
        }
        if (joinedParts == null) {
            values.reset(message, start, end);
        } else {
            joinedParts.writeBytes(message, start, end - start);
            values.reset(joinedParts.getArray(), 0, joinedParts.getLength());
        }
    }

    int getValueCount() {
        return valueCount;
    }

    /** Returns the sum of the positive values of a 32-bit field. */
    long getPositiveSum() {
        return positiveSum;
    }

    long readValue() {
        return values.readVarint();
    }
}
