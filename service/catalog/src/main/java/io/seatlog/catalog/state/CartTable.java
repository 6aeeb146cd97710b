package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.RecordTable;

/** The carts of a {@link CartStore} as records, whose key is the cart's ID and its creation time. */
final class CartTable implements RecordTable {
    private static final int STATE_MASK = 0x07;
    private static final int TOMBSTONE = STATE_MASK;
    private static final int IS_CREDITED = 0x08;
    private static final int TIME_BYTES = 6;
    private static final int ITEM_BYTES = PackedItem.EVENT_SHIFT / Byte.SIZE;
    private static final CartState[] STATES = CartState.values();

    final CartStore store;
    private final EventTable events;
    private final int partitionCount;
    private final SlotMarks marks = new SlotMarks();

    /** The ID and the creation time of each deleted cart. */
    private final LongStack tombstones = new LongStack();

    private final BlockWriter blocks = new BlockWriter();
    private final Cart cart = new Cart();
    private final Runnable onClear;

    /** @param onClear called when a restore starts */
    CartTable(CartStore store, EventTable events, int partitionCount, Runnable onClear) {
        this.store = store;
        this.events = events;
        this.partitionCount = partitionCount;
        this.onClear = onClear;
    }

    void saveCart(Cart changedCart) {
        store.storeCart(changedCart);
        marks.markSlot(changedCart.slot);
    }

    void deleteCart(Cart deletedCart) {
        store.removeCart(deletedCart);
        tombstones.pushValue(deletedCart.cartId);
        tombstones.pushValue(deletedCart.createdAtMs);
    }

    @Override
    public int getPartitionCount() {
        return partitionCount;
    }

    @Override
    public void writePartition(int partition, BlockSink sink) {
        Buckets buckets = store.getIdBuckets();
        int bucketCount = buckets.getBucketCount() / partitionCount;
        for (int bucket = partition * bucketCount; bucket < (partition + 1) * bucketCount; bucket++) {
            if (!buckets.hasPage(bucket)) {
                bucket |= Buckets.PAGE_SIZE - 1;
            }
            for (int slot = buckets.getHead(bucket); slot != 0; slot = store.getNextById(slot)) {
                store.loadCart(slot, cart);
                writeCart(blocks.startRecord(sink));
            }
        }
        blocks.flushBlock(sink);
    }

    @Override
    public boolean writeChanges(BlockSink sink) {
        while (!blocks.isFull() && !tombstones.isEmpty()) {
            long createdAtMs = tombstones.popValue();
            writeKey(blocks.startRecord(sink), TOMBSTONE, tombstones.popValue(), createdAtMs);
        }
        int slot = 0;
        while (!blocks.isFull() && (slot = marks.pollSlot()) >= 0) {
            if (store.loadCart(slot, cart)) {
                writeCart(blocks.startRecord(sink));
            }
        }
        blocks.flushBlock(sink);
        return slot < 0;
    }

    private static void writeKey(ByteWriter output, int header, long cartId, long createdAtMs) {
        output.writeByte(header);
        output.writeVarint(cartId);
        output.writeUnsigned(createdAtMs, TIME_BYTES);
    }

    private void writeCart(ByteWriter output) {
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
            output.writeVarint(events.getItemEvent(item).getId());
            output.writeUnsigned(cart.wasSold() ? item : item & ~PackedItem.RECLAIMED, ITEM_BYTES);
        }
    }

    @Override
    public void discardChanges() {
        marks.clearMarks();
        tombstones.clearValues();
    }

    @Override
    public void clearRecords() {
        onClear.run();
        discardChanges();
        store.clearCarts();
    }

    @Override
    public void restoreBlock(ByteReader block) {
        while (block.getRemaining() > 0) {
            int header = block.readByte();
            long cartId = block.readVarint();
            long createdAtMs = block.readUnsigned(TIME_BYTES);
            int slot = store.findFirst(cartId);
            while (slot != 0 && store.loadCart(slot, cart) && cart.createdAtMs != createdAtMs) {
                slot = store.findNext(slot, cartId);
            }
            if (header != TOMBSTONE) {
                cart.slot = slot;
                cart.cartId = cartId;
                cart.createdAtMs = createdAtMs;
                readCart(header, block);
                store.storeCart(cart);
            } else if (slot != 0) {
                store.removeCart(cart);
            }
        }
    }

    private void readCart(int header, ByteReader input) {
        cart.state = STATES[header & STATE_MASK];
        cart.isCredited = (header & IS_CREDITED) != 0;
        cart.owner = input.readVarint();
        cart.version = input.readVarint();
        cart.keepUntilMs = cart.createdAtMs + (cart.wasSold() ? 0 : input.readVarint());
        cart.deadlineMs = cart.state == CartState.HELD ? cart.createdAtMs + input.readSignedVarint() : 0;
        cart.itemCount = input.readCount();
        for (int index = 0; index < cart.itemCount; index++) {
            long eventSlot = events.getOrCreateEvent(input.readVarint()).getSlot();
            cart.items[index] = eventSlot << PackedItem.EVENT_SHIFT | input.readUnsigned(ITEM_BYTES);
        }
    }
}
