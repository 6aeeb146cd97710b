package io.seatlog.storage;

import static io.seatlog.storage.TestData.createBytes;
import static io.seatlog.storage.TestData.openLog;
import static io.seatlog.storage.TestData.replayLog;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every release must open the committed files of format versions 1 and 2. Never regenerate them. */
class GoldenFilesTest {
    private static final Path VERSION_1 = Path.of("src/test/resources/format-v1");
    private static final Path VERSION_2 = Path.of("src/test/resources/format-v2");

    @TempDir
    Path directory;

    @Test
    void opensFormatVersion1() throws IOException {
        try (var files = Files.list(VERSION_1)) {
            for (Path file : files.toList()) {
                Files.copy(file, directory.resolve(file.getFileName()));
            }
        }
        try (var disk = new FileDisk(directory)) {
            assertThat(replayLog(disk)).containsExactly(createBytes(2, 1200), new byte[0], createBytes(3, 30));
            assertThat(new SnapshotStore(disk).load())
                    .containsExactlyElementsOf(List.of(createBytes(7, 5000), new byte[0], createBytes(5, 600)));
            openLog(disk).truncateThrough(20);
            assertThat(replayLog(disk)).containsExactly(createBytes(3, 30));
        }
    }

    @ParameterizedTest(name = "power loss: {0}")
    @ValueSource(booleans = {false, true})
    void migratesFormatVersion2DespiteAnInterruptionAtAnyStep(boolean isPowerLoss) throws IOException {
        List<byte[]> oldParts = List.of(createBytes(7, 5000), new byte[0], createBytes(5, 600), createBytes(5, 600));
        List<byte[]> newParts = List.of(createBytes(8, 9000), createBytes(5, 600));
        int ordinal = 0;
        for (Throwable failure = null; ordinal == 0 || failure != null; ) {
            SimulatedDisk disk = loadFiles(VERSION_2, ++ordinal);
            disk.scheduleFailure(ordinal);
            failure = catchThrowable(() -> {
                var store = new SnapshotStore(disk);
                store.startWriting();
                openLog(disk).close();
                store.save(newParts);
            });
            if (failure != null) {
                assertThat(failure).hasMessageContaining("simulated I/O error");
            }
            if (isPowerLoss || failure == null) {
                disk.crash();
            }
            List<byte[]> parts = new SnapshotStore(disk).load();
            assertThat(parts).containsExactlyElementsOf(failure != null && parts.size() == 4 ? oldParts : newParts);
            assertThat(replayLog(disk)).containsExactly(createBytes(2, 1200), createBytes(3, 30));
        }
        assertThat(ordinal).isGreaterThan(15);
    }

    private static SimulatedDisk loadFiles(Path source, long seed) throws IOException {
        var disk = new SimulatedDisk(seed);
        try (var files = Files.list(source)) {
            for (Path file : files.sorted().toList()) {
                String name = file.getFileName().toString();
                byte[] content = Files.readAllBytes(file);
                disk.create(name);
                disk.write(name, 0, content, content.length);
                disk.sync(name);
            }
        }
        disk.syncDirectory();
        return disk;
    }
}
