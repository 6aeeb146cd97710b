package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogView.CartSummary;
import io.seatlog.catalog.CatalogView.EventSummary;
import io.seatlog.catalog.CatalogView.SectionMap;
import io.seatlog.catalog.CatalogView.SectionSummary;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.state.Event.Field;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Builds the answers of stale reads. It changes nothing, so it subtracts the holds that no command has reclaimed yet. */
final class CatalogReader {
    private static final long EVEN_BITS = 0x5555555555555555L;

    private final CatalogTables tables;
    private final Occupancy occupancy;
    private final Cart cart = new Cart();

    /** The items of an event whose deadline has passed, and the next time at which the event changes by itself. */
    private static final class Expiries {
        final Set<Integer> cartSlots = new HashSet<>();
        final List<Long> items = new ArrayList<>();
        long validUntilMs = Long.MAX_VALUE;
    }

    CatalogReader(CatalogTables tables, Occupancy occupancy) {
        this.tables = tables;
        this.occupancy = occupancy;
    }

    EventSummary summarizeEvent(Event event, long nowMs) {
        long timeMs = Math.max(nowMs, event.getTimeMs());
        Expiries expiries = findExpiries(event, timeMs);
        int groupSlot = event.getGroupSlot();
        return new EventSummary(
                event.getId(),
                event.getState(timeMs),
                event.getField(Field.VERSION),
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
        if (event.holds != null) {
            collectExpiries(event, event.holds, 0, timeMs, expiries);
        }
        return expiries;
    }

    private void collectExpiries(Event event, HoldQueue holds, int index, long timeMs, Expiries expiries) {
        long deadlineMs = holds.getDeadline(index);
        if (index >= holds.getSize() || deadlineMs > timeMs) {
            expiries.validUntilMs = Math.min(expiries.validUntilMs, deadlineMs);
            return;
        }
        if (occupancy.loadHold(event, deadlineMs, holds.getCartSlot(index), cart)
                && expiries.cartSlots.add(cart.slot)) {
            for (int itemIndex = 0; itemIndex < cart.itemCount; itemIndex++) {
                if (PackedItem.getEventSlot(cart.items[itemIndex]) == event.getSlot()) {
                    expiries.items.add(cart.items[itemIndex]);
                }
            }
        }
        collectExpiries(event, holds, 2 * index + 1, timeMs, expiries);
        collectExpiries(event, holds, 2 * index + 2, timeMs, expiries);
    }

    private static List<SectionSummary> summarizeSections(EventSeats seats, Expiries expiries) {
        return summarizeSections(seats, expiries, 0, seats.layout.getSectionCount());
    }

    private static List<SectionSummary> summarizeSections(EventSeats seats, Expiries expiries, int start, int end) {
        EventLayout layout = seats.layout;
        int[] expiredCounts = new int[layout.getSectionCount()];
        int[] expiredBlockedCounts = new int[layout.getSectionCount()];
        for (long item : expiries.items) {
            int offset = PackedItem.getOffset(item);
            int count = PackedItem.getCount(item);
            int section = layout.findSection(offset);
            expiredCounts[section] += count;
            expiredBlockedCounts[section] += layout.isGeneral(section)
                    ? (PackedItem.getPool(item) == 0 ? 0 : count)
                    : seats.countBlockedSeats(offset, count, true);
        }
        List<SectionSummary> summaries = new ArrayList<>();
        for (int section = start; section < end; section++) {
            int heldCount = seats.getHeldCount(section) - expiredCounts[section];
            int soldCount = seats.getSoldCount(section);
            int blockedCount = seats.countFreeInChannels(section) + expiredBlockedCounts[section];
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
        var expiredSeats = new SeatBitmap(seats.layout.getCapacity());
        for (long item : expiries.items) {
            if (seats.layout.findSection(PackedItem.getOffset(item)) == section) {
                expiredSeats.changeRange(PackedItem.getOffset(item), PackedItem.getCount(item), true);
            }
        }
        // Two words of states per word of seats, from the start of the first word.
        long[] words = new long[2 * (((start + capacity - 1) >>> 6) - firstWord + 1) + 1];
        for (int index = 0; index + 1 < words.length; index += 2) {
            int wordIndex = firstWord + index / 2;
            long mask = SeatBitmap.computeMask(wordIndex, start, start + capacity);
            long taken = seats.getTakenWord(wordIndex) & ~expiredSeats.getWord(wordIndex);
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

    List<CartSummary> listCarts(long owner, long afterCartId, int limit, long nowMs) {
        var summaries = new TreeMap<Long, CartSummary>();
        CartStore store = tables.carts.store;
        for (boolean isHeld : new boolean[] {true, false}) {
            for (int slot = store.getFirstByOwner(owner, isHeld); slot != 0; slot = store.getNextByOwner(slot)) {
                store.loadCart(slot, cart);
                boolean isInPage = summaries.size() < limit || (limit > 0 && cart.cartId < summaries.lastKey());
                if (cart.owner == owner && cart.cartId > afterCartId && isInPage && !hasExpired(nowMs)) {
                    addSummary(summaries, limit);
                }
            }
        }
        return List.copyOf(summaries.values());
    }

    private boolean hasExpired(long nowMs) {
        return cart.getState(nowMs) == CartState.EXPIRED || cart.isCredited || cart.hasReclaimedItem();
    }

    private void addSummary(NavigableMap<Long, CartSummary> summaries, int limit) {
        List<Item> items = CartItems.listItems(tables.events, cart, 0, true);
        if (!items.isEmpty()) {
            List<Long> scannedEvents = CartItems.listScannedEvents(tables.events, cart);
            summaries.put(
                    cart.cartId,
                    new CartSummary(cart.cartId, cart.state, cart.version, cart.deadlineMs, items, scannedEvents));
        }
        if (summaries.size() > limit) {
            summaries.pollLastEntry();
        }
    }
}
