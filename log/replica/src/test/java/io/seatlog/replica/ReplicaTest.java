package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.applier.CommandApplier;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.command.StateMachine;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.storage.StorageException;
import io.seatlog.transport.Transport;
import io.seatlog.transport.TransportOptions;
import io.seatlog.transport.Transports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("slow")
class ReplicaTest {
    private static final int REPLICA_COUNT = 3;

    /** Adds the payload to one counter, and fails on a negative payload. */
    private static final class Counter implements StateMachine {
        private long value;

        @Override
        public void execute(Command command, long timestampMicros, ByteWriter result) {
            long amount = command.readPayload().readSignedVarint();
            if (amount < 0) {
                throw new IllegalArgumentException("negative amount " + amount);
            }
            value += amount;
            result.writeVarint(value);
        }

        @Override
        public List<byte[]> captureSnapshot() {
            var output = new ByteWriter(8);
            output.writeLong(value);
            return List.of(output.toByteArray());
        }

        @Override
        public void restoreSnapshot(List<byte[]> parts) {
            value = ByteReader.wrap(parts.getFirst()).readLong();
        }
    }

    /** Answers every command with the only byte of its only part. */
    private static final class ConstantValue implements StateMachine {
        private volatile byte[] part = {0};

        @Override
        public void execute(Command command, long timestampMicros, ByteWriter result) {
            result.writeVarint(part[0]);
        }

        @Override
        public List<byte[]> captureSnapshot() {
            return List.of(part);
        }

        @Override
        public void restoreSnapshot(List<byte[]> parts) {
            part = parts.getFirst();
        }
    }

    @TempDir
    Path directory;

    private final UUID clusterId = UUID.randomUUID();
    private final List<InetSocketAddress> addresses = new ArrayList<>();
    private final Replica[] replicas = new Replica[REPLICA_COUNT];
    private long requestCount;
    private volatile boolean isLinkCut;

