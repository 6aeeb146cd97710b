package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.applier.CommandApplier;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.CheckValues;
import io.seatlog.command.Command;
import io.seatlog.command.CorruptedStateException;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.PartVerifier;
import io.seatlog.command.StateMachine;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.transport.TransportOptions;
import io.seatlog.transport.Transports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A record that no command reads is damaged, and must reach neither the disk, nor a peer, nor a backup. */
@Timeout(60)
@Tag("slow")
class DamagedSnapshotTest {
    private static final int REPLICA_COUNT = 3;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration NO_SNAPSHOTS = Duration.ofDays(1);

    private static final class CheckedRecord implements StateMachine {
        private volatile byte[] part = CheckValues.appendCheck(new byte[] {7});

        void flipBit() {
            byte[] damaged = part.clone();
            damaged[0] ^= 1;
            part = damaged;
        }

        @Override
        public void execute(Command command, long timestampMicros, ByteWriter result) {}

        @Override
        public List<byte[]> captureSnapshot() {
            return List.of(part);
        }

        @Override
        public void restoreSnapshot(List<byte[]> parts) {
            part = parts.getFirst();
        }

        @Override
        public PartVerifier createSnapshotVerifier(List<byte[]> parts) {
            return partIndex -> CheckValues.removeCheck(parts.get(partIndex), "the record");
        }
    }

    @TempDir
    Path directory;

    private final UUID clusterId = UUID.randomUUID();
    private final List<InetSocketAddress> addresses = new ArrayList<>();
    private final List<Replica> replicas = new ArrayList<>();
    private final List<CheckedRecord> records = new ArrayList<>();

    @AfterEach
    void stopCluster() {
        replicas.parallelStream().forEach(Replica::close);
    }

    @Test
    void stopsInsteadOfSavingAndKeepsPreviousSnapshot() throws Exception {
        startCluster(Duration.ofMillis(300));

        records.getFirst().flipBit();
        while (replicas.getFirst().getStatus().state() != LogStatus.State.STOPPING) {
            executeCommand(1);
        }

        checkStopped(replicas.getFirst());
        replicas.getFirst().close();
        assertThat(SavedState.loadSnapshot(directory.resolve("replica-0"))
                        .parts()
                        .get(1))
                .isEqualTo(new CheckedRecord().part);
    }

    @Test
    void stopsInsteadOfCapturingBackup() throws Exception {
        startCluster(NO_SNAPSHOTS);

        records.getFirst().flipBit();

        assertThatThrownBy(replicas.getFirst().captureLocalBackup(TIMEOUT)::get)
                .hasCauseInstanceOf(CorruptedStateException.class);
        checkStopped(replicas.getFirst());
    }

    @Test
    void servesNoPartOfABackupThatIsDamagedOnDiskAndRepairsIt() throws Exception {
        startCluster(NO_SNAPSHOTS);
        long savedCount = countSavedSnapshots();
        Path dataFile = directory.resolve("replica-0/snapshot-data");

        try (PinnedBackup backup = replicas.getFirst().pinLocalBackup(TIMEOUT).get()) {
            Files.write(dataFile, new byte[(int) Files.size(dataFile)], StandardOpenOption.WRITE);
            for (int index = 0; index < backup.getPartCount(); index++) {
                int partIndex = index;
                assertThatThrownBy(() -> backup.readPart(partIndex)).hasMessageContaining("is damaged");
            }
        }

        while (countSavedSnapshots() == savedCount) {
            Thread.sleep(20);
        }
        replicas.getFirst().close();
        assertThat(SavedState.loadSnapshot(directory.resolve("replica-0"))
                        .parts()
                        .get(1))
                .isEqualTo(new CheckedRecord().part);
    }

    @Test
    void stopsInsteadOfSendingSnapshot() throws Exception {
        startCluster(NO_SNAPSHOTS);
        replicas.removeLast().close();
        records.forEach(CheckedRecord::flipBit);

        startReplica(createOptions(2, "empty"), NO_SNAPSHOTS);

        while (replicas.stream().noneMatch(replica -> replica.getStatus().state() == LogStatus.State.STOPPING)) {
            Thread.sleep(20);
        }
        assertThat(replicas.getLast().getStatus().state()).isNotEqualTo(LogStatus.State.STOPPING);
        checkStopped(replicas.get(replicas.getFirst().getStatus().state() == LogStatus.State.STOPPING ? 0 : 1));
    }

    private long countSavedSnapshots() {
        return replicas.getFirst().getStatus().metrics().get(Metric.SNAPSHOTS_SAVED_TOTAL);
    }

    private static void checkStopped(Replica replica) {
        assertThatThrownBy(replica::awaitTermination)
                .rootCause()
                .hasMessageStartingWith("memory corruption: the record");
    }

    /** Restores a backup, so that an empty replica needs a snapshot. */
    private void startCluster(Duration snapshotInterval) throws Exception {
        while (addresses.size() < REPLICA_COUNT) {
            addFreeAddress();
        }
        for (int index = 0; index < REPLICA_COUNT; index++) {
            ReplicaOptions options = createOptions(index, "replica-" + index);
            List<byte[]> parts = new CommandApplier(new CheckedRecord(), 60_000_000).captureSnapshot();
            Replica.restoreDataDirectory(options, new Backup(System.currentTimeMillis() * 1000, parts));
            startReplica(options, snapshotInterval);
        }
        for (int index = 0; index < REPLICA_COUNT; index++) {
            executeCommand(index);
        }
    }

    private void addFreeAddress() throws IOException {
        try (var socket = new ServerSocket(0)) {
            var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), socket.getLocalPort());
            if (!addresses.contains(address)) {
                addresses.add(address);
            }
        }
    }

    private ReplicaOptions createOptions(int index, String name) {
        return new ReplicaOptions(clusterId, REPLICA_COUNT, index, directory.resolve(name));
    }

    private void startReplica(ReplicaOptions options, Duration snapshotInterval) {
        var record = new CheckedRecord();
        var listener = new ExecutionListener() {};
        CoreConfig config =
                ReplicaTest.setSnapshotInterval(options.createCoreConfig(record, listener), snapshotInterval);
        var transport = Transports.create(new TransportOptions(clusterId, 0, options.self(), addresses));
        records.add(record);
        replicas.add(Replica.start(options, config, record, transport, listener));
    }

    private void executeCommand(int index) throws Exception {
        var id = new UUID(System.currentTimeMillis() << 16 | 0x7000, System.nanoTime());
        replicas.get(index)
                .execute(new Request(id, new long[] {1}, new byte[0]), TIMEOUT)
                .get();
    }
}
