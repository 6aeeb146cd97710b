package io.seatlog.seats;

import static io.seatlog.seats.Transition.FREE;
import static io.seatlog.seats.Transition.SOLD_FLAG;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.CorruptedStateException;
import io.seatlog.command.Epoch;
import io.seatlog.command.IncrementalStateMachine;
import io.seatlog.command.RecordChunks;
import io.seatlog.command.RecordTable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * The seat inventory. A command's keys are seat numbers, and it changes all of its seats or none.
 *
 * <p>Timestamps can decrease, so expiry must be irreversible: every valid command first clears the expired holds on all
 * of its seats, even a read or a command that then fails.
 *
 * <p>Each seat has a check value. Whatever reads a damaged seat throws {@link CorruptedStateException}.
 */
public final class SeatInventory implements IncrementalStateMachine {
    /** The name of the seat count in {@link Epoch#capacity}. */
    public static final String CAPACITY_KEY = "seat_count";

    private static final long NO_EXPIRY = 0;

    private final SeatPages pages;
    private final SeatTable table;
    private final List<RecordTable> tables;
    private final SeatPayload payload = new SeatPayload();
    private volatile Consumer<CorruptedStateException> corruptionHandler = _ -> {};

    private int seatCount;

    /** {@link #seatCount}, for other threads. */
    private volatile int sharedSeatCount;

    @SuppressWarnings("UnusedVariable") // Java has no prefetch instruction; this store keeps the loads alive.
    private long prefetchSink;

    public SeatInventory(int seatCount) {
        if (seatCount <= 0) {
            throw new IllegalArgumentException("seatCount must be positive, but is " + seatCount);
        }
        this.seatCount = seatCount;
        pages = new SeatPages(seatCount);
        sharedSeatCount = seatCount;
        table = new SeatTable(pages, seatCount);
        tables = List.of(table);
    }

    /** Any thread may call this. The count never falls. */
    public int getSeatCount() {
        return sharedSeatCount;
    }

    /** Adds free seats up to {@code newSeatCount}, unless there are as many. */
    public void growSeats(int newSeatCount) {
        if (newSeatCount > seatCount) {
            pages.reserveSeats(newSeatCount);
            table.growSeats(newSeatCount);
            seatCount = newSeatCount;
            sharedSeatCount = newSeatCount;
        }
    }

    @Override
    public void startEpoch(Epoch epoch) {
        growSeats(Math.toIntExact(epoch.capacity().getOrDefault(CAPACITY_KEY, 0L)));
    }

    @Override
    public int getMaxResultBytes() {
        return SeatResult.MAX_BYTES;
    }

    @Override
    public OptionalLong getMaxStateBytes() {
        return computeMaxStateBytes(Map.of());
    }

    @Override
    public OptionalLong computeMaxStateBytes(Map<String, Long> capacity) {
        long count = capacity.getOrDefault(CAPACITY_KEY, (long) getSeatCount());
        return OptionalLong.of(SeatRecords.SEAT_BYTES * count + count / Byte.SIZE);
    }

    /** Returns a seat without clearing its expired hold. Clients must use {@link SeatOperation#READ} instead. */
    public StoredSeat getStoredSeat(int seat) {
        pages.verifySeat(Objects.checkIndex(seat, seatCount));
        long ownership = pages.getOwnership(seat);
        return new StoredSeat(getState(ownership), ownership & ~SOLD_FLAG, pages.getExpiry(seat));
    }

    /**
     * Returns the ordinal of each seat's {@link SeatState} in 2 bits, the first seat in the lowest bits. A hold that
     * has expired by {@code nowMillis} is free.
     *
     * <p>Any thread may call this while commands execute. Each seat then has a state that it had during the call, and a
     * command may show on only some of its seats.
     *
     * @throws io.seatlog.command.RestoreInProgressException if the call overlaps a restore
     */
    public byte[] packSeatStates(int firstSeat, int count, long nowMillis) {
        try {
            return pages.packStates(Objects.checkFromIndexSize(firstSeat, count, getSeatCount()), count, nowMillis);
        } catch (CorruptedStateException exception) {
            corruptionHandler.accept(exception);
            throw exception;
        }
    }

    /** Sets who stops the replica when {@link #packSeatStates}, which runs outside of it, finds a damaged seat. */
    public void setCorruptionHandler(Consumer<CorruptedStateException> handler) {
        corruptionHandler = handler;
    }

    /** Makes every hold expire {@code millis} earlier. Only for a copy that is outside any cluster. */
    public void rewindExpiries(long millis) {
        for (int seat = 0; seat < seatCount; seat++) {
            pages.verifySeat(seat);
            long expiry = pages.getExpiry(seat);
            if (expiry != NO_EXPIRY) {
                pages.setSeat(seat, pages.getOwnership(seat), Math.max(1, expiry - millis));
            }
        }
    }

