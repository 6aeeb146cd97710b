package io.seatlog.server.grpc;

import com.google.common.util.concurrent.RateLimiter;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.List;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.stream.Stream;

/** Limits the loggers with which gRPC reports each malformed request, on the event loop, to one entry per second. */
public final class GrpcLogFilter {
    // A field, because java.util.logging references its loggers weakly.
    private static final List<Logger> LOGGERS = Stream.of(
                    "io.grpc.netty.NettyServerHandler",
                    "io.grpc.netty.NettyServerStream",
                    "io.grpc.internal.SerializeReentrantCallsDirectExecutor")
            .map(Logger::getLogger)
            .toList();

    private GrpcLogFilter() {}

    public static void installFilters() {
        for (Logger logger : LOGGERS) {
            RateLimiter limiter = RateLimiter.create(1);
            logger.setFilter(entry -> !isClosedStreamError(entry) && limiter.tryAcquire());
        }
    }

    /** When a client disconnects, gRPC logs one for each unsent frame. */
    private static boolean isClosedStreamError(LogRecord entry) {
        return entry.getThrown() instanceof Http2Exception.StreamException exception
                && exception.error() == Http2Error.STREAM_CLOSED;
    }
}
