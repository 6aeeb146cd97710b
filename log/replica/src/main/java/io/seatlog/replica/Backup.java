package io.seatlog.replica;

import java.util.List;
import java.util.Map;

/**
 * A consistent copy of a replica's state machine and deduplication table, without any protocol state.
 *
 * @param watermarkMicros the copy reflects every command up to this timestamp, and possibly later ones
 * @param parts opaque, and never to be modified. A restore accesses them in order, so the list may read them on demand.
 * @param capacity see {@link io.seatlog.command.Epoch#capacity}. The state machine that restores the parts needs it.
 */
public record Backup(long watermarkMicros, List<byte[]> parts, Map<String, Long> capacity) {
    public Backup(long watermarkMicros, List<byte[]> parts) {
        this(watermarkMicros, parts, Map.of());
    }
}
