package io.seatlog.seats;

import io.seatlog.command.ByteWriter;

/**
 * Encodes the payloads of seat commands; the seats are the command's keys.
 *
 * <p>The first byte holds the operation's ordinal (bits 0 to 2) and the byte count of the owner (bits 3 to 6). Bit 7 is
 * 0 in this format version. The owner follows, and the remaining bytes are the TTL. Both omit leading zero bytes.
 */
public final class SeatCommands {
    public static final int MAX_SEATS_PER_COMMAND = 64;

    /** The largest TTL. It keeps every expiry within the 60 bits that a result has for it. */
    public static final long MAX_TTL_MILLIS = (1L << 56) - 1;

    /** The longest TTL that the server's APIs accept. */
    public static final long MAX_API_TTL_MILLIS = 24 * 3_600_000L;

    static final int OPERATION_BITS = 3;

    private SeatCommands() {}

    /**
     * Replaces the content of {@code payload}. A value out of range makes the command {@link SeatStatus#INVALID}.
     *
     * @param owner positive; ignored for {@link SeatOperation#READ}
     * @param ttlMillis from 1 to {@link #MAX_TTL_MILLIS} for a hold or an extension; otherwise ignored
     */
    public static void writePayload(ByteWriter payload, SeatOperation operation, long owner, long ttlMillis) {
        int ownerBytes = operation == SeatOperation.READ ? 0 : ByteWriter.countUnsignedBytes(owner);
        payload.truncate(0);
        payload.writeByte(operation.ordinal() | ownerBytes << OPERATION_BITS);
        payload.writeUnsigned(owner, ownerBytes);
        if (operation == SeatOperation.HOLD || operation == SeatOperation.EXTEND) {
            payload.writeUnsigned(ttlMillis, ByteWriter.countUnsignedBytes(ttlMillis));
        }
    }
}
