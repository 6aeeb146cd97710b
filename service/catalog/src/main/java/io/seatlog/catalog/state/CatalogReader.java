package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogView.CartSummary;
import io.seatlog.catalog.CatalogView.EventSummary;
import io.seatlog.catalog.CatalogView.SectionMap;
import io.seatlog.catalog.CatalogView.SectionSummary;
import io.seatlog.catalog.Item;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds the answers of stale reads. It changes nothing, so it subtracts the holds that no command has reclaimed yet. */
final class CatalogReader {
    private static final long EVEN_BITS = 0x5555555555555555L;

    /** Bounds how long one step of a listing delays execution. */
    private static final int CARTS_PER_STEP = 128;

    /** Events and maps are read without a lock. */
    private static final ThreadLocal<Cart> EXPIRED_CARTS = ThreadLocal.withInitial(Cart::new);

    private final CatalogTables tables;

    private final Cart cart = new Cart();

    /** The items of an event whose deadline has passed, and the next time at which the event changes by itself. */
    private static final class Expiries {

        final List<Long> items = new ArrayList<>();
        long validUntilMs = Long.MAX_VALUE;
    }

    /** Cluster version 1 can have sold several carts under one ID. */
    private record CartKey(long cartId, long createdAtMs, int slot) {}

    CatalogReader(CatalogTables tables) {
        this.tables = tables;
    }

    EventSummary summarizeEvent(Event event, long nowMs) {
        long timeMs = Math.max(nowMs, event.getTimeMs());
        Expiries expiries = findExpiries(event, timeMs);
        int groupSlot = event.getGroupSlot();
        return new EventSummary(
                event.getId(),
                event.getState(timeMs),
                event.getVersion(),
                event.getPendingOpeningMs(timeMs),
                groupSlot == 0 ? 0 : Math.max(0, tables.groups.getId(groupSlot)),
                groupSlot == 0 ? 0 : tables.groups.getTicketLimit(groupSlot),
                expiries.validUntilMs,
                event.isArchived() ? List.of() : summarizeSections(event.getSeats(), expiries));
    }

    private Expiries findExpiries(Event event, long timeMs) {
        var expiries = new Expiries();
        if (event.getPendingOpeningMs(timeMs) > 0) {
            expiries.validUntilMs = event.getPendingOpeningMs(timeMs);
        }
        long nextExpiryMs =
                HoldTable.visitExpiredSlots(event.holds, timeMs, slot -> collectItems(event, slot, expiries));
        expiries.validUntilMs = Math.min(expiries.validUntilMs, nextExpiryMs);
        return expiries;
    }

    private void collectItems(Event event, int cartSlot, Expiries expiries) {
        Cart expired = EXPIRED_CARTS.get();
        tables.carts.store.loadCart(cartSlot, expired);
        for (int index = 0; index < expired.itemCount; index++) {
            if (PackedItem.getEventSlot(expired.items[index]) == event.getSlot()) {
                expiries.items.add(expired.items[index]);
            }
        }
    }

    private static List<SectionSummary> summarizeSections(EventSeats seats, Expiries expiries) {
        return summarizeSections(seats, expiries, 0, seats.layout.getSectionCount());
    }

    private static List<SectionSummary> summarizeSections(EventSeats seats, Expiries expiries, int start, int end) {
        EventLayout layout = seats.layout;
        int[] expiredCounts = new int[end - start];
        int[] expiredBlockedCounts = new int[end - start];
        Map<Integer, int[]> expiredCountsByPool = new HashMap<>();
        for (long item : expiries.items) {
            int offset = PackedItem.getOffset(item);
            int count = PackedItem.getCount(item);
            int section = layout.findSection(offset);
            if (section < start || section >= end) {
                continue;
            }
            expiredCounts[section - start] += count;
            if (!layout.isGeneral(section)) {
                expiredBlockedCounts[section - start] += seats.countBlockedSeats(offset, count, true);
            } else if (PackedItem.getPool(item) != 0) {
                Channel channel = seats.getChannels().get(PackedItem.getPool(item) - 1);
                int[] poolCounts =
                        expiredCountsByPool.computeIfAbsent(PackedItem.getPool(item), _ -> new int[end - start]);
                expiredBlockedCounts[section - start] -= channel.countFreeGeneral(section, poolCounts[section - start]);
                poolCounts[section - start] += count;
                expiredBlockedCounts[section - start] += channel.countFreeGeneral(section, poolCounts[section - start]);
            }
        }
        List<SectionSummary> summaries = new ArrayList<>();
        for (int section = start; section < end; section++) {
            int heldCount = seats.getHeldCount(section) - expiredCounts[section - start];
            int soldCount = seats.getSoldCount(section);
            int blockedCount = seats.countFreeInChannels(section) + expiredBlockedCounts[section - start];
            int freeCount = layout.getCapacity(section) - heldCount - soldCount - blockedCount;
            summaries.add(
                    new SectionSummary(layout.getDefinition(section), freeCount, heldCount, soldCount, blockedCount));
        }
        return summaries;
    }

    SectionMap mapSection(Event event, int section, long nowMs) {
        Expiries expiries = findExpiries(event, Math.max(nowMs, event.getTimeMs()));
        EventSeats seats = event.getSeats();
        return new SectionMap(
                summarizeSections(seats, expiries, section, section + 1).getFirst(),
                seats.layout.isGeneral(section) ? new byte[0] : packStates(seats, section, expiries),
                expiries.validUntilMs);
    }

    private static byte[] packStates(EventSeats seats, int section, Expiries expiries) {
        int start = seats.layout.getStart(section);
        int capacity = seats.layout.getCapacity(section);
        int firstWord = start >>> 6;
        long[] expiredSeats = SeatBitmap.createBitmap((start & 63) + capacity);
        for (long item : expiries.items) {
            if (seats.layout.findSection(PackedItem.getOffset(item)) == section) {
                SeatBitmap.changeRange(
                        expiredSeats, PackedItem.getOffset(item) - (start & -64), PackedItem.getCount(item), true);
            }
        }
        // Two words of states per word of seats, from the start of the first word.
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
    long collectCarts(long owner, long afterCartId, long nowMs, List<CartSummary> summaries) {
        CartStore store = tables.carts.store;
        List<CartKey> keys = new ArrayList<>();
        long lastCartId = Long.MAX_VALUE;
        for (OwnerIndex index : List.of(store.heldByOwner, store.soldByOwner)) {
            int maxCount = keys.size() + CARTS_PER_STEP;
            index.visitCarts(owner, afterCartId, slot -> {
                store.loadCart(slot, cart);
                // A step ends only between two IDs.
                return (keys.size() < maxCount || keys.getLast().cartId == cart.cartId)
                        && keys.add(new CartKey(cart.cartId, cart.createdAtMs, slot));
            });
            if (keys.size() >= maxCount) {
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
