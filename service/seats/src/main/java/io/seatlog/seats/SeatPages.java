package io.seatlog.seats;

import static io.seatlog.seats.SeatRecords.PAGE_SHIFT;
import static io.seatlog.seats.SeatRecords.SEATS_PER_PAGE;

import io.seatlog.command.ChangeMarks;
import io.seatlog.command.RestoreInProgressException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/** The {@link SeatRecords} in pages. The ownership and the expiry of a seat are initially 0. */
final class SeatPages {
    /** Has no bytes, since one flipped bit in a shared page of zeros would change many seats. */
    private static final byte[] UNWRITTEN_PAGE = {};

    private static final VarHandle PAGE_VIEW = MethodHandles.arrayElementVarHandle(byte[][].class);

    /** The seats that {@link #setSeat} has written. */
    ChangeMarks marks;

    private int slotCount;
    private byte[][] pages;

    /** {@link #pages}, for other threads. */
    private volatile byte[][] sharedPages;

    /** Odd during a restore, whose intermediate states no other thread may report. */
    private final AtomicLong restoreSequence = new AtomicLong();

    /** A sequence lock, odd during a write. With it, another thread tells a torn read from a damaged record. */
    private final AtomicLong writeSequence = new AtomicLong();

    SeatPages(int seatCount) {
        slotCount = seatCount;
        pages = new byte[Math.ceilDiv(seatCount, SEATS_PER_PAGE)][];
        marks = new ChangeMarks(seatCount);
        Arrays.fill(pages, UNWRITTEN_PAGE);
        sharedPages = pages;
    }

    /** Makes room for at least {@code seatCount} seats. The spare room keeps many small steps from taking quadratic time. */
    void reserveSeats(int seatCount) {
        if (seatCount <= slotCount) {
            return;
        }
        slotCount = Math.max(seatCount, slotCount + slotCount / 8);
        int lastIndex = pages.length - 1;
        byte[] lastPage = pages[lastIndex];
        pages = Arrays.copyOf(pages, Math.ceilDiv(slotCount, SEATS_PER_PAGE));
        Arrays.fill(pages, lastIndex, pages.length, UNWRITTEN_PAGE);
        if (lastPage.length > 0) {
            pages[lastIndex] = SeatRecords.createPage(lastIndex, slotCount);
            System.arraycopy(lastPage, 0, pages[lastIndex], 0, lastPage.length);
        }
        marks = marks.moveMarks(slotCount);
        sharedPages = pages;
    }

    /** Must precede the getters. */
    void verifySeat(int seat) {
        var _ = getVerifiedPage(seat);
    }

    /** Like {@link #verifySeat}, and returns the page for the static getters. */
    byte[] getVerifiedPage(int seat) {
        byte[] page = pages[seat >>> PAGE_SHIFT];
        if (page.length > 0) {
            SeatRecords.verifyRecord(page, seat);
        }
        return page;
    }

    long getOwnership(int seat) {
        return getOwnership(pages[seat >>> PAGE_SHIFT], seat);
    }

    static long getOwnership(byte[] page, int seat) {
        return page.length == 0 ? 0 : SeatRecords.readOwnership(page, seat);
    }

    long getExpiry(int seat) {
        return getExpiry(pages[seat >>> PAGE_SHIFT], seat);
    }

    static long getExpiry(byte[] page, int seat) {
        return page.length == 0 ? 0 : SeatRecords.readExpiry(page, seat);
    }

    /** Loads the records and the marks of a range of {@code seats}, in loops that are short enough for the misses to overlap. */
    long prefetchSeats(int[] seats, int start, int end, int seatCount) {
        byte[][] allPages = pages;
        long sum = 0;
        for (int index = start; index < end; index++) {
            int seat = Math.min(seats[index], seatCount - 1);
            byte[] page = allPages[seat >>> PAGE_SHIFT];
            if (page.length > 0) {
                sum += SeatRecords.readEdgeBytes(page, seat);
            }
        }
        for (int index = start; index < end; index++) {
            sum += marks.prefetchMark(Math.min(seats[index], seatCount - 1));
        }
        return sum;
    }

