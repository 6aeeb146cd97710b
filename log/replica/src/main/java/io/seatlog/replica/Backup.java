package io.seatlog.replica;

import java.util.List;

/**
 * A consistent copy of a replica's state machine and deduplication table, without any protocol state.
 *
 * @param watermarkMicros the copy reflects every command up to this timestamp, and possibly later ones
 * @param parts opaque, and shared with the running replica: never modify them
 */
public record Backup(long watermarkMicros, List<byte[]> parts) {
    public Backup {
        parts = List.copyOf(parts);
    }
}
