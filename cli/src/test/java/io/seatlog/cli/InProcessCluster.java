package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.client.SeatClient;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import io.seatlog.server.SeatServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Real replicas in this JVM, on free loopback ports, and a client of them. */
final class InProcessCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    final ClusterConfig config;
    final SeatClient client;
    private final Path directory;
    private final SeatServer[] servers;

    InProcessCluster(Path directory, int seatCount, int feedRetentionMib, String... names) throws Exception {
        this.directory = directory;
        config = ClusterConfig.create(allocatePorts(names))
                .withSetting(Setting.SEAT_COUNT, seatCount)
                .withSetting(Setting.FEED_RETENTION_MIB, feedRetentionMib);
        config.save(directory.resolve("cluster.toml"));
        servers = new SeatServer[names.length];
        for (int index = 0; index < names.length; index++) {
            SeatServer.initializeDataDirectory(config, names[index], directory.resolve(names[index]));
            startReplica(index);
        }
        client =
                new SeatClient(createClientOptions().withRequestTimeout(TIMEOUT).withMaxAttempts(100));
        assertThat(client.awaitConnected(TIMEOUT)).isTrue();
    }

    private static List<ReplicaConfig> allocatePorts(String... names) throws IOException {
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
        return replicas;
    }

    ClientOptions createClientOptions() {
        return new ClientOptions(config.replicas().stream()
                .map(replica -> new Endpoint(replica.host(), replica.grpcPort()))
                .toList());
    }

    /** Returns an address on the first replica. */
    URI createUri(String path) {
        ReplicaConfig replica = config.replicas().getFirst();
        return URI.create("http://" + replica.host() + ":" + replica.httpPort() + path);
    }

    void startReplica(int index) throws IOException {
        String name = config.getReplicaNames().get(index);
        servers[index] = SeatServer.start(config, name, directory.resolve(name));
    }

    void stopReplica(int index) {
        servers[index].close();
    }

    @Override
    public void close() {
        client.close();
        List.of(servers).parallelStream().forEach(SeatServer::close);
    }
}
