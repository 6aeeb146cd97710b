package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.seatlog.api.GetSeatRequest;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.cluster.ClusterCredentials;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.server.SeatServer;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A replica process with TLS and a limit of 1,024 file descriptors. */
@Timeout(120)
@Tag("slow")
class DescriptorLimitTest {
    @Test
    void idleConnectionsStopNeitherSnapshotsNorClientsWithAToken(@TempDir Path directory) throws Exception {
        TestDeployment deployment = TestDeployment.createWithTls(directory.resolve("cluster"));
        deployment.initializeReplicas();
        ReplicaConfig replica = deployment.config.getReplica("sydney");
        var channelBuilder = ClusterCredentials.loadCredentials(deployment.config)
                .createChannelBuilder(replica.host(), replica.grpcPort());
        // A channel connects at its first call.
        ManagedChannel earlyChannel = channelBuilder.build();
        ManagedChannel lateChannel = channelBuilder.build();
        ManagedChannel slowChannel = channelBuilder.build();
        List<Socket> idleSockets = new ArrayList<>();
        Path logFile = directory.resolve("sydney.log");
        Process process = startLimitedReplica(deployment, logFile);
        try (var _ = SeatServer.start(deployment.config, "tokyo", deployment.directory.resolve("tokyo"));
                var _ = SeatServer.start(deployment.config, "frankfurt", deployment.directory.resolve("frankfurt"))) {
            TestDeployment.requireSuccess(
                    CliResult.runCommand("status", "--wait", "1m", "--config", deployment.configFile));
            var _ = fetchSnapshotCount(earlyChannel);
            var wasDisconnected = new AtomicBoolean();
            earlyChannel.notifyWhenStateChanged(ConnectivityState.READY, () -> wasDisconnected.set(true));

            // This client is between its TLS handshake and its first request while the idle connections arrive.
            while (slowChannel.getState(true) != ConnectivityState.READY) {
                Thread.sleep(5);
            }
            slowChannel.notifyWhenStateChanged(ConnectivityState.READY, () -> wasDisconnected.set(true));

            for (int index = 0; index < 1024; index++) {
                idleSockets.add(new Socket(replica.host(), replica.grpcPort()));
                idleSockets.add(new Socket(replica.host(), replica.httpPort()));
            }
            long initialSnapshotCount = fetchSnapshotCount(earlyChannel);
            do {
                SeatLogGrpc.newBlockingStub(lateChannel).getSeat(GetSeatRequest.getDefaultInstance());
                // Replaces the connections whose TLS handshake times out.
                for (int index = 0; index < 16; index++) {
                    idleSockets.add(new Socket(replica.host(), replica.httpPort()));
                }
                Thread.sleep(100);
            } while (fetchSnapshotCount(earlyChannel) == initialSnapshotCount);

            assertThat(wasDisconnected).isFalse();
        } finally {
            earlyChannel.shutdownNow();
            lateChannel.shutdownNow();
            slowChannel.shutdownNow();
            process.destroyForcibly().waitFor();
            for (Socket socket : idleSockets) {
                socket.close();
            }
        }
        assertThat(logFile).content().doesNotContain("Too many open files").contains("limit of 512 client connections");
    }

    private static long fetchSnapshotCount(ManagedChannel channel) {
        return SeatLogGrpc.newBlockingStub(channel)
                .getStatus(GetStatusRequest.getDefaultInstance())
                .getMetricsOrThrow("snapshots_saved_total");
    }

    private static Process startLimitedReplica(TestDeployment deployment, Path logFile) throws IOException {
        var builder = new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n 1024 && exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../../bin/jvm/common.options",
                SeatlogCommand.class.getName(),
                "server",
                "--config=" + deployment.configFile,
                "--name=sydney",
                "--data-dir=" + deployment.directory.resolve("sydney"));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder.redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
    }
}
