package io.seatlog.core.model;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Epoch;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The epoch to which a state belongs.
 *
 * @param openingSeal the seal of the previous epoch, which defines this one; null in the first epoch
 * @param closingSeal the lowest committed seal of this epoch, once the watermark has reached its instance
 * @param clusterVersion that of the epoch, which no seal has for the first
 */
public record EpochState(
        @Nullable Seal openingSeal, @Nullable Seal closingSeal, int clusterVersion) {
    public static final EpochState FIRST = new EpochState(null, null);

    private static final int NO_SEAL = 0;
    private static final int SEAL = 1;
    /** Takes the place of the opening seal in a cluster that was created with a later version than the first. */
    private static final int CLUSTER_VERSION = 2;

    public EpochState(@Nullable Seal openingSeal, @Nullable Seal closingSeal) {
        this(
                openingSeal,
                closingSeal,
                openingSeal == null
                        ? Epoch.FIRST_CLUSTER_VERSION
                        : openingSeal.successor().clusterVersion());
    }

    public long getNumber() {
        return openingSeal == null
                ? Epoch.FIRST_NUMBER
                : openingSeal.successor().number();
    }

    public Map<String, Long> getCapacity() {
        return openingSeal == null ? Map.of() : openingSeal.successor().capacity();
    }

    public int getClusterVersion() {
        return clusterVersion;
    }

    public void encodeSeals(ByteWriter output) {
        if (openingSeal == null && clusterVersion != Epoch.FIRST_CLUSTER_VERSION) {
            output.writeByte(CLUSTER_VERSION);
            output.writeVarint(clusterVersion);
        } else {
            encodeOptionalSeal(openingSeal, output);
        }
        encodeOptionalSeal(closingSeal, output);
    }

    /** @throws IllegalArgumentException if {@code input} is malformed */
    public static EpochState decodeSeals(ByteReader input) {
        int tag = input.readByte();
        if (tag == CLUSTER_VERSION) {
            int version = (int) input.readVarint();
            return new EpochState(null, decodeOptionalSeal(input), version);
        }
        return new EpochState(tag == NO_SEAL ? null : Seal.decodeSeal(input), decodeOptionalSeal(input));
    }

    private static void encodeOptionalSeal(@Nullable Seal seal, ByteWriter output) {
        output.writeByte(seal == null ? NO_SEAL : SEAL);
        if (seal != null) {
            seal.encodeSeal(output);
        }
    }

    private static @Nullable Seal decodeOptionalSeal(ByteReader input) {
        return input.readByte() == NO_SEAL ? null : Seal.decodeSeal(input);
    }
}
