package io.seatlog.transport;

import io.netty.channel.Channel;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Emulates the links that lead to one replica. They are in the receiver's process, so packets in flight outlive their
 * sender. See journal/datagram-emulation.md.
 */
final class EmulatedNetwork implements Network {
    private final List<EmulatedLink> linksBySender;
    private final Map<Long, EmulatedLink> linksByStreamId = new ConcurrentHashMap<>();

    EmulatedNetwork(int self, NetworkEmulation emulation) {
        var bottleneck = new Bottleneck(System.nanoTime());
        linksBySender = IntStream.range(0, emulation.getReplicaCount())
                .mapToObj(sender -> new EmulatedLink(emulation, sender, self, bottleneck, new SplittableRandom()))
                .toList();
    }

    @Override
    public void addUdpSocket(Channel socket) {
        socket.pipeline().addFirst(new EmulatedUdpSocket(linksByStreamId));
    }

    @Override
    public void addOutboundConnection(Channel connection, int peer) {
        connection
                .pipeline()
                .addFirst(new EmulatedConnection(linksBySender.get(peer), EmulatedConnection.Role.CONNECTING));
    }

    @Override
    public void finishOutboundHandshake(Channel connection, int peer, long streamId) {
        connection.pipeline().get(EmulatedConnection.class).finishHandshake();
        addStream(connection, streamId, peer);
    }

    @Override
    public void finishInboundHandshake(Channel connection, Hello hello) {
        connection
                .pipeline()
                .addFirst(new EmulatedConnection(linksBySender.get(hello.sender()), EmulatedConnection.Role.RECEIVER));
        addStream(connection, hello.streamId(), hello.sender());
    }

    private void addStream(Channel connection, long streamId, int sender) {
        if (streamId != Hello.NO_STREAM) {
            linksByStreamId.put(streamId, linksBySender.get(sender));
            connection.closeFuture().addListener(_ -> linksByStreamId.remove(streamId));
        }
    }
}
