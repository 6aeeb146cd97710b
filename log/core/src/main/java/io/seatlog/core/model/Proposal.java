package io.seatlog.core.model;

import io.seatlog.command.Batch;

/**
 * The immutable part of an instance.
 *
 * @param previousTimestamp the coordinator has no instance between this timestamp and that of {@code id}
 * @param initialDeps covers {@code id} itself, and no entry is below that of an earlier proposal of the coordinator
 */
public record Proposal(InstanceId id, long previousTimestamp, TimestampVector initialDeps, Batch batch) {
    /** Every entry of {@code initialDeps} is at least the timestamp minus this. It is part of the wire format. */
    public static final long STALENESS_BOUND_MICROS = 1_000_000;
}
