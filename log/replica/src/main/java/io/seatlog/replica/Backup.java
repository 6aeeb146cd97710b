package io.seatlog.replica;

import io.seatlog.command.Epoch;
import java.util.List;
import java.util.Map;

/**
 * A consistent copy of a replica's state machine and deduplication table, without any protocol state.
 *
 * @param watermarkMicros the copy reflects every command up to this timestamp, and possibly later ones
 * @param parts opaque, and never to be modified. A restore accesses them in order, so the list may read them on demand.
 * @param capacity see {@link Epoch#capacity}. The state machine that restores the parts needs it, and {@code clusterVersion}.
 */
public record Backup(long watermarkMicros, List<byte[]> parts, Map<String, Long> capacity, int clusterVersion) {
    public Backup(long watermarkMicros, List<byte[]> parts) {
        this(watermarkMicros, parts, Map.of(), Epoch.FIRST_CLUSTER_VERSION);
    }
}
