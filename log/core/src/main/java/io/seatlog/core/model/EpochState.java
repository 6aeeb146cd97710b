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
 */
public record EpochState(
        @Nullable Seal openingSeal, @Nullable Seal closingSeal) {
    public static final EpochState FIRST = new EpochState(null, null);

    public long getNumber() {
        return openingSeal == null
                ? Epoch.FIRST_NUMBER
                : openingSeal.successor().number();
    }

    public Map<String, Long> getCapacity() {
        return openingSeal == null ? Map.of() : openingSeal.successor().capacity();
    }

    public int getClusterVersion() {
        return openingSeal == null
                ? Epoch.FIRST_CLUSTER_VERSION
                : openingSeal.successor().clusterVersion();
    }

    public void encodeSeals(ByteWriter output) {
        encodeOptionalSeal(openingSeal, output);
        encodeOptionalSeal(closingSeal, output);
    }

    /** @throws IllegalArgumentException if {@code input} is malformed */
    public static EpochState decodeSeals(ByteReader input) {
        return new EpochState(decodeOptionalSeal(input), decodeOptionalSeal(input));
    }

    private static void encodeOptionalSeal(@Nullable Seal seal, ByteWriter output) {
        output.writeByte(seal == null ? 0 : 1);
        if (seal != null) {
            seal.encodeSeal(output);
        }
    }

    private static @Nullable Seal decodeOptionalSeal(ByteReader input) {
        return input.readByte() == 0 ? null : Seal.decodeSeal(input);
    }
}
