package io.seatlog.server.feed;

import com.google.protobuf.ByteString;
import io.seatlog.api.CartChangeColumns;
import io.seatlog.api.CartInfo;
import io.seatlog.catalog.CartChangeReader;
import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.feed.Change;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Builds {@link CartChangeColumns}. Reusable, and not thread-safe. */
final class CartColumns {
    private static final int BYTES_PER_CHANGE = 88;
    private static final int BYTES_PER_ITEM = 18;
    private static final int[] STATE_NUMBERS = Arrays.stream(CartState.values())
            .mapToInt(state -> CartInfo.State.valueOf(state.name()).getNumber())
            .toArray();

    private final List<ByteWriter> columns = new ArrayList<>();
    private final ByteWriter requestIds = addColumn();
    private final ByteWriter operations = addColumn();
    private final ByteWriter cartIds = addColumn();
    private final ByteWriter owners = addColumn();
    private final ByteWriter timestampsMicros = addColumn();
    private final ByteWriter timesMs = addColumn();
    private final ByteWriter versions = addColumn();
    private final ByteWriter expiriesMs = addColumn();
    private final ByteWriter cartStates = addColumn();
    private final ByteWriter itemCounts = addColumn();
    private final ByteWriter itemEvents = addColumn();
    private final ByteWriter itemSections = addColumn();
    private final ByteWriter itemFirstSeats = addColumn();
    private final ByteWriter itemSeatCounts = addColumn();
    private final ByteWriter requestedVersions = addColumn();
    private final ByteWriter eventCounts = addColumn();
    private final ByteWriter events = addColumn();
    private final ByteWriter ttlsMs = addColumn();
    private final ByteWriter notAfterTimesMs = addColumn();
    private final ByteWriter channels = addColumn();
    private final ByteWriter newOwners = addColumn();
    private final ByteWriter scannedEvents = addColumn();
    private final ByteWriter keepsSeatCounts = addColumn();
    private final CartChangeReader cart = new CartChangeReader();

    private ByteWriter addColumn() {
        columns.add(new ByteWriter(256));
        return columns.getLast();
    }

    void clearColumns() {
        columns.forEach(column -> column.truncate(0));
    }

    /** Returns false, and adds nothing, unless {@code change} is a successful command on one cart. */
    boolean addChange(Change change) {
        ByteReader payload = change.readPayload();
        if (!cart.decodeChange(payload, change.readResult())) {
            return false;
        }
        cart.decodeOptions(payload);
        requestIds.writeLong(change.getRequestIdHigh());
        requestIds.writeLong(change.getRequestIdLow());
        writeInt64(timestampsMicros, change.getTimestampMicros());
        addEffect();
        addItems();
        addOptions();
        return true;
    }

    private void addEffect() {
        operations.writeByte(cart.getOperation().ordinal()
                - CatalogOperation.HOLD.ordinal()
                + CartChangeColumns.Operation.HOLD_VALUE);
        writeInt64(cartIds, cart.getCartId());
        writeInt64(owners, cart.getOwner());
        writeInt64(timesMs, cart.getTimeMs());
        writeInt64(versions, cart.getVersion());
        writeInt64(expiriesMs, cart.getExpiresAtMs());
        cartStates.writeByte(STATE_NUMBERS[cart.getState().ordinal()]);
    }

    private void addItems() {
        writeInt16(itemCounts, cart.getItemCount());
        writeInt16(itemCounts, cart.getFreedItemCount());
        writeInt16(itemCounts, cart.getRequestedItemCount());
        int itemCount = cart.getItemCount() + cart.getFreedItemCount() + cart.getRequestedItemCount();
        for (int index = 0; index < itemCount; index++) {
            writeInt64(itemEvents, cart.getItemEvent(index));
            writeInt16(itemSections, cart.getItemSection(index));
            writeInt32(itemFirstSeats, cart.getItemFirstSeat(index));
            writeInt32(itemSeatCounts, cart.getItemSeatCount(index));
        }
    }

    private void addOptions() {
        CatalogOperation operation = cart.getOperation();
        if (operation == CatalogOperation.HOLD) {
            writeInt64(ttlsMs, cart.getTtlMs());
            writeInt64(notAfterTimesMs, cart.getNotAfterMs());
            addChannel();
            return;
        }
        writeInt64(requestedVersions, cart.getRequestedVersion());
        writeInt16(eventCounts, cart.getNamedEventCount());
        for (int index = 0; index < cart.getNamedEventCount(); index++) {
            writeInt64(events, cart.getNamedEvent(index));
        }
        switch (operation) {
            case EXTEND -> writeInt64(ttlsMs, cart.getTtlMs());
            case TRANSFER -> writeInt64(newOwners, cart.getNewOwner());
            case EXCHANGE -> {
                addChannel();
                keepsSeatCounts.writeByte(cart.keepsSeatCount() ? 1 : 0);
            }
            case SCAN -> writeInt64(scannedEvents, cart.getScannedEvent());
            default -> {}
        }
    }

    private void addChannel() {
        String channel = cart.getChannel();
        channels.writeByte(channel.length());
        for (int index = 0; index < channel.length(); index++) {
            channels.writeByte(channel.charAt(index));
        }
    }

    private static void writeInt16(ByteWriter column, int value) {
        column.writeUnsigned(Short.reverseBytes((short) value), Short.BYTES);
    }

    private static void writeInt32(ByteWriter column, int value) {
        column.writeUnsigned(Integer.reverseBytes(value), Integer.BYTES);
    }

    private static void writeInt64(ByteWriter column, long value) {
        column.writeLong(Long.reverseBytes(value));
    }

    int getChangeCount() {
        return operations.getLength();
    }

    int estimateBytes() {
        return BYTES_PER_CHANGE * getChangeCount()
                + BYTES_PER_ITEM * (itemEvents.getLength() / Long.BYTES)
                + events.getLength()
                + channels.getLength();
    }

    CartChangeColumns buildColumns() {
        return CartChangeColumns.newBuilder()
                .setRequestIds(copyColumn(requestIds))
                .setOperations(copyColumn(operations))
                .setCartIds(copyColumn(cartIds))
                .setOwners(copyColumn(owners))
                .setTimestampsMicros(copyColumn(timestampsMicros))
                .setTimesMs(copyColumn(timesMs))
                .setVersions(copyColumn(versions))
                .setExpiriesMs(copyColumn(expiriesMs))
                .setCartStates(copyColumn(cartStates))
                .setItemCounts(copyColumn(itemCounts))
                .setItemEvents(copyColumn(itemEvents))
                .setItemSections(copyColumn(itemSections))
                .setItemFirstSeats(copyColumn(itemFirstSeats))
                .setItemSeatCounts(copyColumn(itemSeatCounts))
                .setRequestedVersions(copyColumn(requestedVersions))
                .setEventCounts(copyColumn(eventCounts))
                .setEvents(copyColumn(events))
                .setTtlsMs(copyColumn(ttlsMs))
                .setNotAfterTimesMs(copyColumn(notAfterTimesMs))
                .setChannels(copyColumn(channels))
                .setNewOwners(copyColumn(newOwners))
                .setScannedEvents(copyColumn(scannedEvents))
                .setKeepsSeatCounts(copyColumn(keepsSeatCounts))
                .build();
    }

    private static ByteString copyColumn(ByteWriter column) {
        return ByteString.copyFrom(column.getArray(), 0, column.getLength());
    }
}
