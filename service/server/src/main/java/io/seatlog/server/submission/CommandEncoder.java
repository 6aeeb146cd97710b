package io.seatlog.server.submission;

import io.seatlog.api.Operation;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import io.seatlog.seats.SeatCommands;
import io.seatlog.seats.SeatOperation;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;

/** Validates the seat commands of every API and encodes them into a batch. A valid command allocates nothing. */
public final class CommandEncoder {
    public static final String OPERATION_NAMES = "hold, release, purchase, extend or refund";

    private final IntSupplier getInventorySize;

    /** Read again only for a seat beyond it. */
    private int inventorySize;

    private final ByteWriter payload = new ByteWriter(32);
    private final long[] keys = new long[SeatCommands.MAX_SEATS_PER_COMMAND];

    CommandEncoder(IntSupplier getInventorySize) {
        this.getInventorySize = getInventorySize;
        inventorySize = getInventorySize.getAsInt();
    }

    /** Appends a command on the first {@code seatCount} elements of {@code seats}, if it is valid. */
    void addCommand(
            BatchBuilder batch,
            long requestIdHigh,
            long requestIdLow,
            int operationNumber,
            IntUnaryOperator seats,
            int seatCount,
            long owner,
            long ttlMillis)
            throws InvalidInputException {
        SeatOperation operation = convertOperation(operationNumber);
        loadKeys(seats, seatCount);
        if (owner <= 0) {
            throw new InvalidInputException("owner", owner, "a positive integer");
        }
        checkTtl(operation, ttlMillis);
        SeatCommands.writePayload(payload, operation, owner, ttlMillis);
        batch.addCommand(requestIdHigh, requestIdLow, keys, seatCount, payload);
    }

    void addRead(BatchBuilder batch, long requestIdHigh, long requestIdLow, int seat) throws InvalidInputException {
        if (!isSeat(seat)) {
            throw InvalidInputException.createSeatError("seat", seat, inventorySize);
        }
        keys[0] = seat;
        SeatCommands.writePayload(payload, SeatOperation.READ, 0, 0);
        batch.addCommand(requestIdHigh, requestIdLow, keys, 1, payload);
    }

    private boolean isSeat(int seat) {
        if (seat >= inventorySize) {
            inventorySize = getInventorySize.getAsInt();
        }
        return seat >= 0 && seat < inventorySize;
    }

    private static SeatOperation convertOperation(int number) throws InvalidInputException {
        return switch (number) {
            case Operation.HOLD_VALUE -> SeatOperation.HOLD;
            case Operation.RELEASE_VALUE -> SeatOperation.RELEASE;
            case Operation.PURCHASE_VALUE -> SeatOperation.PURCHASE;
            case Operation.EXTEND_VALUE -> SeatOperation.EXTEND;
            case Operation.REFUND_VALUE -> SeatOperation.REFUND;
            default -> throw new InvalidInputException("operation", number, OPERATION_NAMES);
        };
    }

    private void loadKeys(IntUnaryOperator seats, int seatCount) throws InvalidInputException {
        if (seatCount < 1 || seatCount > keys.length) {
            throw new InvalidInputException("seats", "has " + seatCount + " elements; expected 1 to " + keys.length);
        }
        int highestSeat = -1;
        for (int index = 0; index < seatCount; index++) {
            int seat = seats.applyAsInt(index);
            if (!isSeat(seat)) {
                throw InvalidInputException.createSeatError("seats[" + index + "]", seat, inventorySize);
            }
            // Ascending seats, the usual case, need no search.
            for (int earlier = 0; seat <= highestSeat && earlier < index; earlier++) {
                if (keys[earlier] == seat) {
                    throw new InvalidInputException("seats", "has the duplicate " + seat + "; expected distinct seats");
                }
            }
            keys[index] = seat;
            highestSeat = Math.max(highestSeat, seat);
        }
    }

    private static void checkTtl(SeatOperation operation, long ttlMillis) throws InvalidInputException {
        if (operation != SeatOperation.HOLD && operation != SeatOperation.EXTEND) {
            if (ttlMillis != 0) {
                throw new InvalidInputException("ttl_ms", ttlMillis, "no TTL with the operation " + operation);
            }
        } else if (ttlMillis <= 0 || ttlMillis > SeatCommands.MAX_API_TTL_MILLIS) {
            throw new InvalidInputException(
                    "ttl_ms",
                    ttlMillis == 0 ? "0 or missing" : ttlMillis,
                    "1 to " + SeatCommands.MAX_API_TTL_MILLIS + " (24 hours)");
        }
    }
}
