package io.seatlog.model;

import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.SectionKind;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The free seats of a section, by channel; the empty name is general sale. */
final class ModelSection {
    private static final class Channel {
        long[] freeSeats = {};
        int freeQuantity;

        /** The blocked general admission, and how much the channel has taken beyond that. */
        int quota;

        int unblockedQuantity;
    }

    final int capacity;
    final boolean isGeneral;
    private final int rowLength;

    /** Null if all rows have {@link #rowLength}. */
    private final int @Nullable [] rowEnds;

    // Of general sale. No seat below lowestFreeSeat is free.
    private final long[] freeSeats;
    private int freeQuantity;
    private int lowestFreeSeat;

    private boolean wasBlocked;
    private final Map<String, Channel> channels = new HashMap<>();
    private final Map<Integer, String> channelsBySeat = new HashMap<>();

    ModelSection(Section layout) {
        capacity = layout.capacity();
        isGeneral = layout.kind() == SectionKind.GENERAL;
        rowLength = layout.rowLength();
        freeQuantity = isGeneral ? capacity : 0;
        freeSeats = SeatBits.createEmpty(capacity - freeQuantity);
        SeatBits.setRange(freeSeats, 0, capacity - freeQuantity, true);
        rowEnds = layout.rowLengths().isEmpty()
                ? null
                : layout.rowLengths().stream().mapToInt(length -> length).toArray();
        if (rowEnds != null) {
            Arrays.parallelPrefix(rowEnds, Integer::sum);
        }
    }

    private Channel getChannelState(String name) {
        return channels.computeIfAbsent(name, _ -> {
            var channel = new Channel();
            channel.freeSeats = new long[freeSeats.length];
            return channel;
        });
    }

    private long[] getFreeSeats(String channel) {
        return channel.isEmpty() ? freeSeats : getChannelState(channel).freeSeats;
    }

    String getChannel(int seat) {
        return channelsBySeat.getOrDefault(seat, "");
    }

    int countFreeSeats() {
        return Stream.concat(Stream.of(""), channels.keySet().stream())
                .mapToInt(channel -> getFreeQuantity(channel)
                        + Arrays.stream(getFreeSeats(channel))
                                .mapToInt(Long::bitCount)
                                .sum())
                .sum();
    }

    int getFreeQuantity(String channel) {
        return channel.isEmpty() ? freeQuantity : getChannelState(channel).freeQuantity;
    }

    int getQuota(String channel) {
        return getChannelState(channel).quota;
    }

    boolean isFree(int firstSeat, int count, String channel) {
        return isGeneral
                ? getFreeQuantity(channel) >= count
                : SeatBits.findNext(getFreeSeats(channel), firstSeat, false) >= firstSeat + count;
    }

    /** Returns the first seat of the lowest free run within a row, or -1. */
    int findBestSeat(int count, String channel) {
        long[] free = getFreeSeats(channel);
        int seat = SeatBits.findNext(free, channel.isEmpty() ? lowestFreeSeat : 0, true);
        if (channel.isEmpty()) {
            lowestFreeSeat = seat < 0 ? capacity : seat;
        }
        while (seat >= 0 && count > 1) {
            int end = Math.min(SeatBits.findNext(free, seat, false), findRowEnd(seat));
            if (end - seat >= count) {
                return seat;
            }
            seat = SeatBits.findNext(free, end, true);
        }
        return seat;
    }

    private int findRowEnd(int seat) {
        if (rowEnds == null) {
            return seat - seat % rowLength + rowLength;
        }
        int index = Arrays.binarySearch(rowEnds, seat + 1);
        return rowEnds[index < 0 ? ~index : index];
    }

    /** @param channel matters only for general admission: a seat returns to the channel that has it now */
    void setFree(int firstSeat, int count, String channel, boolean isFree) {
        if (isGeneral) {
            setQuantityFree(count, channel, isFree);
        } else if (!wasBlocked) {
            setSeatsFree(firstSeat, count, "", isFree);
        } else {
            for (int seat = firstSeat; seat < firstSeat + count; seat++) {
                setSeatsFree(seat, 1, getChannel(seat), isFree);
            }
        }
    }

    private void setSeatsFree(int firstSeat, int count, String channel, boolean isFree) {
        SeatBits.setRange(getFreeSeats(channel), firstSeat, count, isFree);
        if (isFree) {
            lowestFreeSeat = Math.min(lowestFreeSeat, firstSeat);
        }
    }

    private void setQuantityFree(int count, String name, boolean isFree) {
        int sign = isFree ? 1 : -1;
        if (name.isEmpty()) {
            freeQuantity += sign * count;
            return;
        }
        // What was unblocked while it was taken returns to general sale, and an exchange that keeps it takes it from
        // there.
        Channel channel = getChannelState(name);
        int publicCount =
                isFree ? Math.min(count, channel.unblockedQuantity) : Math.max(0, count - channel.freeQuantity);
        channel.unblockedQuantity -= sign * publicCount;
        freeQuantity += sign * publicCount;
        channel.freeQuantity += sign * (count - publicCount);
    }

    /** Either {@code source} or {@code target} is general sale. */
    void moveToChannel(Item item, String source, String target) {
        wasBlocked = true;
        if (!isGeneral) {
            for (int seat = item.firstSeat(); seat < item.firstSeat() + item.count(); seat++) {
                setSeatsFree(seat, 1, target, SeatBits.isSet(getFreeSeats(source), seat));
                setSeatsFree(seat, 1, source, false);
                channelsBySeat.put(seat, target);
            }
            return;
        }
        int freeCount = Math.min(item.count(), getFreeQuantity(source));
        if (source.isEmpty()) {
            Channel channel = getChannelState(target);
            freeQuantity -= freeCount;
            channel.freeQuantity += freeCount;
            channel.quota += item.count() + channel.unblockedQuantity;
            channel.unblockedQuantity = 0;
        } else {
            Channel channel = getChannelState(source);
            freeQuantity += freeCount;
            channel.freeQuantity -= freeCount;
            channel.quota -= item.count();
            channel.unblockedQuantity += item.count() - freeCount;
        }
    }
}
