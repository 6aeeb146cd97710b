package io.seatlog.core.message;

import io.seatlog.command.Epoch;

/**
 * The epoch of an envelope, with all that a reader in another epoch needs to decode it.
 *
 * @param replicaCount 0 in the first epoch, whose size every reader knows
 */
public record EpochTag(long number, int replicaCount) {
    public static final EpochTag FIRST = new EpochTag(Epoch.FIRST_NUMBER, 0);

    public static EpochTag createForEpoch(Epoch epoch) {
        return epoch.number() == Epoch.FIRST_NUMBER
                ? FIRST
                : new EpochTag(epoch.number(), epoch.members().size());
    }
}
