package io.seatlog.server.feed;

import io.grpc.Status;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.feed.ChangeFeed;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections from a feed to the other replicas. Thread-safe. */
public final class FeedPeers implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FeedPeers.class);
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);

    private final GrpcFeedPeer.Options options;
    private final Set<String> denyingPeers = ConcurrentHashMap.newKeySet();
    private final ChangeFeed feed;
    private final EventLoopGroup eventLoops =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("feed-peers", true), NioIoHandler.newFactory());
    private List<GrpcFeedPeer> peers = List.of();

    public FeedPeers(ClusterConfig config, ChangeFeed feed) {
        this(config, feed, (host, port) -> GrpcFeedPeer.createVoterChannelBuilder(config, host, port));
    }

    public FeedPeers(ClusterConfig config, ChangeFeed feed, GrpcFeedPeer.ChannelBuilderFactory channelBuilders) {
        options = new GrpcFeedPeer.Options(config.clusterId(), channelBuilders, REPORT_TIMEOUT, this::logDenial);
        this.feed = feed;
    }

    private void logDenial(ReplicaConfig peer, Status status) {
        if (status.isOk()) {
            denyingPeers.remove(peer.name());
        } else if ((status.getCode() == Status.Code.UNAUTHENTICATED
                        || status.getCode() == Status.Code.PERMISSION_DENIED)
                && denyingPeers.add(peer.name())) {
            LOGGER.warn("Cannot copy the change feed from {}: {}", peer.name(), status.getDescription());
        }
    }

    /** Replaces the connections, unless this is closed. {@code replicas} must not include this one. */
    public synchronized void connectPeers(List<ReplicaConfig> replicas, int maxFailures) {
        if (eventLoops.isShuttingDown()) {
            return;
        }
        List<GrpcFeedPeer> previousPeers = peers;
        peers = replicas.stream()
                .map(replica -> new GrpcFeedPeer(options, replica, eventLoops))
                .toList();
        feed.setPeers(List.copyOf(peers), maxFailures + 1);
        previousPeers.forEach(GrpcFeedPeer::close);
    }

    @Override
    public synchronized void close() {
        peers.forEach(GrpcFeedPeer::close);
        // The quiet period lets the channels' shutdown tasks run.
        var _ = eventLoops.shutdownGracefully(100, 1000, TimeUnit.MILLISECONDS);
    }
}
