package io.seatlog.example.postgres;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import io.seatlog.api.CatalogChange;
import io.seatlog.client.Change;
import io.seatlog.client.Changes;
import io.seatlog.client.ClientCredentials;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.CursorExpiredException;
import io.seatlog.client.Endpoint;
import io.seatlog.client.FeedQuery;
import io.seatlog.client.FeedSubscription;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * Copies every successful change into PostgreSQL exactly once. Changes and their cursor commit in one transaction, and
 * only if the stored cursor is still the one that they follow. So a crash, a commit with an unknown outcome and a second
 * copier are all safe.
 */
public record FeedCopier(ClientOptions cluster, String databaseUrl) {
    private static final System.Logger LOGGER = System.getLogger(FeedCopier.class.getName());
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final String SCHEMA = """
            CREATE TABLE IF NOT EXISTS feed_cursor (id integer PRIMARY KEY, cursor text NOT NULL);
            INSERT INTO feed_cursor VALUES (1, '') ON CONFLICT DO NOTHING;
            CREATE TABLE IF NOT EXISTS seat_changes (
                position bigserial PRIMARY KEY, request_id uuid NOT NULL, time timestamptz NOT NULL, operation text NOT NULL,
                seats integer[] NOT NULL, owner bigint NOT NULL, expires_at timestamptz);
            CREATE TABLE IF NOT EXISTS catalog_changes (
                position bigserial PRIMARY KEY, request_id uuid NOT NULL, time timestamptz NOT NULL,
                request jsonb NOT NULL, response jsonb NOT NULL);
            """;

    public static void main(String[] arguments) throws CursorExpiredException, InterruptedException, IOException {
        if (arguments.length < 2) {
            throw new IllegalArgumentException("expected the arguments JDBC_URL HOST:GRPC_PORT...");
        }
        var cluster = new ClientOptions(Arrays.stream(arguments)
                .skip(1)
                .map(address -> URI.create("//" + address))
                .map(address -> new Endpoint(address.getHost(), address.getPort()))
                .toList());
        new FeedCopier(cluster.withCredentials(loadCredentials(System.getenv())), arguments[0]).copyUntilInterrupted();
    }

    /** The token needs the scope {@code feed}. */
    static ClientCredentials loadCredentials(Map<String, String> environment) throws IOException {
        String token = environment.getOrDefault("SEATLOG_TOKEN", "");
        if (token.isEmpty()) {
            LOGGER.log(Level.WARNING, "SEATLOG_TOKEN is not set, so only a cluster without TLS will answer");
            return ClientCredentials.PLAINTEXT;
        }
        String authorityFile = environment.get("SEATLOG_CA_FILE");
        if (authorityFile != null) {
            return ClientCredentials.create(Path.of(authorityFile), token);
        }
        String configName = environment.get("SEATLOG_CONFIG");
        if (configName == null) {
            throw new IllegalArgumentException("SEATLOG_TOKEN needs SEATLOG_CA_FILE, the path of the cluster's ca.pem");
        }
        Path config = Path.of(configName);
        Path configFile = Files.isDirectory(config) ? config.resolve("cluster.toml") : config;
        return ClientCredentials.create(configFile.resolveSibling("security/ca.pem"), token);
    }

    /** @throws CursorExpiredException if the copy is older than the feed's retention */
    public void copyUntilInterrupted() throws CursorExpiredException, InterruptedException {
        while (true) {
            try (Connection database = DriverManager.getConnection(databaseUrl)) {
                copyChanges(database);
            } catch (SQLException exception) {
                LOGGER.log(Level.WARNING, "Resuming from the stored cursor after: {0}", exception.getMessage());
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    /** Returns if another copier has advanced the cursor. */
    private void copyChanges(Connection database) throws SQLException, CursorExpiredException, InterruptedException {
        String cursor = prepareTables(database);
        database.setAutoCommit(false);
        FeedQuery query = cursor.isEmpty() ? FeedQuery.startAtOldest() : FeedQuery.startAfter(cursor);
        try (var feed = new FeedSubscription(cluster, query.withoutFailedCommands())) {
            while (true) {
                Optional<Changes> changes = feed.pollChanges(POLL_TIMEOUT);
                if (changes.isEmpty()) {
                    LOGGER.log(Level.WARNING, "The feed does not advance: {0}", feed.getLastFailure());
                    continue;
                }
                if (!replaceCursor(database, cursor, changes.get().cursor())) {
                    return;
                }
                insertSeatChanges(database, changes.get());
                insertCatalogChanges(database, changes.get());
                database.commit();
                cursor = changes.get().cursor();
            }
        }
    }

    /** Returns the stored cursor, which is empty at first. */
    private static String prepareTables(Connection database) throws SQLException {
        try (Statement statement = database.createStatement()) {
            statement.execute(SCHEMA);
            try (ResultSet row = statement.executeQuery("SELECT cursor FROM feed_cursor")) {
                row.next();
                return row.getString(1);
            }
        }
    }

    /** The row stays locked until the commit. */
    private static boolean replaceCursor(Connection database, String oldCursor, String newCursor) throws SQLException {
        try (PreparedStatement update =
                database.prepareStatement("UPDATE feed_cursor SET cursor = ? WHERE cursor = ?")) {
            update.setString(1, newCursor);
            update.setString(2, oldCursor);
            return update.executeUpdate() == 1;
        }
    }

    private static void insertSeatChanges(Connection database, Changes changes) throws SQLException {
        try (PreparedStatement insert =
                database.prepareStatement("INSERT INTO seat_changes VALUES (DEFAULT, ?, ?, ?, ?, ?, ?)")) {
            for (Change change : changes.listChanges()) {
                insert.setObject(1, change.result().requestId());
                insert.setObject(2, change.timestamp().atOffset(ZoneOffset.UTC));
                insert.setString(3, change.command().operation().name());
                insert.setArray(
                        4,
                        database.createArrayOf(
                                "integer", change.command().seats().toArray()));
                insert.setLong(5, change.command().owner());
                insert.setObject(
                        6,
                        change.result()
                                .expiresAt()
                                .map(expiry -> expiry.atOffset(ZoneOffset.UTC))
                                .orElse(null));
                insert.addBatch();
            }
            insert.executeBatch();
        }
    }

    private static void insertCatalogChanges(Connection database, Changes changes) throws SQLException {
        try (PreparedStatement insert =
                database.prepareStatement("INSERT INTO catalog_changes VALUES (DEFAULT, ?, ?, ?::jsonb, ?::jsonb)")) {
            for (CatalogChange change : changes.listCatalogChanges()) {
                insert.setObject(1, UUID.fromString(change.getRequest().getRequestId()));
                insert.setObject(
                        2,
                        Instant.ofEpochMilli(change.getResponse().getTimeMs()).atOffset(ZoneOffset.UTC));
                insert.setString(3, JsonFormat.printer().print(change.getRequest()));
                insert.setString(4, JsonFormat.printer().print(change.getResponse()));
                insert.addBatch();
            }
            insert.executeBatch();
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("a change has no JSON form", exception);
        }
    }
}
