package io.seatlog.server;

import static io.seatlog.server.FrontEndFixture.waitUntil;
import static io.seatlog.server.GrpcUnaryTest.createCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ManagedChannel;
import io.seatlog.api.Command;
import io.seatlog.api.FaultInjectionGrpc;
import io.seatlog.api.Faults;
import io.seatlog.api.GetSeatRequest;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.Operation;
import io.seatlog.api.Result;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.Status;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.EmulationConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class SeatServerTest {
    private final List<SeatServer> servers = new ArrayList<>();
    private final List<ManagedChannel> channels = new ArrayList<>();

    @TempDir
    Path directory;

    static ClusterConfig createConfig(String... names) throws IOException {
        List<ServerSocket> sockets = new ArrayList<>();
        List<ReplicaConfig> replicas = new ArrayList<>();
        for (String name : names) {
            int[] ports = new int[3];
            for (int index = 0; index < ports.length; index++) {
                sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
                ports[index] = sockets.getLast().getLocalPort();
            }
            replicas.add(new ReplicaConfig(name, ReplicaConfig.DEFAULT_HOST, ports[0], ports[1], ports[2]));
        }
        for (ServerSocket socket : sockets) {
            socket.close();
        }
        return ClusterConfig.create(replicas).withSetting(Setting.SEAT_COUNT, 1000);
    }

    private void createCluster(ClusterConfig config) throws IOException {
        config.getReplicaNames()
                .forEach(name -> SeatServer.initializeDataDirectory(config, name, directory.resolve(name)));
        startCluster(config);
    }

    private void startCluster(ClusterConfig config) throws IOException {
        for (ReplicaConfig replica : config.replicas()) {
            servers.add(SeatServer.start(config, replica.name(), directory.resolve(replica.name())));
            channels.add(FrontEndFixture.openChannel(replica.grpcPort()));
        }
    }

    @AfterEach
    void stopCluster() throws Exception {
        channels.forEach(ManagedChannel::shutdownNow);
        servers.forEach(SeatServer::close);
        for (SeatServer server : servers) {
            server.awaitTermination();
        }
        channels.clear();
        servers.clear();
    }

    private SeatLogGrpc.SeatLogBlockingStub getStub(int replica) {
        return SeatLogGrpc.newBlockingStub(channels.get(replica));
    }

    private void waitForState(int replica, String state) throws InterruptedException {
        waitUntil(() -> getStub(replica)
                .getStatus(GetStatusRequest.getDefaultInstance())
                .getState()
                .equals(state));
    }

    /** Retries like a client until the command has executed. */
    private Result executeCommand(int replica, Command command) throws InterruptedException {
        while (true) {
            waitForState(replica, "SERVING");
            Result result = getStub(replica).submit(command);
            if (!Set.of(Status.OVERLOADED, Status.NO_QUORUM, Status.OUTCOME_UNKNOWN)
                    .contains(result.getStatus())) {
                return result;
            }
        }
    }

    private void setFaults(int replica, Faults.Builder faults) {
        var _ = FaultInjectionGrpc.newBlockingStub(channels.get(replica)).setFaults(faults.build());
    }

    @Test
    void keepsStateAcrossRestartAndRejectsChangedSeatCount() throws Exception {
        ClusterConfig config = createConfig("sydney");
        createCluster(config);
        Command hold = createCommand(Operation.HOLD, 42, 7);
        Result result = executeCommand(0, hold);
        assertThat(result.getStatus()).isEqualTo(Status.OK);
        stopCluster();
        assertThatThrownBy(() -> startCluster(config.withSetting(Setting.SEAT_COUNT, 5)))
                .hasMessageContaining("another");
        startCluster(config);
        assertThat(executeCommand(0, hold)).isEqualTo(result);
        assertThat(getStub(0)
                        .getSeat(GetSeatRequest.newBuilder().setSeat(7).build())
                        .getOwner())
                .isEqualTo(42);
    }

    @Test
    void unmarkedUnaryRetryJoinsItsFirstAttempt() throws Exception {
        createCluster(
                createConfig("sydney", "tokyo", "frankfurt").withEmulation(EmulationConfig.createWithoutDelay(3)));
        Command hold = createCommand(Operation.HOLD, 42, 7);
        Result result = executeCommand(0, hold);
        setFaults(1, Faults.newBuilder().setDiskDelayMs(200));
        setFaults(2, Faults.newBuilder().setDiskDelayMs(200));

        // A stalled executor may see the retry's proposal and commit in one step, and then has nothing to join.
        do {
            assertThat(executeCommand(0, hold)).isEqualTo(result);
        } while (getStub(0)
                        .getStatus(GetStatusRequest.getDefaultInstance())
                        .getMetricsOrDefault("joined_commands_total", 0)
                == 0);
    }

    @Test
    void hasNoFaultInjectionWithoutEmulation() throws Exception {
        createCluster(createConfig("sydney"));
        assertThatThrownBy(() -> setFaults(0, Faults.newBuilder())).hasMessageStartingWith("UNIMPLEMENTED");
    }

    @Test
    void refusesInMinorityAndRecoversAfterHealing() throws Exception {
        createCluster(
                createConfig("sydney", "tokyo", "frankfurt").withEmulation(EmulationConfig.createWithoutDelay(3)));
        assertThat(executeCommand(0, createCommand(Operation.HOLD, 41, 1)).getStatus())
                .isEqualTo(Status.OK);
        setFaults(0, Faults.newBuilder().addBlockedSenders("tokyo").addBlockedSenders("frankfurt"));
        waitForState(0, "NO_QUORUM");
        assertThat(getStub(0).submit(createCommand(Operation.HOLD, 42, 2)).getStatus())
                .isEqualTo(Status.NO_QUORUM);
        assertThat(executeCommand(1, createCommand(Operation.HOLD, 43, 2)).getStatus())
                .isEqualTo(Status.OK);
        setFaults(0, Faults.newBuilder());
        assertThat(executeCommand(0, createCommand(Operation.PURCHASE, 43, 2)).getStatus())
                .isEqualTo(Status.OK);
    }

    @Test
    void validatesAndAppliesFaults() throws Exception {
        createCluster(createConfig("sydney").withEmulation(EmulationConfig.createWithoutDelay(1)));
        assertThatThrownBy(() -> setFaults(0, Faults.newBuilder().addBlockedSenders("osaka")))
                .hasMessageStartingWith("INVALID_ARGUMENT: blocked_senders has \"osaka\"");
        assertThatThrownBy(() -> setFaults(0, Faults.newBuilder().setLossRatio(Double.NaN)))
                .hasMessageStartingWith("INVALID_ARGUMENT: loss_ratio is NaN");
        assertThatThrownBy(() -> setFaults(0, Faults.newBuilder().setBandwidthBytesPerSecond(-1)))
                .hasMessageStartingWith("INVALID_ARGUMENT: bandwidth_bytes_per_second is -1");
        assertThatThrownBy(() -> setFaults(0, Faults.newBuilder().setDiskDelayMs(-1)))
                .hasMessageStartingWith("INVALID_ARGUMENT: disk_delay_ms is -1");
        assertThatThrownBy(() -> setFaults(0, Faults.newBuilder().setClockOffsetMs(Long.MIN_VALUE)))
                .hasMessageStartingWith("INVALID_ARGUMENT: clock_offset_ms is " + Long.MIN_VALUE);
        waitForState(0, "SERVING");
        setFaults(0, Faults.newBuilder().setDiskDelayMs(200));
        long startNanos = System.nanoTime();
        assertThat(executeCommand(0, createCommand(Operation.HOLD, 42, 1)).getStatus())
                .isEqualTo(Status.OK);
        assertThat(System.nanoTime() - startNanos).isGreaterThan(200_000_000L);
    }
}
