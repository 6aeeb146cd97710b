package io.seatlog.seats;

import io.seatlog.command.ByteReader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.List;

/**
 * Reads the snapshots of the releases up to 0.4.0: a header (version byte, seat count as a varint, bit set of the written
 * pages), and then those pages, with two little-endian longs per seat.
 */
final class PageSnapshots {
    private static final int FORMAT_VERSION = 1;
    private static final int SEATS_PER_PAGE = 512;
    private static final int SEAT_BYTES = 2 * Long.BYTES;

    private PageSnapshots() {}

    static void restorePages(List<byte[]> parts, SeatPages pages, int seatCount) {
        ByteReader header = ByteReader.wrap(parts.getFirst());
        header.expectVarint("seat snapshot format version", FORMAT_VERSION);
        header.expectVarint("seat snapshot seatCount", seatCount);
        int[] pageIndexes =
                BitSet.valueOf(header.readBytes(header.getRemaining())).stream().toArray();
        checkField("page count", parts.size() - 1, pageIndexes.length);
        // The parts may be read from disk, and this pass keeps the state if one is malformed.
        for (int index = 0; index < pageIndexes.length; index++) {
            long firstSeat = (long) pageIndexes[index] * SEATS_PER_PAGE;
            if (firstSeat >= seatCount) {
                checkField("part count", parts.size(), 1 + index);
            }
            checkField(
                    "page length",
                    parts.get(1 + index).length,
                    Math.min(SEATS_PER_PAGE, seatCount - firstSeat) * SEAT_BYTES);
        }
        pages.startRestore();
        for (int index = 0; index < pageIndexes.length; index++) {
            ByteBuffer records = ByteBuffer.wrap(parts.get(1 + index)).order(ByteOrder.LITTLE_ENDIAN);
            for (int seat = pageIndexes[index] * SEATS_PER_PAGE; records.hasRemaining(); seat++) {
                pages.restoreSeat(seat, records.getLong(), records.getLong());
            }
        }
        pages.finishRestore();
    }

    private static void checkField(String fieldName, long actual, long expected) {
        if (actual != expected) {
            throw new IllegalArgumentException(
                    "seat snapshot has " + fieldName + " " + actual + "; expected " + expected);
        }
    }
}
