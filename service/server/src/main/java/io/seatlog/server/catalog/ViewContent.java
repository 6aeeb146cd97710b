package io.seatlog.server.catalog;

import com.google.protobuf.Message;
import org.jspecify.annotations.Nullable;

/** The answer to a stale read without its age, and its encodings. Threads that race may each compute an encoding. */
final class ViewContent<M extends Message> {
    private final M message;
    private @Nullable ViewJson json;
    private @Nullable GzipPrefix gzip;

    ViewContent(M message) {
        this.message = message;
    }

    M getMessage() {
        return message;
    }

    /** Compresses only what is sent again: that takes as long as a whole read, and most sections change between two reads. */
    ViewBody encodeBody(long asOfMillis, long stalenessMillis, boolean acceptsGzip) {
        ViewJson encoded = json;
        GzipPrefix compressed = null;
        if (encoded == null) {
            encoded = ViewJson.encodeMessage(message);
            json = encoded;
        } else if (acceptsGzip && GzipPrefix.isWorthwhile(encoded.byteCount())) {
            compressed = gzip;
            if (compressed == null) {
                compressed = GzipPrefix.compressBytes(encoded.bytes(), encoded.byteCount());
                gzip = compressed;
            }
        }
        return new ViewBody(encoded, compressed, asOfMillis, stalenessMillis);
    }
}
