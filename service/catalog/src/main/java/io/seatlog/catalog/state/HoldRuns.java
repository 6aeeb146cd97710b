package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogLimits;
import java.util.Arrays;

/**
 * A reusable cursor over the runs of one cart, which for a held cart are its {@link HoldTable} entries. It joins consecutive items whose seats are
 * adjacent.
 */
final class HoldRuns {
    private static final int FILTER_WORDS = 32;

    private final EventTable events;

    /** One bit for the event of each earlier run, which other events share. */
    private final long[] filter = new long[FILTER_WORDS];

    // By the position among the cart's runs.
    private final int[] eventSlots = new int[CatalogLimits.MAX_CART_SEATS];
    private final int[] runIndexes = new int[CatalogLimits.MAX_CART_SEATS];

    private int runCount;
    private int nextIndex;

    /** Among the cart's runs in the same event. */
    private int runIndex;

    private long run;

    HoldRuns(EventTable events) {
        this.events = events;
    }

    void startCart(Cart cart) {
        nextIndex = 0;
        runCount = 0;
        if (cart.itemCount > 1) {
            Arrays.fill(filter, 0);
        }
    }

    /** Returns false after the last run. */
    boolean findNextRun(Cart cart) {
        if (nextIndex == cart.itemCount) {
            return false;
        }
        run = cart.items[nextIndex++];
        while (nextIndex < cart.itemCount
                && PackedItem.getEventSlot(cart.items[nextIndex] ^ run) == 0
                && continuesRun(cart.items[nextIndex])) {
            run = PackedItem.selectSeats(
                    run, 0, PackedItem.getCount(run) + PackedItem.getCount(cart.items[nextIndex++]));
        }
        int slot = PackedItem.getEventSlot(run);
        int wordIndex = (slot >>> 6) & (FILTER_WORDS - 1);
        runIndex = (filter[wordIndex] >>> slot & 1) == 0 ? 0 : countEarlierRuns(slot);
        filter[wordIndex] |= 1L << slot;
        eventSlots[runCount] = slot;
        runIndexes[runCount++] = runIndex;
        return true;
    }

    private int countEarlierRuns(int eventSlot) {
        for (int position = runCount - 1; position >= 0; position--) {
            if (eventSlots[position] == eventSlot) {
                return runIndexes[position] + 1;
            }
        }
        return 0;
    }

    private boolean continuesRun(long item) {
        EventSeats seats = events.peekItemEvent(run).seats;
        if (seats == null || PackedItem.getPool(item) != PackedItem.getPool(run)) {
            return false;
        }
        int section = seats.layout.findSection(PackedItem.getOffset(run));
        int nextOffset = PackedItem.getOffset(run) + (seats.layout.isGeneral(section) ? 0 : PackedItem.getCount(run));
        return PackedItem.getOffset(item) == nextOffset && nextOffset < seats.layout.getStart(section + 1);
    }

    /** Returns a {@link PackedItem} with the flags of the run's first item. */
    long getRun() {
        return run;
    }

    /** Returns 1 for the cart's first run in its event, and otherwise 0. */
    int countCarts() {
        return 1 - Math.min(1, runIndex);
    }

    long createKey(Cart cart) {
        return HoldTable.createKey(cart.cartId, run, runIndex);
    }

    long createValue(long deadlineMs) {
        return HoldTable.createValue(deadlineMs, run, runIndex);
    }
}
