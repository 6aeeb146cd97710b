package io.seatlog.server;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.EmulationConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.SecurityConfig;
import io.seatlog.config.Setting;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JIT compile the command path before the replica joins its cluster, by loading a disposable cluster in this
 * process. A cold replica needs seconds to reach the peak rate, and a sale opens at the peak. See journal/cold-start.md.
 */
public final class Warmup {
    private static final Logger LOGGER = LoggerFactory.getLogger(Warmup.class);

    /** With fewer cores the compiler cannot finish in time, and the peak rate is out of reach anyway. */
    private static final int MIN_CORE_COUNT = 4;

    /** Unequal, so that instances commit out of order as they do between regions. */
    private static final int[][] ROUND_TRIP_MILLIS = {{0, 4, 30}, {4, 0, 34}, {30, 34, 0}};

    private static final int SEAT_COUNT = 200_000;
    private static final long RETRY_WINDOW_MILLIS = 1_000;
    private static final Duration SEND_INTERVAL = Duration.ofMillis(1);

    private Warmup() {}

    /** Runs for the configured time, with its files under {@code dataDirectory}. A failure costs only the warm-up. */
    public static void warmUpProcess(ClusterConfig config, Path dataDirectory) {
        var duration = Duration.ofMillis(config.getSetting(Setting.WARMUP_MS));
        if (duration.isZero() || Runtime.getRuntime().availableProcessors() < MIN_CORE_COUNT) {
            return;
        }
        LOGGER.info("Warming up for {} ms on a disposable cluster", duration.toMillis());
        Path directory = dataDirectory.resolve("warmup");
        try {
            deleteDirectory(directory);
            try {
                runCluster(directory, duration, config);
            } finally {
                deleteDirectory(directory);
            }
            LOGGER.info("The warm-up has ended");
        } catch (IOException | RuntimeException exception) {
            LOGGER.warn("The warm-up failed, so the first seconds of load will be slow: {}", exception.toString());
        }
    }

    private static void runCluster(Path directory, Duration duration, ClusterConfig realConfig) throws IOException {
        ClusterConfig config = createConfig(directory, realConfig);
        List<SeatServer> servers = new ArrayList<>();
        List<WarmupClient> clients = new ArrayList<>();
        try {
            for (ReplicaConfig replica : config.replicas()) {
                SeatServer.initializeDataDirectory(config, replica.name(), directory.resolve(replica.name()));
                servers.add(SeatServer.start(config, replica.name(), directory.resolve(replica.name())));
                clients.add(new WarmupClient(config, replica));
            }
            for (long deadline = System.nanoTime() + duration.toNanos(); System.nanoTime() < deadline; ) {
                clients.forEach(WarmupClient::sendCommands);
                LockSupport.parkNanos(SEND_INTERVAL.toNanos());
            }
        } finally {
            clients.forEach(WarmupClient::close);
            // Together, since a replica that stops last would wait for commands that no quorum can decide.
            servers.parallelStream().forEach(SeatServer::close);
        }
    }

    /** A secure cluster also needs compiled TLS and datagram code: interpreted, they stall a link beyond suspicion. */
    static ClusterConfig createConfig(Path directory, ClusterConfig realConfig) throws IOException {
        ClusterConfig config = ClusterConfig.create(createReplicas())
                .withSetting(Setting.SEAT_COUNT, SEAT_COUNT)
                .withSetting(Setting.RETRY_WINDOW_MS, RETRY_WINDOW_MILLIS)
                .withSetting(Setting.LOOKAHEAD, realConfig.getSetting(Setting.LOOKAHEAD))
                .withEmulation(new EmulationConfig(ROUND_TRIP_MILLIS, 0, 0));
        long carrier = realConfig.getSetting(Setting.PEER_CARRIER);
        if (realConfig.security().isPresent()) {
            config = config.withSecurity(
                    new SecurityConfig(Files.createDirectories(directory).resolve("security")));
            SecurityFiles.generateFiles(config);
            // On loopback, auto would select TCP.
            carrier = carrier == Setting.PEER_CARRIER.parseChoice("auto")
                    ? Setting.PEER_CARRIER.parseChoice("udp")
                    : carrier;
        }
        return config.withSetting(Setting.PEER_CARRIER, carrier);
    }

    private static List<ReplicaConfig> createReplicas() throws IOException {
        List<ServerSocket> sockets = new ArrayList<>();
        try {
            List<ReplicaConfig> replicas = new ArrayList<>();
            for (int index = 0; index < ROUND_TRIP_MILLIS.length; index++) {
                replicas.add(new ReplicaConfig(
                        "warmup-" + index,
                        ReplicaConfig.DEFAULT_HOST,
                        reservePort(sockets),
                        reservePort(sockets),
                        reservePort(sockets)));
            }
            return replicas;
        } finally {
            for (ServerSocket socket : sockets) {
                socket.close();
            }
        }
    }

    private static int reservePort(List<ServerSocket> sockets) throws IOException {
        sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        return sockets.getLast().getLocalPort();
    }

    private static void deleteDirectory(Path directory) throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
