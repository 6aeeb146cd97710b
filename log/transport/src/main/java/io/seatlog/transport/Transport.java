package io.seatlog.transport;

/**
 * Best-effort messages between the replicas of one cluster, which are numbered from 0. A message arrives intact or not
 * at all. The protocol stays safe under loss, duplication and reordering, but is fastest without them.
 */
public interface Transport extends AutoCloseable {
    int MAX_MESSAGE_BYTES = 16 << 20;

    /** Independent queues, so that catch-up traffic does not delay consensus. */
    enum Lane {
        CONSENSUS,
        BULK
    }

    /** Called on the transport's threads. */
    interface Receiver {
        /** Takes ownership of {@code message} and must not block. IllegalArgumentException marks it as malformed. */
        void onMessage(int peer, byte[] message);
    }

    void start(Receiver receiver);

    /**
     * Queues {@code message}, which the caller must not modify afterwards. Thread-safe and non-blocking: it drops the
     * message if the peer is unreachable or the lane's queue is full.
     */
    void send(int peer, Lane lane, byte[] message);

    /**
     * Says that the receiver needs no consensus message for {@code delayMicros}, which saves a wake-up per arrival. The
     * transport then delivers what has arrived, and calls {@code onReceived}. That can be late, or be omitted, if nothing
     * has arrived. A later call replaces this one. Thread-safe.
     */
    default void deferReceiving(long delayMicros, Runnable onReceived) {}

    /** Limits the queues and datagram windows of all peers and lanes together. A queue can exceed that by 256 KiB and one message, and a window by 2 MiB. */
    default void setMaxQueuedBytes(long byteCount) {}

    /** Returns how long the oldest unsent consensus message for {@code peer} has waited for bandwidth, or 0. Thread-safe. */
    default long getQueueDelayMicros(int peer) {
        return 0;
    }

    /** Returns the size of all datagrams sent so far, with headers, repairs and retransmissions. Thread-safe. */
    default long getSentDatagramBytes() {
        return 0;
    }

    @Override
    void close();
}
