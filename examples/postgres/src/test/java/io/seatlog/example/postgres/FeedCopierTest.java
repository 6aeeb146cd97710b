package io.seatlog.example.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.seatlog.client.ClientCredentials;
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
import io.seatlog.server.access.Scope;
import io.seatlog.server.access.TokenFile;
import io.seatlog.server.connection.SecurityFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("slow")
class FeedCopierTest {
    private static final String SEAT_QUERY = "SELECT request_id FROM seat_changes ORDER BY position";

    private final List<String> expectedRequestIds = new ArrayList<>();

    @Test
    void twoCopiersWriteEachChangeOnceAcrossCrashesOfTheDatabase(
            @TempDir Path directory, @TempDir Path configDirectory, @TempDir Path databaseDirectory) throws Exception {
        assumeTrue(Files.isDirectory(PostgresServer.INSTALLATIONS), "PostgreSQL is not installed");
        var security = new SecurityConfig(configDirectory.resolve("security"));
        ClusterConfig config = ClusterConfig.create(PortLayout.assignFreePorts(List.of("sydney")))
                .withSetting(Setting.SEAT_COUNT, 10)
                .withSecurity(security);
        SecurityFiles.generateFiles(config);
        String token = new TokenFile(security).addToken("copier", Scope.parseScopes("feed"));
        ClientCredentials credentials = FeedCopier.loadCredentials(Map.of(
                "SEATLOG_TOKEN",
                token,
                "SEATLOG_CA_FILE",
                security.getAuthorityFile().toString()));
        ReplicaConfig replica = config.replicas().getFirst();
        var options = new ClientOptions(List.of(new Endpoint(replica.host(), replica.grpcPort())))
                .withRequestTimeout(Duration.ofSeconds(60))
                .withMaxAttempts(100);
        SeatServer.initializeDataDirectory(config, "sydney", directory);
        try (var _ = SeatServer.start(config, "sydney", directory);
                var client = new SeatClient(options.withCredentials(ClusterCredentials.loadCredentials(config)));
                var database = new PostgresServer(databaseDirectory);
                var copiers = Executors.newCachedThreadPool()) {
            changeSeat(client);
            try {
                for (int index = 0; index < 2; index++) {
                    var _ = copiers.submit(() -> {
                        new FeedCopier(options.withCredentials(credentials), database.getUrl()).copyUntilInterrupted();
                        return null;
                    });
                }
                for (int round = 0; round < 3; round++) {
                    waitUntilCopied(database, SEAT_QUERY, expectedRequestIds.getLast());
                    changeSeat(client);
                    database.crashServer();
                    changeSeat(client);
                    database.startServer();
                }
                waitUntilCopied(database, SEAT_QUERY, expectedRequestIds.getLast());
                assertThat(readColumn(database, SEAT_QUERY)).isEqualTo(expectedRequestIds);
            } finally {
                copiers.shutdownNow();
            }
        }
    }

    private void changeSeat(SeatClient client) {
        for (long owner = 1; owner <= 20; owner++) {
            SeatResult hold = client.hold(owner, Duration.ofHours(1), 1, 2).join();
            // This one fails.
            client.hold(99, Duration.ofHours(1), 1).join();
            SeatResult release = client.release(owner, 1, 2).join();
            expectedRequestIds.addAll(
                    List.of(hold.requestId().toString(), release.requestId().toString()));
        }
    }

    private static void waitUntilCopied(PostgresServer database, String query, String value) throws Exception {
        while (readColumn(database, "SELECT 1 FROM pg_tables WHERE tablename = 'seat_changes'")
                        .isEmpty()
                || !readColumn(database, query).contains(value)) {
            Thread.sleep(50);
        }
    }

    private static List<String> readColumn(PostgresServer database, String query) throws SQLException {
        try (var connection = DriverManager.getConnection(database.getUrl());
                var statement = connection.createStatement();
                var rows = statement.executeQuery(query)) {
            List<String> values = new ArrayList<>();
            while (rows.next()) {
                values.add(rows.getString(1));
            }
            return values;
        }
    }
}
