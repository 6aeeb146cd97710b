package io.seatlog.server.feed;

import com.google.protobuf.ByteString;
import io.seatlog.api.CatalogChange;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.ChangeBatchOrBuilder;
import io.seatlog.api.ExpiryNotice;
import io.seatlog.api.Operation;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.command.ByteWriter;
import io.seatlog.feed.Change;
import io.seatlog.mapping.RequestMapper;
import io.seatlog.mapping.ResponseMapper;
import io.seatlog.seats.SeatPayload;
import io.seatlog.server.submission.ResultDecoder;
import java.util.UUID;

/** Builds one {@link ChangeBatch}. */
final class ChangeColumns {
    private static final int BYTES_PER_COMMAND = 40;

    private final ChangeBatch.Builder columns = ChangeBatch.newBuilder();
    private final ByteWriter requestIds = new ByteWriter(256);
    private final SeatPayload payload = new SeatPayload();
    private final ResultDecoder result = new ResultDecoder();
    private final CartColumns carts = new CartColumns();
    private int messageBytes;

    /** Includes the notices. */
    static int countChanges(ChangeBatchOrBuilder batch) {
        return batch.getOperationsCount()
                + batch.getCatalogChangesCount()
                + batch.getCartChanges().getCartIdsCount()
                + batch.getExpiryNoticesCount();
    }

    int getChangeCount() {
        return columns.getOperationsCount()
                + columns.getCatalogChangesCount()
                + carts.getChangeCount()
                + columns.getExpiryNoticesCount();
    }

    int estimateBytes() {
        return BYTES_PER_COMMAND * columns.getOperationsCount()
                + Integer.BYTES * columns.getSeatsCount()
                + carts.estimateBytes()
                + messageBytes;
    }

    void addNotice(ExpiryNotice notice) {
        columns.addExpiryNotices(notice);
        messageBytes += notice.getSerializedSize();
    }

    void addChange(Change change) {
        if (carts.addChange(change)) {
            return;
        }
        if (CommandCodec.isCatalogCommand(change)) {
            CatalogChange message = convertCatalogChange(change);
            columns.addCatalogChanges(message);
            messageBytes += message.getSerializedSize();
            return;
        }
        payload.decode(change.readPayload());
        result.decodeExecuted(change.readResult());
        requestIds.writeLong(change.getRequestIdHigh());
        requestIds.writeLong(change.getRequestIdLow());
        for (int index = 0; index < change.getKeyCount(); index++) {
            columns.addSeats((int) change.getKey(index));
        }
        columns.addOperations(convertOperation(payload))
                .addSeatCounts(change.getKeyCount())
                .addOwners(payload.getOwner())
                .addTtlsMs(payload.getTtlMillis())
                .addStatuses(result.getStatus())
                .addDetails(result.getDetail())
                .addTimestampsMicros(change.getTimestampMicros());
    }

    private CatalogChange convertCatalogChange(Change change) {
        CatalogRecord record = CatalogRecord.decodeChange(change);
        return CatalogChange.newBuilder()
                .setRequest(RequestMapper.toRequest(record.command()).toBuilder()
                        .setRequestId(new UUID(change.getRequestIdHigh(), change.getRequestIdLow()).toString()))
                .setResponse(ResponseMapper.toResponse(record.result()))
                .setTimestampMicros(change.getTimestampMicros())
                .setPrecedingCartChangeCount(carts.getChangeCount())
                .build();
    }

    /** Returns a batch without a cursor. */
    ChangeBatch.Builder finishColumns() {
        if (carts.getChangeCount() > 0) {
            columns.setCartChanges(carts.buildColumns());
        }
        return columns.setRequestIds(ByteString.copyFrom(requestIds.getArray(), 0, requestIds.getLength()));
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
