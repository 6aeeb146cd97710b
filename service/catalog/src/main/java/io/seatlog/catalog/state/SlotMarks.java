package io.seatlog.catalog.state;

import io.seatlog.command.ChangeMarks;
import java.util.Arrays;

/** {@link ChangeMarks} for a growing number of slots. */
final class SlotMarks {
    private static final int GROUP_SHIFT = 16;

    private ChangeMarks[] groups = {};
    private final LongStack pendingSlots = new LongStack();
    private int groupIndex;
    private int pollCount;

    void markSlot(int slot) {
        while (groups.length <= slot >>> GROUP_SHIFT) {
            groups = Arrays.copyOf(groups, groups.length + 1);
            groups[groups.length - 1] = new ChangeMarks(1 << GROUP_SHIFT);
        }
        groups[slot >>> GROUP_SHIFT].markIndex(slot & ((1 << GROUP_SHIFT) - 1));
    }

    /** Empties {@code slots}, which count as marked from now on. */
    void addPendingSlots(LongStack slots) {
        slots.moveValues(pendingSlots, slots.getSize());
    }

    /** Does the work of {@link #addPendingSlots}, which another thread can do while commands execute. */
    void markPendingSlots() {
        while (!pendingSlots.isEmpty()) {
            markSlot((int) pendingSlots.popValue());
        }
    }

    /** Clears the next mark and returns its slot, or returns -1 if there is none. */
    int pollSlot() {
        markPendingSlots();
        for (int attempt = 0; groups.length > 0 && attempt <= groups.length; attempt++) {
            // The count keeps a group that is marked continuously from starving the others.
            int index = pollCount++ >>> GROUP_SHIFT == 0 ? groups[groupIndex].pollIndex() : -1;
            if (index >= 0) {
                return groupIndex << GROUP_SHIFT | index;
            }
            groupIndex = (groupIndex + 1) % groups.length;
            pollCount = 0;
        }
        return -1;
    }

    void clearMarks() {
        pendingSlots.clearValues();
        Arrays.stream(groups).forEach(ChangeMarks::clearMarks);
    }
}
