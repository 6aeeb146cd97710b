package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;

/** The encoding of carts in checkpoints. A record's key is the cart's ID and its creation time. */
final class CartRecords {
    private static final int STATE_MASK = 0x07;
    private static final int TOMBSTONE = STATE_MASK;
    private static final int IS_CREDITED = 0x08;
    private static final int TIME_BYTES = 6;
    private static final int ITEM_BYTES = PackedItem.EVENT_SHIFT / Byte.SIZE;
    private static final CartState[] STATES = CartState.values();

    private CartRecords() {}

    static void writeTombstone(ByteWriter output, long cartId, long createdAtMs) {
        writeKey(output, TOMBSTONE, cartId, createdAtMs);
    }

    private static void writeKey(ByteWriter output, int header, long cartId, long createdAtMs) {
        output.writeByte(header);
        output.writeVarint(cartId);
        output.writeUnsigned(createdAtMs, TIME_BYTES);
    }

    static void writeCart(ByteWriter output, Cart cart, EventTable events) {
        writeKey(output, cart.state.ordinal() | (cart.isCredited ? IS_CREDITED : 0), cart.cartId, cart.createdAtMs);
        output.writeVarint(cart.owner);
        output.writeVarint(cart.version);
        if (!cart.wasSold()) {
            output.writeVarint(cart.keepUntilMs - cart.createdAtMs);
        }
        if (cart.state == CartState.HELD) {
            output.writeSignedVarint(cart.deadlineMs - cart.createdAtMs);
        }
        output.writeVarint(cart.itemCount);
        for (int index = 0; index < cart.itemCount; index++) {
            long item = cart.items[index];
            output.writeVarint(events.getEventId(PackedItem.getEventSlot(item)));
            output.writeUnsigned(item, ITEM_BYTES);
        }
    }

    /**
     * Reads a record after its header and its cart's ID, and returns the ID of its first item's event, whose slot the caller must add to that item. For a tombstone,
     * reads only the key and returns 0.
     */
    static long readRecord(ByteReader input, int header, Cart cart, EventTable events) {
        cart.createdAtMs = input.readUnsigned(TIME_BYTES);
        if (header == TOMBSTONE) {
            return 0;
        }
        cart.state = STATES[header & STATE_MASK];
        cart.isCredited = (header & IS_CREDITED) != 0;
        cart.owner = input.readVarint();
        cart.version = input.readVarint();
        cart.keepUntilMs = cart.createdAtMs + (cart.wasSold() ? 0 : input.readVarint());
        cart.deadlineMs = cart.state == CartState.HELD ? cart.createdAtMs + input.readSignedVarint() : 0;
        cart.itemCount = input.readCount();
        long firstEventId = input.readVarint();
        cart.items[0] = input.readUnsigned(ITEM_BYTES);
        for (int index = 1; index < cart.itemCount; index++) {
            long eventSlot = events.getOrCreateSlot(input.readVarint());
            cart.items[index] = eventSlot << PackedItem.EVENT_SHIFT | input.readUnsigned(ITEM_BYTES);
        }
        return firstEventId;
    }

    /** Advances {@code input} like {@link #readRecord}. */
    static void skipRecord(ByteReader input, int header) {
        input.skipBytes(TIME_BYTES);
        if (header == TOMBSTONE) {
            return;
        }
        CartState state = STATES[header & STATE_MASK];
        input.skipVarints(state == CartState.HELD ? 4 : state == CartState.SOLD || state == CartState.REFUNDED ? 2 : 3);
        for (int count = input.readCount(); count > 0; count--) {
            input.skipVarints(1);
            input.skipBytes(ITEM_BYTES);
        }
    }
}
