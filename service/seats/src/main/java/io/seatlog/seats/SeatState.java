package io.seatlog.seats;

/** The state of one seat. Results store the ordinal, so do not reorder the constants. */
public enum SeatState {
    FREE,
    HELD,
    SOLD
}
