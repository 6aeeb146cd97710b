package io.seatlog.client.internal;

import com.google.protobuf.ByteString;

/** The transport to one replica. It never retries. Calls and callbacks run on the event loop, in separate tasks. */
public interface ReplicaChannel {
    /** One SubmitStream call. Each direction keeps the order of its messages. */
    interface Stream {
        /** Returns false before the stream is established, and while its send buffer is full. */
        boolean isWritable();

        /** @param commands an encoded CommandBatch, which is buffered if the stream is not writable */
        void sendCommands(ByteString commands);

        /** The listener gets no further call. Commands that were sent may still execute. */
        void cancelStream(String reason);
    }

    interface StreamListener {
        /** @param results an encoded ResultBatch */
        void onResults(ByteString results);

        void onClosed(String reason);

        /** Replaces {@link #onClosed} if the replica has rejected the token, or the TLS handshake has failed. */
        void onAccessDenied(String reason);
    }

    Stream openStream(StreamListener listener);

    /** Makes the next stream use a new connection. Open streams continue. */
    void resetConnection();
}
