package io.seatlog.seats;

import io.seatlog.command.CheckValues;
import io.seatlog.command.CorruptedStateException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The records in a page: the ownership (8 bytes), the expiry (8) and the check value (4), all little-endian. */
final class SeatRecords {
    static final int SEAT_BYTES = 2 * Long.BYTES + Integer.BYTES;
    // A page is allocated at its first write, which a small one delays little.
    static final int PAGE_SHIFT = 12;
    static final int SEATS_PER_PAGE = 1 << PAGE_SHIFT;

    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT_VIEW =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private SeatRecords() {}

    static long readOwnership(byte[] page, int seat) {
        return (long) LONG_VIEW.get(page, getOffset(seat));
    }

    static long readExpiry(byte[] page, int seat) {
        return (long) LONG_VIEW.get(page, getOffset(seat) + Long.BYTES);
    }

    static int readCheck(byte[] page, int seat) {
        return (int) INT_VIEW.get(page, getOffset(seat) + 2 * Long.BYTES);
    }

    /** Touches both cache lines of a record that spans two. */
    static int readEdgeBytes(byte[] page, int seat) {
        return page[getOffset(seat)] + page[getOffset(seat) + SEAT_BYTES - 1];
    }

    static void writeRecord(byte[] page, int seat, long ownership, long expiry) {
        int offset = getOffset(seat);
        LONG_VIEW.set(page, offset, ownership);
        LONG_VIEW.set(page, offset + Long.BYTES, expiry);
        INT_VIEW.set(page, offset + 2 * Long.BYTES, computeCheck(seat, ownership, expiry));
    }

    static int computeCheck(int seat, long ownership, long expiry) {
        return CheckValues.finishCheck(
                CheckValues.addWord(CheckValues.addWord(CheckValues.startCheck(seat), ownership), expiry));
    }

    static boolean isIntact(byte[] page, int seat) {
        return readCheck(page, seat) == computeCheck(seat, readOwnership(page, seat), readExpiry(page, seat));
    }

    static void verifyRecord(byte[] page, int seat) {
        if (!isIntact(page, seat)) {
            throw describeCorruption(seat);
        }
    }

    static CorruptedStateException describeCorruption(int seat) {
        return new CorruptedStateException("seat " + seat);
    }

    private static int countPageSeats(int pageIndex, int seatCount) {
        return Math.min(SEATS_PER_PAGE, seatCount - (pageIndex << PAGE_SHIFT));
    }

    /** Returns a page of free seats. */
    static byte[] createPage(int pageIndex, int seatCount) {
        byte[] page = new byte[countPageSeats(pageIndex, seatCount) * SEAT_BYTES];
        clearPage(page, pageIndex);
        return page;
    }

    static void clearPage(byte[] page, int pageIndex) {
        for (int index = 0; index < page.length / SEAT_BYTES; index++) {
            writeRecord(page, (pageIndex << PAGE_SHIFT) + index, 0, 0);
        }
    }

    private static int getOffset(int seat) {
        return (seat & (SEATS_PER_PAGE - 1)) * SEAT_BYTES;
    }
}
