package io.seatlog.replica;

import java.util.List;

/**
 * A consistent copy of a replica's state machine and deduplication table, without any protocol state.
 *
 * @param watermarkMicros the copy reflects every command up to this timestamp, and possibly later ones
 * @param parts opaque, and never to be modified. A restore accesses them in order, so the list may read them on demand.
 */
public record Backup(long watermarkMicros, List<byte[]> parts) {}
