package io.seatlog.seats;

/** What a command does to its seats. Payloads store the ordinal, so only append constants. */
public enum SeatOperation {
    HOLD,
    RELEASE,
    PURCHASE,
    EXTEND,
    REFUND,
    READ
}
