package io.seatlog.catalog;

/** Results and snapshots store the ordinal. */
public enum CartState {
    HELD,
    SOLD,
    RELEASED,
    REFUNDED,
    EXPIRED
}
