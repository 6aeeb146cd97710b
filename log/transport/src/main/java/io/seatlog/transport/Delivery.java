package io.seatlog.transport;

import io.netty.channel.Channel;
import io.seatlog.transport.Transport.Lane;

/** The step between a connection and the {@link Transport.Receiver}. */
interface Delivery extends AutoCloseable {
    /** The connection on which a frame arrived. */
    record Source(int peer, Lane lane, Channel channel) {}

    void deliver(Source source, Frame frame);

    @Override
    default void close() {}
}
