package io.seatlog.server.feed;

import com.google.common.collect.Iterators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.seatlog.api.FeedBlock;
import io.seatlog.api.FeedReplicationGrpc;
import io.seatlog.api.ReadFeedBlocksRequest;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.feed.CompleteTimes;
import io.seatlog.feed.FeedPeer;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Waits until some replica's feed disk has every change that was acknowledged before the wait started, and a quorum has confirmed them. */
final class FeedFlusher {
    /** A command executes only once its timestamp is at most this far ahead of a majority's clocks. */
    private static final long MAX_EXECUTION_LEAD_MICROS = 100_000;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final GrpcFeedPeer.Options options;
    /** Without those that have failed to answer, so that each costs one timeout. */
    private final Map<ReplicaConfig, FeedPeer> peersByReplica;

    private final CompleteTimes completeTimes = new CompleteTimes();
    private long endMicros;
    private long confirmedMicros;
    private long startClusterMicros;

    FeedFlusher(GrpcFeedPeer.Options options, Map<ReplicaConfig, ? extends FeedPeer> peersByReplica) {
        this.options = options;
        this.peersByReplica = new LinkedHashMap<>(peersByReplica);
    }

    /** Returns false once the last confirmed rank on the disks has not advanced for the timeout. */
    boolean waitForWrites() {
        long progressNanos = System.nanoTime();
        while (true) {
            long previousConfirmedMicros = confirmedMicros;
            long pollNanos = System.nanoTime();
            pollReplicas();
            if (confirmedMicros > previousConfirmedMicros) {
                progressNanos = System.nanoTime();
            }
            if (hasAcknowledgedChanges(findCompleteMicros(confirmedMicros))) {
                return true;
            }
            if (peersByReplica.isEmpty()
                    || pollNanos - progressNanos > options.reportTimeout().toNanos()) {
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    List<FeedPeer> listAnsweringPeers() {
        return List.copyOf(peersByReplica.values());
    }

    /** See {@link CompleteTimes#findCompleteMicros}. */
    long findCompleteMicros(long rankMicros) {
        return completeTimes.findCompleteMicros(rankMicros);
    }

    /** Returns false if no replica has stated its cluster time. */
    boolean hasAcknowledgedChanges(long completeMicros) {
        return startClusterMicros > 0 && completeMicros >= startClusterMicros + MAX_EXECUTION_LEAD_MICROS;
    }

    private void pollReplicas() {
        boolean needsClusterTime = startClusterMicros == 0;
        Map<ReplicaConfig, CompletableFuture<FeedPeer.Report>> reports = new LinkedHashMap<>();
        peersByReplica.forEach((replica, peer) -> reports.put(replica, peer.requestReport(endMicros + 1)));
        reports.forEach((replica, future) -> {
            FeedPeer.Report report = future.exceptionally(_ -> null).join();
            if (report == null) {
                peersByReplica.remove(replica);
            } else if (!report.durableRanges().isEmpty()) {
                confirmedMicros = Math.max(confirmedMicros, report.findLastConfirmedMicros());
                long rankMicros = report.durableRanges().span().upperEndpoint();
                if (needsClusterTime || rankMicros > endMicros) {
                    FeedBlock block = fetchLastBlock(replica, rankMicros);
                    if (needsClusterTime) {
                        startClusterMicros = Math.max(startClusterMicros, block.getClusterMicros());
                    }
                    completeTimes.addSample(rankMicros, block.getCompleteMicros());
                    endMicros = Math.max(endMicros, rankMicros);
                }
            }
        });
    }

    /** Returns a block without times if the replica does not deliver it. */
    private FeedBlock fetchLastBlock(ReplicaConfig replica, long rankMicros) {
        var request = ReadFeedBlocksRequest.newBuilder()
                .setClusterId(options.clusterId().toString())
                .setAfterMicros(rankMicros - 1)
                .setThroughMicros(rankMicros)
                .build();
        try {
            ManagedChannel channel = options.channelBuilders()
                    .createChannelBuilder(replica.host(), replica.grpcPort())
                    .proxyDetector(_ -> null)
                    .maxInboundMessageSize(Integer.MAX_VALUE)
                    .build();
            try {
                return Iterators.getLast(
                        FeedReplicationGrpc.newBlockingStub(channel)
                                .withDeadlineAfter(options.reportTimeout())
                                .readFeedBlocks(request),
                        FeedBlock.getDefaultInstance());
            } finally {
                channel.shutdownNow();
            }
        } catch (IOException | StatusRuntimeException _) {
            return FeedBlock.getDefaultInstance();
        }
    }
}
