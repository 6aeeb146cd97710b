package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogView.SectionSummary;
import java.util.ArrayList;
import java.util.List;

/** A read's copy of the counts of consecutive sections, from which it subtracts expired holds. */
final class SectionCounts {
    private static final int[][] NO_POOLS = {};

    private final EventSeats seats;
    private final int firstSection;
    private final int startOffset;
    private final int endOffset;
    private final int[] heldCounts;
    private final int[] soldCounts;
    private final int[] blockedCounts;

    /** The subtracted general admission, by channel and section. */
    private int[][] expiredCounts = NO_POOLS;

    SectionCounts(EventSeats seats, int firstSection, int endSection) {
        this.seats = seats;
        this.firstSection = firstSection;
        startOffset = seats.layout.getStart(firstSection);
        endOffset = seats.layout.getStart(endSection);
        heldCounts = new int[endSection - firstSection];
        soldCounts = new int[heldCounts.length];
        blockedCounts = new int[heldCounts.length];
        for (int index = 0; index < heldCounts.length; index++) {
            heldCounts[index] = seats.getHeldCount(firstSection + index);
            soldCounts[index] = seats.getSoldCount(firstSection + index);
            blockedCounts[index] = seats.countFreeInChannels(firstSection + index);
        }
    }

    /** Returns whether {@code run}, a {@link PackedItem}, is in these sections. */
    boolean subtractRun(long run) {
        int offset = PackedItem.getOffset(run);
        if (offset < startOffset || offset >= endOffset) {
            return false;
        }
        int count = PackedItem.getCount(run);
        int section = seats.layout.findSection(offset);
        int index = section - firstSection;
        heldCounts[index] -= count;
        if (seats.getChannels().isEmpty()) {
            return true;
        }
        if (!seats.layout.isGeneral(section)) {
            blockedCounts[index] += seats.countBlockedSeats(offset, count, true);
        } else if (PackedItem.getPool(run) != 0) {
            if (expiredCounts == NO_POOLS) {
                expiredCounts = new int[seats.getChannels().size()][heldCounts.length];
            }
            Channel channel = seats.getChannels().get(PackedItem.getPool(run) - 1);
            int[] poolCounts = expiredCounts[PackedItem.getPool(run) - 1];
            blockedCounts[index] -= channel.countFreeGeneral(section, poolCounts[index]);
            poolCounts[index] += count;
            blockedCounts[index] += channel.countFreeGeneral(section, poolCounts[index]);
        }
        return true;
    }

    /** Uses only the copies and the layout, which never changes. */
    List<SectionSummary> listSummaries() {
        List<SectionSummary> summaries = new ArrayList<>(heldCounts.length);
        for (int index = 0; index < heldCounts.length; index++) {
            int section = firstSection + index;
            int freeCount =
                    seats.layout.getCapacity(section) - heldCounts[index] - soldCounts[index] - blockedCounts[index];
            summaries.add(new SectionSummary(
                    seats.layout.getDefinition(section),
                    freeCount,
                    heldCounts[index],
                    soldCounts[index],
                    blockedCounts[index]));
        }
        return summaries;
    }
}
