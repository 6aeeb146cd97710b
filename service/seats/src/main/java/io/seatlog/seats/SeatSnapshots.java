package io.seatlog.seats;

import static io.seatlog.seats.SeatRecords.PAGE_SHIFT;
import static io.seatlog.seats.SeatRecords.SEATS_PER_PAGE;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.CheckValues;
import io.seatlog.command.PartVerifier;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The snapshot format of the seats: a header (version byte, seat count as a varint, bit set of the written pages, check
 * value), and then those pages.
 */
final class SeatSnapshots {
    /** Two bits from {@link #UNCHECKED_VERSION}, so that no single flip disables the checks. */
    private static final int FORMAT_VERSION = 2;

    /** Has no check values, and smaller pages. */
    private static final int UNCHECKED_VERSION = 1;

    private static final int UNCHECKED_SEATS_PER_PAGE = 512;
    private static final int UNCHECKED_SEAT_BYTES = 2 * Long.BYTES;

    private SeatSnapshots() {}

    static List<byte[]> encodePages(byte[][] pages, int seatCount) {
        var writtenIndexes = new BitSet(pages.length);
        List<byte[]> parts = new ArrayList<>(1 + pages.length);
        parts.add(SeatPages.UNWRITTEN_PAGE);
        for (int pageIndex = 0; pageIndex < pages.length; pageIndex++) {
            if (pages[pageIndex] != SeatPages.UNWRITTEN_PAGE) {
                writtenIndexes.set(pageIndex);
                parts.add(pages[pageIndex]);
            }
        }
        byte[] bitmap = writtenIndexes.toByteArray();
        var header = new ByteWriter(16 + bitmap.length);
        header.writeByte(FORMAT_VERSION);
        header.writeVarint(seatCount);
        header.writeBytes(bitmap, 0, bitmap.length);
        parts.set(0, CheckValues.appendCheck(header.toByteArray()));
        return parts;
    }

    static byte[][] decodePages(List<byte[]> parts, int seatCount) {
        int[] pageIndexes = readPageIndexes(parts, seatCount);
        boolean isUnchecked = isUnchecked(parts);
        int seatsPerPage = isUnchecked ? UNCHECKED_SEATS_PER_PAGE : SEATS_PER_PAGE;
        int seatBytes = isUnchecked ? UNCHECKED_SEAT_BYTES : SeatRecords.SEAT_BYTES;
        byte[][] pages = new byte[Math.ceilDiv(seatCount, SEATS_PER_PAGE)][];
        Arrays.fill(pages, SeatPages.UNWRITTEN_PAGE);
        for (int index = 0; index < pageIndexes.length; index++) {
            byte[] part = parts.get(1 + index);
            long firstSeat = (long) pageIndexes[index] * seatsPerPage;
            if (firstSeat >= seatCount) {
                checkField("part count", parts.size(), 1 + index);
            }
            checkField("page length", part.length, Math.min(seatsPerPage, seatCount - firstSeat) * seatBytes);
            if (isUnchecked) {
                copyUncheckedPage(part, (int) firstSeat, pages, seatCount);
            } else {
                pages[pageIndexes[index]] = part;
            }
        }
        return pages;
    }

    static PartVerifier createVerifier(List<byte[]> parts, int seatCount) {
        if (isUnchecked(parts)) {
            return PartVerifier.NONE;
        }
        int[] pageIndexes = readPageIndexes(parts, seatCount);
        return partIndex -> {
            if (partIndex == 0) {
                readCheckedHeader(parts);
                return;
            }
            int pageIndex = pageIndexes[partIndex - 1];
            byte[] page = parts.get(partIndex);
            int endSeat = (pageIndex << PAGE_SHIFT) + SeatRecords.countPageSeats(pageIndex, seatCount);
            for (int seat = pageIndex << PAGE_SHIFT; seat < endSeat; seat++) {
                SeatRecords.verifyRecord(page, seat);
            }
        };
    }

    private static boolean isUnchecked(List<byte[]> parts) {
        if (parts.isEmpty()) {
            throw new IllegalArgumentException("seat snapshot has no header");
        }
        int version = ByteReader.wrap(parts.getFirst()).readByte();
        if (version != UNCHECKED_VERSION && version != FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    "seat snapshot format version is " + version + "; expected 1 to " + FORMAT_VERSION);
        }
        return version == UNCHECKED_VERSION;
    }

    private static byte[] readCheckedHeader(List<byte[]> parts) {
        return CheckValues.removeCheck(parts.getFirst(), "the header of a seat snapshot");
    }

    private static int[] readPageIndexes(List<byte[]> parts, int seatCount) {
        ByteReader header = ByteReader.wrap(isUnchecked(parts) ? parts.getFirst() : readCheckedHeader(parts));
        header.readByte();
        header.expectVarint("seat snapshot seatCount", seatCount);
        BitSet writtenIndexes = BitSet.valueOf(header.readBytes(header.getRemaining()));
        checkField("page count", parts.size() - 1, writtenIndexes.cardinality());
        return writtenIndexes.stream().toArray();
    }

    private static void copyUncheckedPage(byte[] part, int firstSeat, byte[][] pages, int seatCount) {
        int pageIndex = firstSeat >>> PAGE_SHIFT;
        if (pages[pageIndex] == SeatPages.UNWRITTEN_PAGE) {
            pages[pageIndex] = SeatRecords.createPage(pageIndex, seatCount);
        }
        ByteBuffer records = ByteBuffer.wrap(part).order(ByteOrder.LITTLE_ENDIAN);
        for (int seat = firstSeat; records.hasRemaining(); seat++) {
            SeatRecords.writeRecord(pages[pageIndex], seat, records.getLong(), records.getLong());
        }
    }

    private static void checkField(String fieldName, long actual, long expected) {
        if (actual != expected) {
            throw new IllegalArgumentException(
                    "seat snapshot has " + fieldName + " " + actual + "; expected " + expected);
        }
    }
}
