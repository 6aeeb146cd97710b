package io.seatlog.catalog.state;

import static io.seatlog.catalog.state.Prefetching.WINDOW_SIZE;

import io.seatlog.catalog.CatalogKeys;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.RecordTable;
import org.jspecify.annotations.Nullable;

/** The carts of a {@link CartStore} as {@link CartRecords}. */
final class CartTable implements RecordTable {
    final CartStore store;
    private final EventTable events;
    private int partitionCount;
    private final SlotMarks marks = new SlotMarks();

    /** The ID and the creation time of each deleted cart. */
    private final LongStack tombstones = new LongStack();

    private final BlockWriter blocks = new BlockWriter(Segments.SHARD_COUNT);
    private final Prefetching prefetching = new Prefetching();
    private final int[] pendingSlots = new int[WINDOW_SIZE];
    private int pendingCount;
    private final Cart cart = new Cart();
    private final Runnable onClear;

    /** Each is created by the thread that uses it, so that they share no cache line. */
    private final @Nullable CartRestorer[] restorers = new CartRestorer[Segments.SHARD_COUNT];

    /** @param onClear called when a restore starts */
    CartTable(CartStore store, EventTable events, int partitionCount, Runnable onClear) {
        this.store = store;
        this.events = events;
        this.partitionCount = partitionCount;
        this.onClear = onClear;
    }

    void growTables(TableSizes sizes) {
        partitionCount = sizes.partitionCount();
        store.growIndexes(sizes);
    }

    long getAllocatedBytes() {
        return store.getAllocatedBytes() + tombstones.getAllocatedBytes();
    }

    void markCart(int slot) {
        marks.markSlot(slot);
    }

    void deleteCart(Cart deletedCart, CartCells.FreeSlots freeSlots) {
        store.removeCart(deletedCart, freeSlots);
        tombstones.pushValue(deletedCart.cartId);
        tombstones.pushValue(deletedCart.createdAtMs);
    }

    @Override
    public int getPartitionCount() {
        return partitionCount;
    }

    @Override
    public void writePartition(int partition, BlockSink sink) {
        store.cartsById.visitPartition(partition, partitionCount, slot -> {
            pendingSlots[pendingCount++] = slot;
            if (pendingCount == WINDOW_SIZE) {
                writePendingCarts(sink);
            }
        });
        writePendingCarts(sink);
        blocks.flushBlocks(sink);
    }

    @Override
    public boolean writeChanges(BlockSink sink) {
        while (!blocks.isFull() && !tombstones.isEmpty()) {
            for (int count = 0; count < WINDOW_SIZE && !tombstones.isEmpty(); count++) {
                long createdAtMs = tombstones.popValue();
                long cartId = tombstones.popValue();
                CartRecords.writeTombstone(startRecord(cartId, sink), cartId, createdAtMs);
            }
        }
        int slot = 0;
        while (!blocks.isFull() && slot >= 0) {
            while (pendingCount < WINDOW_SIZE && (slot = marks.pollSlot()) >= 0) {
                pendingSlots[pendingCount++] = slot;
            }
            writePendingCarts(sink);
        }
        blocks.flushBlocks(sink);
        return slot < 0;
    }

    private ByteWriter startRecord(long cartId, BlockSink sink) {
        return blocks.startRecord(Segments.getShard(CatalogKeys.hashId(cartId)), sink);
    }

    private void writePendingCarts(BlockSink sink) {
        int count = pendingCount;
        pendingCount = 0;
        CartCells cells = store.cells;
        long sum = cells.loadCells(pendingSlots, count);
        for (int index = 0; index < count; index++) {
            sum += events.loadEventId(PackedItem.getEventSlot(cells.loadFirstItem(pendingSlots[index])))
                    + cells.loadExtension(pendingSlots[index]);
        }
        prefetching.consumeSum(sum);
        for (int index = 0; index < count; index++) {
            if (cells.loadCart(pendingSlots[index], cart)) {
                CartRecords.writeCart(startRecord(cart.cartId, sink), cart, events);
            }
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
        finishRestore();
        store.clearCarts();
    }

    @Override
    public void restoreBlock(ByteReader block) {
        restoreBlock(0, block);
    }

    @Override
    public void restoreBlock(int shard, ByteReader block) {
        CartRestorer restorer = restorers[shard];
        if (restorer == null) {
            restorer = new CartRestorer(store, events);
            restorers[shard] = restorer;
        }
        restorer.restoreBlock(block);
    }

    void finishRestore() {
        for (int shard = 0; shard < restorers.length; shard++) {
            CartRestorer restorer = restorers[shard];
            if (restorer != null) {
                restorer.freeSlots.moveSlots(store.freeSlots);
                restorers[shard] = null;
            }
        }
    }
}
