package io.seatlog.server.catalog;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.seatlog.api.CatalogRequest;
import io.seatlog.api.CatalogRequestBatch;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.CommandLog;
import io.seatlog.server.access.Caller;
import io.seatlog.server.submission.InvalidInputException;
import io.seatlog.server.submission.RequestIds;
import io.seatlog.server.submission.StreamFormat;
import java.io.IOException;
import org.agrona.collections.IntArrayList;

/**
 * The requests of a {@link CatalogRequestBatch}. It parses one at a time, so that the heap that a message takes stays
 * bounded, and a malformed request fails alone. Confined to one event loop.
 */
public final class CatalogStreamFormat implements StreamFormat {
    private static final Parser<CatalogRequest> PARSER = DiscardUnknownFieldsParser.wrap(CatalogRequest.parser());
    private static final int REQUESTS_TAG =
            CatalogRequestBatch.REQUESTS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    private final CommandLog log;
    private final CatalogResultDecoder decoder = new CatalogResultDecoder();
    private final CartRequestReader cartReader = new CartRequestReader();
    private final CatalogKeys keys = new CatalogKeys();
    private final ByteWriter payload = new ByteWriter(256);
    private final IntArrayList offsetsAndLengths = new IntArrayList();
    private byte[] message = new byte[0];
    private int nextIndex;

    CatalogStreamFormat(CommandLog log) {
        this.log = log;
    }

    @Override
    public int openBatch(byte[] newMessage, int length) throws IOException, InvalidInputException {
        message = newMessage;
        nextIndex = 0;
        offsetsAndLengths.clear();
        CodedInputStream fields = CodedInputStream.newInstance(message, 0, length);
        for (int tag = fields.readTag(); tag != 0; tag = fields.readTag()) {
            if (tag != REQUESTS_TAG) {
                fields.skipField(tag);
                continue;
            }
            int requestCount = offsetsAndLengths.size() / 2;
            if (requestCount >= length / RequestIds.BYTES) {
                throw new InvalidInputException(
                        "requests", "has more than " + requestCount + " elements; expected one per request ID");
            }
            int byteCount = fields.readRawVarint32();
            offsetsAndLengths.addInt(fields.getTotalBytesRead());
            offsetsAndLengths.addInt(byteCount);
            fields.skipRawBytes(byteCount);
        }
        return offsetsAndLengths.size() / 2;
    }

    @Override
    public void encodeNextCommand(BatchBuilder batch, long requestIdHigh, long requestIdLow, Caller caller)
            throws InvalidInputException {
        int offset = offsetsAndLengths.getInt(nextIndex++);
        int byteCount = offsetsAndLengths.getInt(nextIndex++);
        RequestIds.checkVersion(requestIdHigh, requestIdLow);
        if (byteCount > CatalogCommands.MAX_REQUEST_BYTES) {
            throw new InvalidInputException(
                    "request", "has " + byteCount + " bytes; expected at most " + CatalogCommands.MAX_REQUEST_BYTES);
        }
        CatalogCommand command = cartReader.tryReadCommand(message, offset, byteCount);
        if (command == null) {
            command = parseCommand(offset, byteCount);
        }
        StreamFormat.checkScope(caller, CatalogCommands.selectScope(command.getOperation(), caller));
        encodeCommand(batch, requestIdHigh, requestIdLow, CatalogCommands.applyScopes(command, caller, log));
    }

    private CatalogCommand parseCommand(int offset, int byteCount) throws InvalidInputException {
        try {
            return CatalogCommands.validateRequest(PARSER.parseFrom(message, offset, byteCount));
        } catch (InvalidProtocolBufferException exception) {
            throw new InvalidInputException("request", "is malformed: " + exception.getMessage());
        }
    }

    void encodeCommand(BatchBuilder batch, long requestIdHigh, long requestIdLow, CatalogCommand command)
            throws InvalidInputException {
        CommandCodec.writePayload(payload, command);
        keys.load(command);
        try {
            batch.addCommand(requestIdHigh, requestIdLow, keys.getArray(), keys.getCount(), payload);
        } catch (IllegalArgumentException tooLong) {
            throw new InvalidInputException("request", "is too large: its encoded " + tooLong.getMessage());
        }
    }

    @Override
    public CatalogResultDecoder getDecoder() {
        return decoder;
    }

    @Override
    public boolean hasResultBodies() {
        return true;
    }
}
