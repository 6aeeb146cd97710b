package io.seatlog.client.internal;

import com.google.protobuf.ByteString;
import io.seatlog.api.ReplicaStatus;
import java.util.function.Consumer;

/** The transport to one replica. It never retries. Calls and callbacks run on the event loop, in separate tasks. */
public interface ReplicaChannel {
    /** One SubmitStream call. Each direction keeps the order of its messages. */
    interface Stream {
        /** Returns false before the stream is established, and while it holds {@code maxUnsentBytes} or more. */
        boolean isWritable();

        /** @param commands an encoded CommandBatch */
        void sendCommands(ByteString commands);

        /** The listener gets no further call. Commands that were sent may still execute. */
        void cancelStream(String reason);
    }

    interface StreamListener {
        void onWritable();

        /** @param results an encoded ResultBatch */
        void onResults(ByteString results);

        void onClosed(String reason);
    }

    Stream openStream(int maxUnsentBytes, StreamListener listener);

    /** Calls GetStatus, and then exactly one of the callbacks. */
    void requestStatus(long timeoutNanos, Consumer<ReplicaStatus> onStatus, Runnable onFailure);

    /** Makes the next call use a new connection. */
    void resetConnection();
}
