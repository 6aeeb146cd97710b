package io.seatlog.catalog.state;

import static io.seatlog.catalog.state.Prefetching.WINDOW_SIZE;

import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.state.CartCells.FreeSlots;
import io.seatlog.command.ByteReader;

/** Restores the carts of one shard, while other threads restore the others. The {@link IndexRebuilder} adds them to their owners. */
final class CartRestorer {
    final FreeSlots freeSlots = new FreeSlots();

    private final CartCells cells;
    private final CartIndex cartsById;
    private final EventTable events;
    private final Prefetching prefetching = new Prefetching();
    private final Cart[] carts = new Cart[WINDOW_SIZE];
    private final long[] firstEventIds = new long[WINDOW_SIZE];
    private final Cart storedCart = new Cart();

    CartRestorer(CartStore store, EventTable events) {
        cells = store.cells;
        cartsById = store.cartsById;
        this.events = events;
    }

    void restoreBlock(ByteReader block) {
        while (block.getRemaining() > 0) {
            int count = 0;
            for (; count < WINDOW_SIZE && block.getRemaining() > 0; count++) {
                if (carts[count] == null) {
                    carts[count] = new Cart();
                }
                firstEventIds[count] = CartRecords.readRecord(block, carts[count], events);
            }
            prefetchRecords(count);
            for (int index = 0; index < count; index++) {
                applyRecord(carts[index], firstEventIds[index]);
            }
        }
    }

    private void prefetchRecords(int count) {
        long sum = 0;
        int[] hashes = new int[count];
        for (int index = 0; index < count; index++) {
            hashes[index] = CatalogKeys.hashId(carts[index].cartId);
            sum += events.loadSlot(firstEventIds[index]);
        }
        sum += cartsById.loadEntries(hashes, count);
        int[] slots = new int[count];
        for (int index = 0; index < count; index++) {
            slots[index] = CartIndex.getSlot(cartsById.findMatch(hashes[index], 0));
        }
        prefetching.consumeSum(sum + cells.loadCells(slots, count));
    }

    private void applyRecord(Cart cart, long firstEventId) {
        int hash = CatalogKeys.hashId(cart.cartId);
        cart.slot = findSlot(hash, cart);
        if (firstEventId == 0) {
            if (cart.slot != 0) {
                cartsById.removeEntry(hash, cart.slot);
                cells.freeCart(cart.slot, freeSlots);
            }
            return;
        }
        cart.items[0] |= (long) events.getOrCreateSlot(firstEventId) << PackedItem.EVENT_SHIFT;
        if (cart.slot == 0) {
            cells.insertCart(cart, freeSlots);
            cartsById.addEntry(hash, cart.slot);
        } else {
            cells.replaceCart(cart, freeSlots);
        }
    }

    private int findSlot(int hash, Cart cart) {
        for (long match = cartsById.findMatch(hash, 0); match != 0; match = cartsById.findMatch(hash, match)) {
            cells.loadCart(CartIndex.getSlot(match), storedCart);
            if (storedCart.cartId == cart.cartId && storedCart.createdAtMs == cart.createdAtMs) {
                return storedCart.slot;
            }
        }
        return 0;
    }
}
