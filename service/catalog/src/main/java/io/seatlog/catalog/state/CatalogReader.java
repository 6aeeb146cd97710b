package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogView.CartSummary;
import io.seatlog.catalog.CatalogView.EventSummary;
import io.seatlog.catalog.CatalogView.SectionMap;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.ReadBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Builds the answers of stale reads. It changes nothing, so it subtracts the holds that have not been reclaimed yet. For an event, it only
 * copies the changing state, and returns a supplier that does the rest without a lock.
 */
final class CatalogReader {
    private static final long EVEN_BITS = 0x5555555555555555L;

    /** Bounds how long one step of a listing delays execution, with any size of the carts. */
    private static final int ITEMS_PER_STEP = 128;

    private final CatalogTables tables;

    private final Cart cart = new Cart();

    /** Cluster version 1 can have sold several carts under one ID. */
    private record CartKey(long cartId, long createdAtMs, int slot) {}

    CatalogReader(CatalogTables tables) {
        this.tables = tables;
    }

    Supplier<Optional<EventSummary>> summarizeEvent(Event event, long nowMs, ReadBudget budget) {
        long timeMs = Math.max(nowMs, event.getTimeMs());
        EventState state = event.getState(timeMs);
        long version = event.getVersion();
        long opensAtMs = event.getPendingOpeningMs(timeMs);
        int groupSlot = event.getGroupSlot();
        long limitGroup = groupSlot == 0 ? 0 : Math.max(0, tables.groups.getId(groupSlot));
        int ticketLimit = groupSlot == 0 ? 0 : tables.groups.getTicketLimit(groupSlot);
        if (event.isArchived()) {
            return () -> Optional.of(new EventSummary(
                    event.getId(), state, version, opensAtMs, limitGroup, ticketLimit, Long.MAX_VALUE, List.of()));
        }
        var counts =
                new SectionCounts(event.getSeats(), 0, event.getSeats().layout.getSectionCount());
        long validUntilMs = visitExpiredRuns(event, 0, event.getPartitionCount(), timeMs, budget, counts::subtractRun);
        return () -> Optional.of(new EventSummary(
                event.getId(),
                state,
                version,
                opensAtMs,
                limitGroup,
                ticketLimit,
                validUntilMs,
                counts.listSummaries()));
    }

    /** Returns the next time at which the event's state or one of these {@link HoldPartitions} changes by itself. */
    private static long visitExpiredRuns(
            Event event, int firstPartition, int endPartition, long timeMs, ReadBudget budget, LongConsumer visitor) {
        HoldTable.EntryVisitor entryVisitor = (key, value) -> visitor.accept(HoldTable.getRun(key, value));
        long nextExpiryMs = Long.MAX_VALUE;
        for (int partition = firstPartition; partition < endPartition; partition++) {
            nextExpiryMs = Math.min(
                    nextExpiryMs,
                    HoldTable.visitExpiredEntries(event.getHolds(partition), timeMs, budget, entryVisitor));
        }
        long opensAtMs = event.getPendingOpeningMs(timeMs);
        return opensAtMs > 0 ? Math.min(opensAtMs, nextExpiryMs) : nextExpiryMs;
    }

    Supplier<Optional<SectionMap>> mapSection(Event event, int section, long nowMs, ReadBudget budget) {
        EventSeats seats = event.getSeats();
        int start = seats.layout.getStart(section);
        int seatCount = seats.layout.isGeneral(section) ? 0 : seats.layout.getCapacity(section);
        var counts = new SectionCounts(seats, section, section + 1);
        long[] expiredSeats = SeatBitmap.createBitmap((start & 63) + seatCount);
        int firstPartition = HoldPartitions.getFirstPartition(seats.layout, section, start);
        int endPartition = HoldPartitions.getEndPartition(seats.layout.getStart(section + 1));
        long timeMs = Math.max(nowMs, event.getTimeMs());
        long validUntilMs = visitExpiredRuns(event, firstPartition, endPartition, timeMs, budget, run -> {
            if (counts.subtractRun(run) && seatCount > 0) {
                SeatBitmap.changeRange(
                        expiredSeats, PackedItem.getOffset(run) - (start & -64), PackedItem.getCount(run), true);
            }
        });
        long[] words = seatCount == 0 ? SeatBitmap.EMPTY : copyStates(seats, start, seatCount, expiredSeats);
        return () -> Optional.of(
                new SectionMap(counts.listSummaries().getFirst(), packStates(words, start, seatCount), validUntilMs));
    }

