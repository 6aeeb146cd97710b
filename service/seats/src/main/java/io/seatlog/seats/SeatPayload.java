package io.seatlog.seats;

import io.seatlog.command.ByteReader;

/** A reusable decoder for the payloads of {@link SeatCommands}. Not thread-safe. */
public final class SeatPayload {
    private static final SeatOperation[] OPERATIONS = SeatOperation.values();
    private static final int OPERATIONS_WITH_OWNER = (1 << SeatOperation.READ.ordinal()) - 1;
    private static final int OPERATIONS_WITH_TTL =
            1 << SeatOperation.HOLD.ordinal() | 1 << SeatOperation.EXTEND.ordinal();

    private int operationOrdinal;
    private long owner;
    private long ttlMillis;

    /** Reads a whole payload. Returns false if it is malformed; the getters are then undefined. */
    public boolean decode(ByteReader payload) {
        if (payload.getRemaining() == 0) {
            return false;
        }
        int header = payload.readByte();
        int ordinal = header & ((1 << SeatCommands.OPERATION_BITS) - 1);
        int ownerBytes = header >>> SeatCommands.OPERATION_BITS;
        int ttlBytes = payload.getRemaining() - ownerBytes;
        if (ordinal >= OPERATIONS.length || ownerBytes > Long.BYTES || ttlBytes < 0 || ttlBytes >= Long.BYTES) {
            return false;
        }
        operationOrdinal = ordinal;
        owner = payload.readUnsigned(ownerBytes);
        ttlMillis = payload.readUnsigned(ttlBytes);
        // Each field is positive if the operation has it, and otherwise 0. Bit sets avoid a branch per operation.
        return Long.signum(owner) == (OPERATIONS_WITH_OWNER >>> ordinal & 1)
                && Long.signum(ttlMillis) == (OPERATIONS_WITH_TTL >>> ordinal & 1);
    }

    public SeatOperation getOperation() {
        return OPERATIONS[operationOrdinal];
    }

    int getOperationOrdinal() {
        return operationOrdinal;
    }

    int getMaxSeatCount() {
        return operationOrdinal == SeatOperation.READ.ordinal() ? 1 : SeatCommands.MAX_SEATS_PER_COMMAND;
    }

    /** Returns the owner, or 0 for a read. */
    public long getOwner() {
        return owner;
    }

    /** Returns the TTL of a hold or an extension, and otherwise 0. */
    public long getTtlMillis() {
        return ttlMillis;
    }
}
