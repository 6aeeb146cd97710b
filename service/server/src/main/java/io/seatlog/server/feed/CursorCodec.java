package io.seatlog.server.feed;

import io.seatlog.server.submission.InvalidInputException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.UUID;
import java.util.zip.CRC32C;

/** A cursor's text is Base64 of: format version (1 byte), hash of the cluster ID (4), rank (8) and checksum (4). */
public final class CursorCodec {
    private static final byte FORMAT_VERSION = 1;
    private static final int CLUSTER_OFFSET = 1;
    private static final int RANK_OFFSET = 5;
    private static final int CHECKSUM_OFFSET = 13;
    private static final int BYTE_COUNT = 17;

    private final int clusterHash;

    public CursorCodec(UUID clusterId) {
        clusterHash = Long.hashCode(clusterId.getMostSignificantBits() ^ clusterId.getLeastSignificantBits());
    }

    /** Returns the cursor after all commands whose rank is at most {@code rankMicros}. */
    public String formatCursor(long rankMicros) {
        var bytes = ByteBuffer.allocate(BYTE_COUNT);
        bytes.put(FORMAT_VERSION).putInt(clusterHash).putLong(rankMicros).putInt(computeChecksum(bytes));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.array());
    }

    public long parseCursor(String text) throws InvalidInputException {
        ByteBuffer bytes;
        try {
            bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text.strip()));
        } catch (IllegalArgumentException _) {
            bytes = ByteBuffer.allocate(0);
        }
        if (bytes.capacity() != BYTE_COUNT
                || bytes.get(0) != FORMAT_VERSION
                || bytes.getInt(CHECKSUM_OFFSET) != computeChecksum(bytes)) {
            throw createError(text, "an unmodified cursor of the change feed or of a seat map");
        }
        if (bytes.getInt(CLUSTER_OFFSET) != clusterHash) {
            throw createError(text, "a cursor of this cluster, not of another");
        }
        return bytes.getLong(RANK_OFFSET);
    }

    private static int computeChecksum(ByteBuffer bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes.slice(0, CHECKSUM_OFFSET));
        return (int) checksum.getValue();
    }

    private static InvalidInputException createError(String text, String expected) {
        return new InvalidInputException("cursor", InvalidInputException.quoteText(text), expected);
    }
}
