package io.seatlog.server;

import static io.seatlog.server.FrontEndFixture.ANY_PORT;
import static io.seatlog.server.FrontEndFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import io.grpc.ManagedChannel;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.NettyChannelBuilder;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.config.ClusterConfig;
import io.seatlog.replica.Replica;
import io.seatlog.replica.ReplicaOptions;
import io.seatlog.seats.SeatInventory;
import io.seatlog.server.connection.FrontEndOptions;
import io.seatlog.server.connection.MemoryBudget;
import io.seatlog.server.memory.HeapShares;
import io.seatlog.server.memory.MemoryAccount;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class SpareHeapTest {
    private static final int SEAT_COUNT = 100_000;

    private final Closer closer = Closer.create();
    private volatile Map<Metric, Long> metrics = Map.of();
    private int grpcPort;

    @BeforeEach
    void startServer(@TempDir Path directory) throws Exception {
        ClusterConfig config = SeatServerTest.createConfig("sydney");
        ReplicaOptions options = SeatServer.createReplicaOptions(config, "sydney", directory.resolve("data"));
        Replica.initializeDataDirectory(options);
        Replica replica = Replica.start(options, new SeatInventory(SEAT_COUNT), List.of(ANY_PORT), null);
        closer.register(replica::close);
        FrontEnd frontEnd = FrontEnd.start(
                replica, new FrontEndOptions("sydney", List.of("sydney"), SEAT_COUNT, ANY_PORT, ANY_PORT, List.of()));
        closer.register(frontEnd::close);
        grpcPort = frontEnd.getGrpcPort();
        var inventory = new Inventory(1, 1);
        closer.register(new MemoryAccount(
                inventory,
                () -> HeapShares.computeVoterShares(
                        inventory, new LogStatus(LogStatus.State.SERVING, List.of(), metrics, List.of()), 1))::close);
        waitUntil(() -> replica.getStatus().state() == LogStatus.State.SERVING);
    }

    @AfterEach
    void stopServer() throws IOException {
        closer.close();
    }

    @Test
    void closesConnectionsWhoseOpenCallsExceedTheSpareHeap() throws Exception {
        // Each call counts as 18 KiB.
        var request =
                HealthCheckRequest.newBuilder().setService("x".repeat(16_000)).build();
        var stub = HealthGrpc.newBlockingStub(openChannel());
        List<Iterator<HealthCheckResponse>> watches =
                Stream.generate(() -> stub.watch(request)).limit(5_000).toList();
        watches.forEach(Iterator::next);
        assertThat(MemoryBudget.REQUESTS.getUsedBytes()).isGreaterThan(80_000_000);

        metrics = Map.of(Metric.SPARE_HEAP_BYTES, 180L << 20);

        assertThatThrownBy(() -> watches.getFirst().next()).hasMessageStartingWith("UNAVAILABLE");
        assertThat(MemoryBudget.REQUESTS.getLimitBytes()).isEqualTo(72 << 20);
    }

    private ManagedChannel openChannel() {
        ManagedChannel channel = NettyChannelBuilder.forAddress("127.0.0.1", grpcPort)
                .usePlaintext()
                .flowControlWindow(64 << 10)
                .build();
        closer.register(channel::shutdownNow);
        return channel;
    }
}
