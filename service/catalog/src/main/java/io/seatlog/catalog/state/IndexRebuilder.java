package io.seatlog.catalog.state;

import static io.seatlog.catalog.state.Prefetching.WINDOW_SIZE;

import io.seatlog.catalog.CartState;
import io.seatlog.command.CorruptedStateException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Derives the taken seats and the owners' indexes from the restored carts. In each round, threads first scan a part of the cells with a
 * {@link CartPartitioner}, and then apply one partition each, which needs no lock. See journal/restart-at-the-peak.md.
 */
final class IndexRebuilder {
    private static final int MAX_PARTITIONER_COUNT = 16;
    private static final int MIN_SLOTS_PER_PARTITIONER = 50_000;
    private static final int PARTITIONS_PER_PARTITIONER = 32;

    /** The partitions then take about 3 bytes per cart. More rounds would load each event more often. */
    private static final int ROUND_COUNT = 8;

    /** The items of so many partitioners load most of a partition's events into the cache. */
    private static final int PREFETCHED_PARTITIONER_COUNT = 2;

    private final EventTable events;
    private final CartStore store;
    private final CartCells cells;
    private final Prefetching prefetching = new Prefetching();
    private final EventPrefetcher eventPrefetcher;
    private final int[] slots = new int[WINDOW_SIZE];
    private final int[] roots = new int[WINDOW_SIZE];
    private long checkSum;

    private IndexRebuilder(CatalogTables tables) {
        events = tables.events;
        store = tables.carts.store;
        cells = store.cells;
        eventPrefetcher = new EventPrefetcher(events);
    }

    static void rebuildIndexes(CatalogTables tables, Lane lane) {
        CartStore store = tables.carts.store;
        long slotCount = store.getLastSlot();
        int partitionerCount =
                Integer.highestOneBit(Math.clamp(slotCount / MIN_SLOTS_PER_PARTITIONER, 1, MAX_PARTITIONER_COUNT));
        int partitionCount = partitionerCount == 1 ? 1 : partitionerCount * PARTITIONS_PER_PARTITIONER;
        List<CartPartitioner> partitioners = Stream.generate(() -> new CartPartitioner(store, partitionCount))
                .limit(partitionerCount)
                .toList();
        int rangeCount = ROUND_COUNT * partitionerCount;
        long checkSum = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            int firstRange = round * partitionerCount;
            IntStream.range(firstRange, firstRange + partitionerCount)
                    .parallel()
                    .forEach(range -> partitioners
                            .get(range - firstRange)
                            .scanSlots((int) (1 + slotCount * range / rangeCount), (int)
                                    (1 + slotCount * (range + 1) / rangeCount)));
            checkSum += IntStream.range(0, partitionCount)
                    .parallel()
                    .mapToLong(partition -> new IndexRebuilder(tables).applyPartition(partitioners, partition))
                    .sum();
        }
        for (CartPartitioner partitioner : partitioners) {
            checkSum += new IndexRebuilder(tables).restoreUnsoldCarts(lane, partitioner.unsoldSlots);
            checkSum -= partitioner.checkSum;
        }
        if (checkSum != 0) {
            throw new CorruptedStateException("the partitions of the restored carts");
        }
    }

    static void finishCounts(LimitCounts counts) {
        IntStream.range(0, counts.getSegmentCount()).parallel().forEach(counts::finishRestore);
    }

    /** Empties the partition, and returns the sum of its values. */
    private long applyPartition(List<CartPartitioner> partitioners, int partition) {
        for (int index = 0; index < partitioners.size(); index++) {
            takeSeats(partitioners.get(index).soldItems[partition], index < PREFETCHED_PARTITIONER_COUNT);
        }
        partitioners.forEach(partitioner -> indexOwners(store.soldByOwner, partitioner.soldOwners[partition]));
        partitioners.forEach(partitioner -> indexOwners(store.heldByOwner, partitioner.heldOwners[partition]));
        return checkSum;
    }

    private void takeSeats(LongList soldItems, boolean needsPrefetch) {
        long[] items = soldItems.getArray();
        for (int start = 0; start < soldItems.getSize(); start += WINDOW_SIZE) {
            int end = Math.min(soldItems.getSize(), start + WINDOW_SIZE);
            for (int index = start; needsPrefetch && index < end; index++) {
                prefetchItem(items[index]);
            }
            prefetching.consumeSum(eventPrefetcher.loadEvents());
            for (int index = start; index < end; index++) {
                takeSoldItem(items[index]);
            }
        }
        soldItems.clearValues();
    }

    private void prefetchItem(long item) {
        eventPrefetcher.addItem(
                PackedItem.getEventSlot(item), CartRequest.NO_SECTION, PackedItem.getOffset(item), true, 0);
    }

    private void takeSoldItem(long item) {
        checkSum += item;
        Event event = events.getItemEvent(item);
        if (event.isArchived()) {
            return;
        }
        if (PackedItem.hasFlag(item, CartPartitioner.TAKES_SEATS)) {
            event.restoreItem(item, true);
        }
        event.addCartCounts(PackedItem.hasFlag(item, CartPartitioner.COUNTS_CART) ? 1 : 0, 0);
    }

    /** Only a cart that is not the first of its bucket needs its cell. */
    private void indexOwners(OwnerIndex owners, LongList ownerEntries) {
        long[] entries = ownerEntries.getArray();
        for (int start = 0; start < ownerEntries.getSize(); start += WINDOW_SIZE) {
            int end = Math.min(ownerEntries.getSize(), start + WINDOW_SIZE);
            long sum = 0;
            for (int index = start; index < end; index++) {
                sum += owners.loadBucket(CartIndex.getHash(entries[index]));
            }
            int count = 0;
            for (int index = start; index < end; index++) {
                long entry = entries[index];
                checkSum += entry;
                slots[count] = CartIndex.getSlot(entry);
                roots[count] = owners.setRootIfAbsent(CartIndex.getHash(entry), slots[count]);
                count += Math.min(1, roots[count]);
            }
            sum += cells.loadCells(slots, count) + cells.loadCells(roots, count);
            for (int index = 0; index < count; index++) {
                sum += owners.loadChildren(roots[index]);
            }
            prefetching.consumeSum(sum);
            for (int index = 0; index < count; index++) {
                cells.verifyState(slots[index]);
                owners.addCart(cells.peekOwner(slots[index]), cells.peekCartId(slots[index]), slots[index]);
            }
        }
        ownerEntries.clearValues();
    }

    /** Needs the complete index of the held carts. Returns the sum of the slots. */
    private long restoreUnsoldCarts(Lane lane, LongList unsoldSlots) {
        var cart = new Cart();
        for (int start = 0; start < unsoldSlots.getSize(); start += WINDOW_SIZE) {
            int count = Math.min(WINDOW_SIZE, unsoldSlots.getSize() - start);
            for (int index = 0; index < count; index++) {
                slots[index] = (int) unsoldSlots.getArray()[start + index];
            }
            prefetching.consumeSum(cells.loadCells(slots, count));
            for (int index = 0; index < count; index++) {
                checkSum += slots[index];
                cells.loadCart(slots[index], cart);
                if (cart.state == CartState.HELD) {
                    lane.occupancy.restoreHold(cart);
                    lane.limits.restoreHold(cart);
                }
                if (cart.state == CartState.RELEASED || CartItems.hasExpiredItem(events, cart)) {
                    lane.writer.removalQueue.addCart(cart);
                }
            }
        }
        return checkSum;
    }
}
