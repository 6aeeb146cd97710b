package io.seatlog.seats;

/**
 * A seat as it is stored: an expired hold is {@link SeatState#HELD} until a command clears it.
 *
 * @param owner 0 if the seat is free
 * @param expiresAtMillis Unix time, or 0 unless the seat is held
 */
public record StoredSeat(SeatState state, long owner, long expiresAtMillis) {}
