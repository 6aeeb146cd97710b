package io.seatlog.catalog.state;

import static io.seatlog.catalog.state.Failures.blameItem;

import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Checks the new items of a hold, an exchange or an import, and takes their seats, all or none. */
final class Allocator {
    static final long UNALLOCATED = 0;

    private final CatalogTables tables;
    private final Occupancy occupancy;
    private final TicketLimits limits;

    Allocator(CatalogTables tables, Occupancy occupancy, TicketLimits limits) {
        this.tables = tables;
        this.occupancy = occupancy;
        this.limits = limits;
    }

    /** @param needsSeats whether an item in a seated section must name its seats */
    static CatalogStatus checkPosition(EventLayout layout, int section, int firstSeat, int count, boolean needsSeats) {
        if (section >= layout.getSectionCount()) {
            return CatalogStatus.SECTION_NOT_FOUND;
        }
        boolean isValid = layout.isGeneral(section)
                ? firstSeat == Item.NO_SEAT
                : firstSeat != Item.NO_SEAT ? firstSeat + count <= layout.getCapacity(section) : !needsSeats;
        return isValid ? CatalogStatus.OK : CatalogStatus.SEAT_NOT_FOUND;
    }

    /**
     * Checks everything but the availability of the seats. The caller has cleared the demand of {@link TicketLimits}, and
     * subtracted what the command frees.
     *
     * @param oldCart the cart before an exchange
     * @param keptItems by reference: what an exchange keeps and so needs no check, or {@link #UNALLOCATED}
     */
    @Nullable
    Failure checkItems(
            NamedEvents named,
            CartRequest request,
            @Nullable Cart oldCart,
            long @Nullable [] keptItems,
            boolean isImport) {
        Failure failure = checkEvents(named, request, oldCart, keptItems, isImport);
        return failure != null ? failure : checkLimits(named, request, keptItems);
    }

    /** Like {@link #checkItems}, but only adds the demand to the ticket limits. */
    @Nullable
    Failure checkEvents(
            NamedEvents named,
            CartRequest request,
            @Nullable Cart oldCart,
            long @Nullable [] keptItems,
            boolean isImport) {
        long nowMs = named.getTimeMs();
        for (int item = request.getItemStart(); item < request.getReferenceCount(); item++) {
            if (isKept(keptItems, item)) {
                continue;
            }
            Event event = named.getReferencedEvent(item);
            EventState state = event.getState(nowMs);
            if (state != EventState.OPEN && !(isImport && state == EventState.CLOSED)) {
                return new Failure(
                        CatalogStatus.NOT_ON_SALE, event.getId(), item - request.getItemStart(), 0, null, state);
            }
            int seatCount = request.getSeatCount(item);
            CatalogStatus status = checkPosition(
                    event.getSeats().layout, request.getSection(item), request.getFirstSeat(item), seatCount, isImport);
            if (status != CatalogStatus.OK) {
                return blameItem(status, request, item);
            }
            if (!occupancy.hasRoomForCart(event) && (oldCart == null || oldCart.findItem(event.getSlot()) < 0)) {
                return blameItem(CatalogStatus.TOO_MANY_CARTS, request, item);
            }
            limits.addDemand(event, seatCount);
        }
        return null;
    }

    private @Nullable Failure checkLimits(NamedEvents named, CartRequest request, long @Nullable [] keptItems) {
        int exceededGroup = limits.findExceededGroup(request.getOwner(), named.getTimeMs());
        for (int item = request.getItemStart(); exceededGroup != 0 && item < request.getReferenceCount(); item++) {
            if (!isKept(keptItems, item) && named.getReferencedEvent(item).getGroupSlot() == exceededGroup) {
                return blameItem(CatalogStatus.LIMIT_EXCEEDED, request, item);
            }
        }
        return null;
    }

    private static boolean isKept(long @Nullable [] keptItems, int reference) {
        return keptItems != null && keptItems[reference] != UNALLOCATED;
    }

    /** Takes the seats of checked items, and appends them to the cart. After a failure, both are as before. */
    @Nullable
    Failure allocateItems(
            NamedEvents named, CartRequest request, String channel, long @Nullable [] keptItems, Cart cart) {
        int firstItem = request.getItemStart();
        int itemCount = request.getReferenceCount() - firstItem;
        if (itemCount > 1 || keptItems != null) {
            return allocateSeveralItems(named, request, channel, keptItems, cart);
        }
        cart.items[cart.itemCount] = takeSeats(named, request, firstItem, channel, cart.wasSold());
        if (cart.items[cart.itemCount] == UNALLOCATED) {
            return blameItem(CatalogStatus.SEAT_UNAVAILABLE, request, firstItem);
        }
        cart.itemCount++;
        return null;
    }

