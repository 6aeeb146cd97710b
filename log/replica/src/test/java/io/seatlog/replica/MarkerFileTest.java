package io.seatlog.replica;

import static io.seatlog.replica.StoredReplica.SEGMENT_BYTES;
import static io.seatlog.storage.WriteAheadLog.FORMAT_1_SEGMENT_ID;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.core.model.LogPosition;
import io.seatlog.replica.PositionMarker.Value;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class MarkerFileTest {
    private static final Value VALUE = new Value(new LogPosition(3, 1L << 40), -5);
    private static final Value OTHER_VALUE = new Value(new LogPosition(3, 1), 9);
    private static final long IDENTITY = 7;

    static final class MemoryDirectoryFactory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context) throws IOException {
            return Files.createTempDirectory(Path.of("/dev/shm"), "marker-test");
        }
    }

    @TempDir(factory = MemoryDirectoryFactory.class)
    Path root;

    private Path dataDirectory;
    private Path bootIdFile;

    @BeforeEach
    void writeMarker(@TempDir Path directory) throws IOException {
        dataDirectory = Files.createDirectory(directory.resolve("data"));
        bootIdFile = Files.writeString(directory.resolve("boot_id"), "first\n");
        try (var marker = openMarker(IDENTITY)) {
            assertThat(marker.readValue()).isNull();
            marker.writeValue(OTHER_VALUE);
            marker.writeValue(VALUE);
        }
    }

    @Test
    void holdsOnlyForOneReplicaAndOneBoot() throws IOException {
        assertThat(readValue(IDENTITY)).isEqualTo(VALUE);
        assertThat(readValue(IDENTITY + 1)).isNull();

        Files.writeString(bootIdFile, "other\n");
        assertThat(readValue(IDENTITY)).isNull();
    }

    @Test
    void ignoresDirectoryThatOtherUsersCanWrite() throws IOException {
        Files.setPosixFilePermissions(findMarkerDirectory(), PosixFilePermissions.fromString("rwxrwxrwx"));

        assertThat(readValue(IDENTITY)).isNull();
    }

    @Test
    void ignoresSymbolicLink() throws IOException {
        Path directory = findMarkerDirectory();
        Files.createSymbolicLink(directory, Files.move(directory, root.resolve("target")));

        assertThat(readValue(IDENTITY)).isNull();
    }

    @Test
    void replicasWithOnePathAndOneRootKeepSeparateMarkers() {
        try (var marker = openMarker(IDENTITY + 1)) {
            assertThat(marker.readAllPositions()).isEmpty();
            marker.writeValue(OTHER_VALUE);
            marker.deleteOtherMarkers();
        }
        assertThat(readValue(IDENTITY)).isEqualTo(VALUE);
        assertThat(readValue(IDENTITY + 1)).isEqualTo(OTHER_VALUE);
    }

    @Test
    void renamesOnlyItsOwnMarkerOfFormat1() throws IOException {
        var paths = new MarkerPaths(root, dataDirectory.toRealPath(), IDENTITY);
        byte[] header = (dataDirectory.toRealPath() + "\0" + IDENTITY + "\0first\0").getBytes(UTF_8);
        Files.delete(paths.getMarker());
        Files.write(
                paths.getFormat1Marker(),
                ByteBuffer.allocate(header.length + 16)
                        .put(header)
                        .putLong(2)
                        .putLong(256)
                        .array());

        assertThat(readValue(IDENTITY + 1)).isNull();
        for (int start = 0; start < 2; start++) {
            assertThat(readValue(IDENTITY)).isEqualTo(new Value(new LogPosition(2, 256), FORMAT_1_SEGMENT_ID));
        }
        assertThat(paths.getFormat1Marker()).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"path", "root", "unusable root"})
    void trustedStartElsewhereInvalidatesThePreviousMarker(String change) throws IOException {
        var replica = new StoredReplica(1, 0, 1);
        long identity = replica.config.identity();
        try (var marker = openMarker(identity)) {
            ReplicaStorage.initializeDisk(replica.disk, marker, replica.config, SEGMENT_BYTES);
        }
        Path newDirectory = change.equals("path") ? dataDirectory.resolveSibling("moved") : dataDirectory;
        Path newRoot = switch (change) {
            case "path" -> root;
            case "root" -> Files.createDirectory(root.resolve("other"));
            default -> root.resolve("missing");
        };
        Files.move(dataDirectory, newDirectory);
        try (var marker = MarkerFile.openMarker(newRoot, bootIdFile, newDirectory, identity)) {
            assertThat(ReplicaStorage.trustDisk(replica.disk, marker, replica.config, SEGMENT_BYTES))
                    .isTrue();
        }
        Files.move(newDirectory, dataDirectory);

        assertThat(readValue(identity)).isNull();
        assertThat(readValue(IDENTITY)).isEqualTo(VALUE);
    }

    @Test
    void markerOfAnotherPathPreventsInitializationAndTrustInAnOldCopy() throws IOException {
        var replica = new StoredReplica(1, 0, 1).initializeDisk();
        try (var marker = openMarker(replica.config.identity())) {
            marker.writeValue(VALUE);
        }
        Path newDirectory = Files.createDirectory(dataDirectory.resolveSibling("new"));
        try (var marker = MarkerFile.openMarker(root, bootIdFile, newDirectory, replica.config.identity())) {
            assertThat(ReplicaStorage.trustDisk(replica.disk, marker, replica.config, SEGMENT_BYTES))
                    .isFalse();
            replica.wipeDisk();
            assertThatThrownBy(() -> ReplicaStorage.initializeDisk(replica.disk, marker, replica.config, SEGMENT_BYTES))
                    .hasMessageContaining("has already run");
        }
        assertThat(readValue(replica.config.identity())).isEqualTo(VALUE);
    }

    @Test
    void secondInitializationOfOneMemberInvalidatesTheFirst() throws IOException {
        var replica = new StoredReplica(1, 0, 1);
        for (Path directory : List.of(dataDirectory, Files.createDirectory(dataDirectory.resolveSibling("new")))) {
            try (var marker = MarkerFile.openMarker(root, bootIdFile, directory, replica.config.identity())) {
                replica.wipeDisk();
                ReplicaStorage.initializeDisk(replica.disk, marker, replica.config, SEGMENT_BYTES);
            }
        }
        assertThat(readValue(replica.config.identity())).isNull();
    }

    @Test
    void reportsAPreviousMarkerThatItCannotRead() throws IOException {
        Path previousMarker = new MarkerPaths(root, dataDirectory.toRealPath(), IDENTITY).getMarker();
        // Unlike a file mode, this also fails for the superuser.
        Files.delete(previousMarker);
        Files.createDirectory(previousMarker);

        try (var marker = MarkerFile.openMarker(root.resolve("missing"), bootIdFile, dataDirectory, IDENTITY)) {
            assertThatThrownBy(marker::deleteOtherMarkers)
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageContainingAll(previousMarker.toString(), "marker-location");
        }
    }

    @Test
    void reportsAPreviousMarkerOnAFileSystemThatIsNotMountedHere() throws IOException {
        Path mountPoint = Files.createSymbolicLink(dataDirectory.resolveSibling("shm"), root);
        try (var marker = MarkerFile.openMarker(mountPoint, bootIdFile, dataDirectory, IDENTITY)) {
            marker.writeValue(VALUE);
        }
        Files.delete(mountPoint);
        Files.createSymbolicLink(mountPoint, Path.of("/proc"));

        try (var marker = MarkerFile.openMarker(mountPoint, bootIdFile, dataDirectory, IDENTITY)) {
            assertThatThrownBy(marker::deleteOtherMarkers).hasMessageContaining("not mounted here");
        }
        Files.writeString(bootIdFile, "other\n");
        try (var marker = MarkerFile.openMarker(mountPoint, bootIdFile, dataDirectory, IDENTITY)) {
            assertThat(marker.readAllPositions()).isEmpty();
        }
    }

    @Test
    void withoutAFileKeepsAValueOnlyOnRequestAndForOneOpening() {
        root = root.resolve("missing");
        try (var marker = openMarker(IDENTITY)) {
            marker.writeValue(OTHER_VALUE);
            assertThat(readValue(IDENTITY)).isNull();
            marker.keepValueForNextOpen();
        }
        assertThat(readValue(IDENTITY)).isEqualTo(OTHER_VALUE);
        assertThat(readValue(IDENTITY)).isNull();
    }

    @Test
    void allocatesTheFileBeforeTheFirstWrite() throws IOException {
        var paths = new MarkerPaths(root, dataDirectory.toRealPath(), IDENTITY + 1);
        try (var marker = openMarker(IDENTITY + 1)) {
            long allocatedBytes = Files.size(paths.getMarker());
            marker.writeValue(VALUE);
            assertThat(paths.getMarker()).hasSize(allocatedBytes);
        }
    }

    private MarkerFile openMarker(long identity) {
        return MarkerFile.openMarker(root, bootIdFile, dataDirectory, identity);
    }

    private Value readValue(long identity) {
        try (var marker = openMarker(identity)) {
            return marker.readValue();
        }
    }

    private Path findMarkerDirectory() throws IOException {
        try (var entries = Files.list(root)) {
            return entries.findFirst().orElseThrow();
        }
    }
}
