package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.seatlog.cluster.PortLayout;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import io.seatlog.reader.VoterFiles;
import io.seatlog.server.connection.SecurityFiles;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Checks with strace that each command has synced its files and their directory entries when it ends. */
@Timeout(120)
@Tag("slow")
class DurableOutputTest {
    private static final String TRACED_CALLS = "--trace=/^(mkdir|rename|openat|write$|pwrite64|fsync|fdatasync)";
    private static final Pattern WRITE = Pattern.compile("(?:write|pwrite64)\\(\\d+<([^>]+)>");
    private static final Pattern CREATION =
            Pattern.compile("(?:mkdir|mkdirat|openat(?=.*O_CREAT))\\([^\"]*\"([^\"]+)\"");
    private static final Pattern RENAME = Pattern.compile("rename\\w*\\([^\"]*\"([^\"]+)\"[^\"]*\"([^\"]+)\"");
    private static final Pattern SYNC = Pattern.compile("f(?:data)?sync\\(\\d+<([^>]+)>");
    private static final Pattern END = Pattern.compile("write\\(1<.*\"ended ([a-z-]+)");

    /** The traced program. Its standard output marks the end of each command in the trace. */
    static final class Workload {
        private Workload() {}

        public static void main(String[] arguments) throws Exception {
            Path root = Path.of(arguments[0]);
            Path config = root.resolve("parent/cluster");
            Path data = root.resolve("lib/data");
            runCommand("configure", "--output-dir", config, "sydney=127.0.0.1");
            runCommand("renew", "--config", config, "--output-dir", root.resolve("other/renewed"));
            runCommand("token", "add", "checkout", "--scopes", "sell", "--config", config);
            runCommand("init", "--config", config, "--name", "sydney", "--data-dir", data);
            runCommand("backup", root.resolve("tour.backup"), "--config", root.getParent());
            SecurityFiles.preparePeerCredentials(ConfigFile.loadConfig(root.resolve("emulated.toml")), "sydney");
            System.out.println("ended peer-tls");
            VoterFiles.saveEpoch(ConfigFile.loadConfig(root.resolve("emulated.toml")), root.resolve("members"));
            System.out.println("ended reader");
        }

        private static void runCommand(Object... arguments) {
            TestDeployment.requireSuccess(CliResult.runCommand(arguments));
            System.out.println("ended " + arguments[0]);
        }
    }

    @Test
    void everyCommandSyncsWhatItWrites(@TempDir Path directory) throws Exception {
        Path root = Files.createDirectory(directory.resolve("root")).toRealPath();
        Path emulatedConfig = root.resolve("emulated.toml");
        ConfigFile.saveConfig(ClusterConfig.create(PortLayout.assignFreePorts(List.of("sydney"))), emulatedConfig);
        Files.writeString(
                emulatedConfig, Files.readString(emulatedConfig) + "[emulation]\npeer_tls_directory = \"peer.tls\"\n");
        Set<Path> createdPaths = new HashSet<>();
        Set<Path> unsyncedPaths = new HashSet<>();
        List<String> commands = new ArrayList<>();

        List<String> trace;
        try (var _ = new InProcessCluster(directory, 10, 1, "tokyo")) {
            trace = traceWorkload(directory, root);
        }

        for (String line : trace) {
            findPath(WRITE, line, root).forEach(unsyncedPaths::add);
            findPath(CREATION, line, root)
                    .filter(createdPaths::add)
                    .forEach(path -> unsyncedPaths.add(path.getParent()));
            findPath(SYNC, line, root).forEach(unsyncedPaths::remove);
            findPath(RENAME, line, root).forEach(source -> {
                assertThat(unsyncedPaths).as("unsynced at %s", line).noneMatch(path -> path.startsWith(source));
                unsyncedPaths.add(source.getParent());
            });
            Matcher end = END.matcher(line);
            if (end.find()) {
                commands.add(end.group(1));
                assertThat(unsyncedPaths).as("unsynced after %s", end.group(1)).isEmpty();
            }
        }

        assertThat(commands).containsExactly("configure", "renew", "token", "init", "backup", "peer-tls", "reader");
        assertThat(createdPaths)
                .map(path -> path.getFileName().toString())
                .contains("ca-key.pem", "sydney.pem", "client-token", "replica-0-key.pem");
        assertThat(root.resolve("members")).isNotEmptyFile();
    }

    private static Stream<Path> findPath(Pattern pattern, String line, Path root) {
        return pattern.matcher(line)
                .results()
                .map(match -> Path.of(match.group(1)).normalize())
                .filter(path -> path.startsWith(root));
    }

    private static List<String> traceWorkload(Path directory, Path root) throws Exception {
        assumeTrue(
                Stream.of(System.getenv("PATH").split(File.pathSeparator))
                        .anyMatch(entry -> Files.isExecutable(Path.of(entry, "strace"))),
                "strace is not installed");
        Path trace = directory.resolve("trace");
        var builder = new ProcessBuilder(
                        "strace",
                        "-fy",
                        "--seccomp-bpf",
                        TRACED_CALLS,
                        "--output=" + trace,
                        Path.of(System.getProperty("java.home"), "bin/java").toString(),
                        "@../../bin/jvm/common.options",
                        "-Xmx1g",
                        "-XX:TieredStopAtLevel=1",
                        Workload.class.getName(),
                        root.toString())
                .redirectErrorStream(true);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().put("SEATLOG_MARKER_ROOT", directory.toString());
        Process process = builder.start();
        String output = process.inputReader().readAllAsString();
        assertThat(process.waitFor()).as(output).isZero();
        return Files.readAllLines(trace);
    }
}
