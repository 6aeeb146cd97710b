package io.seatlog.server.http;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A part of a response's body that is too large to keep in memory.
 *
 * @param bytes not empty
 * @param next null for the last part
 */
public record BodyPart(ByteString bytes, @Nullable Source next) {
    public interface Source {
        /** Called once the socket has taken the previous part. A failure closes the connection. */
        CompletableFuture<BodyPart> readPart();
    }
}
