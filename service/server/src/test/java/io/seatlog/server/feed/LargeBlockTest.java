package io.seatlog.server.feed;

import static io.seatlog.server.feed.FeedFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.seatlog.command.BatchBuilder;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.feed.ChangeBlock;
import io.seatlog.seats.SeatOperation;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class LargeBlockTest implements FeedHost, ClientInterceptor {
    private static final UUID CLUSTER_ID = new UUID(1, 2);
    private static final int HOLD_COUNT = 15_000;
    private static final int MAX_MESSAGE_BYTES = 300 << 10;

    @Test
    void peerReceivesALargeRankInSmallMessages(@TempDir Path directory) throws Exception {
        try (var replica = new FeedFixture(directory, 64 << 20);
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            var builder = new BatchBuilder();
            for (long firstSeat = 0; firstSeat < 64 * HOLD_COUNT; firstSeat += 64) {
                replica.addCommand(
                        builder,
                        SeatOperation.HOLD,
                        1,
                        LongStream.range(firstSeat, firstSeat + 64).toArray());
            }
            replica.executeBatch(SECOND, builder.build(), null);
            replica.advanceWatermark(SECOND);
            ChangeBlock expected = replica.feed.readChanges(0).block().selectStoredPart();
            assertThat(expected.countBytes()).isGreaterThan(3 * MAX_MESSAGE_BYTES);

            var queries = new FeedQueries(replica.feed, FeedFixture.CURSORS, this, FeedFixture.RETRY_WINDOW_MILLIS);
            List<ChangeBlock> blocks =
                    fetchBlocks(new FeedReplicationService(CLUSTER_ID, queries, new FeedStreams(executor)));

            assertThat(blocks).hasSize(1);
            assertThat(blocks.getFirst().changeCount()).isEqualTo(HOLD_COUNT);
            assertThat(blocks.getFirst().columns()).isDeepEqualTo(expected.columns());
        }
    }

    private List<ChangeBlock> fetchBlocks(FeedReplicationService service) throws Exception {
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .directExecutor()
                .addService(service)
                .build()
                .start();
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        var options = new GrpcFeedPeer.Options(
                CLUSTER_ID,
                (host, port) -> NettyChannelBuilder.forAddress(host, port)
                        .usePlaintext()
                        .intercept(this),
                Duration.ofSeconds(10),
                (_, _) -> {});
        List<ChangeBlock> blocks = new ArrayList<>();
        try (var peer =
                new GrpcFeedPeer(options, new ReplicaConfig("a", "127.0.0.1", 1, server.getPort(), 2), eventLoops)) {
            peer.fetchBlocks(Range.openClosed(0L, SECOND), blocks::add);
        } finally {
            server.shutdownNow().awaitTermination();
            var _ = eventLoops.shutdownGracefully(100, 1000, TimeUnit.MILLISECONDS);
        }
        return blocks;
    }

    /** The limit stands for what a slow link delivers within the timeout. */
    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        return next.newCall(method, options.withMaxInboundMessageSize(MAX_MESSAGE_BYTES));
    }

    @Override
    public void checkAvailable() {}

    @Override
    public boolean isServing() {
        return true;
    }

    @Override
    public long getWatermarkMicros() {
        return SECOND;
    }

    @Override
    public long readClusterMicros() {
        return SECOND;
    }
}
