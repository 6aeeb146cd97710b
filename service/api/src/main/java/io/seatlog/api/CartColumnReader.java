package io.seatlog.api;

import com.google.protobuf.ByteString;
import io.seatlog.api.CartChangeColumns.Operation;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Decodes the commands of a {@link CartChangeColumns}. */
public final class CartColumnReader {
    private final ByteBuffer requestIds;
    private final ByteBuffer operations;
    private final ByteBuffer cartIds;
    private final ByteBuffer owners;
    private final ByteBuffer timestampsMicros;
    private final ByteBuffer timesMs;
    private final ByteBuffer versions;
    private final ByteBuffer expiriesMs;
    private final ByteBuffer cartStates;
    private final ByteBuffer itemCounts;
    private final ByteBuffer itemEvents;
    private final ByteBuffer itemSections;
    private final ByteBuffer itemFirstSeats;
    private final ByteBuffer itemSeatCounts;
    private final ByteBuffer requestedVersions;
    private final ByteBuffer eventCounts;
    private final ByteBuffer events;
    private final ByteBuffer ttlsMs;
    private final ByteBuffer notAfterTimesMs;
    private final ByteBuffer channels;
    private final ByteBuffer newOwners;
    private final ByteBuffer scannedEvents;
    private final ByteBuffer keepsSeatCounts;

    private CartColumnReader(CartChangeColumns columns) {
        requestIds = columns.getRequestIds().asReadOnlyByteBuffer();
        operations = openColumn(columns.getOperations());
        cartIds = openColumn(columns.getCartIds());
        owners = openColumn(columns.getOwners());
        timestampsMicros = openColumn(columns.getTimestampsMicros());
        timesMs = openColumn(columns.getTimesMs());
        versions = openColumn(columns.getVersions());
        expiriesMs = openColumn(columns.getExpiriesMs());
        cartStates = openColumn(columns.getCartStates());
        itemCounts = openColumn(columns.getItemCounts());
        itemEvents = openColumn(columns.getItemEvents());
        itemSections = openColumn(columns.getItemSections());
        itemFirstSeats = openColumn(columns.getItemFirstSeats());
        itemSeatCounts = openColumn(columns.getItemSeatCounts());
        requestedVersions = openColumn(columns.getRequestedVersions());
        eventCounts = openColumn(columns.getEventCounts());
        events = openColumn(columns.getEvents());
        ttlsMs = openColumn(columns.getTtlsMs());
        notAfterTimesMs = openColumn(columns.getNotAfterTimesMs());
        channels = openColumn(columns.getChannels());
        newOwners = openColumn(columns.getNewOwners());
        scannedEvents = openColumn(columns.getScannedEvents());
        keepsSeatCounts = openColumn(columns.getKeepsSeatCounts());
    }

