package io.seatlog.catalog;

import io.seatlog.command.ByteReader;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * A reusable decoder for a successful command that changed one cart, with its result. Unlike {@link CommandCodec} and
 * {@link ResultCodec}, it neither allocates nor validates. Not thread-safe.
 */
public final class CartChangeReader {
    private static final CatalogOperation[] OPERATIONS = CatalogOperation.values();
    private static final CartState[] STATES = CartState.values();
    private static final int FIELDS_PER_ITEM = 4;

    private int operationOrdinal;
    private long cartId;
    private long owner;
    private long newOwner;
    private long[] namedEvents = new long[4];
    private int namedEventCount;
    private int stateOrdinal;
    private long timeMs;
    private long version;
    private long expiresAtMs;
    private long[] itemFields = new long[4 * FIELDS_PER_ITEM];
    private int itemCount;
    private int freedItemCount;
    private long requestedVersion;
    private long ttlMs;
    private long notAfterMs;
    private long scannedEvent;
    private boolean keepsSeatCount;
    private String channel = "";
    private int requestedItemCount;

    /** Does not advance {@code payload}. */
    public static boolean changesCart(ByteReader payload) {
        int ordinal = payload.peekByte() - CommandCodec.CATALOG_FLAG;
        return ordinal >= CatalogOperation.HOLD.ordinal() && ordinal <= CatalogOperation.SCAN.ordinal();
    }

    /** Returns false for any other command, also one on numbered seats; the getters are then undefined. */
    public boolean decodeChange(ByteReader payload, ByteReader result) {
        if (!changesCart(payload)) {
            return false;
        }
        operationOrdinal = payload.readByte() - CommandCodec.CATALOG_FLAG;
        int header = result.readByte();
        if (!ResultCodec.isSuccess(header)) {
            return false;
        }
        decodePayload(payload);
        stateOrdinal = header & ResultCodec.STATE_MASK;
        timeMs = result.readUnsigned(ResultCodec.TIME_BYTES);
        version = result.readVarint();
        expiresAtMs = ResultCodec.hasDeadline(getState()) ? timeMs + result.readSignedVarint() : 0;
        itemCount = (header & ResultCodec.HAS_ITEMS) == 0 ? 0 : decodeItems(result, 0);
        freedItemCount = (header & ResultCodec.HAS_FREED_ITEMS) == 0 ? 0 : decodeItems(result, itemCount);
        return true;
    }

    private void decodePayload(ByteReader payload) {
        cartId = payload.readVarint();
        owner = payload.readVarint();
        namedEventCount = getOperation() == CatalogOperation.HOLD ? 0 : payload.readCount();
        if (namedEvents.length < namedEventCount) {
            namedEvents = new long[namedEventCount];
        }
        for (int index = 0; index < namedEventCount; index++) {
            namedEvents[index] = payload.readVarint();
        }
        requestedVersion = getOperation() == CatalogOperation.HOLD ? 0 : payload.readVarint();
        newOwner = getOperation() == CatalogOperation.TRANSFER ? payload.readVarint() : 0;
    }

    /** Decodes the fields of the request that its effect does not show, from where {@link #decodeChange} has left {@code payload}. */
    public void decodeOptions(ByteReader payload) {
        CatalogOperation operation = getOperation();
        boolean isHold = operation == CatalogOperation.HOLD;
        boolean hasItems = isHold || operation == CatalogOperation.EXCHANGE;
        ttlMs = isHold || operation == CatalogOperation.EXTEND ? payload.readVarint() : 0;
        channel = hasItems ? CommandCodec.readChannel(payload) : "";
        notAfterMs = isHold ? payload.readVarint() : 0;
        requestedItemCount = hasItems ? decodeItems(payload, itemCount + freedItemCount) : 0;
        scannedEvent = operation == CatalogOperation.SCAN ? payload.readVarint() : 0;
        keepsSeatCount = operation == CatalogOperation.EXCHANGE && payload.getRemaining() > 0;
    }

    private int decodeItems(ByteReader input, int firstIndex) {
        int count = input.readCount();
        int end = FIELDS_PER_ITEM * (firstIndex + count);
        if (itemFields.length < end) {
            itemFields = Arrays.copyOf(itemFields, 2 * end);
        }
        long[] fields = itemFields;
        for (int index = FIELDS_PER_ITEM * firstIndex; index < end; index += FIELDS_PER_ITEM) {
            fields[index] = input.readUnpredictableVarint();
            fields[index + 1] = input.readVarint();
            fields[index + 2] = input.readUnpredictableVarint();
            fields[index + 3] = input.readVarint();
        }
        return count;
    }

    public CatalogOperation getOperation() {
        return OPERATIONS[operationOrdinal];
    }

    public long getCartId() {
        return cartId;
    }

    public long getOwner() {
        return owner;
    }

    /** Returns 0 unless the command is a transfer. */
    public long getNewOwner() {
        return newOwner;
    }

    public CartState getState() {
        return STATES[stateOrdinal];
    }

    public long getTimeMs() {
        return timeMs;
    }

    public long getVersion() {
        return version;
    }

    public long getExpiresAtMs() {
        return expiresAtMs;
    }

    /** Reports the events that the command names, some of them repeatedly. */
    public void listEvents(LongConsumer events) {
        for (int index = 0; index < namedEventCount; index++) {
            events.accept(namedEvents[index]);
        }
        if (getOperation() == CatalogOperation.HOLD || getOperation() == CatalogOperation.EXCHANGE) {
            for (int index = 0; index < itemCount; index++) {
                events.accept(getItemEvent(index));
            }
        }
    }

    /** Returns the size of the request's {@code events}. */
    public int getNamedEventCount() {
        return namedEventCount;
    }

    public long getNamedEvent(int index) {
        return namedEvents[index];
    }

    public long getRequestedVersion() {
        return requestedVersion;
    }

    /** Requires {@link #decodeOptions}, like the next five getters. */
    public long getTtlMs() {
        return ttlMs;
    }

    public long getNotAfterMs() {
        return notAfterMs;
    }

    public long getScannedEvent() {
        return scannedEvent;
    }

    public boolean keepsSeatCount() {
        return keepsSeatCount;
    }

    public String getChannel() {
        return channel;
    }

    /** The indexes of the requested items follow those of the freed items. */
    public int getRequestedItemCount() {
        return requestedItemCount;
    }

    public int getItemCount() {
        return itemCount;
    }

    /** The indexes of the freed items follow those of the items. */
    public int getFreedItemCount() {
        return freedItemCount;
    }

    public long getItemEvent(int index) {
        return itemFields[FIELDS_PER_ITEM * index];
    }

    public int getItemSection(int index) {
        return (int) itemFields[FIELDS_PER_ITEM * index + 1];
    }

    /** Returns {@link Item#NO_SEAT} for general admission. */
    public int getItemFirstSeat(int index) {
        return (int) itemFields[FIELDS_PER_ITEM * index + 2] - 1;
    }

    public int getItemSeatCount(int index) {
        return (int) itemFields[FIELDS_PER_ITEM * index + 3];
    }

    public Item createItem(int index) {
        return new Item(getItemEvent(index), getItemSection(index), getItemFirstSeat(index), getItemSeatCount(index));
    }
}
