package io.seatlog.replica;

import static io.seatlog.replica.StoredReplica.SEGMENT_BYTES;
import static io.seatlog.replica.StoredReplica.readRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.LogPosition;
import io.seatlog.storage.SimulatedDisk;
import io.seatlog.storage.SnapshotStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens directories that the server of build d081118 wrote, one after SIGTERM and one after SIGKILL under load. In their
 * markers only the path and the boot ID are replaced. Never regenerate them.
 */
@Tag("slow")
class MigrationTest {
    /** Gives the identity that is stored in the fixtures. */
    private static final UUID CLUSTER_ID = new UUID(0, 0x1F54ED0939775602L);

    private final MemoryMarker marker = new MemoryMarker();
    private CoreConfig config;

    @ParameterizedTest(name = "{0}, power loss: {2}")
    @CsvSource({"stopped, 0, false", "stopped, 0, true", "killed, 1, false", "killed, 1, true"})
    void interruptionAtAnyStepLosesNothing(String name, int self, boolean isPowerLoss) throws IOException {
        SimulatedDisk original = loadFixture(name, self);
        List<ByteBuffer> records = readRecords(original);
        List<byte[]> parts = new SnapshotStore(original).read();
        assertThat(records).hasSizeGreaterThan(20);
        assertThat(parts).isNotEmpty();

        int ordinal = 0;
        for (Throwable failure = null; ordinal == 0 || failure != null; ) {
            SimulatedDisk disk = original.copy();
            disk.scheduleFailure(++ordinal);
            failure = catchThrowable(() -> openStorage(disk));
            if (failure != null) {
                assertThat(failure).hasMessageContaining("simulated I/O error");
            }
            if (isPowerLoss || failure == null) {
                disk.crash();
            }
            assertThat(startAndGetState(disk)).isEqualTo(DiskState.UNVERIFIED);
            assertThat(readRecords(disk)).isEqualTo(records);
            assertThat(new SnapshotStore(disk).read()).containsExactlyElementsOf(parts);
        }
        assertThat(ordinal).isGreaterThan(15);
    }

    /** That build left markers at old paths and roots, and nothing tells those from a current one. */
    @Test
    void markerOfFormat1ShowsLossButValidatesNothing() throws IOException {
        SimulatedDisk disk = loadFixture("stopped", 0);
        PositionMarker.Value value = marker.value;
        assertThat(startAndGetState(disk.copy())).isEqualTo(DiskState.UNVERIFIED);

        marker.value = new PositionMarker.Value(
                new LogPosition(value.position().incarnation(), Long.MAX_VALUE), value.segmentId());
        assertThat(startAndGetState(disk.copy())).isEqualTo(DiskState.LOST);

        marker.value = value;
        assertThat(ReplicaStorage.trustDisk(disk, marker, config, SEGMENT_BYTES))
                .isTrue();
        assertThat(startAndGetState(disk)).isEqualTo(DiskState.CURRENT);
    }

    @Test
    void anotherReplicaNeitherMigratesNorMovesTheFiles() throws IOException {
        SimulatedDisk disk = loadFixture("stopped", 0);
        loadFixture("killed", 1);
        long operationCount = disk.getOperationCount();

        assertThatThrownBy(() -> openStorage(disk)).hasMessageContaining("belongs to another replica");
        assertThat(disk.getOperationCount()).isEqualTo(operationCount);
    }

    @Test
    void snapshotWithoutAnOwnerIsDamageBesideAMigratedLog() throws IOException {
        SimulatedDisk disk = loadFixture("stopped", 0);
        openStorage(disk);
        copyFiles("killed", "snapshot-*", disk);

        assertThat(startAndGetState(disk)).isEqualTo(DiskState.LOST);
        assertThat(disk.listFiles()).contains("damaged-1-snapshot-data");
    }

    @Test
    void copiedFilesAreDurableOnceTheyAreOpen() throws IOException {
        SimulatedDisk original = loadFixture("killed", 1);
        for (int seed = 0; seed < 5; seed++) {
            var disk = new SimulatedDisk(seed);
            copyFiles("killed", "*-*", disk);
            openStorage(disk);
            disk.crash();
            assertThat(readRecords(disk)).isEqualTo(readRecords(original));
            assertThat(new SnapshotStore(disk).read()).containsExactlyElementsOf(new SnapshotStore(original).read());
        }
    }

    private DiskState startAndGetState(SimulatedDisk disk) {
        return StoredReplica.findState(StoredReplica.startCore(openStorage(disk)))
                .diskState();
    }

    private ReplicaStorage openStorage(SimulatedDisk disk) {
        return ReplicaStorage.open(disk, marker, config, SEGMENT_BYTES, 1);
    }

    /** Also sets {@link #marker} and {@link #config}. */
    private SimulatedDisk loadFixture(String name, int self) throws IOException {
        try (var archive = FileSystems.newFileSystem(resolveArchive(name))) {
            marker.value = MarkerContent.readFile(archive.getPath("marker")).value();
        }
        config = new ReplicaOptions(CLUSTER_ID, 3, self, Path.of("unused")).createCoreConfig();
        var disk = new SimulatedDisk(self);
        copyFiles(name, "*-*", disk);
        disk.listFiles().forEach(disk::sync);
        disk.syncDirectory();
        return disk;
    }

    /** Syncs nothing. Trailing zeros are not written, so that they take no memory. */
    private static void copyFiles(String name, String glob, SimulatedDisk disk) throws IOException {
        try (var archive = FileSystems.newFileSystem(resolveArchive(name));
                var files = Files.newDirectoryStream(archive.getPath("/"), glob)) {
            for (Path file : files) {
                String fileName = file.getFileName().toString();
                byte[] content = Files.readAllBytes(file);
                int end = content.length;
                while (end > 0 && content[end - 1] == 0) {
                    end--;
                }
                disk.create(fileName);
                disk.setSize(fileName, 0);
                disk.write(fileName, 0, content, Math.ceilDiv(end, disk.getBlockBytes()) * disk.getBlockBytes());
                disk.setSize(fileName, content.length);
            }
        }
    }

    private static Path resolveArchive(String name) {
        return Path.of("src/test/resources/build-d081118", name + ".zip");
    }
}
