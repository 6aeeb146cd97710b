package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.ChangeFeedGrpc;
import io.seatlog.api.WatchRequest;
import io.seatlog.applier.CommandApplier;
import io.seatlog.client.SeatResult;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.core.checkpoint.CheckpointStore;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.seats.SeatCommands;
import io.seatlog.seats.SeatInventory;
import io.seatlog.seats.SeatOperation;
import io.seatlog.storage.FileDisk;
import io.seatlog.storage.SnapshotStore;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Corrupts a seat on one of three real replicas, and follows the runbook. */
@Timeout(180)
@Tag("slow")
class DivergedReplicaTest {
    private static final int SEAT_COUNT = 11;

    @TempDir
    Path directory;

    @AutoClose
    private final HttpClient http = HttpClient.newHttpClient();

    @Test
    void replicaWithCorruptedSeatServesNothingUntilItsDirectoryIsReplaced() throws Exception {
        try (var cluster = new InProcessCluster(directory, SEAT_COUNT, 1, "sydney", "tokyo", "frankfurt")) {
            Path dataDirectory = directory.resolve("sydney");
            cluster.client.hold(42, Duration.ofHours(1), 0).join();
            cluster.client.purchase(42, 0).join();
            waitForText(cluster, "/metrics", "\nseatlog_snapshots_saved_total 1");
            cluster.stopReplica(0);
            sellSeatInSnapshot(dataDirectory, 5, 99);
            cluster.startReplica(0);
            waitForText(cluster, "/health/ready", "SERVING");

            holdSeatWhileWatching(cluster, 5);
            cluster.client.purchase(7, 5).join();
            waitForText(cluster, "/metrics", "\nseatlog_snapshots_saved_total 1");
            checkServesNothing(cluster);
            cluster.stopReplica(0);
            cluster.startReplica(0);
            checkServesNothing(cluster);

            cluster.stopReplica(0);
            CliResult export =
                    CliResult.runCommand("export-snapshot", "--config", directory, "--data-dir", dataDirectory);
            assertThat(export.output()).isEqualTo("seat,state,owner,expires_at_ms\n0,SOLD,42,\n5,SOLD,99,\n");
            assertThat(export.errors()).contains("without any fault that was only in memory");
            Files.move(dataDirectory, directory.resolve("diverged"));
            cluster.startReplica(0);
            waitForText(cluster, "/v1/seats/5", "\"owner\":7");
        }
    }

    @Test
    void disputedReplicaServesOnlyStaleBackupUntilThirdReplicaDecides() throws Exception {
        try (var cluster = new InProcessCluster(directory, SEAT_COUNT, 1, "sydney", "tokyo", "frankfurt")) {
            cluster.client.hold(42, Duration.ofHours(1), 0).join();
            waitForText(cluster, "/metrics", "\nseatlog_snapshots_saved_total 1");
            cluster.stopReplica(0);
            sellSeatInSnapshot(directory.resolve("sydney"), 5, 99);
            cluster.startReplica(0);
            waitForText(cluster, "/health/ready", "SERVING");
            cluster.stopReplica(2);

            while (!sendGet(cluster, "/health/ready").contains("DISPUTED")) {
                sendGet(cluster, "/v1/seats/5");
            }

            assertThat(sendGet(cluster, "/v1/seats/5")).startsWith("503").contains("NO_QUORUM");
            assertThat(sendGet(cluster, "/v1/seat-map")).startsWith("503").contains("disputed");
            Path backupFile = directory.resolve("sydney.backup");
            CliResult.runCommand("backup", backupFile, "--config", directory, "--replica", "sydney", "--allow-stale");
            assertThat(CliResult.runCommand("export-backup", backupFile).output())
                    .contains("\n5,SOLD,99,\n");

            cluster.startReplica(2);
            waitForText(cluster, "/health/ready", "DIVERGED");
            assertThat(cluster.client.getSeat(5).join().getOwner()).isZero();
        }
    }

