package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.SeatLogGrpc;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Netty and gRPC catch an OutOfMemoryError, and close only the connection on which it was thrown. */
@Timeout(120)
@Tag("slow")
class DirectMemoryTest {
    // Too little for the smallest limit on unsent responses.
    private static final int DIRECT_MEMORY_MIB = 16;

    @Test
    void exhaustionOnAnEventLoopEndsTheReplica(@TempDir Path directory) throws Exception {
        Path crashReport = directory.resolve("crash-report.log");
        LocalClusterOptions options = LocalClusterOptions.DEFAULTS
                .withReplicaCount(1)
                .withSetting(Setting.SEAT_COUNT, 100)
                .withSetting(Setting.WARMUP_MS, 0)
                .withJvmOptions(
                        List.of("-XX:MaxDirectMemorySize=" + DIRECT_MEMORY_MIB + "m", "-XX:ErrorFile=" + crashReport));

        try (var cluster = LocalCluster.open(directory.resolve("data"), options)) {
            ReplicaConfig replica = cluster.getConfig().replicas().getFirst();

            requestLargeResponses(replica);
            while (cluster.isRunning(replica.name())) {
                Thread.sleep(20);
            }

            assertThat(cluster.getLogFile(replica.name())).content().contains("java.lang.OutOfMemoryError");
            assertThat(crashReport).content().contains("direct buffer memory", "io.netty.buffer");
        }
    }

    /** The replica keeps the errors of these commands in direct memory, because the client's window is closed. */
    private static void requestLargeResponses(ReplicaConfig replica) {
        try (var client = new StallingClient(replica)) {
            client.setStreamWindow(0);
            for (int index = 0; index < 16; index++) {
                client.startCall(SeatLogGrpc.getSubmitStreamMethod());
                client.writeMessage(StallingClient.createInvalidBatch(32_768), false);
                client.awaitPingResponse();
            }
        } catch (IOException _) {
            // The replica has ended.
        }
    }
}
