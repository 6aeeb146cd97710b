package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogKeys;
import java.util.stream.Stream;

/**
 * Reads restored carts in the order of their slots, and sorts what follows from them into partitions. No two partitions share an event
 * or a page of an {@link OwnerIndex}, and each fits the cache.
 */
final class CartPartitioner {
    /** Replaces the flags of a sold item: it is the first of its cart in its event. */
    static final long COUNTS_CART = PackedItem.CHARGED;

    /** Likewise: it is sold, or was scanned before its refund. */
    static final long TAKES_SEATS = PackedItem.SCANNED;

    /** Neighbouring events share cache lines. */
    private static final int EVENT_GROUP_SHIFT = 4;

    final LongList[] soldItems;

    // Each value is a CartIndex entry with the owner's hash.
    final LongList[] soldOwners;
    final LongList[] heldOwners;

    /** Of all scans so far. */
    final LongList unsoldSlots = new LongList(0);

    /** The sum of all values in the partitions so far, which reveals one that has changed before its use. */
    long checkSum;

    private final CartStore store;
    private final Cart cart = new Cart();

    /** @param partitionCount a power of two */
    CartPartitioner(CartStore store, int partitionCount) {
        this.store = store;
        soldItems = createPartitions(partitionCount);
        soldOwners = createPartitions(partitionCount);
        heldOwners = createPartitions(partitionCount);
    }

    private static LongList[] createPartitions(int partitionCount) {
        return Stream.generate(() -> new LongList(0)).limit(partitionCount).toArray(LongList[]::new);
    }

    void scanSlots(int startSlot, int endSlot) {
        for (int slot = startSlot; slot < endSlot; slot++) {
            if (!store.loadCart(slot, cart)) {
                continue;
            }
            if (cart.wasSold()) {
                addSoldItems();
                addOwner(store.soldByOwner, soldOwners);
                continue;
            }
            unsoldSlots.addValue(slot);
            checkSum += slot;
            if (cart.state == CartState.HELD) {
                addOwner(store.heldByOwner, heldOwners);
            }
        }
    }

    private void addSoldItems() {
        for (int index = 0; index < cart.itemCount; index++) {
            long item = cart.items[index];
            long flags = (cart.isFirstOfEvent(index) ? COUNTS_CART : 0)
                    | (cart.state == CartState.SOLD || PackedItem.hasFlag(item, PackedItem.SCANNED) ? TAKES_SEATS : 0);
            addValue(
                    soldItems,
                    PackedItem.getEventSlot(item) >>> EVENT_GROUP_SHIFT,
                    (item & ~(COUNTS_CART | TAKES_SEATS)) | flags);
        }
    }

    private void addOwner(OwnerIndex index, LongList[] partitions) {
        int ownerHash = IdHashes.hashId(cart.owner);
        addValue(partitions, index.getPageIndex(ownerHash), CartIndex.createEntry(ownerHash, cart.slot));
    }

    private void addValue(LongList[] partitions, int key, long value) {
        partitions[CatalogKeys.hashId(key) & (partitions.length - 1)].addValue(value);
        checkSum += value;
    }
}
