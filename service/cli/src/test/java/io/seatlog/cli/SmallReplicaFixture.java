package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.ManagedChannel;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.client.ClientCredentials;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs a replica process with 256 MiB of direct memory, and checks after each test that it still responds. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class SmallReplicaFixture {
    static LocalCluster cluster;
    static ReplicaConfig replica;
    static ManagedChannel healthyChannel;

    final List<StallingClient> clients = new ArrayList<>();

    @BeforeAll
    static void startReplica(@TempDir Path directory) throws Exception {
        cluster = LocalCluster.open(
                directory.resolve("data"),
                LocalClusterOptions.DEFAULTS
                        .withReplicaCount(1)
                        .withSetting(Setting.SEAT_COUNT, 100)
                        .withSetting(Setting.WARMUP_MS, 0)
                        .withJvmOptions(List.of(
                                "-XX:MaxDirectMemorySize=256m", "-XX:ErrorFile=" + directory.resolve("crash.log"))));
        replica = cluster.getConfig().replicas().getFirst();
        healthyChannel = ClientCredentials.PLAINTEXT
                .createChannelBuilder(replica.host(), replica.grpcPort())
                .build();
    }

    @AfterAll
    static void stopReplica() throws Exception {
        healthyChannel.shutdownNow();
        cluster.close();
    }

    @AfterEach
    void closeClients() throws IOException {
        for (StallingClient client : clients) {
            client.close();
        }
        assertThat(SeatLogGrpc.newBlockingStub(healthyChannel)
                        .getStatus(GetStatusRequest.getDefaultInstance())
                        .getName())
                .isEqualTo(replica.name());
    }

    StallingClient connectClient() throws IOException {
        var client = new StallingClient(replica);
        clients.add(client);
        return client;
    }
}
