package io.seatlog.server.submission;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.Operation;
import io.seatlog.seats.SeatCommands;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import io.seatlog.command.BatchBuilder;
import io.seatlog.server.access.Caller;
import io.seatlog.server.access.Scope;
import java.io.IOException;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;

/** The columns of a {@link CommandBatch}: commands on numbered seats. Protobuf's parser would copy each column several times. */
public final class SeatStreamFormat implements StreamFormat {
    private static final int REQUEST_IDS_TAG =
            CommandBatch.REQUEST_IDS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    private final CommandEncoder encoder;
    private final ResultDecoder decoder = new ResultDecoder();
    private final VarintColumn operations = new VarintColumn();
    private final VarintColumn seatCounts = new VarintColumn();
    private final VarintColumn seats = new VarintColumn();
    private final VarintColumn owners = new VarintColumn();
    private final VarintColumn ttls = new VarintColumn();
    private final List<VarintColumn> columns = List.of(operations, seatCounts, seats, owners, ttls);
    private final int[] commandSeats = new int[SeatCommands.MAX_SEATS_PER_COMMAND];
    private final IntUnaryOperator getCommandSeat = index -> commandSeats[index];

    public SeatStreamFormat(IntSupplier getInventorySize) {
        encoder = new CommandEncoder(getInventorySize);
    }

    @Override
    public int openBatch(byte[] message, int length) throws IOException, InvalidInputException {
        columns.forEach(VarintColumn::clearValues);
        int requestIdBytes = 0;
        CodedInputStream fields = CodedInputStream.newInstance(message, 0, length);
        for (int tag = fields.readTag(); tag != 0; tag = fields.readTag()) {
            VarintColumn column = findColumn(WireFormat.getTagFieldNumber(tag));
            if (column != null) {
                column.addField(tag, fields, message);
            } else if (tag == REQUEST_IDS_TAG) {
                requestIdBytes = StreamCodec.skipColumn(fields);
            } else {
                VarintColumn.skipField(tag, fields);
            }
        }
        int commandCount = operations.getValueCount();
        String basis = commandCount + " operations";
        checkLength("request_ids", requestIdBytes, (long) RequestIds.BYTES * commandCount, basis);
        checkLength("seat_counts", seatCounts.getValueCount(), commandCount, basis);
        checkLength("owners", owners.getValueCount(), commandCount, basis);
        checkLength("ttls_ms", ttls.getValueCount(), commandCount, basis);
        checkLength("seats", seats.getValueCount(), seatCounts.getPositiveSum(), "these seat_counts");
        return commandCount;
    }

    private @Nullable VarintColumn findColumn(int fieldNumber) {
        return switch (fieldNumber) {
            case CommandBatch.OPERATIONS_FIELD_NUMBER -> operations;
            case CommandBatch.SEAT_COUNTS_FIELD_NUMBER -> seatCounts;
            case CommandBatch.SEATS_FIELD_NUMBER -> seats;
            case CommandBatch.OWNERS_FIELD_NUMBER -> owners;
            case CommandBatch.TTLS_MS_FIELD_NUMBER -> ttls;
            default -> null;
        };
    }

    private static void checkLength(String column, int length, long expectedLength, String basis)
            throws InvalidInputException {
        if (length != expectedLength) {
            throw new InvalidInputException(
                    column, "has length " + length + "; expected " + expectedLength + " for " + basis);
        }
    }

    @Override
    public void encodeNextCommand(BatchBuilder batch, long requestIdHigh, long requestIdLow, Caller caller)
            throws InvalidInputException {
        int operationNumber = (int) operations.readValue();
        int seatCount = (int) seatCounts.readValue();
        for (int index = 0; index < seatCount; index++) {
            // The encoder rejects a longer list by its length.
            commandSeats[Math.min(index, commandSeats.length - 1)] = (int) seats.readValue();
        }
        long owner = owners.readValue();
        long ttlMillis = ttls.readValue();
        RequestIds.checkVersion(requestIdHigh, requestIdLow);
        Operation operation = Objects.requireNonNullElse(Operation.forNumber(operationNumber), Operation.UNRECOGNIZED);
        StreamFormat.checkScope(caller, Scope.getRequiredScope(operation));
        encoder.addCommand(
                batch, requestIdHigh, requestIdLow, operationNumber, getCommandSeat, seatCount, owner, ttlMillis);
    }

    @Override
    public OutcomeDecoder getDecoder() {
        return decoder;
    }
}
