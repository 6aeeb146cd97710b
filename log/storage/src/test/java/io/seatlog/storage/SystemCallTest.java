package io.seatlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.seatlog.command.chunk.ChunkStore.WritePace;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks with strace that a durable operation has synced each file and directory that it changed when it returns. */
@Timeout(120)
@Tag("slow")
class SystemCallTest {
    private static final Pattern FILE_CHANGE = Pattern.compile("(?:pwrite64|ftruncate)\\(\\d+<([^>]+)>");
    private static final Pattern CREATION =
            Pattern.compile("(?:mkdir|mkdirat|openat(?=.*O_CREAT))\\([^\"]*\"([^\"]+)\"");
    private static final Pattern SYNC = Pattern.compile("f(?:data)?sync\\(\\d+<([^>]+)>");
    private static final Pattern RETURN = Pattern.compile("write\\(1<.*\"returned from ([a-z ]+)");
    private static final String TRACED_CALLS =
            "--trace=/^(mkdir|mkdirat|openat|write|pwrite64|ftruncate|fsync|fdatasync)$";

    @TempDir
    Path directory;

    /** The traced program. Its standard output marks the end of each operation in the trace. */
    static final class Workload {
        private Workload() {}

        public static void main(String[] arguments) {
            try (var disk = new FileDisk(Path.of(arguments[0]));
                    var log = WriteAheadLog.open(disk, 16_384, _ -> {})) {
                reportReturn("open");
                log.append(new byte[100], 1);
                log.sync();
                reportReturn("sync");
                log.append(new byte[20_000], 2);
                log.sync();
                reportReturn("sync to new segment");
                log.truncateThrough(1);
                reportReturn("truncate");
                var store = new SnapshotStore(disk);
                store.save(List.of(new byte[100_000]));
                reportReturn("save");
                store.save(List.of(new byte[100]), WritePace.URGENT);
                reportReturn("urgent save");
            }
            reportReturn("close");
        }

        private static void reportReturn(String operation) {
            System.out.println("returned from " + operation);
        }
    }

    static final class LogReader {
        private LogReader() {}

        public static void main(String[] arguments) {
            try (var disk = new FileDisk(Path.of(arguments[0]))) {
                System.out.println("replayed " + TestData.replayLog(disk).size());
            } catch (CorruptedStorageException e) {
                System.out.println("damaged: " + e.getMessage());
            }
        }
    }

    @Test
    void syncsEveryChangeBeforeReturning() throws Exception {
        Path root = Files.createDirectory(directory.resolve("root")).toRealPath();
        Set<Path> createdPaths = new HashSet<>();
        Set<Path> unsyncedPaths = new HashSet<>();
        Set<Path> syncedPaths = new HashSet<>();
        List<String> operations = new ArrayList<>();
        for (String line : traceProgram(Workload.class, root.resolve("parent/data"), TRACED_CALLS)) {
            unsyncedPaths.addAll(findPaths(FILE_CHANGE, line, root));
            for (Path path : findPaths(CREATION, line, root)) {
                if (createdPaths.add(path)) {
                    unsyncedPaths.add(path.getParent());
                }
            }
            for (Path path : findPaths(SYNC, line, root)) {
                if (unsyncedPaths.remove(path)) {
                    syncedPaths.add(path);
                }
            }
            Matcher marker = RETURN.matcher(line);
            if (marker.find()) {
                operations.add(marker.group(1));
                assertThat(unsyncedPaths)
                        .as("unsynced after %s", marker.group(1))
                        .isEmpty();
            }
        }
        assertThat(operations)
                .containsExactly("open", "sync", "sync to new segment", "truncate", "save", "urgent save", "close");
        assertThat(syncedPaths)
                .map(path -> path.getFileName().toString())
                .contains("root", "parent", "data")
                .contains("wal-segment-0", "wal-segment-1", "wal-manifest-0", "wal-manifest-1")
                .contains("snapshot-data", "snapshot-manifest-0", "snapshot-manifest-1");
    }

    @Test
    void syncsTheEntriesOfAnExistingDirectoryAndItsAncestors() throws Exception {
        Path root = Files.createDirectory(directory.resolve("root")).toRealPath();
        Path dataDirectory = Files.createDirectories(root.resolve("parent/data"));

        assertThat(traceProgram(Workload.class, dataDirectory, TRACED_CALLS))
                .flatMap(line -> findPaths(SYNC, line, root))
                .contains(root, dataDirectory.getParent());
    }

    @ParameterizedTest
    @CsvSource({
        "wal-segment-0, 1+, damaged: cannot read",
        "wal-segment-0, 1..2, replayed 1",
        "wal-manifest-0, 1+, replayed 1"
    })
    void repeatedReadErrorIsDamage(String name, String failingReads, String expectedOutput) throws Exception {
        Path dataDirectory = Files.createDirectory(directory.resolve("data")).toRealPath();
        try (var disk = new FileDisk(dataDirectory)) {
            TestData.appendGroups(TestData.openLog(disk), 1, 100);
        }
        traceProgram(
                LogReader.class,
                dataDirectory,
                "--trace-path=" + dataDirectory.resolve(name),
                "--inject=pread64:error=EIO:when=" + failingReads);

        assertThat(directory.resolve("output")).content().contains(expectedOutput);
    }

    private static List<Path> findPaths(Pattern systemCall, String line, Path root) {
        return systemCall
                .matcher(line)
                .results()
                .map(match -> Path.of(match.group(1)))
                .filter(path -> path.startsWith(root))
                .toList();
    }

    private List<String> traceProgram(Class<?> program, Path dataDirectory, String... options) throws Exception {
        assumeTrue(
                Boolean.getBoolean("seatlog.requireTools")
                        || Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                                .anyMatch(entry -> Files.isExecutable(Path.of(entry, "strace"))),
                "install strace");
        Path traceFile = directory.resolve("trace");
        Path outputFile = directory.resolve("output");
        List<String> command = new ArrayList<>(List.of("strace"));
        command.addAll(List.of(options));
        command.addAll(List.of(
                "--follow-forks",
                "--successful-only",
                "--decode-fds=path",
                "--string-limit=64",
                "--output=" + traceFile,
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                program.getName(),
                dataDirectory.toString()));
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            assertThat(process.waitFor()).as(Files.readString(outputFile)).isZero();
        } finally {
            process.destroy();
        }
        return Files.readAllLines(traceFile);
    }
}
