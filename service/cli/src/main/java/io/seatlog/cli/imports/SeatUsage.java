package io.seatlog.cli.imports;

import io.seatlog.catalog.Item;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The seats and the general admission of one event that the carts so far take. */
final class SeatUsage {
    private @Nullable BitSet[] seatsBySection = new BitSet[0];
    private long[] generalCounts = new long[0];

    /** Returns false if an earlier item has one of its seats. */
    boolean addItem(Item item) {
        int section = item.section();
        if (section >= generalCounts.length) {
            generalCounts = Arrays.copyOf(generalCounts, section + 1);
            seatsBySection = Arrays.copyOf(seatsBySection, section + 1);
        }
        if (!item.hasSeats()) {
            generalCounts[section] += item.count();
            return true;
        }
        BitSet seats = seatsBySection[section];
        if (seats == null) {
            seats = new BitSet();
            seatsBySection[section] = seats;
        }
        int endSeat = item.firstSeat() + item.count();
        boolean isFree = seats.get(item.firstSeat(), endSeat).isEmpty();
        seats.set(item.firstSeat(), endSeat);
        return isFree;
    }

    long getGeneralCount(int section) {
        return section < generalCounts.length ? generalCounts[section] : 0;
    }
}