    private @Nullable Failure allocateSeveralItems(
            NamedEvents named, CartRequest request, String channel, long @Nullable [] keptItems, Cart cart) {
        int shift = cart.itemCount - request.getItemStart();
        int end = shift + request.getReferenceCount();
        Arrays.fill(cart.items, cart.itemCount, end, UNALLOCATED);
        for (int item = request.getItemStart(); keptItems != null && item < keptItems.length; item++) {
            if (isKept(keptItems, item)) {
                cart.items[shift + item] = keptItems[item];
                tables.accessEvent(keptItems[item]).getSeats().takeItem(keptItems[item], cart.wasSold());
            }
        }
        // Named seats go first, so that a best available run cannot take them.
        for (int pass = 0; pass < 2; pass++) {
            for (int item = request.getItemStart(); item < request.getReferenceCount(); item++) {
                if (!isKept(keptItems, item) && (request.getFirstSeat(item) != Item.NO_SEAT) == (pass == 0)) {
                    cart.items[shift + item] = takeSeats(named, request, item, channel, cart.wasSold());
                    if (cart.items[shift + item] == UNALLOCATED) {
                        undoAllocations(cart, end);
                        return blameItem(CatalogStatus.SEAT_UNAVAILABLE, request, item);
                    }
                }
            }
        }
        cart.itemCount = end;
        return null;
    }

    private long takeSeats(NamedEvents named, CartRequest request, int item, String channel, boolean isSold) {
        Event event = named.getReferencedEvent(item);
        EventSeats seats = event.getSeats();
        int section = request.getSection(item);
        int count = request.getSeatCount(item);
        int pool = seats.findPool(channel);
        int offset = pool == EventSeats.NO_POOL
                ? -1
                : reclaimFreeOffset(event, pool, section, request.getFirstSeat(item), count);
        if (offset < 0) {
            return UNALLOCATED;
        }
        long packedItem = packNewItem(event, offset, count, pool);
        seats.changeItem(packedItem, section, isSold, true);
        return packedItem;
    }

    static long packNewItem(Event event, int offset, int count, int pool) {
        return PackedItem.packItem(event.getSlot(), offset, count, pool)
                | (event.getGroupSlot() == 0 ? 0 : PackedItem.CHARGED);
    }

    /** Like {@link #findFreeOffset}, and frees expired holds for as long as they can change its result. */
    private int reclaimFreeOffset(Event event, int pool, int section, int firstSeat, int count) {
        EventSeats seats = event.getSeats();
        boolean isNamed = firstSeat != Item.NO_SEAT;
        int start = seats.layout.getStart(section) + (isNamed ? firstSeat : 0);
        int end = isNamed ? start + count : seats.layout.getStart(section + 1);
        while (true) {
            int offset = findFreeOffset(seats, pool, section, firstSeat, count);
            // Only a search for the best run can improve on free seats.
            boolean isFinal = offset >= 0 && (isNamed || seats.layout.isGeneral(section));
            if (isFinal || !occupancy.reclaimHolds(event, section, start, offset < 0 ? end : offset + count, 1)) {
                return offset;
            }
        }
    }

    /** Returns -1 if the seats are not available. Expired holds count as taken until they are freed. */
    static int findFreeOffset(EventSeats seats, int pool, int section, int firstSeat, int count) {
        int start = seats.layout.getStart(section);
        if (firstSeat != Item.NO_SEAT) {
            return seats.isRangeFree(pool, start + firstSeat, count) ? start + firstSeat : -1;
        }
        if (seats.layout.isGeneral(section)) {
            return seats.countFreeGeneral(pool, section) >= count ? start : -1;
        }
        return seats.findBestRun(pool, section, count);
    }

    private void undoAllocations(Cart cart, int end) {
        for (int index = cart.itemCount; index < end; index++) {
            if (cart.items[index] != UNALLOCATED) {
                tables.accessEvent(cart.items[index]).getSeats().freeItem(cart.items[index], cart.wasSold());
            }
        }
    }
}
