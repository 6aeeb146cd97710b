package io.seatlog.server.catalog;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.seatlog.server.http.Response;
import java.util.Map;

/**
 * The JSON of a stale read up to its age, which differs per response.
 *
 * @param entityTag weak, since it does not cover the age
 */
record ViewJson(ByteString prefix, String entityTag) {
    private static final int OBJECT_END_BYTES = "}\n".length();

    static ViewJson encodeMessage(Message message) {
        byte[] json = CatalogJson.formatMessage(message);
        ByteString prefix = UnsafeByteOperations.unsafeWrap(json, 0, json.length - OBJECT_END_BYTES);
        return new ViewJson(prefix, "W/" + Response.computeEntityTag(prefix));
    }

    Response createResponse(long asOfMillis, long stalenessMillis) {
        String suffix = ",\"asOfMs\":" + asOfMillis + ",\"stalenessMs\":" + stalenessMillis + "}\n";
        return new Response(
                HttpResponseStatus.OK,
                "application/json",
                prefix.concat(ByteString.copyFromUtf8(suffix)),
                Map.of(
                        "etag",
                        entityTag,
                        "seatlog-as-of-ms",
                        Long.toString(asOfMillis),
                        "seatlog-staleness-ms",
                        Long.toString(stalenessMillis)));
    }
}
