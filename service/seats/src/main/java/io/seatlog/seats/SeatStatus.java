package io.seatlog.seats;

/** The status of an executed command. Results store the ordinal, so do not reorder the constants. */
public enum SeatStatus {
    OK,
    /** A hold on a seat that is held, even by the same owner, or sold. */
    SEAT_UNAVAILABLE,
    /** A release, purchase or extension of a seat on which the owner has no unexpired hold. */
    NOT_HELD,
    /** A purchase of seats that are all sold to this owner already. */
    ALREADY_PURCHASED,
    /** A refund of a seat that is not sold to this owner. */
    NOT_PURCHASED,
    /** The payload is malformed, or a seat or the number of seats is out of range. */
    INVALID
}
