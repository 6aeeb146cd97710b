package io.seatlog.seats;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Two little-endian longs per seat, the ownership and the expiry, in copy-on-write pages. Both are initially 0.
 *
 * <p>A snapshot is a header (version byte, seat count as a varint, bit set of the written pages), then those pages.
 */
final class SeatPages {
    private static final int FORMAT_VERSION = 1;
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle PAGE_VIEW = MethodHandles.arrayElementVarHandle(byte[][].class);
    static final int SEAT_BYTES = 2 * Long.BYTES;
    // Small pages spread the copying after a snapshot over many commands; see journal/seat-pages.md.
    private static final int PAGE_SHIFT = 9;
    private static final int SEATS_PER_PAGE = 1 << PAGE_SHIFT;
    private static final byte[] UNWRITTEN_PAGE = new byte[SEATS_PER_PAGE * SEAT_BYTES];

    private final int seatCount;
    private final byte[][] pages;
    // False for a page that a snapshot references, and for UNWRITTEN_PAGE.
    private boolean[] writable;
    private BitSet writtenPages = new BitSet();

    SeatPages(int seatCount) {
        this.seatCount = seatCount;
        pages = new byte[Math.ceilDiv(seatCount, SEATS_PER_PAGE)][];
        writable = new boolean[pages.length];
        Arrays.fill(pages, UNWRITTEN_PAGE);
    }

    long getOwnership(int seat) {
        return (long) LONG_VIEW.get(pages[seat >>> PAGE_SHIFT], getOffset(seat));
    }

    long getExpiry(int seat) {
        return (long) LONG_VIEW.get(pages[seat >>> PAGE_SHIFT], getOffset(seat) + Long.BYTES);
    }

    void setSeat(int seat, long ownership, long expiry) {
        int pageIndex = seat >>> PAGE_SHIFT;
        if (!writable[pageIndex]) {
            PAGE_VIEW.setRelease(pages, pageIndex, Arrays.copyOf(pages[pageIndex], getPageBytes(pageIndex)));
            writable[pageIndex] = true;
            writtenPages.set(pageIndex);
        }
        byte[] page = pages[pageIndex];
        LONG_VIEW.set(page, getOffset(seat), ownership);
        LONG_VIEW.set(page, getOffset(seat) + Long.BYTES, expiry);
    }

    /** Implements {@link SeatInventory#packSeatStates}, on any thread. */
    byte[] packStates(int firstSeat, int count, long nowMillis) {
        byte[] states = new byte[Math.ceilDiv(count, 4)];
        for (int index = 0; index < count; ) {
            byte[] page = (byte[]) PAGE_VIEW.getAcquire(pages, (firstSeat + index) >>> PAGE_SHIFT);
            int endIndex = Math.min(count, ((firstSeat + index) | (SEATS_PER_PAGE - 1)) + 1 - firstSeat);
            for (; index < endIndex; index++) {
                int offset = getOffset(firstSeat + index);
                long ownership = (long) LONG_VIEW.get(page, offset);
                long expiry = (long) LONG_VIEW.get(page, offset + Long.BYTES);
                // Sign bits replace unpredictable branches. Amid setSeat, an owner without an expiry counts as held,
                // which the seat either was or is about to be.
                long heldFlag = (-ownership & ~ownership & ((expiry - 1) | (nowMillis - expiry))) >>> 63;
                long soldFlag = ownership >>> 63;
                states[index >>> 2] |= (byte) ((heldFlag | (soldFlag << 1)) << (2 * (index & 3)));
            }
        }
        return states;
    }

    private static int getOffset(int seat) {
        return (seat & (SEATS_PER_PAGE - 1)) * SEAT_BYTES;
    }

    private int getPageBytes(int pageIndex) {
        return Math.min(SEATS_PER_PAGE, seatCount - (pageIndex << PAGE_SHIFT)) * SEAT_BYTES;
    }

    List<byte[]> captureSnapshot() {
        writable = new boolean[pages.length];
        byte[] bitmap = writtenPages.toByteArray();
        var header = new ByteWriter(16 + bitmap.length);
        header.writeByte(FORMAT_VERSION);
        header.writeVarint(seatCount);
        header.writeBytes(bitmap, 0, bitmap.length);
        List<byte[]> parts = new ArrayList<>(1 + pages.length);
        parts.add(header.toByteArray());
        // This method runs too rarely to be compiled, so it copies runs of pages in bulk.
        for (int start = writtenPages.nextSetBit(0); start >= 0; ) {
            int end = writtenPages.nextClearBit(start);
            parts.addAll(Arrays.asList(Arrays.copyOfRange(pages, start, end)));
            start = writtenPages.nextSetBit(end);
        }
        return parts;
    }

    void restoreSnapshot(List<byte[]> parts) {
        if (parts.isEmpty()) {
            throw new IllegalArgumentException("seat snapshot has no header");
        }
        ByteReader header = ByteReader.wrap(parts.getFirst());
        header.expectVarint("seat snapshot format version", FORMAT_VERSION);
        header.expectVarint("seat snapshot seatCount", seatCount);
        BitSet restoredIndexes = BitSet.valueOf(header.readBytes(header.getRemaining()));
        checkField("page count", parts.size() - 1, restoredIndexes.cardinality());
        byte[][] restoredPages = new byte[pages.length][];
        int partIndex = 1;
        for (int pageIndex = 0; pageIndex < pages.length; pageIndex++) {
            restoredPages[pageIndex] = UNWRITTEN_PAGE;
            if (restoredIndexes.get(pageIndex)) {
                restoredPages[pageIndex] = parts.get(partIndex++);
                checkField("page length", restoredPages[pageIndex].length, getPageBytes(pageIndex));
            }
        }
        checkField("part count", parts.size(), partIndex);
        System.arraycopy(restoredPages, 0, pages, 0, pages.length);
        writtenPages = restoredIndexes;
        Arrays.fill(writable, false);
    }

    private static void checkField(String fieldName, long actual, long expected) {
        if (actual != expected) {
            throw new IllegalArgumentException(
                    "seat snapshot has " + fieldName + " " + actual + "; expected " + expected);
        }
    }
}
