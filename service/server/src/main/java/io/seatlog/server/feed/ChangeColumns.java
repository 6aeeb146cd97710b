package io.seatlog.server.feed;

import com.google.protobuf.ByteString;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.Operation;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.seats.SeatPayload;
import io.seatlog.server.submission.ResultDecoder;

/** Builds one {@link ChangeBatch}. */
final class ChangeColumns {
    private final ChangeBatch.Builder columns = ChangeBatch.newBuilder();
    private final ByteWriter requestIds = new ByteWriter(256);

    int getCommandCount() {
        return columns.getOperationsCount();
    }

    int getSeatCount() {
        return columns.getSeatsCount();
    }

    void addCommand(Command command, SeatPayload payload, ResultDecoder result, long timestampMicros) {
        requestIds.writeLong(command.getRequestIdHigh());
        requestIds.writeLong(command.getRequestIdLow());
        for (int index = 0; index < command.getKeyCount(); index++) {
            columns.addSeats((int) command.getKey(index));
        }
        columns.addOperations(convertOperation(payload))
                .addSeatCounts(command.getKeyCount())
                .addOwners(payload.getOwner())
                .addTtlsMs(payload.getTtlMillis())
                .addStatuses(result.getStatus())
                .addDetails(result.getDetail())
                .addTimestampsMicros(timestampMicros);
    }

    ChangeBatch buildBatch(CursorCodec cursors, long cursorMicros) {
        columns.setCursor(cursors.formatCursor(cursorMicros)).setCursorMicros(cursorMicros);
        return buildContinuedBatch();
    }

    ChangeBatch buildContinuedBatch() {
        return columns.setRequestIds(ByteString.copyFrom(requestIds.getArray(), 0, requestIds.getLength()))
                .build();
    }

    private static Operation convertOperation(SeatPayload payload) {
        return switch (payload.getOperation()) {
            case HOLD -> Operation.HOLD;
            case RELEASE -> Operation.RELEASE;
            case PURCHASE -> Operation.PURCHASE;
            case EXTEND -> Operation.EXTEND;
            case REFUND -> Operation.REFUND;
            case READ -> throw new IllegalArgumentException("the change feed has no reads");
        };
    }
}
