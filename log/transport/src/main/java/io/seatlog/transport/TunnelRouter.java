package io.seatlog.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.DatagramPacket;
import io.seatlog.transport.TunnelSegment.Kind;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the connections of links that work in only one direction. Requests take that link, and replies are flooded among the
 * peers. TLS runs between the two ends, so no forwarder is trusted. See journal/one-way-links-after-restart.md.
 */
final class TunnelRouter {
    private static final Logger LOG = LoggerFactory.getLogger(TunnelRouter.class);

    /** Bounds what unauthenticated datagrams can make this replica compute, and send to each peer. */
    private static final int MAX_BYTES_PER_SECOND = 250_000;

    private static final int SEGMENT_OVERHEAD_BYTES = 200;

    /** Over 3 s at the highest rate, so that no copy outlives its entry. */
    private static final int MAX_SEGMENT_IDS = 4096;

    private static final SecureRandom RANDOM = new SecureRandom();

    private record Listener(Channel socket, InetSocketAddress address, EventLoop loop, Consumer<Channel> acceptor) {}

    private record End(Tunnel tunnel, TunnelChannel channel) {}

    private final PeerAddresses peers;
    private final EventLoop loop;
    private final Map<Long, End> endsByTunnelId = new HashMap<>();
    private final SequencedSet<Long> segmentIds = new LinkedHashSet<>();
    private volatile @Nullable Listener listener;
    private double tokenBytes = MAX_BYTES_PER_SECOND;
    private long tokenNanos = System.nanoTime();

    /** @param loop owns all state */
    TunnelRouter(PeerAddresses peers, EventLoop loop) {
        this.peers = peers;
        this.loop = loop;
    }

    /** {@code acceptor} receives each incoming tunnel on {@code acceptorLoop}, where it is registered. */
    void startRouting(Channel socket, InetSocketAddress address, EventLoop acceptorLoop, Consumer<Channel> acceptor) {
        listener = new Listener(socket, address, acceptorLoop, acceptor);
    }

    /** Runs on {@code channelLoop}. Returns null without a UDP socket. The channel closes if the peer does not answer. */
    @Nullable
    Channel openTunnel(InetSocketAddress address, EventLoop channelLoop, ChannelHandler handler) {
        Listener started = listener;
        if (started == null) {
            return null;
        }
        long tunnelId = RANDOM.nextLong();
        End end = createEnd(
                started, address, new Tunnel(tunnelId, Kind.OPEN, segment -> sendRequest(started, segment, address)));
        end.channel.pipeline().addLast(handler);
        var _ = channelLoop.register(end.channel);
        runOnLoop(() -> addEnd(tunnelId, end));
        return end.channel;
    }

    void receivePacket(DatagramPacket packet) {
        Listener started = listener;
        TunnelSegment segment =
                TunnelSegment.decode(packet.content(), peers.getOptions().clusterId());
        if (started != null && segment != null && admitSegment(segment)) {
            runOnLoop(() -> receiveSegment(started, segment, packet.sender()));
        }
    }

    private void receiveSegment(Listener started, TunnelSegment segment, InetSocketAddress sender) {
        End end = endsByTunnelId.get(segment.tunnelId());
        if (end == null && segment.kind() == Kind.OPEN) {
            end = acceptTunnel(started, segment.tunnelId(), sender);
        }
        if (end != null && end.tunnel.isAccepted() != (segment.kind() == Kind.REPLY)) {
            if (end.tunnel.isOpening()) {
                end.channel.finishConnect();
            }
            byte[] bytes = end.tunnel.receiveSegment(segment);
            if (bytes.length > 0) {
                end.channel.receiveBytes(bytes);
            }
        } else if (segment.kind() == Kind.REPLY) {
            floodSegment(started, segment);
        }
    }

    private End acceptTunnel(Listener started, long tunnelId, InetSocketAddress sender) {
        End end = createEnd(started, sender, new Tunnel(tunnelId, Kind.REPLY, segment -> sendReply(started, segment)));
        var _ = started.loop.register(end.channel);
        started.loop.execute(() -> started.acceptor.accept(end.channel));
        end.channel.finishConnect();
        addEnd(tunnelId, end);
        return end;
    }

    private End createEnd(Listener started, InetSocketAddress remoteAddress, Tunnel tunnel) {
        return new End(
                tunnel,
                new TunnelChannel(started.address, remoteAddress, bytes -> runOnLoop(() -> tunnel.writeBytes(bytes))));
    }

    private void addEnd(long tunnelId, End end) {
        endsByTunnelId.put(tunnelId, end);
        runTick(tunnelId, end);
    }

    private void runTick(long tunnelId, End end) {
        if (end.channel.isOpen() && end.tunnel.runTick()) {
            var _ = loop.schedule(() -> runTick(tunnelId, end), Tunnel.TICK_MILLIS, TimeUnit.MILLISECONDS);
        } else {
            endsByTunnelId.remove(tunnelId);
            var _ = end.channel.close();
        }
    }

    private void sendRequest(Listener started, TunnelSegment segment, InetSocketAddress address) {
        if (admitSegment(segment)) {
            sendSegment(started, segment, address);
        }
    }

    private void sendReply(Listener started, TunnelSegment segment) {
        if (admitSegment(segment)) {
            floodSegment(started, segment);
        }
    }

    /** Only members' addresses receive replies, so a forged source reflects nothing to a third party. */
    private void floodSegment(Listener started, TunnelSegment segment) {
        for (int peer : peers.getOptions().addresses().keySet()) {
            InetSocketAddress address = peers.findAddress(peer);
            if (address != null && !peers.isRemoved(peer)) {
                sendSegment(started, segment, address);
            }
        }
    }

    private void sendSegment(Listener started, TunnelSegment segment, InetSocketAddress address) {
        TransportOptions options = peers.getOptions();
        if (started.socket.isWritable()) {
            var _ = started.socket.writeAndFlush(
                    new DatagramPacket(segment.encode(options.clusterId(), options.self()), address));
        }
    }

    /** Returns false for a copy, and above the rate limit. */
    private boolean admitSegment(TunnelSegment segment) {
        long nowNanos = System.nanoTime();
        tokenBytes = Math.min(MAX_BYTES_PER_SECOND, tokenBytes + (nowNanos - tokenNanos) / 1e9 * MAX_BYTES_PER_SECOND);
        tokenNanos = nowNanos;
        if (tokenBytes < 0 || !segmentIds.add(segment.segmentId())) {
            return false;
        }
        tokenBytes -= SEGMENT_OVERHEAD_BYTES + segment.payload().length;
        if (segmentIds.size() > MAX_SEGMENT_IDS) {
            segmentIds.removeFirst();
        }
        return true;
    }

    private void runOnLoop(Runnable task) {
        try {
            if (loop.inEventLoop()) {
                task.run();
            } else {
                loop.execute(task);
            }
        } catch (RejectedExecutionException e) {
            LOG.debug("The transport is closed", e);
        }
    }
}
