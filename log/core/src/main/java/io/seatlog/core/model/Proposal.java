package io.seatlog.core.model;

import io.seatlog.command.Batch;
import org.jspecify.annotations.Nullable;

/**
 * The immutable part of an instance.
 *
 * @param previousTimestamp the coordinator has no instance between this timestamp and that of {@code id}
 * @param initialDeps covers {@code id} itself, and no entry is below that of an earlier proposal of the coordinator
 * @param seal makes this a control instance, whose batch is empty
 */
public record Proposal(
        InstanceId id,
        long previousTimestamp,
        TimestampVector initialDeps,
        Batch batch,
        @Nullable Seal seal) {
    /** Every entry of {@code initialDeps} is at least the timestamp minus this. It is part of the wire format. */
    public static final long STALENESS_BOUND_MICROS = 1_000_000;

    public Proposal {
        if (seal != null
                && (batch.commandCount() > 0 || seal.getEndMicros() != Seal.computeEndMicros(id.timestamp()))) {
            throw new IllegalArgumentException("the seal %s has %s and ends the epoch at %d, expected no command and %d"
                    .formatted(id, batch, seal.getEndMicros(), Seal.computeEndMicros(id.timestamp())));
        }
    }

    public Proposal(InstanceId id, long previousTimestamp, TimestampVector initialDeps, Batch batch) {
        this(id, previousTimestamp, initialDeps, batch, null);
    }

    public Proposal withSeal(Seal newSeal) {
        return new Proposal(id, previousTimestamp, initialDeps, batch, newSeal);
    }
}
