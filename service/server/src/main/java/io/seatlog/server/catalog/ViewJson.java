package io.seatlog.server.catalog;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import io.seatlog.api.SectionInfo;
import io.seatlog.api.SectionMapInfo;
import io.seatlog.server.http.JsonCodec;
import io.seatlog.server.http.Response;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The JSON of a stale read up to its age, which differs per response.
 *
 * @param bytes may have more than {@code byteCount}
 * @param entityTag weak, since it does not cover the age
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ViewJson(byte[] bytes, int byteCount, String entityTag) {
    private static final int OBJECT_END_BYTES = "}\n".length();
    private static final VarHandle INT_VIEW =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    /** By a byte of packed states, the letters of its four seats. */
    private static final int[] LETTERS = IntStream.range(0, 256)
            .map(states -> IntStream.range(0, 4)
                    .map(seat -> CatalogJson.SEAT_LETTERS.charAt((states >> (2 * seat)) & 3) << (Byte.SIZE * seat))
                    .sum())
            .toArray();

    static ViewJson encodeMessage(Message message) {
        if (message instanceof SectionMapInfo map
                && map.getEventId() <= JsonCodec.MAX_SAFE_INTEGER
                && map.getSummary().hasRowLength()) {
            return encodeEvenRows(map);
        }
        byte[] json = CatalogJson.formatMessage(message);
        ByteString prefix = UnsafeByteOperations.unsafeWrap(json, 0, json.length - OBJECT_END_BYTES);
        return new ViewJson(json, prefix.size(), "W/" + Response.computeEntityTag(prefix));
    }

    /** Gives the same bytes as {@link CatalogJson}, without its reflection. Most reads of unpopular sections get here. */
    private static ViewJson encodeEvenRows(SectionMapInfo map) {
        SectionInfo summary = map.getSummary();
        byte[] start = ("{\"eventId\":" + map.getEventId() + ",\"summary\":{\"section\":" + summary.getSection()
                        + ",\"kind\":\"SEATED\",\"capacity\":" + summary.getCapacity() + ",\"rowLength\":"
                        + summary.getRowLength()
                        + ",\"free\":" + summary.getFree() + ",\"held\":" + summary.getHeld() + ",\"sold\":"
                        + summary.getSold()
                        + ",\"blocked\":" + summary.getBlocked() + "},\"states\":\"")
                .getBytes(StandardCharsets.ISO_8859_1);
        byte[] states = map.getStates().toByteArray();
        byte[] json = Arrays.copyOf(start, start.length + Integer.BYTES * states.length + 1);
        for (int index = 0; index < states.length; index++) {
            INT_VIEW.set(json, start.length + Integer.BYTES * index, LETTERS[states[index] & 0xFF]);
        }
        int quoteIndex = start.length + summary.getCapacity();
        json[quoteIndex] = '"';
        return new ViewJson(json, quoteIndex + 1, "W/" + Response.computeEntityTag(map.toByteString()));
    }

    ByteString getPrefix() {
        return UnsafeByteOperations.unsafeWrap(bytes, 0, byteCount);
    }
}
