package io.seatlog.catalog.state;

import static io.seatlog.catalog.state.Prefetching.WINDOW_SIZE;

import io.seatlog.catalog.CatalogKeys;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.RecordTable.BlockSink;
import java.util.ArrayList;
import java.util.List;

/** Encodes carts for a checkpoint, while other threads encode others. No command executes meanwhile. */
final class CartEncoder {
    private record Block(int shard, ByteWriter records) {}

    private final CartCells cells;
    private final EventTable events;
    private final BlockWriter blocks = new BlockWriter(Segments.SHARD_COUNT);
    private final List<Block> fullBlocks = new ArrayList<>();
    private final BlockSink fullBlockSink = this::keepBlock;
    private final Prefetching prefetching = new Prefetching();
    private final Cart cart = new Cart();

    CartEncoder(CartCells cells, EventTable events) {
        this.cells = cells;
        this.events = events;
    }

    /** Encodes the carts of {@code slots} from {@code start}, until {@code end} or about {@code maxBytes}. Returns the index at which it stopped. */
    int encodeCarts(long[] slots, int start, int end, long maxBytes) {
        for (long byteCount = 0; start < end && byteCount < maxBytes; start += WINDOW_SIZE) {
            int windowEnd = Math.min(end, start + WINDOW_SIZE);
            prefetchCarts(slots, start, windowEnd);
            for (int index = start; index < windowEnd; index++) {
                if (cells.loadCart((int) slots[index], cart)) {
                    ByteWriter output =
                            blocks.startRecord(Segments.getShard(CatalogKeys.hashId(cart.cartId)), fullBlockSink);
                    byteCount -= output.getLength();
                    CartRecords.writeCart(output, cart, events);
                    byteCount += output.getLength();
                }
            }
        }
        return Math.min(start, end);
    }

    private void prefetchCarts(long[] slots, int start, int end) {
        long sum = 0;
        for (int index = start; index < end; index++) {
            sum += cells.loadCell((int) slots[index]);
        }
        for (int index = start; index < end; index++) {
            sum += events.loadEventId(PackedItem.getEventSlot(cells.loadFirstItem((int) slots[index])))
                    + cells.loadExtension((int) slots[index]);
        }
        prefetching.consumeSum(sum);
    }

    private void keepBlock(int shard, ByteWriter block) {
        var copy = new ByteWriter(block.getLength());
        copy.writeBytes(block.getArray(), 0, block.getLength());
        fullBlocks.add(new Block(shard, copy));
    }

    void flushBlocks(BlockSink sink) {
        fullBlocks.forEach(block -> sink.addBlock(block.shard, block.records));
        fullBlocks.clear();
        blocks.flushBlocks(sink);
    }
}
