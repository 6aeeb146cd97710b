package io.seatlog.seats;

import static io.seatlog.seats.Transition.FREE;
import static io.seatlog.seats.Transition.SOLD_FLAG;

import io.seatlog.command.BatchProcessor;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.NewCommands;
import java.util.function.IntSupplier;

/** Executes the commands of a {@link SeatInventory}. */
final class SeatExecutor implements BatchProcessor {
    static final long NO_EXPIRY = 0;

    /** The lines of this many commands fit in the first-level cache. */
    private static final int PREFETCH_COMMAND_COUNT = 128;

    private final SeatPages pages;
    private final IntSupplier seatCountSource;
    private final DecodedCommands decoded = new DecodedCommands();

    @SuppressWarnings("UnusedVariable") // Java has no prefetch instruction; this store keeps the loads alive.
    private long prefetchSink;

    SeatExecutor(SeatPages pages, IntSupplier seatCountSource) {
        this.pages = pages;
        this.seatCountSource = seatCountSource;
    }

    void executeCommand(Command command, long timestampMicros, ByteWriter result) {
        decoded.loadCommand(command, timestampMicros);
        executeCommand(0, seatCountSource.getAsInt(), result);
    }

    @Override
    public void prepareCommands(NewCommands commands) {
        decoded.loadCommands(commands);
    }

    @Override
    public void executeCommands(NewCommands commands) {
        int seatCount = seatCountSource.getAsInt();
        for (int start = 0; start < commands.getCount(); start += PREFETCH_COMMAND_COUNT) {
            int end = Math.min(commands.getCount(), start + PREFETCH_COMMAND_COUNT);
            prefetchSink = pages.prefetchSeats(
                    decoded.getSeats(), decoded.getSeatStart(start), decoded.getSeatEnd(end - 1), seatCount);
            for (int position = start; position < end; position++) {
                executeCommand(position, seatCount, commands.getResultWriter());
                commands.endResult();
            }
        }
    }

    private void executeCommand(int position, int seatCount, ByteWriter result) {
        int[] seats = decoded.getSeats();
        int start = decoded.getSeatStart(position);
        int end = decoded.getSeatEnd(position);
        if (start == end) {
            SeatResult.writeStatus(result, SeatStatus.INVALID, 0);
            return;
        }
        Transition transition = decoded.getTransition(position);
        long owner = decoded.getOwner(position);
        long expectedOwnership = transition.getExpectedOwnership(owner);
        // One pass finds the usual case, in which every seat is as expected and no hold has expired.
        long mismatches = 0;
        long expiredFlags = 0;
        int index = start;
        do {
            int seat = seats[index];
            if (seat >= seatCount) {
                SeatResult.writeStatus(result, SeatStatus.INVALID, 0);
                return;
            }
            byte[] page = pages.getVerifiedPage(seat);
            mismatches |= SeatPages.getOwnership(page, seat) ^ expectedOwnership;
            expiredFlags |= getExpiredFlag(SeatPages.getExpiry(page, seat));
        } while (++index != end);
        if (expiredFlags != 0) {
            clearExpiredHolds(start, end);
        }
        int failedSeat = (mismatches | expiredFlags) == 0 ? -1 : findMismatchedSeat(start, end, expectedOwnership);
        if (transition == Transition.READ) {
            long ownership = pages.getOwnership(seats[start]);
            SeatResult.writeSeat(
                    result, Transition.getState(ownership), ownership & ~SOLD_FLAG, pages.getExpiry(seats[start]));
        } else if (failedSeat < 0) {
            long expiry = writeSeats(
                    start, end, transition, transition.getNewOwnership(owner), decoded.getRequestedExpiry(position));
            SeatResult.writeStatus(result, SeatStatus.OK, expiry);
        } else if (transition == Transition.PURCHASE && findMismatchedSeat(start, end, owner | SOLD_FLAG) < 0) {
            SeatResult.writeStatus(result, SeatStatus.ALREADY_PURCHASED, 0);
        } else {
            SeatResult.writeStatus(result, transition.failureStatus, failedSeat);
        }
    }

    /** Returns 1 for the expiry of an expired hold, and otherwise 0, without a branch. */
    private long getExpiredFlag(long expiry) {
        // The sign bit is set if 0 < expiry <= nowMillis.
        return (-expiry & ~(decoded.getNowMillis() - expiry)) >>> 63;
    }

    private void clearExpiredHolds(int start, int end) {
        for (int index = start; index != end; index++) {
            int seat = decoded.getSeats()[index];
            if (getExpiredFlag(pages.getExpiry(seat)) != 0) {
                pages.setSeat(seat, FREE, NO_EXPIRY);
            }
        }
    }

    /** Returns the first seat whose ownership is not {@code expectedOwnership}, or -1. */
    private int findMismatchedSeat(int start, int end, long expectedOwnership) {
        for (int index = start; index != end; index++) {
            int seat = decoded.getSeats()[index];
            if (pages.getOwnership(seat) != expectedOwnership) {
                return seat;
            }
        }
        return -1;
    }

    /** Returns the earliest new expiry. */
    private long writeSeats(int start, int end, Transition transition, long ownership, long requestedExpiry) {
        long earliestExpiry = Long.MAX_VALUE;
        int index = start;
        do {
            int seat = decoded.getSeats()[index];
            long expiry = transition == Transition.EXTEND
                    ? Math.max(pages.getExpiry(seat), requestedExpiry)
                    : requestedExpiry;
            pages.setSeat(seat, ownership, expiry);
            earliestExpiry = Math.min(earliestExpiry, expiry);
        } while (++index != end);
        return earliestExpiry;
    }
}
