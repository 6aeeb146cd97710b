package io.seatlog.core.checkpoint;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.chunk.Chunk;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides a checkpoint into the parts of a transfer, so that a window of requests holds about the same bytes throughout: first
 * the pieces of its manifest, and then packs of its chunks.
 */
public final class ChunkPacks {
    /** With one more chunk below this size, a pack still fits an envelope; see {@link io.seatlog.core.message.MessageSizes}. */
    public static final int PACK_BYTES = 96 << 10;

    /** A small snapshot is split too, so that one lost message does not cost all of it. */
    public static final int MIN_PACK_COUNT = 4;

    private ChunkPacks() {}

    /** Sender and receiver both compute this. */
    public static List<List<Chunk>> groupChunks(Checkpoint checkpoint) {
        List<Chunk> chunks = checkpoint.listChunks();
        long packBytes = Math.min(PACK_BYTES, Chunk.sumBytes(chunks) / MIN_PACK_COUNT);
        List<List<Chunk>> packs = new ArrayList<>();
        int start = 0;
        long byteCount = 0;
        for (int end = 1; end <= chunks.size(); end++) {
            byteCount += chunks.get(end - 1).byteCount();
            if (byteCount >= packBytes
                    || end == chunks.size()
                    || chunks.get(end).byteCount() >= PACK_BYTES) {
                packs.add(chunks.subList(start, end));
                start = end;
                byteCount = 0;
            }
        }
        return packs;
    }

    /** The first piece starts with the number of pieces. */
    public static List<byte[]> splitManifest(Checkpoint checkpoint) {
        byte[] manifest = checkpoint.encodeManifest();
        int pieceCount = Math.ceilDiv(manifest.length, PACK_BYTES);
        List<byte[]> pieces = new ArrayList<>();
        for (int offset = 0; offset < manifest.length; offset += PACK_BYTES) {
            var piece = new ByteWriter(Math.min(PACK_BYTES, manifest.length) + 16);
            if (offset == 0) {
                piece.writeVarint(pieceCount);
            }
            piece.writeBytes(manifest, offset, Math.min(PACK_BYTES, manifest.length - offset));
            pieces.add(piece.toByteArray());
        }
        return pieces;
    }

    public static int readPieceCount(byte[] firstPiece) {
        return (int) ByteReader.wrap(firstPiece).readVarint();
    }

    public static Checkpoint joinManifest(List<byte[]> pieces) {
        var joined =
                new ByteWriter(pieces.stream().mapToInt(piece -> piece.length).sum());
        pieces.forEach(piece -> joined.writeBytes(piece, 0, piece.length));
        var input = new ByteReader().reset(joined.getArray(), 0, joined.getLength());
        input.expectVarint("the piece count of a manifest", pieces.size());
        return Checkpoint.decodeManifest(input.readBytes(input.getRemaining()));
    }

    static byte[] encodePack(List<byte[]> contents) {
        var output = new ByteWriter(
                contents.stream().mapToInt(content -> content.length + 16).sum());
        for (byte[] content : contents) {
            output.writeVarint(content.length);
            output.writeBytes(content, 0, content.length);
        }
        return output.toByteArray();
    }

    static List<byte[]> decodePack(byte[] pack) {
        var input = ByteReader.wrap(pack);
        List<byte[]> contents = new ArrayList<>();
        while (input.getRemaining() > 0) {
            contents.add(input.readBytes(input.readCount()));
        }
        return contents;
    }
}
