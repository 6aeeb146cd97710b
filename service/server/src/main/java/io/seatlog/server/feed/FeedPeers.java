package io.seatlog.server.feed;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.feed.ChangeFeed;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The connections from a feed to the other replicas. Thread-safe. */
public final class FeedPeers implements AutoCloseable {
    private final ClusterConfig config;
    private final ChangeFeed feed;
    private final EventLoopGroup eventLoops =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("feed-peers", true), NioIoHandler.newFactory());
    private List<GrpcFeedPeer> peers = List.of();

    public FeedPeers(ClusterConfig config, ChangeFeed feed) {
        this.config = config;
        this.feed = feed;
    }

    /** Replaces the connections. {@code replicas} must not include this one. */
    public synchronized void connectPeers(List<ReplicaConfig> replicas, int maxFailures) {
        List<GrpcFeedPeer> previousPeers = peers;
        peers = replicas.stream()
                .map(replica -> new GrpcFeedPeer(config, replica, eventLoops))
                .toList();
        feed.setPeers(List.copyOf(peers), maxFailures + 1);
        previousPeers.forEach(GrpcFeedPeer::close);
    }

    public synchronized boolean hasPeers() {
        return !peers.isEmpty();
    }

    @Override
    public synchronized void close() {
        peers.forEach(GrpcFeedPeer::close);
        // The quiet period lets the channels' shutdown tasks run.
        var _ = eventLoops.shutdownGracefully(100, 1000, TimeUnit.MILLISECONDS);
    }
}
