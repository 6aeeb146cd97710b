package io.seatlog.core.protocol.catchup;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Groups the parts of a snapshot for the wire, so that a window of requests holds about the same bytes throughout. */
final class SnapshotPacks {
    /** With one more part of 128 KiB, a pack still fits an envelope; see {@link io.seatlog.core.message.MessageSizes}. */
    private static final int PACK_BYTES = 96 << 10;

    /** A small snapshot is split too, so that one lost message does not cost all of it. */
    private static final int MIN_PACK_COUNT = 4;

    private SnapshotPacks() {}

    static List<List<byte[]>> groupParts(List<byte[]> parts) {
        long totalBytes = parts.stream().mapToLong(part -> part.length).sum();
        long packBytes = Math.min(PACK_BYTES, totalBytes / MIN_PACK_COUNT);
        List<List<byte[]>> packs = new ArrayList<>();
        int start = 0;
        long byteCount = 0;
        for (int end = 1; end <= parts.size(); end++) {
            byteCount += parts.get(end - 1).length;
            if (byteCount >= packBytes || end == parts.size()) {
                packs.add(parts.subList(start, end));
                start = end;
                byteCount = 0;
            }
        }
        return packs;
    }

    static byte[] encodePack(List<byte[]> parts) {
        var output =
                new ByteWriter(parts.stream().mapToInt(part -> part.length + 16).sum());
        for (byte[] part : parts) {
            output.writeVarint(part.length);
            output.writeBytes(part, 0, part.length);
        }
        return output.toByteArray();
    }

    static List<byte[]> decodePack(byte[] pack) {
        var input = ByteReader.wrap(pack);
        List<byte[]> parts = new ArrayList<>();
        while (input.getRemaining() > 0) {
            parts.add(input.readBytes(input.readCount()));
        }
        return parts;
    }
}
