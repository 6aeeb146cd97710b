package io.seatlog.cli;

import static io.seatlog.cli.TestDeployment.requireSuccess;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.FeedBlock;
import io.seatlog.api.FeedReplicationGrpc;
import io.seatlog.api.FeedReport;
import io.seatlog.api.GetFeedReportRequest;
import io.seatlog.api.ReadFeedBlocksRequest;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.feed.BlockCodec;
import io.seatlog.feed.ChangeBlock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster time is second 105, and the feeds' disks initially end at second 100. */
@Tag("slow")
@Timeout(120)
class BackupFeedCommandTest {
    private static final long SECOND = 1_000_000;
    private static final long CLUSTER_MICROS = 105 * SECOND;

    @TempDir
    Path directory;

    private static final class FakeFeed extends FeedReplicationGrpc.FeedReplicationImplBase {
        private final AtomicLong endMicros = new AtomicLong(100 * SECOND);
        private final long microsPerReport;
        private final boolean statesCompleteTime;
        private long unconfirmedMicros;

        FakeFeed(long microsPerReport, boolean statesCompleteTime) {
            this.microsPerReport = microsPerReport;
            this.statesCompleteTime = statesCompleteTime;
        }

        @Override
        public void getFeedReport(GetFeedReportRequest request, StreamObserver<FeedReport> responses) {
            long rankMicros = endMicros.getAndAdd(microsPerReport);
            responses.onNext(FeedReport.newBuilder()
                    .addDurableBoundsMicros(0)
                    .addDurableBoundsMicros(rankMicros)
                    .addAllUnconfirmedBoundsMicros(
                            unconfirmedMicros == 0
                                    ? List.of()
                                    : List.of(Math.max(0, rankMicros - unconfirmedMicros), rankMicros))
                    .build());
            responses.onCompleted();
        }

        @Override
        public void readFeedBlocks(ReadFeedBlocksRequest request, StreamObserver<FeedBlock> responses) {
            ChangeBlock block = ChangeBlock.createEmpty(request.getAfterMicros(), request.getThroughMicros());
            responses.onNext(FeedBlock.newBuilder()
                    .setBlock(ByteString.copyFrom(BlockCodec.encodeBlock(block)))
                    .setClusterMicros(CLUSTER_MICROS)
                    .setCompleteMicros(statesCompleteTime ? block.throughMicros() : 0)
                    .build());
            responses.onCompleted();
        }
    }

    @Test
    void failsIfNoDiskReachesTheStartTime() throws IOException {
        CliResult result = runBackupFeed(new FakeFeed(0, true), new FakeFeed(0, true), new FakeFeed(0, true));

        assertThat(result.exitCode()).isEqualTo(ExitCode.ERROR);
        assertThat(result.errors()).contains("may lack acknowledged changes after 1970-01-01T00:01:39.999Z");
        assertThat(result.parseJson().at("/ranges/0/throughMs").asLong()).isEqualTo(99_999);
    }

    /** Release 0.5.0 states no complete time. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitsForTheOnlyWritingReplicaWhileAnotherIsDown(boolean statesCompleteTime) throws IOException {
        CliResult result = runBackupFeed(new FakeFeed(0, statesCompleteTime), new FakeFeed(SECOND, statesCompleteTime));

        requireSuccess(result);
        assertThat(result.parseJson().at("/ranges/0/throughMs").asLong()).isGreaterThan(CLUSTER_MICROS / 1000);
    }

    @Test
    void waitsForTheConfirmationAndCopiesNothingLater() throws IOException {
        var feed = new FakeFeed(SECOND, true);
        feed.unconfirmedMicros = 3 * SECOND;

        CliResult result = runBackupFeed(feed, new FakeFeed(0, true));

        requireSuccess(result);
        assertThat(result.parseJson().at("/ranges/0/throughMs").asLong())
                .isBetween(CLUSTER_MICROS / 1000, (feed.endMicros.get() - 4 * SECOND) / 1000);
    }

    @Test
    void copiesUnconfirmedChangesAndFailsWithoutAQuorum() throws IOException {
        var feed = new FakeFeed(0, true);
        feed.endMicros.set(110 * SECOND);
        feed.unconfirmedMicros = Long.MAX_VALUE;

        CliResult result = runBackupFeed(feed, new FakeFeed(0, true));

        assertThat(result.exitCode()).isEqualTo(ExitCode.ERROR);
        assertThat(result.errors()).contains("no quorum has confirmed");
        assertThat(result.parseJson().at("/ranges/0/throughMs").asLong()).isEqualTo(109_999);
    }

    /** The replicas after the last of {@code feeds} are down. */
    private CliResult runBackupFeed(FakeFeed... feeds) throws IOException {
        List<Server> servers = new ArrayList<>();
        try (TestDeployment deployment = TestDeployment.createPlaintext(directory)) {
            for (FakeFeed feed : feeds) {
                ReplicaConfig replica = deployment.config.replicas().get(servers.size());
                servers.add(NettyServerBuilder.forAddress(new InetSocketAddress(replica.host(), replica.grpcPort()))
                        .addService(feed)
                        .build()
                        .start());
            }
            return CliResult.runCommand("backup-feed", directory.resolve("archive"), "--config", directory, "--json");
        } finally {
            servers.forEach(Server::shutdownNow);
        }
    }
}
