package io.seatlog.transport;

import io.netty.channel.IoHandler;
import io.netty.channel.Channel;

/** The points at which an emulation adds its handlers to the transport's sockets. */
interface Network {
    Network REAL = new Network() {};

    /** Returns the handler for the event loop of the CONSENSUS lanes. */
    default IoHandler wrapConsensusHandler(IoHandler handler) {
        return handler;
    }

    /** Called before {@code socket} is bound. */
    default void addUdpSocket(Channel socket) {}

    /** Called before {@code connection} connects to {@code peer}. */
    default void addOutboundConnection(Channel connection, int peer) {}

    /** Called on the event loop of {@code connection} when {@code peer} has accepted its hello. */
    default void finishOutboundHandshake(Channel connection, int peer, long streamId) {}

    /** Called on the final event loop of {@code connection}, before {@code hello} is answered. */
    default void finishInboundHandshake(Channel connection, Hello hello) {}
}
