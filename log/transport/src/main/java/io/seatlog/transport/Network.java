package io.seatlog.transport;

import io.netty.channel.Channel;

/** The points at which an emulation adds its handlers to the transport's sockets. */
interface Network {
    Network REAL = new Network() {};

    /** Called before {@code socket} is bound. */
    default void addUdpSocket(Channel socket) {}

    /** Whether a datagram reaches its socket before it counts as arrived. */
    default boolean delaysArrivals() {
        return false;
    }

    /** Returns the time until the next datagram that {@code socket} has read counts as arrived, or Long.MAX_VALUE. */
    default long getArrivalDelayNanos(Channel socket) {
        return Long.MAX_VALUE;
    }

    /** Called before {@code connection} connects to {@code peer}. */
    default void addOutboundConnection(Channel connection, int peer) {}

    /** Called on the event loop of {@code connection} when {@code peer} has accepted its hello. */
    default void finishOutboundHandshake(Channel connection, int peer, long streamId) {}

    /** Called on the final event loop of {@code connection}, before {@code hello} is answered. */
    default void finishInboundHandshake(Channel connection, Hello hello) {}
}
