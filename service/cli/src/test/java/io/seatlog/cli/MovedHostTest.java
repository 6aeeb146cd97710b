package io.seatlog.cli;

import static io.seatlog.cli.TestDeployment.NAMES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.client.SeatClient;
import io.seatlog.client.SeatResult;
import io.seatlog.cluster.ClusterCredentials;
import io.seatlog.cluster.PortLayout;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.SecurityConfig;
import io.seatlog.config.Setting;
import io.seatlog.server.SeatServer;
import io.seatlog.server.connection.SecurityFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Host names that appear late and then move. The cluster runs in a child JVM, which reads names from a hosts file. */
@Timeout(180)
@Tag("slow")
class MovedHostTest {
    /** Below the 30 s for which the JVM and gRPC each cache an address by default. */
    private static final Duration RECONNECT_TIMEOUT = Duration.ofSeconds(20);

    @ParameterizedTest
    @ValueSource(strings = {"tcp", "udp"})
    void replicaAndClientFollowMovedNames(String carrier, @TempDir Path directory) throws Exception {
        Path outputFile = directory.resolve("output");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@../../bin/jvm/common.options",
                        "-XX:TieredStopAtLevel=1",
                        "-Djdk.net.hosts.file=" + Files.createFile(directory.resolve("hosts")),
                        "-cp",
                        System.getProperty("java.class.path"),
                        MovedHostTest.class.getName(),
                        carrier,
                        directory.toString())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            assertThat(process.waitFor()).as(Files.readString(outputFile)).isZero();
        } finally {
            process.destroyForcibly();
        }
        assertThat(Files.readString(outputFile))
                .contains("Cannot resolve tokyo.test")
                .containsPattern("Cannot reach replica 1 at tokyo.test/127.0.0.2:\\d+: .*refused");
    }

    public static void main(String[] arguments) throws Exception {
        Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> {
            System.err.println(Throwables.getStackTraceAsString(failure));
            Runtime.getRuntime().halt(1);
        });
        Security.setProperty("networkaddress.cache.negative.ttl", "0");
        // The client library must not depend on this setting of gRPC's cache, which applications lack.
        System.clearProperty("networkaddress.cache.ttl");
        Path directory = Path.of(arguments[1]);
        ClusterConfig config = createCluster(arguments[0], directory);
        Files.writeString(directory.resolve("hosts"), "127.0.0.1 sydney.test\n");
        ReplicaConfig tokyo = config.getReplica("tokyo");
        ClientOptions options = new ClientOptions(List.of(new Endpoint(tokyo.host(), tokyo.grpcPort())))
                .withCredentials(ClusterCredentials.loadCredentials(config))
                .withRequestTimeout(Duration.ofSeconds(2));
        try (var _ = startServer(config, "sydney", "127.0.0.1", directory);
                var client = new SeatClient(options)) {
            assertThat(isExecuting(client)).isFalse();
            for (String address : List.of("127.0.0.2", "127.0.0.3")) {
                Files.writeString(directory.resolve("hosts"), "127.0.0.1 sydney.test\n" + address + " tokyo.test\n");
                try (var _ = startServer(config, "tokyo", address, directory)) {
                    waitUntilExecuting(client);
                }
            }
        }
    }

    /** With two replicas, each command needs the links in both directions. */
    private static ClusterConfig createCluster(String carrier, Path directory) throws IOException {
        ClusterConfig config = ClusterConfig.create(PortLayout.assignFreePorts(NAMES.subList(0, 2)).stream()
                        .map(replica -> replica.withHost(replica.name() + ".test"))
                        .toList())
                .withSetting(Setting.SEAT_COUNT, 1_000)
                .withSetting(Setting.PEER_CARRIER, Setting.PEER_CARRIER.parseChoice(carrier))
                .withSecurity(new SecurityConfig(directory.resolve("security")));
        SecurityFiles.generateFiles(config);
        config.getReplicaNames()
                .forEach(name -> SeatServer.initializeDataDirectory(config, name, directory.resolve(name)));
        return config;
    }

    private static SeatServer startServer(ClusterConfig config, String name, String listenHost, Path directory)
            throws IOException {
        var replicas = new ArrayList<>(config.replicas());
        replicas.set(config.getReplicaIndex(name), config.getReplica(name).withHost(listenHost));
        return SeatServer.start(config.withReplicas(replicas), name, directory.resolve(name));
    }

    private static boolean isExecuting(SeatClient client) {
        return client.hold(1, Duration.ofSeconds(1), 0).join() instanceof SeatResult.Executed;
    }

    private static void waitUntilExecuting(SeatClient client) throws InterruptedException {
        Instant deadline = Instant.now().plus(RECONNECT_TIMEOUT);
        while (!isExecuting(client)) {
            assertThat(Instant.now())
                    .as("a hold executes within %s", RECONNECT_TIMEOUT)
                    .isBefore(deadline);
            Thread.sleep(50);
        }
    }
}
