package io.seatlog.catalog.state;

/** A reusable cursor over the {@link HoldTable} entries of one held cart in one event. It joins consecutive items whose seats are adjacent. */
final class HoldRuns {
    private int nextIndex;
    private int runIndex;
    private long run;

    void startCart() {
        nextIndex = 0;
        runIndex = -1;
    }

    /** Returns false after the last run. */
    boolean findNextRun(Event event, Cart cart) {
        while (nextIndex < cart.itemCount && PackedItem.getEventSlot(cart.items[nextIndex]) != event.getSlot()) {
            nextIndex++;
        }
        if (nextIndex == cart.itemCount) {
            return false;
        }
        runIndex++;
        run = cart.items[nextIndex++];
        for (; nextIndex < cart.itemCount && continuesRun(event, cart.items[nextIndex]); nextIndex++) {
            run = PackedItem.selectSeats(run, 0, PackedItem.getCount(run) + PackedItem.getCount(cart.items[nextIndex]));
        }
        return true;
    }

    private boolean continuesRun(Event event, long item) {
        if (PackedItem.getEventSlot(item) != event.getSlot() || PackedItem.getPool(item) != PackedItem.getPool(run)) {
            return false;
        }
        EventLayout layout = event.getSeats().layout;
        int section = layout.findSection(PackedItem.getOffset(run));
        int nextOffset = PackedItem.getOffset(run) + (layout.isGeneral(section) ? 0 : PackedItem.getCount(run));
        return PackedItem.getOffset(item) == nextOffset && nextOffset < layout.getStart(section + 1);
    }

    long createKey(Cart cart) {
        return HoldTable.createKey(cart.cartId, run, runIndex);
    }

    long createValue(long deadlineMs) {
        return HoldTable.createValue(deadlineMs, run, runIndex);
    }
}
