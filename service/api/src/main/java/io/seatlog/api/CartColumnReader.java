package io.seatlog.api;

import io.seatlog.api.CartChangeColumns.Operation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Presents the commands of a {@link CartChangeColumns} one at a time. Not thread-safe. */
public final class CartColumnReader {
    private final CartChangeColumns columns;
    private final ByteBuffer requestIds;
    private int index = -1;
    private Operation operation = Operation.OPERATION_UNSPECIFIED;

    // The current command's indexes in the columns that do not have one element per command.
    private int itemIndex;
    private int versionIndex;
    private int eventIndex;
    private int holdIndex;
    private int ttlIndex;
    private int channelIndex;
    private int transferIndex;
    private int scanIndex;

    public CartColumnReader(CartChangeColumns columns) {
        this.columns = columns;
        requestIds = columns.getRequestIds().asReadOnlyByteBuffer().slice();
    }

    /** Returns all commands of {@code batch} on events and carts as messages, in the order of the feed. */
    public static List<CatalogChange> listCatalogChanges(ChangeBatch batch) {
        var reader = new CartColumnReader(batch.getCartChanges());
        List<CatalogChange> changes = new ArrayList<>();
        for (CatalogChange change : batch.getCatalogChangesList()) {
            while (reader.index + 1 < change.getPrecedingCartChangeCount() && reader.moveToNext()) {
                changes.add(reader.createMessage());
            }
            changes.add(change.toBuilder().clearPrecedingCartChangeCount().build());
        }
        while (reader.moveToNext()) {
            changes.add(reader.createMessage());
        }
        return changes;
    }

    /** Returns false after the last command. */
    public boolean moveToNext() {
        if (index + 1 == columns.getOperationsCount()) {
            return false;
        }
        if (index >= 0) {
            skipCommand();
        }
        operation = columns.getOperations(++index);
        return true;
    }

    private void skipCommand() {
        itemIndex = getRequestedItemIndex() + columns.getRequestedItemCounts(index);
        if (operation != Operation.HOLD) {
            eventIndex += columns.getEventCounts(versionIndex++);
        }
        switch (operation) {
            case HOLD -> {
                holdIndex++;
                ttlIndex++;
                channelIndex++;
            }
            case EXTEND -> ttlIndex++;
            case EXCHANGE -> channelIndex++;
            case TRANSFER -> transferIndex++;
            case SCAN -> scanIndex++;
            default -> {}
        }
    }

    public UUID getRequestId() {
        int offset = 2 * Long.BYTES * index;
        return new UUID(requestIds.getLong(offset), requestIds.getLong(offset + Long.BYTES));
    }

    /** Returns the owner after the command. */
    public long getNewOwner() {
        return operation == Operation.TRANSFER ? columns.getNewOwners(transferIndex) : columns.getOwners(index);
    }

    public List<CartItem> listItems() {
        return createItems(itemIndex, columns.getItemCounts(index));
    }

    public List<CartItem> listFreedItems() {
        return createItems(itemIndex + columns.getItemCounts(index), columns.getFreedItemCounts(index));
    }

    private List<CartItem> listRequestedItems() {
        return createItems(getRequestedItemIndex(), columns.getRequestedItemCounts(index));
    }

    private int getRequestedItemIndex() {
        return itemIndex + columns.getItemCounts(index) + columns.getFreedItemCounts(index);
    }

    private List<CartItem> createItems(int firstIndex, int count) {
        CartItem[] items = new CartItem[count];
        for (int offset = 0; offset < count; offset++) {
            CartItem.Builder item = CartItem.newBuilder()
                    .setEvent(columns.getItemEvents(firstIndex + offset))
                    .setSection(columns.getItemSections(firstIndex + offset))
                    .setCount(columns.getItemSeatCounts(firstIndex + offset));
            if (columns.getItemFirstSeats(firstIndex + offset) >= 0) {
                item.setFirstSeat(columns.getItemFirstSeats(firstIndex + offset));
            }
            items[offset] = item.build();
        }
        return List.of(items);
    }

    private CatalogChange createMessage() {
        CatalogResponse.Builder response = CatalogResponse.newBuilder()
                .setStatus(Status.OK)
                .setTimeMs(columns.getTimesMs(index))
                .setCartState(columns.getCartStates(index))
                .setVersion(columns.getVersions(index))
                .addAllItems(listItems())
                .addAllFreedItems(listFreedItems());
        if (columns.getExpiriesMs(index) != 0) {
            response.setExpiresAtMs(columns.getExpiriesMs(index));
        }
        return CatalogChange.newBuilder()
                .setRequest(createRequest().setRequestId(getRequestId().toString()))
                .setResponse(response)
                .setTimestampMicros(columns.getTimestampsMicros(index))
                .build();
    }

    private CatalogRequest.Builder createRequest() {
        CatalogRequest.Builder request = CatalogRequest.newBuilder();
        long cartId = columns.getCartIds(index);
        long owner = columns.getOwners(index);
        if (operation == Operation.HOLD) {
            return request.setHold(CatalogRequest.Hold.newBuilder()
                    .setCartId(cartId)
                    .setOwner(owner)
                    .setTtlMs(columns.getTtlsMs(ttlIndex))
                    .setChannel(columns.getChannels(channelIndex))
                    .setNotAfterMs(columns.getNotAfterTimesMs(holdIndex))
                    .addAllItems(listRequestedItems()));
        }
        List<Long> events =
                columns.getEventsList().subList(eventIndex, eventIndex + columns.getEventCounts(versionIndex));
        long version = columns.getRequestedVersions(versionIndex);
        CatalogRequest.ChangeCart.Builder change = CatalogRequest.ChangeCart.newBuilder()
                .setCartId(cartId)
                .setOwner(owner)
                .addAllEvents(events)
                .setVersion(version);
        return switch (operation) {
            case RELEASE -> request.setRelease(change);
            case PURCHASE -> request.setPurchase(change);
            case REFUND -> request.setRefund(change);
            case EXTEND ->
                request.setExtend(CatalogRequest.Extend.newBuilder()
                        .setCartId(cartId)
                        .setOwner(owner)
                        .addAllEvents(events)
                        .setVersion(version)
                        .setTtlMs(columns.getTtlsMs(ttlIndex)));
            case TRANSFER ->
                request.setTransfer(CatalogRequest.Transfer.newBuilder()
                        .setCartId(cartId)
                        .setOwner(owner)
                        .addAllEvents(events)
                        .setVersion(version)
                        .setNewOwner(getNewOwner()));
            case EXCHANGE ->
                request.setExchange(CatalogRequest.Exchange.newBuilder()
                        .setCartId(cartId)
                        .setOwner(owner)
                        .addAllEvents(events)
                        .setVersion(version)
                        .setChannel(columns.getChannels(channelIndex))
                        .addAllItems(listRequestedItems()));
            case SCAN ->
                request.setScan(CatalogRequest.Scan.newBuilder()
                        .setCartId(cartId)
                        .setOwner(owner)
                        .addAllEvents(events)
                        .setVersion(version)
                        .setEvent(columns.getScannedEvents(scanIndex)));
            default ->
                throw new IllegalArgumentException(
                        "operations[" + index + "] is " + columns.getOperationsValue(index) + "; expected 1 to 8");
        };
    }
}
