package io.seatlog.storage;

import static io.seatlog.storage.TestData.appendGroups;
import static io.seatlog.storage.TestData.createBytes;
import static io.seatlog.storage.TestData.openLog;
import static io.seatlog.storage.TestData.replayLog;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class FileDiskTest {
    @TempDir
    Path directory;

    @Test
    void errorNamesThePathOnceAndTheReason() throws Exception {
        try (var disk = new FileDisk(directory)) {
            assertThatThrownBy(() -> disk.read("missing", 0, new byte[1], 0, 1))
                    .hasMessage(
                            "cannot read " + directory.toRealPath().resolve("missing") + ": No such file or directory");
        }
    }

    @Test
    void keepsLogAndSnapshotAcrossReopening() {
        List<byte[]> records =
                List.of(new byte[0], createBytes(1, 100), createBytes(2, WriteAheadLog.MAX_RECORD_BYTES));
        List<byte[]> parts = List.of(createBytes(3, 1_500_001), new byte[0], createBytes(4, 7));
        try (var disk = new FileDisk(directory.resolve("new/nested"));
                var log = openLog(disk)) {
            records.forEach(record -> log.append(record, 0));
            new SnapshotStore(disk).save(parts);
        }
        try (var disk = new FileDisk(directory.resolve("new/nested"))) {
            assertThat(replayLog(disk)).containsExactlyElementsOf(records);
            assertThat(new SnapshotStore(disk).load()).containsExactlyElementsOf(parts);
        }
    }

    @Test
    void readerCreatesNoFileAndExcludesWriter() throws IOException {
        List<byte[]> parts = List.of(createBytes(1, 5_000));
        try (var disk = new FileDisk(directory)) {
            new SnapshotStore(disk).save(parts);
        }
        Files.delete(directory.resolve("storage.lock"));

        try (var disk = FileDisk.openForReading(directory)) {
            assertThat(new SnapshotStore(disk).read()).containsExactlyElementsOf(parts);
            assertThatThrownBy(() -> new FileDisk(directory)).hasMessageContaining("is in use");
        }
        assertThat(directory.resolve("storage.lock")).doesNotExist();
    }

    @Test
    void ignoresInterruptsAndKeepsTheFlag() {
        Thread.currentThread().interrupt();
        try (var disk = new FileDisk(directory)) {
            List<byte[]> records = appendGroups(openLog(disk), 3, 100);
            assertThat(replayLog(disk)).containsExactlyElementsOf(records);
        } finally {
            assertThat(Thread.interrupted()).isTrue();
        }
    }

    @Test
    void readsUnalignedRangesAndRejectsUnalignedWrites() {
        byte[] content = createBytes(1, 2 << 20);
        try (var disk = new FileDisk(directory)) {
            disk.create("file");
            disk.write("file", 0, content, content.length);
            disk.setSize("file", 2_000_001);
            byte[] actual = new byte[1_999_001];
            disk.read("file", 1000, actual, 0, actual.length);
            assertThat(actual).isEqualTo(Arrays.copyOfRange(content, 1000, 2_000_001));
            assertThatThrownBy(() -> disk.read("file", 2_000_000, actual, 0, 2)).isInstanceOf(StorageException.class);
            assertThatThrownBy(() -> disk.write("file", 7, content, 4096)).hasMessageContaining("offset 7");
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void keepsNoDescriptorOfAReplayedSegment() throws IOException {
        try (var disk = new FileDisk(directory)) {
            appendGroups(openLog(disk), 10, 100);
        }
        try (var disk = new FileDisk(directory);
                var _ = openLog(disk);
                var descriptors = Files.list(Path.of("/proc/self/fd"))) {
            List<String> openNames = new ArrayList<>();
            for (Path descriptor : descriptors.toList()) {
                Path target = descriptor.toFile().getCanonicalFile().toPath();
                if (target.startsWith(directory.toRealPath())) {
                    openNames.add(target.getFileName().toString());
                }
            }
            assertThat(openNames).contains("storage.lock").noneMatch(name -> name.startsWith("wal-segment-"));
        }
    }

    @Test
    void excludesOtherOpenersUntilClosed() throws Exception {
        var disk = new FileDisk(directory);
        assertThatThrownBy(() -> new FileDisk(directory)).hasMessageContaining("in use by this process");
        assertThat(openInChildProcess()).contains("in use by another process");
        disk.close();
        assertThatThrownBy(() -> disk.create("file")).hasMessageContaining("closed");
        assertThat(openInChildProcess()).contains("opened");
        new FileDisk(directory).close();
    }

    @Test
    void leavesForeignFilesAlone() throws IOException {
        List<String> foreignNames = List.of("pid", "replica.log", "wal-segment-0.bak", "snapshot-notes");
        for (String name : foreignNames) {
            Files.writeString(directory.resolve(name), "foreign");
        }
        try (var disk = new FileDisk(directory)) {
            appendGroups(openLog(disk), 2, 100);
            assertThat(new SnapshotStore(disk).load()).isNull();
            assertThat(Quarantine.moveFilesAside(disk)).isEqualTo("damaged-1-");
            assertThat(replayLog(disk)).isEmpty();
        }
        assertThat(directory.resolve("damaged-1-wal-segment-0")).exists();
        foreignNames.forEach(name -> assertThat(directory.resolve(name)).hasContent("foreign"));
    }

    private String openInChildProcess() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        DirectoryOpener.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        process.waitFor();
        return output;
    }

    static final class DirectoryOpener {
        private DirectoryOpener() {}

        public static void main(String[] arguments) {
            new FileDisk(Path.of(arguments[0])).close();
            System.out.println("opened");
        }
    }
}
