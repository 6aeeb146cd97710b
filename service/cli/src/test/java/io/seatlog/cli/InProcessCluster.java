package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.client.SeatClient;
import io.seatlog.client.SeatMap;
import io.seatlog.cluster.PortLayout;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import io.seatlog.server.SeatServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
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
        config = ClusterConfig.create(PortLayout.assignFreePorts(List.of(names)))
                .withSetting(Setting.SEAT_COUNT, seatCount)
                .withSetting(Setting.FEED_RETENTION_MIB, feedRetentionMib);
        ConfigFile.saveConfig(config, directory.resolve("cluster.toml"));
        servers = new SeatServer[names.length];
        for (int index = 0; index < names.length; index++) {
            SeatServer.initializeDataDirectory(config, names[index], directory.resolve(names[index]));
            startReplica(index);
        }
        client =
                new SeatClient(createClientOptions().withRequestTimeout(TIMEOUT).withMaxAttempts(100));
        assertThat(client.awaitConnected(TIMEOUT)).isTrue();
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

    /** Returns a map with every command that has executed so far. */
    SeatMap waitForCurrentSeatMap(int firstSeat) throws InterruptedException {
        long nowMillis = System.currentTimeMillis();
        while (true) {
            SeatMap seatMap = client.getSeatMap(firstSeat).join();
            if (seatMap.getAsOf().toEpochMilli() > nowMillis + 5) {
                return seatMap;
            }
            Thread.sleep(20);
        }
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