    @Test
    void resultsOfADisputedReplicaReachNoAdvancedBackup() throws Exception {
        Path backup = directory.resolve("base.backup");
        Path archive = directory.resolve("archive");
        Path advanced = directory.resolve("advanced.backup");
        try (var cluster = new InProcessCluster(directory, SEAT_COUNT, 1, "sydney", "tokyo", "frankfurt")) {
            cluster.client.hold(42, Duration.ofHours(1), 0).join();
            CliResult.runCommand("backup", backup, "--config", directory);
            waitForText(cluster, "/metrics", "\nseatlog_snapshots_saved_total 1");
            cluster.stopReplica(0);
            sellSeatInSnapshot(directory.resolve("sydney"), 5, 99);
            cluster.startReplica(0);
            waitForText(cluster, "/health/ready", "SERVING");
            cluster.stopReplica(2);
            var _ = cluster.client.refund(99, 5);
            while (!Files.exists(directory.resolve("sydney/feed-disputed"))) {
                Thread.sleep(50);
            }

            assertThat(CliResult.runCommand("backup-feed", archive, "--config", directory, "--timeout", "2s")
                            .exitCode())
                    .isNotZero();
            assertThat(CliResult.runCommand(
                                    "advance-backup", backup, advanced, "--feed", directory.resolve("sydney/feed"))
                            .errors())
                    .contains("are disputed");

            cluster.startReplica(2);
            waitForText(cluster, "/health/ready", "DIVERGED");
            cluster.client.purchase(42, 0).join();
            CliResult archived = CliResult.runCommand("backup-feed", archive, "--config", directory);
            assertThat(archived.exitCode()).as(archived.errors()).isZero();
        }
        CliResult.runCommand("advance-backup", backup, advanced, "--feed", archive);
        assertThat(CliResult.runCommand("export-backup", advanced).output())
                .isEqualTo("seat,state,owner,expires_at_ms\n0,SOLD,42,\n");
    }

    /** The check values are correct, as after a wrong computation. */
    private static void sellSeatInSnapshot(Path dataDirectory, int seat, long owner) {
        try (var disk = new FileDisk(dataDirectory)) {
            var store = new SnapshotStore(disk);
            Snapshot snapshot =
                    Objects.requireNonNull(new CheckpointStore(store, store.readRoots()).readSnapshotWithoutLog());
            var inventory = new SeatInventory(SEAT_COUNT);
            var applier = new CommandApplier(inventory, 60_000_000);
            applier.restoreSnapshot(snapshot.applierParts());
            var payload = new ByteWriter(16);
            for (SeatOperation operation : List.of(SeatOperation.HOLD, SeatOperation.PURCHASE)) {
                SeatCommands.writePayload(payload, operation, owner, 1000);
                Batch batch = new BatchBuilder()
                        .addCommand(0, 0, new long[] {seat}, 1, payload)
                        .build();
                inventory.execute(new BatchReader().load(batch).moveTo(0), 0, new ByteWriter(16));
            }
            assertThat(inventory.getStoredSeat(seat).state()).isEqualTo(io.seatlog.seats.SeatState.SOLD);
            store.save(snapshot.withParts(applier.captureSnapshot()).encodeParts());
        }
    }

    private static void holdSeatWhileWatching(InProcessCluster cluster, int seat) {
        ReplicaConfig replica = cluster.config.replicas().getFirst();
        ManagedChannel channel = Grpc.newChannelBuilderForAddress(
                        replica.host(), replica.grpcPort(), InsecureChannelCredentials.create())
                .build();
        try {
            var feed = ChangeFeedGrpc.newBlockingStub(channel);
            Iterator<ChangeBatch> batches = feed.watch(WatchRequest.getDefaultInstance());
            batches.next();

            assertThat(cluster.client.hold(7, Duration.ofHours(1), seat).join())
                    .isInstanceOf(SeatResult.Executed.class);

            assertThatThrownBy(() -> batches.forEachRemaining(_ -> {}))
                    .hasMessageStartingWith("UNAVAILABLE: the replica has diverged");
            assertThatThrownBy(feed.watch(WatchRequest.getDefaultInstance())::next)
                    .hasMessageStartingWith("UNAVAILABLE: the replica has diverged");
        } finally {
            channel.shutdownNow();
        }
    }

    private void checkServesNothing(InProcessCluster cluster) throws Exception {
        assertThat(sendGet(cluster, "/health/ready")).startsWith("503").contains("DIVERGED");
        assertThat(sendGet(cluster, "/v1/seats/5")).startsWith("503").contains("NO_QUORUM");
        assertThat(sendGet(cluster, "/v1/seat-map")).startsWith("503").contains("the replica has diverged");
        assertThat(sendGet(cluster, "/metrics")).contains("\nseatlog_diverged 1");
        assertThat(CliResult.runCommand("status", "--config", directory).output())
                .contains("DIVERGED", "sydney: Stopped permanently", "the quorum tokyo, frankfurt");
        Path backupFile = directory.resolve("sydney.backup");
        assertThat(CliResult.runCommand(
                                "backup", backupFile, "--config", directory, "--replica", "sydney", "--allow-stale")
                        .errors())
                .contains("the replica has diverged");
        assertThat(backupFile).doesNotExist();
    }

    /** Returns the status code and the body. */
    private String sendGet(InProcessCluster cluster, String path) throws Exception {
        HttpResponse<String> response = http.send(
                HttpRequest.newBuilder(cluster.createUri(path)).build(), HttpResponse.BodyHandlers.ofString());
        return response.statusCode() + " " + response.body();
    }

    private void waitForText(InProcessCluster cluster, String path, String text) throws Exception {
        while (!sendGet(cluster, path).contains(text)) {
            Thread.sleep(50);
        }
    }
}
