package io.seatlog.server.submission;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import io.seatlog.api.CommandBatch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.server.access.Caller;
import io.seatlog.server.access.Scope;
import java.io.IOException;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;

/** The columns of a {@link CommandBatch}: commands on numbered seats. */
public final class SeatStreamFormat implements StreamFormat {
    private static final Parser<CommandBatch> BATCH_PARSER = DiscardUnknownFieldsParser.wrap(CommandBatch.parser());

    private final CommandEncoder encoder;
    private final ResultDecoder decoder = new ResultDecoder();
    private CommandBatch commands = CommandBatch.getDefaultInstance();
    private IntUnaryOperator seats = commands::getSeats;
    private int nextIndex;
    private int nextSeatOffset;

    public SeatStreamFormat(IntSupplier getInventorySize) {
        encoder = new CommandEncoder(getInventorySize);
    }

    @Override
    public int openBatch(byte[] message, int length) throws IOException, InvalidInputException {
        CommandBatch batch = BATCH_PARSER.parseFrom(message, 0, length);
        int commandCount = batch.getOperationsCount();
        String basis = commandCount + " operations";
        checkLength("request_ids", batch.getRequestIds().size(), (long) RequestIds.BYTES * commandCount, basis);
        checkLength("seat_counts", batch.getSeatCountsCount(), commandCount, basis);
        checkLength("owners", batch.getOwnersCount(), commandCount, basis);
        checkLength("ttls_ms", batch.getTtlsMsCount(), commandCount, basis);
        long totalSeatCount = 0;
        for (int index = 0; index < commandCount; index++) {
            totalSeatCount += Math.max(0, batch.getSeatCounts(index));
        }
        checkLength("seats", batch.getSeatsCount(), totalSeatCount, "these seat_counts");
        commands = batch;
        seats = batch::getSeats;
        nextIndex = 0;
        nextSeatOffset = 0;
        return commandCount;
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
        int index = nextIndex++;
        int seatOffset = nextSeatOffset;
        int seatCount = commands.getSeatCounts(index);
        nextSeatOffset += Math.max(0, seatCount);
        RequestIds.checkVersion(requestIdHigh, requestIdLow);
        StreamFormat.checkScope(caller, Scope.getRequiredScope(commands.getOperations(index)));
        encoder.addCommand(
                batch,
                requestIdHigh,
                requestIdLow,
                commands.getOperationsValue(index),
                seats,
                seatOffset,
                seatCount,
                commands.getOwners(index),
                commands.getTtlsMs(index));
    }

    @Override
    public OutcomeDecoder getDecoder() {
        return decoder;
    }
}
