package io.seatlog.reader;

import static io.seatlog.reader.ReaderFixture.formatSeatPath;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.client.ClientCredentials;
import io.seatlog.client.Endpoint;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.server.backup.BackupFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A reader whose state differs from the cluster's must stop answering, and reload unaided. */
@SuppressWarnings("NullAway.Init") // JUnit sets the fields
@Tag("slow")
class WrongStateTest {
    @TempDir
    private static Path directory;

    private static ReaderFixture cluster;
    private static int voterPort;

    @BeforeAll
    static void startVoters() throws IOException, InterruptedException {
        cluster = new ReaderFixture(directory);
        voterPort = cluster.config.getReplica("b").httpPort();
    }

    @AfterAll
    static void stopVoters() {
        cluster.close();
    }

    @Test
    void wrongChangesAreReplacedAfterTheReaderHasLeftTheirVoter() throws Exception {
        try (var a = new VoterProxy(cluster.config.getReplica("a"));
                var b = new VoterProxy(cluster.config.getReplica("b"));
                var c = new VoterProxy(cluster.config.getReplica("c"))) {
            b.state = "STARTING";
            c.state = "STARTING";
            try (ReadReplica reader = cluster.startReader("left", a, b, c)) {
                int port = reader.getHttpPort();
                cluster.awaitStatusCode(port, "/health/ready", 200);
                long startMillis = System.currentTimeMillis();
                b.isCutOff = true;
                c.isCutOff = true;
                a.isCutOff = true;
                a.dropsChanges = true;
                cluster.sellSeat(voterPort, 1);
                assertThat(cluster.awaitSeatMap(port, formatSeatPath(1), System.currentTimeMillis()))
                        .isEqualTo("\0");

                a.state = "STOPPING";
                a.feedFailure.set(Status.UNAVAILABLE);
                b.state = "SERVING";
                b.isCutOff = false;
                assertThat(cluster.awaitStatusCode(port, "/v1/owners/1/carts?maxStalenessMs=600000", 503)
                                .body())
                        .contains("differ from a voter's");

                c.isCutOff = false;
                cluster.awaitSale(port, 1);
                cluster.awaitLoadCount(reader, 2);
                // The reader's own feed never had the wrong changes.
                assertThat(cluster.awaitStatusCode(port, "/v1/changes?seat=1&waitMs=20000&from=" + startMillis, 200)
                                .body())
                        .contains("hold");
            }
        }
    }

    @Test
    void flippedBitsInMemoryAndFilesCauseAReload() throws Exception {
        cluster.sellSeat(voterPort, 2);
        try (ReadReplica reader = cluster.startReader("flipped")) {
            cluster.awaitSale(reader.getHttpPort(), 2);
            byte[] page = readField(reader, "follower.inventory.seats.pages.pages", byte[][].class)[0];
            for (int index = 0; index < page.length; index += 7) {
                page[index] ^= 1;
            }
            flipBitsInFiles(directory.resolve("flipped"));
            cluster.awaitResponse(reader.getHttpPort(), formatSeatPath(2), response -> {
                assertThat(response.statusCode() != 200 || response.body().equals("\2"))
                        .isTrue();
                return response.statusCode() != 200;
            });
            cluster.awaitLoadCount(reader, 2);
            cluster.awaitSale(reader.getHttpPort(), 2);
        }
        flipBitsInFiles(directory.resolve("flipped"));
        try (ReadReplica restarted = cluster.startReader("flipped")) {
            cluster.awaitSale(restarted.getHttpPort(), 2);
            cluster.awaitResponse(
                    restarted.getHttpPort(),
                    "/v1/ownership?seat=2",
                    response -> response.body().contains("SOLD"));
        }
    }

    private static void flipBitsInFiles(Path dataDirectory) throws IOException {
        try (Stream<Path> files = Files.walk(dataDirectory)) {
            for (Path file : files.filter(
                            path -> Files.isRegularFile(path) && path.toFile().length() > 0)
                    .toList()) {
                try (var content = new RandomAccessFile(file.toFile(), "rw")) {
                    content.seek(content.length() / 2);
                    int value = content.read();
                    content.seek(content.getFilePointer() - 1);
                    content.write(value ^ 4);
                }
            }
        }
    }

    private static <T> T readField(Object owner, String path, Class<T> type) {
        return FieldSupport.extraction().fieldValue(path, type, owner);
    }

    @Test
    void readerRefusesTheStateOfARestoredClusterUntilItHasItsConfiguration(@TempDir Path ownDirectory)
            throws Exception {
        BackupFile backup;
        ReadReplica reader;
        try (var first = new ReaderFixture(ownDirectory)) {
            int port = first.config.getReplica("b").httpPort();
            first.sellSeat(port, 1);
            backup = first.downloadBackup("b");
            first.sellSeat(port, 2);
            reader = first.startReader("restored");
            first.awaitSale(reader.getHttpPort(), 2);
        }
        try (var second = new ReaderFixture(ownDirectory, backup)) {
            try (reader) {
                second.awaitStatusCode(reader.getHttpPort(), formatSeatPath(2), 503);
            }
            try (ReadReplica restarted = second.startReader("restored")) {
                int port = restarted.getHttpPort();
                second.sellSeat(port, 3);
                second.awaitSale(port, 3);
                assertThat(second.awaitStatusCode(port, "/v1/seat-map?seatCount=4", 200)
                                .body())
                        .isEqualTo("\210");
                assertThat(second.awaitResponse(
                                        port,
                                        "/v1/changes?from=oldest",
                                        response -> response.body().contains("purchase"))
                                .body())
                        .contains("[3]")
                        .doesNotContain("[2]");
            }
        }
    }

    /** DisputeTest shows that the metric never passes a wrong result. */
    @Test
    void backupIsCompleteOnlyOnceAQuorumHasItsResults() throws Exception {
        try (var voter = Connection.create(
                "a",
                new Endpoint(
                        ReplicaConfig.DEFAULT_HOST,
                        cluster.config.getReplica("a").grpcPort()),
                ClientCredentials.PLAINTEXT)) {
            for (int count = 0; count < 3; count++) {
                long horizonMicros = cluster.downloadBackup("a").header().getHorizonMicros();

                assertThat(SeatLogGrpc.newBlockingV2Stub(voter.channel())
                                .getStatus(GetStatusRequest.getDefaultInstance())
                                .getMetricsOrThrow("confirmed_results_micros"))
                        .isGreaterThanOrEqualTo(horizonMicros);
            }
        }
    }
}
