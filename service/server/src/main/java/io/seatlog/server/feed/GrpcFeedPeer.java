package io.seatlog.server.feed;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.seatlog.api.FeedBlock;
import io.seatlog.api.FeedReplicationGrpc;
import io.seatlog.api.FeedReport;
import io.seatlog.api.GetFeedReportRequest;
import io.seatlog.api.ReadFeedBlocksRequest;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.SecurityConfig;
import io.seatlog.feed.BlockCodec;
import io.seatlog.feed.CapacityHistory;
import io.seatlog.feed.FeedPeer;
import io.seatlog.server.connection.ClientSecurity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Reaches a replica's feed at its gRPC port. Thread-safe. */
public final class GrpcFeedPeer implements FeedPeer, AutoCloseable {
    /** Provides the credentials. It is called for each new connection, so they can rotate. */
    @FunctionalInterface
    public interface ChannelBuilderFactory {
        NettyChannelBuilder createChannelBuilder(String host, int port) throws IOException;
    }

    /** @param onReportStatus receives the status with which each request for a report ends, also OK */
    record Options(
            UUID clusterId,
            ChannelBuilderFactory channelBuilders,
            Duration reportTimeout,
            BiConsumer<ReplicaConfig, Status> onReportStatus) {}

    private static final Duration PART_TIMEOUT = Duration.ofSeconds(10);
    private static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;

    private final Options options;
    private final ReplicaConfig replica;
    private final EventLoopGroup eventLoops;
    private @Nullable ManagedChannel channel;
    private boolean isClosed;

    /** @param eventLoops for NIO channels */
    GrpcFeedPeer(Options options, ReplicaConfig replica, EventLoopGroup eventLoops) {
        this.options = options;
        this.replica = replica;
        this.eventLoops = eventLoops;
    }

    private synchronized ManagedChannel getChannel() throws IOException {
        if (isClosed) {
            throw new ClosedChannelException();
        }
        if (channel == null) {
            channel = createChannel();
        }
        return channel;
    }

    private ManagedChannel createChannel() throws IOException {
        return options.channelBuilders
                .createChannelBuilder(replica.host(), replica.grpcPort())
                .eventLoopGroup(eventLoops)
                .channelType(NioSocketChannel.class)
                .directExecutor()
                .proxyDetector(_ -> null)
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                // Release 0.5.0 sends all changes of a rank in one message.
                .maxInboundMessageSize(Integer.MAX_VALUE)
                .build();
    }

    /** Uses the cluster's first token, as a voter does. */
    static NettyChannelBuilder createVoterChannelBuilder(ClusterConfig config, String host, int port)
            throws IOException {
        NettyChannelBuilder builder = NettyChannelBuilder.forAddress(host, port);
        if (config.security().isEmpty()) {
            return builder.usePlaintext();
        }
        SecurityConfig security = config.security().get();
        var headers = new Metadata();
        headers.put(
                ClientSecurity.AUTHORIZATION,
                ClientSecurity.BEARER_PREFIX + security.readTokens().getFirst());
        return builder.sslContext(GrpcSslContexts.forClient()
                        .trustManager(security.getAuthorityFile().toFile())
                        .build())
                .intercept(MetadataUtils.newAttachHeadersInterceptor(headers));
    }

    /** A new channel reads the rotated credentials, and has no backoff. A transfer on the old one continues. */
    private synchronized void retireChannel(ManagedChannel failedChannel) {
        failedChannel.shutdown();
        if (channel == failedChannel) {
            channel = null;
        }
    }

    @Override
    public CompletableFuture<Report> requestReport(long neededMicros) {
        ManagedChannel usedChannel;
        try {
            usedChannel = getChannel();
        } catch (ClosedChannelException exception) {
            return CompletableFuture.failedFuture(exception);
        } catch (IOException | IllegalArgumentException exception) {
            options.onReportStatus.accept(
                    replica, Status.UNAUTHENTICATED.withDescription("cannot load the credentials: " + exception));
            return CompletableFuture.failedFuture(exception);
        }
        var response = new CompletableFuture<FeedReport>();
        FeedReplicationGrpc.newStub(usedChannel)
                .withDeadlineAfter(options.reportTimeout)
                .getFeedReport(
                        GetFeedReportRequest.newBuilder()
                                .setClusterId(options.clusterId.toString())
                                .setNeededMicros(neededMicros)
                                .build(),
                        new StreamObserver<>() {
                            @Override
                            public void onNext(FeedReport report) {
                                options.onReportStatus.accept(replica, Status.OK);
                                response.complete(report);
                            }

                            @Override
                            public void onError(Throwable failure) {
                                retireChannel(usedChannel);
                                options.onReportStatus.accept(replica, Status.fromThrowable(failure));
                                response.completeExceptionally(failure);
                            }

                            @Override
                            public void onCompleted() {}
                        });
        return response.thenApply(GrpcFeedPeer::convertReport);
    }

    private static ImmutableRangeSet<Long> decodeRanges(List<Long> boundsMicros) {
        ImmutableRangeSet.Builder<Long> ranges = ImmutableRangeSet.builder();
        for (int index = 0; index < boundsMicros.size(); index += 2) {
            ranges.add(Range.openClosed(boundsMicros.get(index), boundsMicros.get(index + 1)));
        }
        return ranges.build();
    }

    private static Report convertReport(FeedReport report) {
        // Release 0.5.0 reports a disputed or unopened feed in this way.
        boolean isPartial = report.getIsPartial()
                || (report.getDurableMicros() > 0
                        && report.getRecentFloorMicros() == 0
                        && report.getDurableBoundsMicrosCount() == 0);
        return new Report(
                decodeRanges(report.getDurableBoundsMicrosList()),
                report.getRecentFloorMicros(),
                report.getDurableMicros(),
                report.getIsRefusing(),
                report.getStartMicros(),
                isPartial,
                report.getIsWriteFailing(),
                decodeCapacities(report),
                decodeRanges(report.getUnconfirmedBoundsMicrosList()));
    }

    private static CapacityHistory decodeCapacities(FeedReport report) {
        try {
            return report.getCapacities().isEmpty()
                    ? CapacityHistory.EMPTY
                    : CapacityHistory.decodeFrame(report.getCapacities().toByteArray());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public void fetchBlocks(Range<Long> range, BlockSink sink) throws IOException {
        var request = ReadFeedBlocksRequest.newBuilder()
                .setClusterId(options.clusterId.toString())
                .setAfterMicros(range.lowerEndpoint())
                .setThroughMicros(range.upperEndpoint())
                .setAcceptsParts(true)
                .build();
        BlockingClientCall<?, FeedBlock> call =
                FeedReplicationGrpc.newBlockingV2Stub(getChannel()).readFeedBlocks(request);
        try {
            for (FeedBlock message = readMessage(call); message != null; message = readMessage(call)) {
                sink.addBlock(BlockCodec.decodeBlock(
                        ByteBuffer.wrap(message.getBlock().toByteArray())));
            }
        } finally {
            call.cancel("the transfer has ended", null);
        }
    }

    /** Returns null at the end of the stream. */
    private static @Nullable FeedBlock readMessage(BlockingClientCall<?, FeedBlock> call) throws IOException {
        try {
            return BlockAssembler.readBlock(call, PART_TIMEOUT);
        } catch (StatusException | TimeoutException | InterruptedException exception) {
            throw new IOException(exception);
        }
    }

    @Override
    public String toString() {
        return replica.name();
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        if (channel != null) {
            channel.shutdownNow();
        }
    }
}
