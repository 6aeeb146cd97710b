package io.seatlog.server.grpc;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.netty.channel.Channel;
import io.seatlog.server.access.Caller;
import io.seatlog.server.connection.ClientConnection;
import io.seatlog.server.connection.ClientConnections;
import io.seatlog.server.connection.ResponseStream;
import io.seatlog.server.submission.MalformedBatchException;
import io.seatlog.server.submission.StreamCodec;
import io.seatlog.server.submission.StreamSession;
import java.io.InputStream;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Connects a {@link StreamSession} to gRPC, on its event loop. It reads no commands while unsent results are queued. */
final class CommandStream extends ServerCall.Listener<InputStream> implements StreamSession.Transport {
    // The index of a command in its message, and its result until the event loop has encoded it.
    private static final long PENDING_COMMAND_BYTES = 24;

    private final ServerCall<InputStream, InputStream> call;
    private final ClientConnections connections;
    private final ClientConnection connection;
    private final ResponseStream responses;
    private final Set<CommandStream> openStreams;
    private final StreamSession session;
    private final Caller caller = Caller.getCurrent();
    private boolean readingPaused;
    private boolean closed;
    // Set once the stream reads no more commands; sent after the last pending result.
    private @Nullable Status finalStatus;

    CommandStream(
            ServerCall<InputStream, InputStream> call,
            StreamSession.Resources resources,
            ClientConnections connections,
            Channel channel,
            Set<CommandStream> openStreams) {
        this.call = call;
        this.connections = connections;
        connection = ClientConnection.getConnection(channel);
        responses = Objects.requireNonNullElse(ResponseStream.CURRENT_CALL.get(), connection.socketOutput);
        this.openStreams = openStreams;
        session = new StreamSession(resources, this);
    }

    void startStream() {
        openStreams.add(this);
        CallUsage.setOversizedMessageListener(() -> finishStream(StreamCodec.OVERSIZED_MESSAGE));
        call.sendHeaders(new Metadata());
        call.request(1);
    }

    /** Ends the stream after its pending results. Thread-safe. */
    void drainStream() {
        connection
                .channel
                .eventLoop()
                .execute(() -> finishStream(Status.UNAVAILABLE.withDescription("the replica is stopping")));
    }

    @Override
    public void onMessage(InputStream message) {
        if (finalStatus != null || connection.isEvicted()) {
            return;
        }
        try {
            session.receiveMessage(message);
        } catch (MalformedBatchException exception) {
            finishStream(Status.INVALID_ARGUMENT.withDescription(exception.getMessage()));
        } catch (StatusRuntimeException exception) {
            // The uncompressed message exceeds the size limit.
            finishStream(exception.getStatus());
        }
        readingPaused = finalStatus == null;
        if (call.isReady()) {
            onReady();
        }
    }

    @Override
    public Caller getCaller() {
        return caller;
    }

    @Override
    public boolean isOpen() {
        return !closed && !connection.isEvicted();
    }

    @Override
    public void onPendingCountChanged(int delta) {
        connection.requestMemory.addBytes(PENDING_COMMAND_BYTES * delta);
        closeIfFinished();
    }

    @Override
    public void sendMessage(InputStream message) {
        call.sendMessage(message);
        if (!call.isReady()) {
            connections.addSlowReader(responses);
        }
    }

    @Override
    public void onReady() {
        // The notification can be stale.
        if (call.isReady()) {
            connections.removeSlowReader(responses);
            if (readingPaused) {
                readingPaused = false;
                call.request(1);
            }
        }
    }

    @Override
    public void onHalfClose() {
        finishStream(Status.OK);
    }

    private void finishStream(Status status) {
        if (finalStatus == null) {
            finalStatus = status;
            closeIfFinished();
        }
    }

    private void closeIfFinished() {
        if (finalStatus != null && session.getPendingCommandCount() == 0 && !closed) {
            closed = true;
            call.close(finalStatus, new Metadata());
        }
    }

    @Override
    public void onCancel() {
        onComplete();
    }

    @Override
    public void onComplete() {
        closed = true;
        connections.removeSlowReader(responses);
        openStreams.remove(this);
    }
}