    /** Returns two words of states per word of seats, from the start of the first word. */
    private static long[] copyStates(EventSeats seats, int start, int capacity, long[] expiredSeats) {
        int firstWord = start >>> 6;
        long[] words = new long[2 * (((start + capacity - 1) >>> 6) - firstWord + 1) + 1];
        for (int index = 0; index + 1 < words.length; index += 2) {
            int wordIndex = firstWord + index / 2;
            long mask = SeatBitmap.computeMask(wordIndex, start, start + capacity);
            long taken = seats.getTakenWord(wordIndex) & ~SeatBitmap.getWord(expiredSeats, index / 2);
            long sold = seats.getSoldWord(wordIndex);
            long blocked = seats.getBlockedWord(wordIndex) & ~taken;
            long lowBits = ((taken & ~sold) | blocked) & mask;
            long highBits = (sold | blocked) & mask;
            words[index] = Long.expand(lowBits, EVEN_BITS) | Long.expand(highBits, ~EVEN_BITS);
            words[index + 1] = Long.expand(lowBits >>> 32, EVEN_BITS) | Long.expand(highBits >>> 32, ~EVEN_BITS);
        }
        return words;
    }

    private static byte[] packStates(long[] words, int start, int capacity) {
        byte[] states = new byte[Math.ceilDiv(capacity, 4)];
        for (int index = 0; index < states.length; index++) {
            int bit = 2 * (start & 63) + Byte.SIZE * index;
            states[index] = (byte) ((words[bit >>> 6] >>> bit) | ((words[(bit >>> 6) + 1] << 1) << ~bit));
        }
        return states;
    }

    /**
     * Appends an owner's next carts above {@code afterCartId} to {@code summaries}, by ID and then by creation time. Returns the ID through which
     * none is missing, which is {@link Long#MAX_VALUE} after the last cart.
     */
    long collectCarts(long owner, long afterCartId, long nowMs, ReadBudget budget, List<CartSummary> summaries) {
        CartStore store = tables.carts.store;
        List<CartKey> keys = new ArrayList<>();
        long lastCartId = Long.MAX_VALUE;
        for (OwnerIndex index : List.of(store.heldByOwner, store.soldByOwner)) {
            int[] itemCount = {0};
            index.visitCarts(owner, afterCartId, slot -> {
                store.loadCart(slot, cart);
                // A step ends only between two IDs.
                if (itemCount[0] >= ITEMS_PER_STEP && keys.getLast().cartId != cart.cartId) {
                    return false;
                }
                itemCount[0] += cart.itemCount;
                return keys.add(new CartKey(cart.cartId, cart.createdAtMs, slot));
            });
            budget.chargeWork(itemCount[0]);
            if (itemCount[0] >= ITEMS_PER_STEP) {
                lastCartId = Math.min(lastCartId, keys.getLast().cartId);
            }
        }
        keys.sort(Comparator.comparingLong(CartKey::cartId).thenComparingLong(CartKey::createdAtMs));
        for (CartKey key : keys) {
            if (key.cartId <= lastCartId && store.loadCart(key.slot, cart) && !hasExpired(nowMs)) {
                addSummary(summaries);
            }
        }
        return lastCartId;
    }

    private boolean hasExpired(long nowMs) {
        return cart.getState(nowMs) == CartState.EXPIRED
                || cart.isCredited
                || CartItems.hasExpiredItem(tables.events, cart);
    }

    private void addSummary(List<CartSummary> summaries) {
        List<Item> items = CartItems.listItems(tables.events, cart, 0, true);
        if (!items.isEmpty()) {
            List<Long> scannedEvents = CartItems.listScannedEvents(tables.events, cart);
            summaries.add(new CartSummary(
                    cart.cartId,
                    cart.state,
                    cart.version,
                    cart.deadlineMs,
                    items,
                    scannedEvents,
                    CartItems.listEvents(tables.events, cart)));
        }
    }
}
