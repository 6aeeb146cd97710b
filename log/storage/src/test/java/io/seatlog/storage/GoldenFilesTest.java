package io.seatlog.storage;

import static io.seatlog.storage.TestData.createBytes;
import static io.seatlog.storage.TestData.openLog;
import static io.seatlog.storage.TestData.replayLog;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every release must open the committed files of format version 1. Never regenerate them. */
class GoldenFilesTest {
    private static final Path VERSION_1 = Path.of("src/test/resources/format-v1");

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
}
