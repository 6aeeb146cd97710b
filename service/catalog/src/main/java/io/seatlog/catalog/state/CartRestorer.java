package io.seatlog.catalog.state;

import static io.seatlog.catalog.state.Prefetching.WINDOW_SIZE;

import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.state.CartCells.FreeSlots;
import io.seatlog.command.ByteReader;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** Restores the carts of one shard, while other threads restore the others. The {@link IndexRebuilder} adds them to their owners. */
final class CartRestorer {
    private static final int FILTER_WORD_BITS = 4;

    final FreeSlots freeSlots = new FreeSlots();

    private final CartCells cells;
    private final CartIndex cartsById;
    private final EventTable events;
    private final Prefetching prefetching = new Prefetching();
    private final Cart[] carts = new Cart[WINDOW_SIZE];
    private final long[] firstEventIds = new long[WINDOW_SIZE];
    private final int[] hashes = new int[WINDOW_SIZE];
    private final int[] matchedSlots = new int[WINDOW_SIZE];

    /** A Bloom filter of the carts that this window has inserted. It saves most new carts a second lookup. */
    private final long[] insertedHashBits = new long[1 << FILTER_WORD_BITS];

    CartRestorer(CartStore store, EventTable events) {
        cells = store.cells;
        cartsById = store.cartsById;
        this.events = events;
        Arrays.setAll(carts, _ -> new Cart());
    }

    void restoreBlock(ByteReader block, int partitionCount, IntPredicate isPartitionNeeded) {
        while (block.getRemaining() > 0) {
            int count = 0;
            while (count < WINDOW_SIZE && block.getRemaining() > 0) {
                int header = block.readByte();
                long cartId = block.readVarint();
                hashes[count] = IdHashes.hashId(cartId);
                if (isPartitionNeeded.test(hashes[count] & (partitionCount - 1))) {
                    carts[count].cartId = cartId;
                    firstEventIds[count] = CartRecords.readRecord(block, header, carts[count], events);
                    count++;
                } else {
                    CartRecords.skipRecord(block, header);
                }
            }
            prefetchRecords(count);
            for (int index = 0; index < count; index++) {
                applyRecord(index);
            }
        }
    }

    private void prefetchRecords(int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += events.loadSlot(firstEventIds[index]);
        }
        sum += cartsById.loadEntries(hashes, count);
        int matchedBits = 0;
        for (int index = 0; index < count; index++) {
            matchedSlots[index] = CartIndex.getSlot(cartsById.findMatch(hashes[index], 0));
            matchedBits |= matchedSlots[index];
        }
        // An image has only new carts, and most of them get the next cell of a new page.
        if (matchedBits != 0) {
            sum += cells.loadCells(matchedSlots, count) + cells.loadFreeCells(freeSlots, count);
            for (int index = 0; index < count; index++) {
                sum += cells.loadExtension(matchedSlots[index]);
            }
        }
        prefetching.consumeSum(sum);
        Arrays.fill(insertedHashBits, 0);
    }

    private void applyRecord(int index) {
        Cart cart = carts[index];
        int hash = hashes[index];
        cart.slot = findSlot(hash, cart, matchedSlots[index]);
        if (firstEventIds[index] == 0) {
            if (cart.slot != 0) {
                cartsById.removeEntry(hash, cart.slot);
                cells.freeCart(cart.slot, freeSlots);
            }
            return;
        }
        cart.items[0] |= (long) events.getOrCreateSlot(firstEventIds[index]) << PackedItem.EVENT_SHIFT;
        if (cart.slot == 0) {
            cells.insertCart(cart, freeSlots);
            cartsById.presizeSegment(hash);
            cartsById.addEntry(hash, cart.slot);
            insertedHashBits[getFilterWord(hash)] |= getFilterBit(hash);
        } else {
            cells.replaceCart(cart, freeSlots);
        }
    }

    /** @param matchedSlot the first match of {@code hash} at the start of the window, or 0 */
    private int findSlot(int hash, Cart cart, int matchedSlot) {
        if (matchedSlot == 0
                ? (insertedHashBits[getFilterWord(hash)] & getFilterBit(hash)) == 0
                : cells.hasKey(matchedSlot, cart)) {
            return matchedSlot;
        }
        for (long match = cartsById.findMatch(hash, 0); match != 0; match = cartsById.findMatch(hash, match)) {
            if (cells.hasKey(CartIndex.getSlot(match), cart)) {
                return CartIndex.getSlot(match);
            }
        }
        return 0;
    }

    // The carts of an image share the low bits of their hashes.
    private static int getFilterWord(int hash) {
        return hash >>> (CatalogKeys.ID_HASH_BITS - FILTER_WORD_BITS);
    }

    private static long getFilterBit(int hash) {
        return 1L << (hash >>> (CatalogKeys.ID_HASH_BITS - FILTER_WORD_BITS - 6));
    }
}