    @Override
    public void execute(Command command, long timestampMicros, ByteWriter result) {
        int keyCount = command.getKeyCount();
        if (!payload.decode(command.readPayload()) || keyCount == 0 || keyCount > payload.getMaxSeatCount()) {
            SeatResult.writeStatus(result, SeatStatus.INVALID, 0);
            return;
        }
        Transition transition = Transition.getTransition(payload.getOperation());
        long owner = payload.getOwner();
        long expectedOwnership = transition.getExpectedOwnership(owner);
        long nowMillis = Math.max(0, timestampMicros / 1000);
        // One pass finds the usual case, in which every seat is as expected and no hold has expired.
        long irregularities = 0;
        for (int index = 0; index < keyCount; index++) {
            long key = command.getKey(index);
            if (!isSeat(key)) {
                SeatResult.writeStatus(result, SeatStatus.INVALID, 0);
                return;
            }
            pages.verifySeat((int) key);
            irregularities |=
                    (pages.getOwnership((int) key) ^ expectedOwnership) | getExpiredFlag((int) key, nowMillis);
        }
        int failedSeat = irregularities == 0 ? -1 : clearExpiredAndFindMismatch(command, expectedOwnership, nowMillis);
        if (transition == Transition.READ) {
            readSeat((int) command.getKey(0), result);
        } else if (failedSeat >= 0) {
            reportFailure(command, transition, failedSeat, result);
        } else {
            writeSeats(command, transition, nowMillis, result);
        }
    }

    private boolean isSeat(long key) {
        return key >= 0 && key < seatCount;
    }

    /** Returns 1 if the seat has an expired hold, and otherwise 0, without a branch. */
    private long getExpiredFlag(int seat, long nowMillis) {
        // The sign bit is set if 0 < expiry <= nowMillis.
        long expiry = pages.getExpiry(seat);
        return (-expiry & ~(nowMillis - expiry)) >>> 63;
    }

    private int clearExpiredAndFindMismatch(Command command, long expectedOwnership, long nowMillis) {
        for (int index = 0; index < command.getKeyCount(); index++) {
            int seat = (int) command.getKey(index);
            if (getExpiredFlag(seat, nowMillis) != 0) {
                pages.setSeat(seat, FREE, NO_EXPIRY);
            }
        }
        return findMismatchedSeat(command, expectedOwnership);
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

    private void reportFailure(Command command, Transition transition, int failedSeat, ByteWriter result) {
        if (transition == Transition.PURCHASE && findMismatchedSeat(command, payload.getOwner() | SOLD_FLAG) < 0) {
            SeatResult.writeStatus(result, SeatStatus.ALREADY_PURCHASED, 0);
        } else {
            SeatResult.writeStatus(result, transition.failureStatus, failedSeat);
        }
    }

    private void writeSeats(Command command, Transition transition, long nowMillis, ByteWriter result) {
        long ownership = transition.getNewOwnership(payload.getOwner());
        long startMillis = command.getStartMillis(nowMillis);
        // Without a TTL, this is NO_EXPIRY.
        long requestedExpiry = Long.signum(payload.getTtlMillis()) * (startMillis + payload.getTtlMillis());
        long earliestExpiry = Long.MAX_VALUE;
        for (int index = 0; index < command.getKeyCount(); index++) {
            int seat = (int) command.getKey(index);
            long expiry = transition == Transition.EXTEND
                    ? Math.max(pages.getExpiry(seat), requestedExpiry)
                    : requestedExpiry;
            pages.setSeat(seat, ownership, expiry);
            earliestExpiry = Math.min(earliestExpiry, expiry);
        }
        SeatResult.writeStatus(result, SeatStatus.OK, earliestExpiry);
    }

    /** Applies a command that has succeeded on a replica with {@code result}, whatever the state of its seats. */
    public void replayChange(Command command, ByteReader result) {
        if (!payload.decode(command.readPayload())) {
            throw new IllegalArgumentException("the payload of a replayed command is malformed");
        }
        Transition transition = Transition.getTransition(payload.getOperation());
        long ownership = transition.getNewOwnership(payload.getOwner());
        // Of an extension, this is the earliest expiry: the requested one, unless every seat has a later one.
        long expiry = new SeatResult().decode(result).getExpiresAtMillis();
        for (int index = 0; index < command.getKeyCount(); index++) {
            // The feed does not record the epochs in which the seat count has grown.
            growSeats(Math.toIntExact(command.getKey(index) + 1));
            int seat = (int) Objects.checkIndex(command.getKey(index), seatCount);
            pages.setSeat(
                    seat,
                    ownership,
                    transition == Transition.EXTEND ? Math.max(pages.getExpiry(seat), expiry) : expiry);
        }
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
                sum += pages.prefetchSeat((int) keys[index]);
            }
        }
        prefetchSink = sum;
    }

    @Override
    public List<RecordTable> getRecordTables() {
        return tables;
    }

    @Override
    public void finishRestore() {
        pages.finishRestore();
    }

    /** @throws IllegalArgumentException if the snapshot is malformed or has another seat count */
    @Override
    public void restoreSnapshot(List<byte[]> parts) {
        if (RecordChunks.hasRecordFormat(parts)) {
            IncrementalStateMachine.super.restoreSnapshot(parts);
        } else {
            PageSnapshots.restorePages(parts, pages, seatCount);
        }
    }
}
