package io.seatlog.transport;

import io.netty.channel.Channel;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Emulates the links that lead to one replica. They are in the receiver's process, so packets in flight outlive their
 * sender. See journal/datagram-emulation.md.
 */
final class EmulatedNetwork implements Network {
    private final Function<Integer, EmulatedLink> createLink;
    private final Map<Integer, EmulatedLink> linksBySender = new ConcurrentHashMap<>();
    private final Map<Long, EmulatedLink> linksByStreamId = new ConcurrentHashMap<>();

    EmulatedNetwork(int self, NetworkEmulation emulation) {
        var bottleneck = new Bottleneck(System.nanoTime());
        createLink = sender -> new EmulatedLink(emulation, sender, self, bottleneck, new SplittableRandom());
    }

    @Override
    public void addUdpSocket(Channel socket) {
        socket.pipeline().addFirst(new EmulatedUdpSocket(linksByStreamId));
    }

    @Override
    public boolean delaysArrivals() {
        return true;
    }

    @Override
    public long getArrivalDelayNanos(Channel socket) {
        EmulatedUdpSocket handler = socket.pipeline().get(EmulatedUdpSocket.class);
        return handler == null ? Long.MAX_VALUE : handler.getArrivalDelayNanos();
    }

    @Override
    public void addOutboundConnection(Channel connection, int peer) {
        linksByStreamId.put(TunnelSegment.getHopId(peer), getLink(peer));
        addHandler(connection, peer, EmulatedConnection.Role.CONNECTING);
    }

    @Override
    public void finishOutboundHandshake(Channel connection, int peer, long streamId) {
        EmulatedConnection handler = connection.pipeline().get(EmulatedConnection.class);
        if (handler != null) {
            handler.finishHandshake();
        }
        addStream(connection, streamId, peer);
    }

    @Override
    public void finishInboundHandshake(Channel connection, Hello hello) {
        addHandler(connection, hello.sender(), EmulatedConnection.Role.RECEIVER);
        addStream(connection, hello.streamId(), hello.sender());
    }

    /** The datagrams of a tunnel are emulated at each hop. */
    private void addHandler(Channel connection, int peer, EmulatedConnection.Role role) {
        if (!(connection instanceof TunnelChannel)) {
            connection.pipeline().addFirst(new EmulatedConnection(getLink(peer), role));
        }
    }

    private EmulatedLink getLink(int sender) {
        return linksBySender.computeIfAbsent(sender, createLink);
    }

    private void addStream(Channel connection, long streamId, int sender) {
        if (streamId != Hello.NO_STREAM) {
            linksByStreamId.put(streamId, getLink(sender));
            connection.closeFuture().addListener(_ -> linksByStreamId.remove(streamId));
        }
    }
}
