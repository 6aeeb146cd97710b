package io.seatlog.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Bounds the number and the duration of unfinished inbound handshakes. Confined to the listener's event loop. */
final class HandshakeLimiter {
    /** The largest cluster needs 28: two lanes from each of 14 peers. */
    private static final int MAX_HANDSHAKES = 32;

    private static final long TIMEOUT_MILLIS = 10_000;

    /** Oldest first. */
    private final Map<Channel, Handshake> handshakes = new LinkedHashMap<>();

    void addHandshake(Channel channel, InetAddress host, boolean isPeerHost) {
        if (handshakes.size() == MAX_HANDSHAKES) {
            closeIfUnfinished(selectEviction());
        }
        var handshake = new Handshake(channel, host, isPeerHost);
        handshakes.put(channel, handshake);
        channel.pipeline().addFirst(handshake);
        var loop = channel.eventLoop();
        Future<?> timeout = loop.schedule(() -> closeIfUnfinished(channel), TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(_ -> {
            timeout.cancel(false);
            // Only a finished connection has moved to another event loop.
            if (loop.inEventLoop()) {
                removeHandshake(channel);
            }
        });
    }

    void removeHandshake(Channel channel) {
        handshakes.remove(channel);
    }

    /** By age alone, a flood would evict each peer within the round trips that its handshake takes. */
    private Channel selectEviction() {
        Map<InetAddress, Long> countsByHost = handshakes.values().stream()
                .collect(Collectors.groupingBy(handshake -> handshake.host, Collectors.counting()));
        Comparator<Handshake> priority = Comparator.<Handshake, Boolean>comparing(handshake -> handshake.isPeerHost)
                .thenComparingLong(handshake -> -countsByHost.getOrDefault(handshake.host, 0L))
                .thenComparing(handshake -> handshake.hasReceivedBytes);
        return Collections.min(handshakes.values(), priority).channel;
    }

    private void closeIfUnfinished(Channel channel) {
        if (handshakes.remove(channel) != null) {
            var _ = channel.close();
        }
    }

    private static final class Handshake extends ChannelInboundHandlerAdapter {
        final Channel channel;
        final InetAddress host;
        final boolean isPeerHost;
        boolean hasReceivedBytes;

        Handshake(Channel channel, InetAddress host, boolean isPeerHost) {
            this.channel = channel;
            this.host = host;
            this.isPeerHost = isPeerHost;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            hasReceivedBytes = true;
            context.fireChannelRead(message);
        }
    }
}
