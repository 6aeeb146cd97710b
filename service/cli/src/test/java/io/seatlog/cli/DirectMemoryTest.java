package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import io.grpc.ManagedChannel;
import io.seatlog.api.Command;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.client.ClientCredentials;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Netty and gRPC catch an OutOfMemoryError, and close only the connection on which it was thrown. */
@Timeout(120)
class DirectMemoryTest {
    // Too little for the smallest limit on incomplete messages, which admits 16 MiB of payload.
    private static final int DIRECT_MEMORY_MIB = 16;
    private static final int REQUEST_MIB = 3;
    private static final int CONCURRENT_REQUEST_COUNT = 16;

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

            sendLargeRequests(replica);
            while (cluster.isRunning(replica.name())) {
                Thread.sleep(20);
            }

            assertThat(cluster.getLogFile(replica.name())).content().contains("java.lang.OutOfMemoryError");
            assertThat(crashReport).content().contains("direct buffer memory", "io.netty.buffer");
        }
    }

    /** HTTP/2 interleaves the requests, and the replica keeps each in direct memory until it is complete. */
    private static void sendLargeRequests(ReplicaConfig replica) throws Exception {
        Command command =
                Command.newBuilder().setRequestId("0".repeat(REQUEST_MIB << 20)).build();
        ManagedChannel channel = ClientCredentials.PLAINTEXT
                .createChannelBuilder(replica.host(), replica.grpcPort())
                .build();
        try {
            var stub = SeatLogGrpc.newFutureStub(channel).withDeadlineAfter(Duration.ofSeconds(60));
            Futures.successfulAsList(Stream.generate(() -> stub.submit(command))
                            .limit(CONCURRENT_REQUEST_COUNT)
                            .toList())
                    .get();
        } finally {
            channel.shutdownNow();
        }
    }
}
