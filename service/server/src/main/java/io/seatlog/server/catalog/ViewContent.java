package io.seatlog.server.catalog;

import com.google.protobuf.Message;
import org.jspecify.annotations.Nullable;

/** The answer to a stale read without its age, and its encodings. Threads that race may each compute an encoding, or miss a count. */
final class ViewContent<M extends Message> {
    /** Compressing takes as long as two reads, and most sections change before they are read this often. */
    private static final int MIN_COMPRESSED_USE = 5;

    private final M message;
    private int useCount;
    private @Nullable ViewJson json;
    private @Nullable GzipPrefix gzip;

    ViewContent(M message) {
        this.message = message;
    }

    M getMessage() {
        return message;
    }

    ViewBody encodeBody(long asOfMillis, long stalenessMillis, boolean acceptsGzip) {
        ViewJson encoded = json;
        if (encoded == null) {
            encoded = ViewJson.encodeMessage(message);
            json = encoded;
        }
        GzipPrefix compressed = null;
        boolean isPopular = useCount >= MIN_COMPRESSED_USE || ++useCount >= MIN_COMPRESSED_USE;
        if (isPopular && acceptsGzip && GzipPrefix.isWorthwhile(encoded.byteCount())) {
            compressed = gzip;
            if (compressed == null) {
                compressed = GzipPrefix.compressBytes(encoded.bytes(), encoded.byteCount());
                gzip = compressed;
            }
        }
        return new ViewBody(encoded, compressed, asOfMillis, stalenessMillis);
    }
}
