package io.seatlog.seats;

import static io.seatlog.seats.SeatExecutor.NO_EXPIRY;
import static io.seatlog.seats.Transition.SOLD_FLAG;

import io.seatlog.command.BatchProcessor;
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

    private final SeatPages pages;
    private final SeatTable table;
    private final SeatExecutor executor;
    private final List<RecordTable> tables;
    private final SeatPayload payload = new SeatPayload();
    private volatile Consumer<CorruptedStateException> corruptionHandler = _ -> {};

    private int seatCount;

    /** {@link #seatCount}, for other threads. */
    private volatile int sharedSeatCount;

    public SeatInventory(int seatCount) {
        if (seatCount <= 0) {
            throw new IllegalArgumentException("seatCount must be positive, but is " + seatCount);
        }
        this.seatCount = seatCount;
        pages = new SeatPages(seatCount);
        sharedSeatCount = seatCount;
        table = new SeatTable(pages, seatCount);
        executor = new SeatExecutor(pages, this::getSeatCount);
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
        return new StoredSeat(Transition.getState(ownership), ownership & ~SOLD_FLAG, pages.getExpiry(seat));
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
        executor.executeCommand(command, timestampMicros, result);
    }

    @Override
    public BatchProcessor createBatchProcessor() {
        return new SeatExecutor(pages, this::getSeatCount);
    }

    /** Applies a command that has succeeded on a replica with {@code result}, whatever the state of its seats. */
    public void replayChange(Command command, ByteReader result) {
        if (!payload.decode(command.readPayload())) {
            throw new IllegalArgumentException("the payload of a replayed command is malformed");
        }
        Transition transition = Transition.getTransition(payload.getOperationOrdinal());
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
