package io.seatlog.catalog;

/** Payloads, results and snapshots store the ordinal. */
public enum EventState {
    OPEN,
    /** No new allocations. An event is also closed until its {@code opensAtMs}. */
    CLOSED,
    CANCELLED,
    ARCHIVED
}