    private static ByteBuffer openColumn(ByteString column) {
        return column.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns the effects of the successful commands of {@code batch} on one cart, in the order of the feed. */
    public static List<CartChange> listCartChanges(ChangeBatch batch) {
        var reader = new CartColumnReader(batch.getCartChanges());
        List<CartChange> changes = new ArrayList<>(reader.operations.remaining());
        while (reader.operations.hasRemaining()) {
            changes.add(reader.readEffect());
            reader.skipRequestedItems();
        }
        return changes;
    }

    /** Returns all commands of {@code batch} on events and carts as messages, in the order of the feed. */
    public static List<CatalogChange> listCatalogChanges(ChangeBatch batch) {
        var reader = new CartColumnReader(batch.getCartChanges());
        List<CatalogChange> changes = new ArrayList<>();
        int cartChangeCount = 0;
        for (CatalogChange change : batch.getCatalogChangesList()) {
            for (; cartChangeCount < change.getPrecedingCartChangeCount(); cartChangeCount++) {
                changes.add(reader.readMessage());
            }
            changes.add(change.toBuilder().clearPrecedingCartChangeCount().build());
        }
        while (reader.operations.hasRemaining()) {
            changes.add(reader.readMessage());
        }
        return changes;
    }

    /** The caller must then read or skip the requested items. */
    private CartChange readEffect() {
        Operation operation = Operation.forNumber(operations.get());
        long owner = owners.getLong();
        return new CartChange(
                new UUID(requestIds.getLong(), requestIds.getLong()),
                operation,
                cartIds.getLong(),
                owner,
                operation == Operation.TRANSFER ? newOwners.getLong() : owner,
                timesMs.getLong(),
                CartInfo.State.forNumber(cartStates.get()),
                versions.getLong(),
                expiriesMs.getLong(),
                readItems(),
                readItems());
    }

    private List<CartItem> readItems() {
        int count = itemCounts.getShort();
        if (count <= 1) {
            return count == 0 ? List.of() : List.of(readItem());
        }
        CartItem[] items = new CartItem[count];
        for (int index = 0; index < count; index++) {
            items[index] = readItem();
        }
        return List.of(items);
    }

    private CartItem readItem() {
        CartItem.Builder item = CartItem.newBuilder()
                .setEvent(itemEvents.getLong())
                .setSection(itemSections.getShort())
                .setCount(itemSeatCounts.getInt());
        int firstSeat = itemFirstSeats.getInt();
        return (firstSeat < 0 ? item : item.setFirstSeat(firstSeat)).build();
    }

    private void skipRequestedItems() {
        int count = itemCounts.getShort();
        itemEvents.position(itemEvents.position() + Long.BYTES * count);
        itemSections.position(itemSections.position() + Short.BYTES * count);
        itemFirstSeats.position(itemFirstSeats.position() + Integer.BYTES * count);
        itemSeatCounts.position(itemSeatCounts.position() + Integer.BYTES * count);
    }

    private CatalogChange readMessage() {
        CartChange effect = readEffect();
        CatalogResponse.Builder response = CatalogResponse.newBuilder()
                .setStatus(Status.OK)
                .setTimeMs(effect.timeMs())
                .setCartState(effect.state())
                .setVersion(effect.version())
                .addAllItems(effect.items())
                .addAllFreedItems(effect.freedItems());
        if (effect.expiresAtMs() != 0) {
            response.setExpiresAtMs(effect.expiresAtMs());
        }
        return CatalogChange.newBuilder()
                .setRequest(readRequest(effect, readItems())
                        .setRequestId(effect.requestId().toString()))
                .setResponse(response)
                .setTimestampMicros(timestampsMicros.getLong())
                .build();
    }

    private String readChannel() {
        byte[] name = new byte[channels.get()];
        channels.get(name);
        return new String(name, StandardCharsets.US_ASCII);
    }

    private CatalogRequest.Builder readRequest(CartChange effect, List<CartItem> requestedItems) {
        CatalogRequest.Builder request = CatalogRequest.newBuilder();
        if (effect.operation() == Operation.HOLD) {
            return request.setHold(CatalogRequest.Hold.newBuilder()
                    .setCartId(effect.cartId())
                    .setOwner(effect.owner())
                    .setTtlMs(ttlsMs.getLong())
                    .setChannel(readChannel())
                    .setNotAfterMs(notAfterTimesMs.getLong())
                    .addAllItems(requestedItems));
        }
        CatalogRequest.ChangeCart.Builder fields = CatalogRequest.ChangeCart.newBuilder()
                .setCartId(effect.cartId())
                .setOwner(effect.owner())
                .setVersion(requestedVersions.getLong());
        for (int count = eventCounts.getShort(); count > 0; count--) {
            fields.addEvents(events.getLong());
        }
        return switch (effect.operation()) {
            case RELEASE -> request.setRelease(fields);
            case PURCHASE -> request.setPurchase(fields);
            case REFUND -> request.setRefund(fields);
            case EXTEND ->
                request.setExtend(CatalogRequest.Extend.newBuilder()
                        .setCartId(fields.getCartId())
                        .setOwner(fields.getOwner())
                        .addAllEvents(fields.getEventsList())
                        .setVersion(fields.getVersion())
                        .setTtlMs(ttlsMs.getLong()));
            case TRANSFER ->
                request.setTransfer(CatalogRequest.Transfer.newBuilder()
                        .setCartId(fields.getCartId())
                        .setOwner(fields.getOwner())
                        .addAllEvents(fields.getEventsList())
                        .setVersion(fields.getVersion())
                        .setNewOwner(effect.newOwner()));
            case EXCHANGE -> {
                var exchange = CatalogRequest.Exchange.newBuilder()
                        .setCartId(fields.getCartId())
                        .setOwner(fields.getOwner())
                        .addAllEvents(fields.getEventsList())
                        .setVersion(fields.getVersion())
                        .setChannel(readChannel())
                        .addAllItems(requestedItems);
                boolean keepsSeatCount = keepsSeatCounts.hasRemaining() && keepsSeatCounts.get() != 0;
                yield request.setExchange(keepsSeatCount ? exchange.setKeepsSeatCount(true) : exchange);
            }
            case SCAN ->
                request.setScan(CatalogRequest.Scan.newBuilder()
                        .setCartId(fields.getCartId())
                        .setOwner(fields.getOwner())
                        .addAllEvents(fields.getEventsList())
                        .setVersion(fields.getVersion())
                        .setEvent(scannedEvents.getLong()));
            default ->
                throw new IllegalArgumentException(
                        "operations has " + effect.operation() + "; expected a change of a cart");
        };
    }
}
