package io.seatlog.seats;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;

/**
 * The encoding of the results of {@link SeatInventory}, and a reusable decoder. Not thread-safe.
 *
 * <p>A result of 1 to 8 bytes is one integer without leading zero bytes: the status's ordinal in bits 0 to 2, and above
 * them the expiry or the failed seat. A longer result is a read: the state's ordinal (1 byte), the owner (8 bytes) and
 * the expiry (the remaining bytes).
 */
public final class SeatResult {
    static final int MAX_BYTES = 1 + 2 * Long.BYTES;

    private static final SeatStatus[] STATUSES = SeatStatus.values();
    private static final SeatState[] STATES = SeatState.values();
    private static final int STATUS_BITS = 3;

    private SeatStatus status = SeatStatus.INVALID;
    private SeatState state = SeatState.FREE;
    private long owner;
    private long detail;

    /** @param detail the expiry, the failed seat, or 0 */
    public static void writeStatus(ByteWriter result, SeatStatus status, long detail) {
        long value = detail << STATUS_BITS | status.ordinal();
        result.writeUnsigned(value, ByteWriter.countUnsignedBytes(value | 1));
    }

    public static void writeSeat(ByteWriter result, SeatState state, long owner, long expiresAtMillis) {
        result.writeByte(state.ordinal());
        result.writeLong(owner);
        result.writeUnsigned(expiresAtMillis, ByteWriter.countUnsignedBytes(expiresAtMillis));
    }

    /** Reads a whole result, and returns whether it is OK and not that of a read. */
    public static boolean isSuccessfulChange(ByteReader result) {
        int byteCount = result.getRemaining();
        return byteCount > 0
                && byteCount <= Long.BYTES
                && (result.readUnsigned(byteCount) & ((1 << STATUS_BITS) - 1)) == SeatStatus.OK.ordinal();
    }

    /**
     * Reads a whole result, and returns this decoder.
     *
     * @throws IllegalArgumentException if it is malformed, or empty like the result of a refused command
     */
    public SeatResult decode(ByteReader result) {
        int byteCount = result.getRemaining();
        if (byteCount == 0 || byteCount > MAX_BYTES) {
            throw new IllegalArgumentException("seat result has " + byteCount + " bytes; expected 1 to 17");
        }
        if (byteCount > Long.BYTES) {
            status = SeatStatus.OK;
            state = getConstant(STATES, result.readByte(), "state");
            owner = result.readLong();
            detail = result.readUnsigned(result.getRemaining());
        } else {
            long value = result.readUnsigned(byteCount);
            status = getConstant(STATUSES, (int) value & ((1 << STATUS_BITS) - 1), "status");
            state = SeatState.FREE;
            owner = 0;
            detail = value >>> STATUS_BITS;
        }
        return this;
    }

    private static <T> T getConstant(T[] constants, int ordinal, String fieldName) {
        if (ordinal >= constants.length) {
            throw new IllegalArgumentException("seat result has the unknown " + fieldName + " " + ordinal);
        }
        return constants[ordinal];
    }

    public SeatStatus getStatus() {
        return status;
    }

    /** Returns the earliest expiry after a hold or an extension, or that of a held seat after a read; otherwise 0. */
    public long getExpiresAtMillis() {
        return status == SeatStatus.OK ? detail : 0;
    }

    /** Returns the first seat that failed, in the command's order, or -1 if the status names no seat. */
    public int getFailedSeat() {
        return switch (status) {
            case SEAT_UNAVAILABLE, NOT_HELD, NOT_PURCHASED -> (int) detail;
            case OK, ALREADY_PURCHASED, INVALID -> -1;
        };
    }

    /** Returns the state that a read found. Meaningful only for a read. */
    public SeatState getState() {
        return state;
    }

    /** Returns the owner that a read found, or 0 if the seat is free. Meaningful only for a read. */
    public long getOwner() {
        return owner;
    }
}
