package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.model.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

@EnabledOnOs(OS.LINUX)
class MarkerFileTest {
    private static final LogPosition POSITION = new LogPosition(3, 1L << 40);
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
            assertThat(marker.readPosition()).isNull();
            marker.writePosition(new LogPosition(3, 1));
            marker.writePosition(POSITION);
        }
    }

    @Test
    void holdsOnlyForOneReplicaAndOneBoot() throws IOException {
        assertThat(readPosition(IDENTITY)).isEqualTo(POSITION);
        assertThat(readPosition(IDENTITY + 1)).isNull();

        Files.writeString(bootIdFile, "other\n");
        assertThat(readPosition(IDENTITY)).isNull();
    }

    @Test
    void ignoresDirectoryThatOtherUsersCanWrite() throws IOException {
        Files.setPosixFilePermissions(findMarkerDirectory(), PosixFilePermissions.fromString("rwxrwxrwx"));

        assertThat(readPosition(IDENTITY)).isNull();
    }

    @Test
    void ignoresSymbolicLink() throws IOException {
        Path directory = findMarkerDirectory();
        Files.createSymbolicLink(directory, Files.move(directory, root.resolve("target")));

        assertThat(readPosition(IDENTITY)).isNull();
    }

    @Test
    void deletesOnlyMarkersOfMissingDirectories() throws IOException {
        try (var marker = MarkerFile.openMarker(root, bootIdFile, dataDirectory.getParent(), IDENTITY)) {
            marker.deleteOrphans();
            assertThat(readPosition(IDENTITY)).isEqualTo(POSITION);

            Files.delete(dataDirectory);
            marker.deleteOrphans();
        }
        Files.createDirectory(dataDirectory);
        assertThat(readPosition(IDENTITY)).isNull();
    }

    private MarkerFile openMarker(long identity) {
        return MarkerFile.openMarker(root, bootIdFile, dataDirectory, identity);
    }

    private LogPosition readPosition(long identity) {
        try (var marker = openMarker(identity)) {
            return marker.readPosition();
        }
    }

    private Path findMarkerDirectory() throws IOException {
        try (var entries = Files.list(root)) {
            return entries.findFirst().orElseThrow();
        }
    }
}
