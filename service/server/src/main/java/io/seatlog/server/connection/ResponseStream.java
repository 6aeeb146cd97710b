package io.seatlog.server.connection;

import io.grpc.Context;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The output of one gRPC call or one HTTP connection.
 *
 * @param progress runs on the connection's event loop. It returns {@link #DRAINED}, or else a value that changes when
 *     the client reads.
 * @param terminator runs on that loop too, and ends the call or the HTTP connection
 */
public record ResponseStream(ClientConnection connection, LongSupplier progress, Runnable terminator) {
    /** No output waits for the client. */
    public static final long DRAINED = Long.MIN_VALUE;

    /** It has no value on a connection that is closing. */
    public static final Context.Key<@Nullable ResponseStream> CURRENT_CALL = Context.key("seatlog-response-stream");

    /** Ends the stream and discards its unsent output. Other gRPC calls of its connection continue. Thread-safe. */
    public void abortStream() {
        try {
            connection.channel.eventLoop().execute(terminator);
        } catch (RejectedExecutionException _) {
            // A stopped event loop has closed its connections.
        }
    }
}
