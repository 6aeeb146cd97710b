package io.seatlog.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.seatlog.core.model.LogPosition;
import io.seatlog.storage.WriteAheadLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The format of a marker file: the data directory, the replica's identity and the boot ID, each followed by a zero byte, and
 * then the incarnation, the position and the segment ID. Format 1 has no segment ID.
 */
record MarkerContent(String dataDirectory, String identity, String bootId, PositionMarker.Value value) {
    static final int VALUE_BYTES = 3 * Long.BYTES;

    static byte[] encodeHeader(Path dataDirectory, long identity, String bootId) {
        return (dataDirectory + "\0" + identity + "\0" + bootId + "\0").getBytes(UTF_8);
    }

    static void encodeValue(PositionMarker.Value value, ByteBuffer target) {
        target.putLong(value.position().incarnation())
                .putLong(value.position().position())
                .putLong(value.segmentId());
    }

    /** Returns null if {@code file} is missing or has not been written. */
    static @Nullable MarkerContent readFile(Path file) throws IOException {
        byte[] bytes;
        try {
            bytes = Files.readAllBytes(file);
        } catch (NoSuchFileException _) {
            return null;
        }
        String[] fields = new String(bytes, ISO_8859_1).split("\0", 4);
        if (fields.length < 4 || fields[0].isEmpty() || fields[3].length() < 2 * Long.BYTES) {
            return null;
        }
        ByteBuffer values = ByteBuffer.wrap(fields[3].getBytes(ISO_8859_1));
        var position = new LogPosition(values.getLong(), values.getLong());
        long segmentId = values.remaining() < Long.BYTES ? WriteAheadLog.FORMAT_1_SEGMENT_ID : values.getLong();
        return new MarkerContent(
                new String(bytes, 0, fields[0].length(), UTF_8),
                fields[1],
                fields[2],
                new PositionMarker.Value(position, segmentId));
    }
}
