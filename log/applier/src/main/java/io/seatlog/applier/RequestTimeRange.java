package io.seatlog.applier;

/** The request IDs whose Unix time is at least {@code startMillis} and below {@code endMillis}. */
public record RequestTimeRange(long startMillis, long endMillis) {}