    @BeforeEach
    void startCluster() throws IOException {
        while (addresses.size() < REPLICA_COUNT) {
            try (var socket = new ServerSocket(0)) {
                var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), socket.getLocalPort());
                // The kernel can assign a closed socket's port again.
                if (!addresses.contains(address)) {
                    addresses.add(address);
                }
            }
        }
        for (int index = 0; index < REPLICA_COUNT; index++) {
            Replica.initializeDataDirectory(createOptions(index, "replica-" + index));
            startReplica(index, "replica-" + index);
        }
    }

    @AfterEach
    void stopCluster() {
        for (Replica replica : replicas) {
            replica.close();
        }
    }

    @Test
    void reportsARelayedLinkUntilItWorksAgain() throws Exception {
        isLinkCut = true;
        assertThat(addToCounter(0, 5)).isEqualTo(5);
        assertThat(waitUntilRelayedPeers(1).formatNotices(List.of("a", "b", "c")))
                .anyMatch(notice -> notice.startsWith("The link to c is down, so messages go through b."));
        isLinkCut = false;
        assertThat(waitUntilRelayedPeers(0).notices()).noneMatch(notice -> notice.startsWith("The link"));
    }

    @Test
    void keepsStateAcrossRestartOfAllReplicas() throws Exception {
        assertThat(addToCounter(0, 5)).isEqualTo(5);
        assertThat(addToCounter(1, 2)).isEqualTo(7);
        stopCluster();
        for (int index = 0; index < REPLICA_COUNT; index++) {
            startReplica(index, "replica-" + index);
        }
        assertThat(addToCounter(2, 1)).isEqualTo(8);
    }

    @Test
    void rejoinsFromEmptyDirectoryAndVotesAgain() throws Exception {
        addToCounter(0, 5);
        replicas[0].close();
        addToCounter(1, 2);
        startReplica(0, "empty");
        assertThat(addToCounter(0, 1)).isEqualTo(8);
        replicas[1].close();
        assertThat(addToCounter(2, 1)).isEqualTo(9);
    }

    @Test
    void rejoinsAfterDamageAndKeepsTheDamagedFiles() throws Exception {
        addToCounter(0, 5);
        replicas[0].close();
        try (var files = Files.list(directory.resolve("replica-0"))) {
            for (Path file : files.filter(path -> path.toFile().length() > 8192).toList()) {
                byte[] content = Files.readAllBytes(file);
                for (int offset = 4096; offset < 8192; offset++) {
                    content[offset] ^= 1;
                }
                Files.write(file, content);
            }
        }
        startReplica(0, "replica-0");
        assertThat(addToCounter(0, 1)).isEqualTo(6);
        assertThat(directory.resolve("replica-0")).isDirectoryContaining("glob:**/damaged-*");
    }

    @Test
    void rejoinsIfSyncedGroupsAtTheEndOfTheLogAreZeroed() throws Exception {
        addToCounter(0, 5);
        Path segment = directory.resolve("replica-0").resolve("wal-segment-0");
        byte[] shorterLog = Files.readAllBytes(segment);
        addToCounter(0, 2);
        // Only a clean stop records the end of the log in the manifest.
        Map<Path, byte[]> manifests = new HashMap<>();
        for (String name : List.of("wal-manifest-0", "wal-manifest-1")) {
            manifests.put(segment.resolveSibling(name), Files.readAllBytes(segment.resolveSibling(name)));
        }
        stopCluster();
        for (var manifest : manifests.entrySet()) {
            Files.write(manifest.getKey(), manifest.getValue());
        }
        byte[] log = Files.readAllBytes(segment);
        Arrays.fill(log, Arrays.mismatch(shorterLog, log), log.length, (byte) 0);
        Files.write(segment, log);

        startReplica(0, "replica-0");
        assertThat(replicas[0].getStatus().notices()).anyMatch(notice -> notice.contains("damaged or rolled back"));
        assertThat(directory.resolve("replica-0")).isDirectoryNotContaining("glob:**/damaged-*");

        startReplica(1, "replica-1");
        startReplica(2, "replica-2");
        assertThat(addToCounter(0, 1)).isEqualTo(8);
    }

    @Test
    void servesAfterRebootOfAllMachines() throws Exception {
        addToCounter(0, 5);
        stopCluster();
        for (int index = 0; index < REPLICA_COUNT; index++) {
            MarkerFile.deleteMarker(directory.resolve("replica-" + index));
            startReplica(index, "replica-" + index);
            assertThat(replicas[index].getStatus().notices()).anyMatch(notice -> notice.contains("after a reboot"));
        }
        assertThat(addToCounter(2, 1)).isEqualTo(6);
    }

    @Test
    void replayOfLogHasEveryAcknowledgedCommand() throws Exception {
        addToCounter(0, 5);
        addToCounter(1, 7);
        replicas[1].close();

        var counter = new Counter();
        SavedState.replayLogs(createOptions(0, "unused"), List.of(directory.resolve("replica-1")), counter, false);

        assertThat(counter.value).isEqualTo(12);
    }

    @Test
    void finalSnapshotOfDivergedReplicaHasPartThatChangedInMemory() throws Exception {
        stopCluster();
        var backup = new Backup(
                System.currentTimeMillis() * 1000,
                new CommandApplier(new ConstantValue(), 60_000_000).captureSnapshot());
        var state = new ConstantValue();
        for (int index = 0; index < REPLICA_COUNT; index++) {
            var options = new ReplicaOptions(
                    new UUID(0, clusterId.hashCode()), REPLICA_COUNT, index, directory.resolve("restored-" + index));
            Replica.restoreDataDirectory(options, backup);
            replicas[index] = Replica.start(
                    options,
                    setSnapshotInterval(
                            options.createCoreConfig(state, new ExecutionListener() {}), Duration.ofDays(1)),
                    index == 0 ? state : new ConstantValue(),
                    createTransport(index),
                    new ExecutionListener() {});
        }
        addToCounter(0, 0);

        state.part[0] = 1;
        while (!replicas[0].getStatus().hasDiverged()) {
            addToCounter(1, 0);
        }
        var saved = new ConstantValue();
        while (replicas[0].getStatus().metrics().get(Metric.SNAPSHOTS_SAVED_TOTAL) == 0) {
            Thread.sleep(20);
        }
        replicas[0].close();
        new CommandApplier(saved, 60_000_000)
                .restoreSnapshot(
                        SavedState.loadSnapshot(directory.resolve("restored-0")).parts());

        assertThat(saved.part).containsExactly(1);
    }

    @Test
    void rejectsDirectoryOfAnotherReplica() throws Exception {
        addToCounter(0, 1);
        replicas[0].close();
        replicas[1].close();
        assertThatThrownBy(() -> startReplica(0, "replica-1")).hasMessageContaining("belongs to another replica");
        assertThatThrownBy(() -> Replica.initializeDataDirectory(createOptions(0, "replica-0")))
                .hasMessageContaining("already holds a log");
    }

    @Test
    void stopsWhenTheStateMachineThrows() throws Exception {
        addToCounter(0, 1);
        var results = new CompletableFuture<Results>();
        replicas[0].submit(createCommand(-1).build(), results::complete);
        assertThat(results.get().getOutcome(0)).isEqualTo(Outcome.OUTCOME_UNKNOWN);
        assertThatThrownBy(replicas[0]::awaitTermination)
                .isInstanceOf(ExecutionException.class)
                .hasRootCauseMessage("negative amount -1");
        assertThat(replicas[0].getStatus().state()).isEqualTo(LogStatus.State.STOPPING);
    }

    @Test
    void stopsAfterDiskFailureWhileTheOthersServe() throws Exception {
        Path snapshotFile = directory.resolve("replica-2").resolve("snapshot-data");
        Files.createDirectory(snapshotFile);
        addToCounter(2, 1);

        assertThatThrownBy(replicas[2]::awaitTermination)
                .cause()
                .isInstanceOf(StorageException.class)
                .hasMessageContainingAll("cannot ", "snapshot-data");
        assertThat(addToCounter(0, 1)).isEqualTo(2);

        replicas[2].close();
        Files.delete(snapshotFile);
        startReplica(2, "replica-2");
        assertThat(addToCounter(2, 1)).isEqualTo(3);
    }

    @Test
    void failsCallWithRequestIdFromFuture() {
        Instant requestTime = Instant.ofEpochMilli(System.currentTimeMillis()).plus(Duration.ofHours(1));
        var request = new Request(new UUID(requestTime.toEpochMilli() << 16 | 0x7000, 1), new long[] {1}, new byte[1]);

        assertThatThrownBy(replicas[0].execute(request, Duration.ofSeconds(60))::get)
                .cause()
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageMatching("request.id has the time " + requestTime
                        + "; expected at most 10 s after the cluster's time \\d{4}-\\S+Z");
    }

    private ReplicaOptions createOptions(int index, String name) {
        return new ReplicaOptions(clusterId, REPLICA_COUNT, index, directory.resolve(name));
    }

    static CoreConfig setSnapshotInterval(CoreConfig config, Duration interval) {
        return new CoreConfig(
                config.thresholds(),
                config.self(),
                config.identity(),
                config.retryWindowMicros(),
                config.maxBatchCommands(),
                config.lookahead(),
                interval.toNanos() / 1000,
                config.heap(),
                config.admissionHeadroom(),
                config.admissionStep(),
                config.earlyExecutionFilterBits());
    }

    private void startReplica(int index, String name) {
        replicas[index] = Replica.start(
                createOptions(index, name), new Counter(), createTransport(index), new ExecutionListener() {});
    }

    /** While {@link #isLinkCut}, replica 0 cannot send to replica 2. */
    private Transport createTransport(int index) {
        Transport delegate = Transports.create(new TransportOptions(clusterId, 0, index, addresses));
        return new Transport() {
            @Override
            public void start(Receiver receiver) {
                delegate.start((peer, message) -> {
                    if (!isLinkCut || peer != 0 || index != 2) {
                        receiver.onMessage(peer, message);
                    }
                });
            }

            @Override
            public void send(int peer, Lane lane, byte[] message) {
                delegate.send(peer, lane, message);
            }

            @Override
            public void close() {
                delegate.close();
            }
        };
    }

    private LogStatus waitUntilRelayedPeers(long expectedCount) throws InterruptedException {
        LogStatus status;
        do {
            Thread.sleep(20);
            status = replicas[0].getStatus();
        } while (status.metrics().get(Metric.RELAYED_PEERS) != expectedCount);
        return status;
    }

    private BatchBuilder createCommand(long amount) {
        var payload = new ByteWriter(8);
        payload.writeSignedVarint(amount);
        return new BatchBuilder()
                .addCommand(System.currentTimeMillis() << 16 | 0x7000, ++requestCount, new long[] {1}, 1, payload);
    }

    /** Retries under one request ID until the command has executed. */
    private long addToCounter(int index, long amount) throws Exception {
        var batch = createCommand(amount).build();
        while (true) {
            var future = new CompletableFuture<Results>();
            replicas[index].submit(batch, future::complete);
            Results results = future.get();
            if (results.getOutcome(0) == Outcome.EXECUTED || results.getOutcome(0) == Outcome.DUPLICATE) {
                return results.readResult(0, new ByteReader()).readVarint();
            }
            Thread.sleep(20);
        }
    }
}
