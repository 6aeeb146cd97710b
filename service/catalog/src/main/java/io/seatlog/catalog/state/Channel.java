package io.seatlog.catalog.state;

import io.seatlog.command.CheckValues;
import java.nio.charset.StandardCharsets;

/** The seats of one event that are blocked for one channel, whether they are free or not. */
final class Channel {
    private static final int OBJECT_BYTES = 200;

    /** See {@link SeatBitmap}. */
    final long[] blockedSeats;

    /** The blocked general admission of each section, with parity bits. */
    final long[] quotas;

    /** How much of each section is held or sold through this channel. It follows from the carts, and exceeds a quota that was lowered. */
    final long[] takenCounts;

    private final byte[] checkedName;

    Channel(String name, EventLayout layout) {
        checkedName = CheckValues.appendCheck(name.getBytes(StandardCharsets.US_ASCII));
        blockedSeats = SeatBitmap.createBitmap(layout.getCapacity());
        quotas = new long[layout.getSectionCount()];
        takenCounts = new long[layout.getSectionCount()];
    }

    String getName() {
        return new String(CheckValues.removeCheck(checkedName, "a channel's name"), StandardCharsets.US_ASCII);
    }

    int countFreeGeneral(int section) {
        return countFreeGeneral(section, 0);
    }

    /** Returns the free quantity once {@code freedCount} more has been freed. What exceeds the quota returns to general sale. */
    int countFreeGeneral(int section, int freedCount) {
        return Math.max(0, getQuota(section) - getTakenCount(section) + freedCount);
    }

    int getQuota(int section) {
        return (int) Parity.getLong(quotas, section);
    }

    private int getTakenCount(int section) {
        return (int) Parity.getLong(takenCounts, section);
    }

    /** A block frees {@code count} more for this channel, so its quota covers all that is taken again. */
    void changeQuota(int section, int count, boolean isBlock) {
        Parity.addLong(
                quotas, section, isBlock ? count + Math.max(0, getTakenCount(section) - getQuota(section)) : -count);
    }

    static long countBytes(EventLayout layout) {
        return OBJECT_BYTES + SeatBitmap.countBytes(layout.getCapacity()) + 2L * Long.BYTES * layout.getSectionCount();
    }
}
