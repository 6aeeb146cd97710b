package io.seatlog.server.http;

import io.grpc.StatusException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.seatlog.server.submission.InvalidInputException;
import org.jspecify.annotations.Nullable;

/**
 * Answers a GET without the decoder and the {@link Router}, which cost as much as the system calls; see
 * journal/reader-throughput.md. Routes that share one must have the same cache policy.
 */
public interface Shortcut {
    /**
     * Returns the whole response that the route would give. After null or invalid input, the route gets the request, so a shortcut
     * must change nothing. Runs on the connection's event loop.
     */
    @Nullable
    ByteBuf encodeResponse(RepeatedRequest request, ByteBufAllocator allocator)
            throws InvalidInputException, StatusException;
}
