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

    /** How much of each quota is held or sold. It follows from the carts. */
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
        return (int) (Parity.getLong(quotas, section) - Parity.getLong(takenCounts, section));
    }

    static long countBytes(EventLayout layout) {
        return OBJECT_BYTES + SeatBitmap.countBytes(layout.getCapacity()) + 2L * Long.BYTES * layout.getSectionCount();
    }
}
