package io.seatlog.replica;

import io.seatlog.command.CheckedParts;
import java.util.List;

/**
 * A consistent copy of a replica's state machine and deduplication table, without any protocol state.
 *
 * @param watermarkMicros the copy reflects every command up to this timestamp, and possibly later ones
 * @param parts opaque, and shared with the running replica: never modify them
 */
public record Backup(long watermarkMicros, List<byte[]> parts) {
    public Backup {
        parts = new CheckedParts(List.copyOf(parts), CheckedParts.getVerifier(parts));
    }

    /**
     * Returns a part whose check values are correct. A download takes long, so call this just before sending each.
     *
     * @throws io.seatlog.command.CorruptedStateException if the part is damaged, which also stops its replica
     */
    public byte[] readVerifiedPart(int partIndex) {
        CheckedParts.getVerifier(parts).verifyPart(partIndex);
        return parts.get(partIndex);
    }
}
