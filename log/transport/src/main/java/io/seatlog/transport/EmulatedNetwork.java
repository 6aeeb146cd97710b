package io.seatlog.transport;

import io.netty.channel.Channel;
import io.seatlog.transport.datagram.SendTimeField;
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
    private final Map<Long, EmulatedUdpSocket.Stream> streamsById = new ConcurrentHashMap<>();

    EmulatedNetwork(int self, NetworkEmulation emulation) {
        var bottleneck = new Bottleneck(System.nanoTime());
        linksBySender = IntStream.range(0, emulation.getReplicaCount())
                .mapToObj(sender -> new EmulatedLink(emulation, sender, self, bottleneck, new SplittableRandom()))
                .toList();
    }

    @Override
    public void addUdpSocket(Channel socket) {
        socket.pipeline().addFirst(new EmulatedUdpSocket(streamsById));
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
        addStream(connection, streamId, peer, SendTimeField.ACKNOWLEDGMENT);
    }

    @Override
    public void finishInboundHandshake(Channel connection, Hello hello) {
        var role = hello.streamId() == Hello.NO_STREAM
                ? EmulatedConnection.Role.TCP_RECEIVER
                : EmulatedConnection.Role.DATAGRAM_RECEIVER;
        connection.pipeline().addFirst(new EmulatedConnection(linksBySender.get(hello.sender()), role));
        addStream(connection, hello.streamId(), hello.sender(), SendTimeField.DATAGRAM);
    }

    private void addStream(Channel connection, long streamId, int sender, SendTimeField sendTime) {
        if (streamId != Hello.NO_STREAM) {
            streamsById.put(streamId, new EmulatedUdpSocket.Stream(linksBySender.get(sender), sendTime));
            connection.closeFuture().addListener(_ -> streamsById.remove(streamId));
        }
    }
}
