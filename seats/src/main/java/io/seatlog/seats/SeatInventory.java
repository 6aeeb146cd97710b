package io.seatlog.seats;

import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.StateMachine;
import java.util.List;
import java.util.Objects;

/**
 * The seat inventory. A command's keys are seat numbers, and it changes all of its seats or none.
 *
 * <p>Timestamps can decrease, so expiry must be irreversible: every valid command first clears the expired holds on all
 * of its seats, even a read or a command that then fails.
 */
public final class SeatInventory implements StateMachine {
    // A seat's ownership is FREE, the owner of its hold, or its purchaser with SOLD_FLAG.
    private static final long FREE = 0;
    private static final long SOLD_FLAG = Long.MIN_VALUE;
    private static final long NO_EXPIRY = 0;

    private final int seatCount;
    private final SeatPages pages;
    private final SeatPayload payload = new SeatPayload();

    @SuppressWarnings("UnusedVariable") // Java has no prefetch instruction; this store keeps the loads alive.
    private long prefetchSink;

    public SeatInventory(int seatCount) {
        if (seatCount <= 0) {
            throw new IllegalArgumentException("seatCount must be positive, but is " + seatCount);
        }
        this.seatCount = seatCount;
        pages = new SeatPages(seatCount);
    }

    public int getSeatCount() {
        return seatCount;
    }

    /** Returns a seat without clearing its expired hold. Clients must use {@link SeatOperation#READ} instead. */
    public StoredSeat getStoredSeat(int seat) {
        long ownership = pages.getOwnership(Objects.checkIndex(seat, seatCount));
        return new StoredSeat(getState(ownership), ownership & ~SOLD_FLAG, pages.getExpiry(seat));
    }

    @Override
    public void execute(Command command, long timestampMicros, ByteWriter result) {
        if (!payload.decode(command.readPayload()) || !hasValidSeats(command)) {
            SeatResult.writeStatus(result, SeatStatus.INVALID, 0);
            return;
        }
        long nowMillis = Math.max(0, timestampMicros / 1000);
        clearExpiredHolds(command, nowMillis);
        long owner = payload.getOwner();
        long expiry = nowMillis + payload.getTtlMillis();
        switch (payload.getOperation()) {
            case HOLD -> transferSeats(command, FREE, owner, expiry, SeatStatus.SEAT_UNAVAILABLE, result);
            case RELEASE -> transferSeats(command, owner, FREE, NO_EXPIRY, SeatStatus.NOT_HELD, result);
            case PURCHASE -> purchaseSeats(command, owner, result);
            case EXTEND -> extendHolds(command, owner, expiry, result);
            case REFUND -> transferSeats(command, owner | SOLD_FLAG, FREE, NO_EXPIRY, SeatStatus.NOT_PURCHASED, result);
            case READ -> readSeat((int) command.getKey(0), result);
        }
    }

    private boolean hasValidSeats(Command command) {
        int keyCount = command.getKeyCount();
        int maxKeyCount = payload.getOperation() == SeatOperation.READ ? 1 : SeatCommands.MAX_SEATS_PER_COMMAND;
        if (keyCount == 0 || keyCount > maxKeyCount) {
            return false;
        }
        for (int index = 0; index < keyCount; index++) {
            if (!isSeat(command.getKey(index))) {
                return false;
            }
        }
        return true;
    }

    private boolean isSeat(long key) {
        return key >= 0 && key < seatCount;
    }

    private void clearExpiredHolds(Command command, long nowMillis) {
        for (int index = 0; index < command.getKeyCount(); index++) {
            int seat = (int) command.getKey(index);
            // NO_EXPIRY wraps around to the largest unsigned value.
            if (Long.compareUnsigned(pages.getExpiry(seat) - 1, nowMillis) < 0) {
                pages.setSeat(seat, FREE, NO_EXPIRY);
            }
        }
    }

    /** Returns the first seat whose ownership is not {@code expectedOwnership}, or -1. */
    private int findMismatchedSeat(Command command, long expectedOwnership) {
        for (int index = 0; index < command.getKeyCount(); index++) {
            int seat = (int) command.getKey(index);
            if (pages.getOwnership(seat) != expectedOwnership) {
                return seat;
            }
        }
        return -1;
    }

    private void transferSeats(
            Command command,
            long expectedOwnership,
            long newOwnership,
            long newExpiry,
            SeatStatus failureStatus,
            ByteWriter result) {
        int failedSeat = findMismatchedSeat(command, expectedOwnership);
        if (failedSeat >= 0) {
            SeatResult.writeStatus(result, failureStatus, failedSeat);
            return;
        }
        for (int index = 0; index < command.getKeyCount(); index++) {
            pages.setSeat((int) command.getKey(index), newOwnership, newExpiry);
        }
        SeatResult.writeStatus(result, SeatStatus.OK, newExpiry);
    }

    private void purchaseSeats(Command command, long owner, ByteWriter result) {
        if (findMismatchedSeat(command, owner | SOLD_FLAG) < 0) {
            SeatResult.writeStatus(result, SeatStatus.ALREADY_PURCHASED, 0);
        } else {
            transferSeats(command, owner, owner | SOLD_FLAG, NO_EXPIRY, SeatStatus.NOT_HELD, result);
        }
    }

    private void extendHolds(Command command, long owner, long requestedExpiry, ByteWriter result) {
        int failedSeat = findMismatchedSeat(command, owner);
        if (failedSeat >= 0) {
            SeatResult.writeStatus(result, SeatStatus.NOT_HELD, failedSeat);
            return;
        }
        long earliestExpiry = Long.MAX_VALUE;
        for (int index = 0; index < command.getKeyCount(); index++) {
            int seat = (int) command.getKey(index);
            long expiry = Math.max(pages.getExpiry(seat), requestedExpiry);
            pages.setSeat(seat, owner, expiry);
            earliestExpiry = Math.min(earliestExpiry, expiry);
        }
        SeatResult.writeStatus(result, SeatStatus.OK, earliestExpiry);
    }

    private void readSeat(int seat, ByteWriter result) {
        long ownership = pages.getOwnership(seat);
        SeatResult.writeSeat(result, getState(ownership), ownership & ~SOLD_FLAG, pages.getExpiry(seat));
    }

    private static SeatState getState(long ownership) {
        if (ownership == FREE) {
            return SeatState.FREE;
        }
        return (ownership & SOLD_FLAG) == 0 ? SeatState.HELD : SeatState.SOLD;
    }

    @Override
    public void prefetchKeys(long[] keys, int keyCount) {
        long sum = 0;
        for (int index = 0; index < keyCount; index++) {
            if (isSeat(keys[index])) {
                sum += pages.getOwnership((int) keys[index]);
            }
        }
        prefetchSink = sum;
    }

    @Override
    public List<byte[]> captureSnapshot() {
        return pages.captureSnapshot();
    }

    /** @throws IllegalArgumentException if the snapshot is malformed or has another seat count; nothing changes then */
    @Override
    public void restoreSnapshot(List<byte[]> parts) {
        pages.restoreSnapshot(parts);
    }
}
