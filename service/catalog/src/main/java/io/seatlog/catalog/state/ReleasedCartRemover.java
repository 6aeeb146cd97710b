package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.state.CartCells.FreeSlots;
import java.util.function.IntPredicate;

/** The part of the cleanup that runs beside the lanes of a window. Only the index by ID refers to a released cart, so its shard guards it. */
final class ReleasedCartRemover {
    /** Entries of a {@link RemovalQueue} that are due. */
    final LongStack dueEntries = new LongStack();

    /** The entries that need a moment without any lane. */
    final LongStack deferredEntries = new LongStack();

    private final CartTable carts;
    private final FreeSlots freedSlots = new FreeSlots();
    private final Cart cart = new Cart();
    private final Prefetching prefetching = new Prefetching();

    ReleasedCartRemover(CartTable carts) {
        this.carts = carts;
    }

    /** @param isShardUsed tells from a cart's hash whether a lane uses its shard */
    void removeCarts(int maxCount, long watermarkMs, IntPredicate isShardUsed) {
        int[] hashes = new int[Prefetching.WINDOW_SIZE];
        int[] slots = new int[Prefetching.WINDOW_SIZE];
        for (int remaining = Math.min(maxCount, dueEntries.getSize()); remaining > 0; ) {
            int count = 0;
            for (; remaining > 0 && count < slots.length; remaining--) {
                long entry = dueEntries.popValue();
                hashes[count] = CartIndex.getHash(entry);
                slots[count] = CartIndex.getSlot(entry);
                if (slots[count] == 0 || isShardUsed.test(hashes[count])) {
                    deferredEntries.pushValue(entry);
                } else {
                    count++;
                }
            }
            prefetching.consumeSum(carts.store.loadRemovals(hashes, slots, count));
            for (int index = 0; index < count; index++) {
                removeCart(hashes[index], slots[index], watermarkMs);
            }
        }
    }

    private void removeCart(int hash, int slot, long watermarkMs) {
        // A reused slot can belong to any lane.
        if (!carts.store.cartsById.containsEntry(hash, slot)) {
            return;
        }
        carts.store.loadCart(slot, cart);
        if (cart.state != CartState.RELEASED) {
            deferredEntries.pushValue(CartIndex.createEntry(hash, slot));
        } else if (cart.getUnsoldVisibleUntilMs() <= watermarkMs) {
            carts.deleteCart(cart, freedSlots);
        }
    }

    /** Must follow {@link #removeCarts}, after all lanes have ended. */
    void publishChanges() {
        freedSlots.moveSlots(carts.store.freeSlots);
    }

    /** For a restore; see {@link LaneWriter#discardChanges}. */
    void discardEntries() {
        dueEntries.clearValues();
        deferredEntries.clearValues();
        freedSlots.clearSlots();
    }
}
