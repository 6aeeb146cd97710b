package io.seatlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.backup.BackupChunk;
import io.seatlog.api.backup.BackupHeader;
import io.seatlog.api.backup.BackupsGrpc;
import io.seatlog.api.backup.DownloadRequest;
import io.seatlog.cluster.PortLayout;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import io.seatlog.config.Setting;
import io.seatlog.replica.Backup;
import io.seatlog.server.SeatServer;
import io.seatlog.server.backup.BackupFile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bin/seatlog} as an archive installs it, for one replica, with faulty standard streams and disks. */
@EnabledOnOs(OS.LINUX)
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class LauncherTest {
    private static final String SERVER = "exec bin/seatlog server --config cluster.toml --name sydney --data-dir data";

    @TempDir
    Path directory;

    private final List<Process> processes = new ArrayList<>();
    private ClusterConfig config;

    @BeforeEach
    void installRelease() throws IOException {
        Path sources = Path.of("../../bin");
        try (Stream<Path> files = Files.walk(sources)) {
            for (Path file : files.toList()) {
                Files.copy(file, directory.resolve("bin").resolve(sources.relativize(file)), COPY_ATTRIBUTES);
            }
        }
        var manifest = new Manifest();
        Attributes attributes = manifest.getMainAttributes();
        attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
        attributes.put(Attributes.Name.MAIN_CLASS, SeatlogCommand.class.getName());
        attributes.put(
                Attributes.Name.CLASS_PATH,
                Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                        .map(entry -> Path.of(entry).toUri().toString())
                        .collect(Collectors.joining(" ")));
        Path jar = Files.createDirectory(directory.resolve("lib")).resolve("seatlog.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();

        config = ClusterConfig.create(PortLayout.assignFreePorts(List.of("sydney")))
                .withSetting(Setting.SEAT_COUNT, 100)
                .withSetting(Setting.WARMUP_MS, 0);
        ConfigFile.saveConfig(config, directory.resolve("cluster.toml"));
        SeatServer.initializeDataDirectory(config, "sydney", directory.resolve("data"));
    }

    @AfterEach
    void killProcesses() throws InterruptedException {
        for (Process process : processes) {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly().waitFor();
        }
    }

    private Process startScript(String script) throws IOException {
        var builder = new ProcessBuilder("bash", "-c", script).directory(directory.toFile());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("SEATLOG_JAVA_OPTS", "-Xmx1g -XX:TieredStopAtLevel=1");
        builder.environment().put("SEATLOG_CONFIG", "cluster.toml");
        builder.environment().put("LC_ALL", "C.UTF-8");
        processes.add(builder.start());
        return processes.getLast();
    }

    private CliResult runScript(String script) throws Exception {
        Process process = startScript(script);
        var output = new String(process.getInputStream().readAllBytes(), UTF_8);
        var errors = new String(process.getErrorStream().readAllBytes(), UTF_8);
        return new CliResult(process.waitFor(), output, errors);
    }

    private void waitUntilServing() {
        TestDeployment.requireSuccess(CliResult.runCommand("status", "--wait", "1m", "--config", directory));
    }

    private SeatServer startServer() throws IOException {
        SeatServer server = SeatServer.start(config, "sydney", directory.resolve("data"));
        waitUntilServing();
        return server;
    }

    /** {@link Process#destroy} would also close the pipes. */
    private static int terminateProcess(Process process) throws InterruptedException {
        process.toHandle().destroy();
        return process.waitFor();
    }

    @Test
    void offlineToolGetsMostOfTheMemoryAndNamesItsLack() throws Exception {
        BackupHeader header = BackupHeader.newBuilder()
                .setSeatCount(100)
                .setRetryWindowMs(60_000)
                .build();
        BackupFile.writeFile(
                directory.resolve("large.backup"),
                BackupFile.createChunks(header, new Backup(0, List.of(new byte[60 << 20]))));

        assertThat(runScript(
                                "SEATLOG_JAVA_OPTS='-XX:MaxRAM=1000m -XX:+PrintFlagsFinal' bin/seatlog export-backup --version 2>&1")
                        .output())
                .containsPattern(" MaxHeapSize += " + (800L << 20));
        CliResult export = runScript("SEATLOG_JAVA_OPTS=-Xmx48m bin/seatlog export-backup large.backup");
        assertThat(export.exitCode()).isEqualTo(ExitCode.ERROR);
        assertThat(export.errors()).contains("MiB is too small", "SEATLOG_JAVA_OPTS=-Xmx");
    }

    @Test
    void replicaHasTwoMallocArenasUnlessTheOperatorSetsTheirNumber() throws Exception {
        assertReplicaEnvironment("unset MALLOC_ARENA_MAX", "MALLOC_ARENA_MAX=2");
        assertReplicaEnvironment("export MALLOC_ARENA_MAX=4", "MALLOC_ARENA_MAX=4");
    }

    private void assertReplicaEnvironment(String setupCommand, String expectedVariable) throws Exception {
        Process server = startScript(setupCommand + "; " + SERVER + " 2>/dev/null");
        waitUntilServing();

        assertThat(Files.readString(Path.of("/proc/" + server.pid() + "/environ"))
                        .split("\0", -1))
                .filteredOn(variable -> variable.startsWith("MALLOC_ARENA_MAX="))
                .containsExactly(expectedVariable);
        assertThat(terminateProcess(server)).isZero();
    }

    @Test
    void replicaServesWithClosedStandardStreams() throws Exception {
        Process server = startScript(SERVER + " >&- 2>&-");

        waitUntilServing();

        assertThat(Files.readSymbolicLink(Path.of("/proc/" + server.pid() + "/fd/2")))
                .hasToString("/dev/null");
        assertThat(terminateProcess(server)).isZero();
    }

    @Test
    void replicaServesAndStopsWhileStandardErrorIsAFullPipe() throws Exception {
        Process server = startScript(
                "mkfifo log && exec 3<>log; dd if=/dev/zero of=log bs=1 oflag=nonblock; " + SERVER + " 2>log");

        waitUntilServing();

        TestDeployment.requireSuccess(CliResult.runCommand("hold", 1, "--owner", 1, "--config", directory));
        assertThat(terminateProcess(server)).isZero();
    }

    @Test
    void replicaLogsItsLastLinesBeforeItExits() throws Exception {
        try (var _ = startServer()) {
            CliResult result = runScript(SERVER);

            assertThat(result.exitCode()).isEqualTo(ExitCode.ERROR);
            assertThat(result.errors()).contains("Starting sydney", "in use by another process");
        }
    }

    @Test
    void sigtermDuringTheStartGivesExitCodeZero() throws Exception {
        // Reading the configuration blocks the start.
        Process server = startScript("mkfifo slow.toml; " + SERVER.replace("cluster.toml", "slow.toml"));
        Path pipe = directory.resolve("slow.toml");
        while (Files.notExists(pipe)) {
            Thread.sleep(10);
        }

        try (var _ = Files.newOutputStream(pipe)) {
            assertThat(terminateProcess(server)).isZero();
        }
    }

    @Test
    void replicaIgnoresSighupFromItsLaunchOn() throws Exception {
        // The launcher calls readlink before it starts the JVM.
        Process server = startScript("readlink() { kill -HUP $$; command readlink \"$@\"; }; export -f readlink; "
                + SERVER + " 2>/dev/null");

        assertServesAfterSighup(server);
    }

    /** A local cluster starts its replicas this way. */
    @Test
    void replicaIgnoresSighupWithoutTheLauncher() throws Exception {
        String java =
                "env --default-signal=HUP $JAVA_HOME/bin/java @bin/jvm/common.options $SEATLOG_JAVA_OPTS -jar lib/seatlog.jar";

        assertServesAfterSighup(startScript(SERVER.replace("bin/seatlog", java) + " 2>/dev/null"));
    }

    private void assertServesAfterSighup(Process server) throws Exception {
        waitForText(server, directory.resolve("data/pid"), "\n");
        waitUntilServing();
        assertThat(runScript("kill -HUP " + server.pid()).exitCode()).isZero();

        assertThat(server.waitFor(1, TimeUnit.SECONDS)).as("exit after SIGHUP").isFalse();
        TestDeployment.requireSuccess(CliResult.runCommand("hold", 1, "--owner", 1, "--config", directory));
        assertThat(terminateProcess(server)).isZero();
    }

    @Test
    void rejectedStartLeavesThePidFileOfAnotherReplica() throws Exception {
        Process server = startScript(SERVER + " 2>/dev/null");
        waitUntilServing();
        ConfigFile.saveConfig(
                config.withReplicas(PortLayout.assignFreePorts(List.of("tokyo"))), directory.resolve("other.toml"));

        CliResult result = runScript(SERVER.replace("sydney", "tokyo").replace("cluster.toml", "other.toml"));

        assertThat(result.errors()).contains("in use by another process");
        assertThat(directory.resolve("data/pid")).hasContent(Long.toString(server.pid()));
    }

    @Test
    void changedSeatCountIsAnInvalidConfiguration() throws Exception {
        ConfigFile.saveConfig(config.withSetting(Setting.SEAT_COUNT, 101), directory.resolve("wrong.toml"));

        CliResult result = runScript(SERVER.replace("cluster.toml", "wrong.toml"));

        assertThat(result.exitCode()).isEqualTo(ExitCode.INVALID_INPUT);
        assertThat(result.errors())
                .contains("created with seat_count = 100, but this start has seat_count = 101.")
                .doesNotContain("identity");
        startServer().close();
    }

    @Test
    void dashIsNoFileName() throws Exception {
        CliResult result = runScript("bin/seatlog backup - --data-dir data");

        assertThat(result.exitCode()).isEqualTo(ExitCode.INVALID_INPUT);
        assertThat(result.errors()).contains("FILE", "'-' is not supported");
        assertThat(directory.resolve("-")).doesNotExist();
    }

    @Test
    void terminatedBackupLeavesNoFile() throws Exception {
        Path outputDirectory = Files.createDirectory(directory.resolve("backups"));
        Server stalledReplica = NettyServerBuilder.forAddress(
                        config.getReplica("sydney").getGrpcAddress())
                .addService(new SeatLogGrpc.SeatLogImplBase() {
                    @Override
                    public void getStatus(GetStatusRequest request, StreamObserver<ReplicaStatus> response) {
                        response.onNext(ReplicaStatus.getDefaultInstance());
                        response.onCompleted();
                    }
                })
                .addService(new BackupsGrpc.BackupsImplBase() {
                    @Override
                    public void download(DownloadRequest request, StreamObserver<BackupChunk> response) {
                        response.onNext(BackupChunk.getDefaultInstance());
                    }
                })
                .build()
                .start();
        try {
            Process backup = startScript("exec bin/seatlog backup backups/tour.backup --timeout 1m");
            while (MoreFiles.listFiles(outputDirectory).isEmpty()) {
                assertThat(backup.isAlive()).isTrue();
                Thread.sleep(10);
            }
            assertThat(terminateProcess(backup)).isNotZero();
        } finally {
            stalledReplica.shutdownNow();
        }
        assertThat(outputDirectory).isEmptyDirectory();
    }

    @Test
    void clusterOutlivesReplicaThatIsKilledDuringItsStart() throws Exception {
        Process cluster =
                startScript("exec bin/seatlog cluster --data-dir local --replicas 1 --seats 100 >output 2>&1");
        Path pidFile = directory.resolve("local/sydney/pid");
        waitForText(cluster, pidFile, "\n");
        ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
                .orElseThrow()
                .destroyForcibly();
        waitForText(cluster, directory.resolve("output"), "Replica sydney has exited");
        assertThat(directory.resolve("output")).content().doesNotContain("cluster ready");

        Path configFile = directory.resolve("local/cluster.toml");
        ConfigFile.saveConfig(ConfigFile.loadConfig(configFile).withSetting(Setting.WARMUP_MS, 0), configFile);
        Process replica =
                startScript("exec bin/seatlog server --config local --name sydney --data-dir=local/sydney 2>/dev/null");
        waitForText(cluster, directory.resolve("output"), "cluster ready");

        assertThat(terminateProcess(cluster)).isZero();
        assertThat(replica.waitFor()).isZero();
    }

    private static void waitForText(Process process, Path file, String text) throws Exception {
        while (Files.notExists(file) || !Files.readString(file).contains(text)) {
            assertThat(process.isAlive())
                    .as("the process runs until %s contains '%s'", file, text)
                    .isTrue();
            Thread.sleep(10);
        }
    }

    @Test
    void commandsFailIfTheirOutputCannotBeWritten() throws Exception {
        try (var _ = startServer()) {
            for (String command : List.of("get 1", "map", "status", "watch", "--version")) {
                CliResult result = runScript("bin/seatlog " + command + " >/dev/full");
                assertThat(result.exitCode()).as(command).isEqualTo(ExitCode.ERROR);
                assertThat(result.errors()).contains("cannot write to standard output: No space left on device");
            }
            assertThat(runScript("bin/seatlog get 1 >&-").exitCode()).isEqualTo(ExitCode.ERROR);
            assertThat(runScript("set -o pipefail; bin/seatlog watch | true")).isEqualTo(new CliResult(0, "", ""));
        }
    }

    @Test
    void exitCodeIsTheOutcomeOfASubmissionOnAFullDisk() throws Exception {
        try (var _ = startServer()) {
            // The class archive does not fit.
            CliResult hold = runScript("ulimit -f 1024; bin/seatlog hold 1 --owner 1");
            CliResult purchase = runScript("ulimit -f 0; bin/seatlog purchase 1 --owner 1 >/dev/full");

            assertThat(hold.exitCode()).isZero();
            assertThat(hold.errors()).isEmpty();
            assertThat(purchase.exitCode()).isZero();
            assertThat(purchase.errors()).contains("cannot write to standard output");
            assertThat(directory.resolve("lib")).isDirectoryNotContaining("glob:**/client.jsa*");
        }
    }

    @Test
    void commandsRejectAnotherClusterAtTheSameAddress() throws Exception {
        Path otherFile = directory.resolve("other.toml");
        ClusterConfig other = ClusterConfig.create(config.replicas()).withSetting(Setting.SEAT_COUNT, 100);
        ConfigFile.saveConfig(other, otherFile);
        Path backup = directory.resolve("backup");
        try (var _ = startServer()) {
            for (String command : List.of("status", "hold 1 --owner 1", "get 1", "map", "watch", "backup " + backup)) {
                CliResult result =
                        CliResult.runCommand((Object[]) (command + " --timeout 3s --config " + otherFile).split(" "));
                assertThat(result.exitCode()).as(command).isIn(ExitCode.ERROR, ExitCode.REFUSED);
                assertThat(result.errors())
                        .contains(
                                "cluster_id",
                                config.clusterId().toString(),
                                other.clusterId().toString());
            }
            assertThat(CliResult.runCommand("get", 1, "--config", directory).output())
                    .contains("FREE");
            assertThat(backup).doesNotExist();
        }
    }
}
