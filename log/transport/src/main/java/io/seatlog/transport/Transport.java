package io.seatlog.transport;

import java.net.InetSocketAddress;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Best-effort messages between the replicas of one cluster, which are named by member IDs. A message arrives intact or not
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
     * Connects to {@code members}. A removed replica can still be sent messages, but can open no connection. A configured address
     * takes precedence. It may be called before {@link #start}, and does not block.
     *
     * @param members addresses by member ID
     */
    default void updatePeers(Map<Integer, InetSocketAddress> members, IntPredicate isRemoved) {}

    /**
     * Lets the transport delay the consensus messages of all but the critical peers by up to {@code delayMicros}, which saves a
     * wake-up per arrival. A later call replaces this one. Thread-safe.
     */
    default void deferReceiving(long delayMicros, IntPredicate isCritical) {}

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