    /** Returns the first seat from {@code seat} on that is not free, or at least {@code endSeat}. Verifies the seats up to it. */
    int findTakenSeat(int seat, int endSeat) {
        while (seat < endSeat) {
            byte[] page = pages[seat >>> PAGE_SHIFT];
            int pageEnd = Math.min(endSeat, (seat | (SEATS_PER_PAGE - 1)) + 1);
            for (seat = page.length == 0 ? pageEnd : seat; seat < pageEnd; seat++) {
                if ((SeatRecords.readOwnership(page, seat) | SeatRecords.readExpiry(page, seat)) != 0
                        || SeatRecords.readCheck(page, seat) != SeatRecords.computeCheck(seat, 0, 0)) {
                    SeatRecords.verifyRecord(page, seat);
                    return seat;
                }
            }
        }
        return seat;
    }

    void setSeat(int seat, long ownership, long expiry) {
        byte[] page = getOrCreatePage(seat);
        marks.markIndex(seat);
        long sequence = writeSequence.getPlain();
        writeSequence.setOpaque(sequence | 1);
        VarHandle.storeStoreFence();
        SeatRecords.writeRecord(page, seat, ownership, expiry);
        writeSequence.setRelease((sequence | 1) + 1);
    }

    /** Implements {@link SeatInventory#packSeatStates}, on any thread. */
    byte[] packStates(int firstSeat, int count, long nowMillis) {
        long sequence = restoreSequence.get();
        byte[] states = new byte[Math.ceilDiv(count, 4)];
        for (int index = 0; index < count; ) {
            byte[] page = (byte[]) PAGE_VIEW.getAcquire(sharedPages, (firstSeat + index) >>> PAGE_SHIFT);
            int endIndex = Math.min(count, ((firstSeat + index) | (SEATS_PER_PAGE - 1)) + 1 - firstSeat);
            for (index = page.length == 0 ? endIndex : index; index < endIndex; index++) {
                states[index >>> 2] |= (byte) (readState(page, firstSeat + index, nowMillis) << (2 * (index & 3)));
            }
        }
        VarHandle.loadLoadFence();
        if (sequence % 2 != 0 || sequence != restoreSequence.get()) {
            throw new RestoreInProgressException();
        }
        return states;
    }

    private long readState(byte[] page, int seat, long nowMillis) {
        long ownership = SeatRecords.readOwnership(page, seat);
        long expiry = SeatRecords.readExpiry(page, seat);
        return SeatRecords.readCheck(page, seat) == SeatRecords.computeCheck(seat, ownership, expiry)
                ? computeState(ownership, expiry, nowMillis)
                : readStateBetweenWrites(page, seat, nowMillis);
    }

    private long readStateBetweenWrites(byte[] page, int seat, long nowMillis) {
        while (true) {
            long sequence = writeSequence.getAcquire();
            if (restoreSequence.get() % 2 != 0) {
                throw new RestoreInProgressException();
            }
            long ownership = SeatRecords.readOwnership(page, seat);
            long expiry = SeatRecords.readExpiry(page, seat);
            if (SeatRecords.readCheck(page, seat) == SeatRecords.computeCheck(seat, ownership, expiry)) {
                return computeState(ownership, expiry, nowMillis);
            }
            VarHandle.loadLoadFence();
            if (sequence % 2 == 0 && sequence == writeSequence.getOpaque()) {
                throw SeatRecords.describeCorruption(seat);
            }
        }
    }

    /** Sign bits replace unpredictable branches. */
    private static long computeState(long ownership, long expiry, long nowMillis) {
        long heldFlag = (-ownership & ~ownership & (nowMillis - expiry)) >>> 63;
        return heldFlag | ((ownership >>> 63) << 1);
    }

    /** Frees all seats. Keeps their pages, since the heap has no room for a second set beside the garbage. */
    void startRestore() {
        restoreSequence.updateAndGet(sequence -> sequence | 1);
        writeSequence.updateAndGet(sequence -> sequence | 1);
        marks.clearMarks();
        for (int pageIndex = 0; pageIndex < pages.length; pageIndex++) {
            SeatRecords.clearPage(pages[pageIndex], pageIndex);
        }
    }

    void restoreSeat(int seat, long ownership, long expiry) {
        SeatRecords.writeRecord(getOrCreatePage(seat), seat, ownership, expiry);
    }

    void finishRestore() {
        writeSequence.updateAndGet(sequence -> (sequence | 1) + 1);
        restoreSequence.updateAndGet(sequence -> (sequence | 1) + 1);
    }

    private byte[] getOrCreatePage(int seat) {
        int pageIndex = seat >>> PAGE_SHIFT;
        byte[] page = pages[pageIndex];
        if (page.length == 0) {
            page = SeatRecords.createPage(pageIndex, slotCount);
            PAGE_VIEW.setRelease(pages, pageIndex, page);
        }
        return page;
    }
}
