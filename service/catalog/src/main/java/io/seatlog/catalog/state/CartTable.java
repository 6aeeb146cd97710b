package io.seatlog.catalog.state;

import static io.seatlog.catalog.state.Prefetching.WINDOW_SIZE;

import io.seatlog.catalog.CatalogKeys;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.RecordTable;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The carts of a {@link CartStore} as {@link CartRecords}. */
final class CartTable implements RecordTable {
    /** So many carts take about as long to encode as a thread takes to wake. */
    private static final int MIN_CARTS_PER_ENCODER = 512;

    private static final int MAX_CHANGES_PER_ENCODER = 2_048;

    final CartStore store;
    final SlotMarks marks = new SlotMarks();
    private final EventTable events;
    private int partitionCount;

    /** The ID and the creation time of each deleted cart. */
    private final LongStack tombstones = new LongStack();

    private final BlockWriter blocks = new BlockWriter(Segments.SHARD_COUNT);
    private final List<CartEncoder> encoders;
    private final LaneRunner laneRunner;
    private final Runnable onClear;

    /** Each is created by the thread that uses it, so that they share no cache line. */
    private final @Nullable CartRestorer[] restorers = new CartRestorer[Segments.SHARD_COUNT];

    /** @param onClear called when a restore starts */
    CartTable(CartStore store, EventTable events, int partitionCount, LaneRunner laneRunner, Runnable onClear) {
        this.laneRunner = laneRunner;
        encoders = Stream.generate(() -> new CartEncoder(store.cells, events))
                .limit(Lane.COUNT)
                .toList();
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
        var slots = new LongList(store.getCartCount() / partitionCount * 9 / 8);
        store.cartsById.visitPartition(partition, partitionCount, slots::addValue);
        writeCarts(slots, Long.MAX_VALUE, sink);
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
        blocks.flushBlocks(sink);
        if (!tombstones.isEmpty()) {
            return false;
        }
        int maxCount = encoders.size() * MAX_CHANGES_PER_ENCODER;
        var slots = new LongList(Math.min(maxCount, store.getLastSlot()));
        int slot = 0;
        while (slots.getSize() < maxCount && (slot = marks.pollSlot()) >= 0) {
            slots.addValue(slot);
        }
        return writeCarts(slots, 3L * BLOCK_BYTES, sink) && slot < 0;
    }

    private ByteWriter startRecord(long cartId, BlockSink sink) {
        return blocks.startRecord(Segments.getShard(CatalogKeys.hashId(cartId)), sink);
    }

    /** Returns whether all carts were written. Those beyond an encoder's {@code maxBytes} are marked instead. */
    private boolean writeCarts(LongList slots, long maxBytes, BlockSink sink) {
        int encoderCount = Math.clamp(slots.getSize() / MIN_CARTS_PER_ENCODER, 1, encoders.size());
        IntUnaryOperator getStart = index -> (int) ((long) slots.getSize() * index / encoderCount);
        int[] stops = new int[encoderCount];
        laneRunner.runLanes(
                encoderCount,
                index -> stops[index] = encoders.get(index)
                        .encodeCarts(
                                slots.getArray(),
                                getStart.applyAsInt(index),
                                getStart.applyAsInt(index + 1),
                                maxBytes));
        boolean isComplete = true;
        for (int index = 0; index < encoderCount; index++) {
            encoders.get(index).flushBlocks(sink);
            for (int position = stops[index]; position < getStart.applyAsInt(index + 1); position++) {
                marks.markSlot((int) slots.getArray()[position]);
                isComplete = false;
            }
        }
        return isComplete;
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
        restoreBlock(0, block, _ -> true);
    }

    @Override
    public void restoreBlock(int shard, ByteReader block, IntPredicate isPartitionNeeded) {
        CartRestorer restorer = restorers[shard];
        if (restorer == null) {
            restorer = new CartRestorer(store, events);
            restorers[shard] = restorer;
        }
        restorer.restoreBlock(block, partitionCount, isPartitionNeeded);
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
