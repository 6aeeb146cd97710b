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

    int prefetchSeats() {
        return layout.capacity() + freeGeneralSaleSeats.length() + rowEnds.length() + channelsBySeat.size();
    }

    String getChannel(int seat) {
        return channelsBySeat.getOrDefault(seat, "");
    }

    int countFreeSeats() {
        return freeGeneralSaleSeats.cardinality()
                + freeSeats.values().stream().mapToInt(BitSet::cardinality).sum()
                + freeQuantities.values().stream().mapToInt(count -> count).sum();
    }

    boolean isFree(Item item, String channel) {
        return isGeneral()
                ? freeQuantities.getOrDefault(channel, 0) >= item.count()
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
            freeQuantities.merge(channel, isFree ? item.count() : -item.count(), Integer::sum);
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
            setFree(item, source, false);
            setFree(item, target, true);
            return;
        }
        for (int seat = item.firstSeat(); seat < item.firstSeat() + item.count(); seat++) {
            getFreeSeats(target).set(seat, getFreeSeats(source).get(seat));
            getFreeSeats(source).clear(seat);
            channelsBySeat.put(seat, target);
        }
    }
}
