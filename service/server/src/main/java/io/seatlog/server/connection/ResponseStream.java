package io.seatlog.server.connection;

import io.grpc.Context;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The output of one gRPC call or one HTTP connection.
 *
 * @param progress runs on the connection's event loop. It returns {@link #DRAINED}, or else a value that changes when
 *     the client reads.
 */
public record ResponseStream(ClientConnection connection, LongSupplier progress) {
    /** No output waits for the client. */
    public static final long DRAINED = Long.MIN_VALUE;

    /** It has no value on a connection that is closing. */
    public static final Context.Key<@Nullable ResponseStream> CURRENT_CALL = Context.key("seatlog-response-stream");
}
