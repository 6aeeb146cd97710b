package io.seatlog.catalog.state;

import io.seatlog.command.CheckValues;
import java.nio.charset.StandardCharsets;

/** The seats of one event that are blocked for one channel, whether they are free or not. */
final class Channel {
    final SeatBitmap blockedSeats;

    /** The blocked general admission of each section, with parity bits. */
    final long[] quotas;

    private final byte[] checkedName;

    Channel(String name, EventLayout layout) {
        checkedName = CheckValues.appendCheck(name.getBytes(StandardCharsets.US_ASCII));
        blockedSeats = new SeatBitmap(layout.getCapacity());
        quotas = new long[layout.getSectionCount()];
    }

    String getName() {
        return new String(CheckValues.removeCheck(checkedName, "a channel's name"), StandardCharsets.US_ASCII);
    }
}
