package io.seatlog.transport;

import java.util.stream.IntStream;
import io.netty.channel.IoHandler;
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
    private static final long MAX_READ_DELAY_NANOS = 10_000_000;

    private final Function<Integer, EmulatedLink> createLink;
    private final Map<Integer, EmulatedLink> linksBySender = new ConcurrentHashMap<>();
    private final Map<Long, EmulatedLink> linksByStreamId = new ConcurrentHashMap<>();

    private final long maxReadDelayNanos;

    EmulatedNetwork(int self, Carrier carrier, NetworkEmulation emulation) {
        long minDelayNanos = IntStream.range(0, emulation.getReplicaCount())
                .filter(sender -> sender != self % emulation.getReplicaCount())
                .mapToLong(sender -> emulation.getDelayNanos(sender, self))
                .min()
                .orElse(0);
        // The delay of a TCP segment counts from the read.
        maxReadDelayNanos = carrier == Carrier.TCP ? 0 : Math.min(minDelayNanos / 4, MAX_READ_DELAY_NANOS);
        var bottleneck = new Bottleneck(System.nanoTime());
        createLink = sender -> new EmulatedLink(emulation, sender, self, bottleneck, new SplittableRandom());
    }

    /**
     * A datagram reaches the socket long before its emulated arrival. While a timer is near, that wakes no thread, so each
     * arrival costs one wake-up, as on a real network.
     */
    @Override
    public IoHandler wrapConsensusHandler(IoHandler handler) {
        return new PacedIoHandler(
                handler,
                context -> X.emu == 1 && PacedIoHandler.getTimerDelayNanos(context) < maxReadDelayNanos ? maxReadDelayNanos : 0);
    }

    @Override
    public void addUdpSocket(Channel socket) {
        socket.pipeline().addFirst(new EmulatedUdpSocket(linksByStreamId));
    }

    @Override
    public void addOutboundConnection(Channel connection, int peer) {
        connection.pipeline().addFirst(new EmulatedConnection(getLink(peer), EmulatedConnection.Role.CONNECTING));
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
                .addFirst(new EmulatedConnection(getLink(hello.sender()), EmulatedConnection.Role.RECEIVER));
        addStream(connection, hello.streamId(), hello.sender());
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
