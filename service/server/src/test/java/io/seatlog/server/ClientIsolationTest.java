package io.seatlog.server;

import static io.seatlog.server.FrontEndFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ClientCalls;
import io.seatlog.api.ChangeFeedGrpc;
import io.seatlog.api.Command;
import io.seatlog.api.GetSeatMapRequest;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.Operation;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.SeatMapsGrpc;
import io.seatlog.api.Status;
import io.seatlog.api.WatchRequest;
import io.seatlog.api.backup.BackupsGrpc;
import io.seatlog.api.backup.DownloadRequest;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class ClientIsolationTest {
    private static final GetSeatMapRequest MAP_REQUEST = GetSeatMapRequest.getDefaultInstance();
    private static final int MAP_BYTES = 2_000_000;

    private final Closer closer = Closer.create();
    private ReplicaConfig replica;
    private ManagedChannel healthyChannel;

    @BeforeEach
    void startServer(@TempDir Path directory) throws Exception {
        var config = SeatServerTest.createConfig("sydney")
                .withSetting(Setting.SEAT_COUNT, 4L * MAP_BYTES)
                .withSetting(Setting.WARMUP_MS, 0);
        replica = config.replicas().getFirst();
        SeatServer.initializeDataDirectory(config, "sydney", directory.resolve("data"));
        closer.register(SeatServer.start(config, "sydney", directory.resolve("data"))::close);
        healthyChannel = FrontEndFixture.openChannel(replica.grpcPort());
        closer.register(healthyChannel::shutdownNow);
        waitUntil(() -> isServed(SeatMapsGrpc.getGetSeatMapMethod(), MAP_REQUEST));
    }

    @AfterEach
    void stopServer() throws IOException {
        closer.close();
    }

    private <Q, R> boolean isServed(MethodDescriptor<Q, R> method, Q request) {
        try {
            return ClientCalls.blockingServerStreamingCall(healthyChannel, method, CallOptions.DEFAULT, request)
                    .hasNext();
        } catch (StatusRuntimeException _) {
            return false;
        }
    }

    /** Uses a new connection, and returns once the server has started the calls. */
    private <Q, R> void startUnreadCalls(MethodDescriptor<Q, R> method, Q request, int callCount) {
        ManagedChannel channel = NettyChannelBuilder.forAddress(replica.host(), replica.grpcPort())
                .usePlaintext()
                .flowControlWindow(16)
                .build();
        closer.register(channel::shutdownNow);
        var _ = SeatLogGrpc.newBlockingStub(channel).getStatus(GetStatusRequest.getDefaultInstance());
        for (int index = 0; index < callCount; index++) {
            ClientCall<Q, R> call = channel.newCall(method, CallOptions.DEFAULT);
            call.start(new ClientCall.Listener<>() {}, new Metadata());
            call.sendMessage(request);
            call.halfClose();
        }
        var _ = SeatLogGrpc.newBlockingStub(channel).getStatus(GetStatusRequest.getDefaultInstance());
    }

    private HttpTestClient requestSeatMaps(int requestCount) throws IOException {
        var client = new HttpTestClient(replica.httpPort());
        closer.register(client::close);
        client.sendText(HttpTestClient.formatGet("/v1/seat-map").repeat(requestCount));
        return client;
    }

    @Test
    void servesSeatMapsBesideAConnectionThatReadsNone() throws Exception {
        startUnreadCalls(SeatMapsGrpc.getGetSeatMapMethod(), MAP_REQUEST, 300);

        assertThat(isServed(SeatMapsGrpc.getGetSeatMapMethod(), MAP_REQUEST)).isTrue();
    }

    @Test
    void reassignsThePermitsOfAStalledBackupAndOfStalledSubscribers() throws Exception {
        var download = DownloadRequest.getDefaultInstance();
        var watch = WatchRequest.newBuilder()
                .setCursor(SeatMapsGrpc.newBlockingStub(healthyChannel)
                        .getSeatMap(MAP_REQUEST)
                        .getCursor())
                .build();
        startUnreadCalls(BackupsGrpc.getDownloadMethod(), download, 1);
        assertThat(isServed(BackupsGrpc.getDownloadMethod(), download)).isFalse();
        startUnreadCalls(ChangeFeedGrpc.getWatchMethod(), watch, 64);
        assertThat(isServed(ChangeFeedGrpc.getWatchMethod(), watch)).isFalse();

        waitUntil(() -> isServed(BackupsGrpc.getDownloadMethod(), download));
        waitUntil(() -> isServed(ChangeFeedGrpc.getWatchMethod(), watch));
    }

    @Test
    void endsOnlyTheStalledBackupOfASharedConnection() throws Exception {
        healthyChannel = NettyChannelBuilder.forAddress(replica.host(), replica.grpcPort())
                .usePlaintext()
                .flowControlWindow(512)
                .build();
        closer.register(healthyChannel::shutdownNow);
        var seats = SeatLogGrpc.newBlockingStub(healthyChannel);
        // These seats make the backup larger than the window of its stream.
        for (int index = 0; index < 8; index++) {
            var hold = Command.newBuilder()
                    .setRequestId(FrontEndFixture.createRequestId())
                    .setOperation(Operation.HOLD)
                    .setOwner(1)
                    .setTtlMs(600_000);
            for (int page = 0; page < 64; page++) {
                hold.addSeats((64 * index + page) << 13);
            }
            waitUntil(() -> seats.submit(hold.build()).getStatus() == Status.OK);
        }
        var feed = ChangeFeedGrpc.newBlockingStub(healthyChannel).watch(WatchRequest.getDefaultInstance());
        assertThat(feed.hasNext()).isTrue();
        var feedEnd = CompletableFuture.runAsync(() -> feed.forEachRemaining(_ -> {}), Thread::startVirtualThread);
        var download = DownloadRequest.getDefaultInstance();
        var stalledEnd = new CompletableFuture<io.grpc.Status.Code>();
        var stalled = healthyChannel.newCall(BackupsGrpc.getDownloadMethod(), CallOptions.DEFAULT);
        stalled.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onClose(io.grpc.Status status, Metadata trailers) {
                        stalledEnd.complete(status.getCode());
                    }
                },
                new Metadata());
        stalled.sendMessage(download);
        stalled.halfClose();
        assertThat(isServed(BackupsGrpc.getDownloadMethod(), download)).isFalse();

        waitUntil(() -> isServed(BackupsGrpc.getDownloadMethod(), download));

        stalled.request(Integer.MAX_VALUE);
        assertThat(stalledEnd.join()).isEqualTo(io.grpc.Status.Code.CANCELLED);
        assertThat(feedEnd).isNotDone();
    }

    @Test
    void completesManyDownloadsThatTakeOverASecond() throws Exception {
        List<HttpTestClient> clients = new ArrayList<>();
        for (int index = 0; index < 36; index++) {
            clients.add(requestSeatMaps(2));
        }
        Thread.sleep(2500);

        for (HttpTestClient client : clients) {
            assertThat(client.skipResponse()).isEqualTo(MAP_BYTES);
            assertThat(client.skipResponse()).isEqualTo(MAP_BYTES);
        }
    }

    @Test
    void sendsMoreThanTheSocketBuffersAfterAHalfClose() throws Exception {
        HttpTestClient client = requestSeatMaps(8);
        client.shutdownOutput();
        Thread.sleep(300);

        for (int index = 0; index < 8; index++) {
            assertThat(client.skipResponse()).isEqualTo(MAP_BYTES);
        }
    }
}
