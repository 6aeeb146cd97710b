package io.seatlog.catalog.state;

import io.seatlog.command.ChangeMarks;
import java.util.ArrayList;
import java.util.List;

/** {@link ChangeMarks} for a growing number of slots. */
final class SlotMarks {
    private static final int GROUP_SHIFT = 16;

    private final List<ChangeMarks> groups = new ArrayList<>();
    private int groupIndex;
    private int pollCount;

    void markSlot(int slot) {
        while (groups.size() <= slot >>> GROUP_SHIFT) {
            groups.add(new ChangeMarks(1 << GROUP_SHIFT));
        }
        groups.get(slot >>> GROUP_SHIFT).markIndex(slot & ((1 << GROUP_SHIFT) - 1));
    }

    /** Clears the next mark and returns its slot, or returns -1 if there is none. */
    int pollSlot() {
        for (int attempt = 0; !groups.isEmpty() && attempt <= groups.size(); attempt++) {
            // The count keeps a group that is marked continuously from starving the others.
            int index =
                    pollCount++ >>> GROUP_SHIFT == 0 ? groups.get(groupIndex).pollIndex() : -1;
            if (index >= 0) {
                return groupIndex << GROUP_SHIFT | index;
            }
            groupIndex = (groupIndex + 1) % groups.size();
            pollCount = 0;
        }
        return -1;
    }

    void clearMarks() {
        groups.forEach(ChangeMarks::clearMarks);
    }
}
