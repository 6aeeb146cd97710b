package io.seatlog.model;

import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.SectionKind;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** The free seats of a section, by channel; the empty name is general sale. */
final class ModelSection {
    final Section layout;
    private final BitSet rowEnds = new BitSet();
    private final BitSet freeGeneralSaleSeats = new BitSet();
    private final Map<String, BitSet> freeSeats = new HashMap<>();
    private final Map<String, Integer> freeQuantities = new HashMap<>();

    /** The blocked general admission of each channel, and how much the channel has taken beyond that. */
    private final Map<String, Integer> quotas = new HashMap<>();

    private final Map<String, Integer> unblockedQuantities = new HashMap<>();
    private final Map<Integer, String> channelsBySeat = new HashMap<>();

    ModelSection(Section layout) {
        this.layout = layout;
        if (isGeneral()) {
            freeQuantities.put("", layout.capacity());
            return;
        }
        getFreeSeats("").set(0, layout.capacity());
        for (int row = 0, end = 0; end < layout.capacity(); row++) {
            end += layout.rowLengths().isEmpty()
                    ? layout.rowLength()
                    : layout.rowLengths().get(row);
            rowEnds.set(Math.min(end, layout.capacity()));
        }
    }

    boolean isGeneral() {
        return layout.kind() == SectionKind.GENERAL;
    }

    private BitSet getFreeSeats(String channel) {
        return channel.isEmpty() ? freeGeneralSaleSeats : freeSeats.computeIfAbsent(channel, _ -> new BitSet());
    }

    String getChannel(int seat) {
        return channelsBySeat.getOrDefault(seat, "");
    }

    int countFreeSeats() {
        return freeGeneralSaleSeats.cardinality()
                + freeSeats.values().stream().mapToInt(BitSet::cardinality).sum()
                + freeQuantities.values().stream().mapToInt(count -> count).sum();
    }

    int getFreeQuantity(String channel) {
        return freeQuantities.getOrDefault(channel, 0);
    }

    int getQuota(String channel) {
        return quotas.getOrDefault(channel, 0);
    }

    boolean isFree(Item item, String channel) {
        return isGeneral()
                ? getFreeQuantity(channel) >= item.count()
                : getFreeSeats(channel).nextClearBit(item.firstSeat()) >= item.firstSeat() + item.count();
    }

    /** Returns the first seat of the lowest free run within a row, or -1. */
    int findBestSeat(int count, String channel) {
        BitSet free = getFreeSeats(channel);
        for (int seat = free.nextSetBit(0); seat >= 0; ) {
            int end = Math.min(free.nextClearBit(seat), rowEnds.nextSetBit(seat + 1));
            if (end - seat >= count) {
                return seat;
            }
            seat = free.nextSetBit(end);
        }
        return -1;
    }

    /** @param channel matters only for general admission: a seat returns to the channel that has it now */
    void setFree(Item item, String channel, boolean isFree) {
        if (isGeneral()) {
            // What was unblocked while it was taken returns to general sale, and an exchange that keeps it takes it
            // from there.
            int publicCount = channel.isEmpty()
                    ? 0
                    : isFree
                            ? Math.min(item.count(), unblockedQuantities.getOrDefault(channel, 0))
                            : Math.max(0, item.count() - getFreeQuantity(channel));
            int sign = isFree ? 1 : -1;
            unblockedQuantities.merge(channel, -sign * publicCount, Integer::sum);
            freeQuantities.merge("", sign * publicCount, Integer::sum);
            freeQuantities.merge(channel, sign * (item.count() - publicCount), Integer::sum);
            return;
        }
        if (channelsBySeat.isEmpty()) {
            getFreeSeats("").set(item.firstSeat(), item.firstSeat() + item.count(), isFree);
            return;
        }
        for (int seat = item.firstSeat(); seat < item.firstSeat() + item.count(); seat++) {
            getFreeSeats(getChannel(seat)).set(seat, isFree);
        }
    }

    void moveToChannel(Item item, String source, String target) {
        if (isGeneral()) {
            int freeCount = Math.min(item.count(), getFreeQuantity(source));
            freeQuantities.merge(source, -freeCount, Integer::sum);
            freeQuantities.merge(target, freeCount, Integer::sum);
            if (source.isEmpty()) {
                quotas.merge(target, item.count() + unblockedQuantities.getOrDefault(target, 0), Integer::sum);
                unblockedQuantities.remove(target);
            } else {
                quotas.merge(source, -item.count(), Integer::sum);
                unblockedQuantities.merge(source, item.count() - freeCount, Integer::sum);
            }
            return;
        }
        for (int seat = item.firstSeat(); seat < item.firstSeat() + item.count(); seat++) {
            getFreeSeats(target).set(seat, getFreeSeats(source).get(seat));
            getFreeSeats(source).clear(seat);
            channelsBySeat.put(seat, target);
        }
    }
}
