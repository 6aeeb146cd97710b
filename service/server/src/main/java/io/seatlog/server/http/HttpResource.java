package io.seatlog.server.http;

import com.google.protobuf.ByteString;
import io.grpc.StatusException;
import io.seatlog.server.connection.ResponseStream;
import io.seatlog.server.connection.TransferLimiter;
import io.seatlog.server.submission.InvalidInputException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What one HTTP path answers to GET. */
public interface HttpResource {
    record Content(String contentType, ByteString body, Map<String, String> headers) {}

    /** Precedes {@link #readContent}. Returns the permit that a large response holds until it is sent. */
    default TransferLimiter.@Nullable Permit reserveResponse(
            Map<String, List<String>> parameters, ResponseStream stream) throws InvalidInputException, StatusException {
        return null;
    }

    /**
     * Runs on an event loop, and must not block. The future may fail with the gRPC status UNAVAILABLE or
     * RESOURCE_EXHAUSTED, which become 503 and 429.
     */
    CompletableFuture<Content> readContent(Map<String, List<String>> parameters) throws InvalidInputException;
}
