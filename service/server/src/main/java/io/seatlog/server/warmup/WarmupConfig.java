package io.seatlog.server.warmup;

import io.seatlog.config.ClusterConfig;
import io.seatlog.config.EmulationConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.SecurityConfig;
import io.seatlog.config.Setting;
import io.seatlog.server.connection.SecurityFiles;
import io.seatlog.server.history.HistoryRecorder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Configures the disposable cluster so that it runs the same code as the real one. */
final class WarmupConfig {
    /** Unequal, so that instances commit out of order as they do between regions. The last replica has paced turns. */
    private static final int[][] ROUND_TRIP_MILLIS = {{0, 4, 84}, {4, 0, 88}, {84, 88, 0}};

    /** The first lost datagram would otherwise deoptimize the receiving code. */
    private static final double LOSS_RATIO = 0.01;

    /** Per replica: its buffers, one second of commands, and the history of its start. */
    static final long HEAP_BYTES = ROUND_TRIP_MILLIS.length * ((64L << 20) + HistoryRecorder.BUFFER_BYTES);

    private static final int SEAT_COUNT = 200_000;
    private static final long RETRY_WINDOW_MILLIS = 1_000;

    private WarmupConfig() {}

    /** A secure cluster also needs compiled TLS and datagram code: interpreted, they stall a link beyond suspicion. */
    static ClusterConfig createConfig(Path directory, ClusterConfig realConfig) throws IOException {
        Optional<Path> peerTlsDirectory = realConfig
                .emulation()
                .flatMap(EmulationConfig::peerTlsDirectory)
                .map(_ -> directory.resolve("peer.tls"));
        ClusterConfig config = ClusterConfig.create(createReplicas())
                .withSetting(Setting.FEED_RETENTION_MIB, 1)
                .withSetting(Setting.FEED_MAX_DISK_MIB, 64)
                .withSetting(Setting.SEAT_COUNT, SEAT_COUNT)
                .withSetting(Setting.RETRY_WINDOW_MS, RETRY_WINDOW_MILLIS)
                .withSetting(Setting.LOOKAHEAD, realConfig.getSetting(Setting.LOOKAHEAD))
                .withSetting(Setting.MAX_BATCH_COMMANDS, realConfig.getSetting(Setting.MAX_BATCH_COMMANDS))
                .withEmulation(new EmulationConfig(ROUND_TRIP_MILLIS, LOSS_RATIO, 1, 0, peerTlsDirectory));
        if (realConfig.security().isPresent()) {
            config = config.withSecurity(
                    new SecurityConfig(Files.createDirectories(directory).resolve("security")));
            SecurityFiles.generateFiles(config);
        }
        return config.withSetting(Setting.PEER_CARRIER, realConfig.getSetting(Setting.PEER_CARRIER));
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
}
