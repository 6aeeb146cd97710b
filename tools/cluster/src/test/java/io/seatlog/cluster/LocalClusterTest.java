package io.seatlog.cluster;

import static io.seatlog.cluster.Fault.Action.CUT;
import static io.seatlog.cluster.Fault.Action.DISK_DELAY;
import static io.seatlog.cluster.Fault.Action.KILL;
import static io.seatlog.cluster.Fault.Action.PAUSE;
import static io.seatlog.cluster.Fault.Action.RESTART;
import static io.seatlog.cluster.Fault.Action.RESUME;
import static io.seatlog.cluster.Fault.Action.WIPE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.api.ReplicaStatus;
import io.seatlog.client.ClientCredentials;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("slow")
class LocalClusterTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    Path directory;

    @Test
    void appliesFaultsToProcesses() throws Exception {
        try (LocalCluster cluster = LocalCluster.open(directory, FakeReplica.OPTIONS)) {
            assertThatThrownBy(() -> LocalCluster.open(directory, FakeReplica.OPTIONS))
                    .hasMessageContaining("already running");

            cluster.applyFault(Fault.of(PAUSE, "tokyo"));
            cluster.applyFault(Fault.of(CUT, "sydney", "tokyo"));
            cluster.applyFault(new Fault(0, DISK_DELAY, List.of(), 30));
            assertThat(fetchStatusWithFaults(cluster, "sydney").getMetricsMap()).containsEntry("disk_delay_ms", 30L);
            assertThat(cluster.fetchStatus("tokyo")).isEmpty();
            cluster.applyFault(Fault.of(RESUME, "tokyo"));
            assertThat(fetchStatusWithFaults(cluster, "tokyo").getSuspectedReplicasList())
                    .containsExactly("sydney");

            ProcessHandle killedProcess = findProcess("tokyo");
            double cpuSeconds = cluster.getCpuSeconds("tokyo");
            cluster.applyFault(Fault.of(WIPE, "tokyo"));
            assertThat(killedProcess.isAlive()).isFalse();
            assertThat(directory.resolve("tokyo")).isEmptyDirectory();
            assertThat(cluster.getRssMib("tokyo")).isZero();
            assertThat(cluster.getPeakRssMib("tokyo")).isGreaterThan(10);

            cluster.applyFault(Fault.of(RESTART, "tokyo"));
            assertThat(fetchStatusWithFaults(cluster, "tokyo").getSuspectedReplicasList())
                    .containsExactly("sydney");
            assertThat(cluster.getCpuSeconds("tokyo")).isGreaterThan(cpuSeconds);
            assertThat(cluster.getDiskBytes("tokyo")).isEqualTo(Files.size(directory.resolve("tokyo/pid")));
        }
    }

    @Test
    void attachedClusterInjectsFaultsAndOwnerStopsEveryReplica() throws Exception {
        List<ProcessHandle> processes;
        try (LocalCluster owner = LocalCluster.open(directory, FakeReplica.OPTIONS)) {
            try (LocalCluster attached = LocalCluster.attach(owner.getConfigFile(), FakeReplica.OPTIONS)) {
                attached.applyFault(Fault.of(KILL, "tokyo"));
                assertThat(attached.isRunning("tokyo")).isFalse();
                attached.applyFault(Fault.of(RESTART, "tokyo"));
                attached.applyFault(Fault.of(CUT, "tokyo", "sydney"));
                assertThat(fetchStatusWithFaults(attached, "sydney").getSuspectedReplicasList())
                        .containsExactly("tokyo");
                attached.applyFault(Fault.of(PAUSE, "sydney"));
            }
            assertThat(fetchStatusWithFaults(owner, "sydney").getSuspectedReplicasList())
                    .isEmpty();
            assertThat(owner.isRunning("tokyo")).isTrue();
            processes = List.of(findProcess("sydney"), findProcess("tokyo"));
            owner.applyFault(Fault.of(PAUSE, "sydney"));
        }
        assertThat(processes).noneMatch(ProcessHandle::isAlive);
    }

    @Test
    void rollingRestartReplacesEveryProcessAndReturnsWhenAllAreReady() throws Exception {
        try (LocalCluster cluster = LocalCluster.open(directory, FakeReplica.OPTIONS)) {
            List<ProcessHandle> processes = List.of(findProcess("sydney"), findProcess("tokyo"));
            cluster.applyFault(Fault.of(Fault.Action.ROLLING_RESTART));
            assertThat(processes).noneMatch(ProcessHandle::isAlive);
            for (String name : List.of("sydney", "tokyo")) {
                assertThat(cluster.fetchStatus(name)).isPresent();
                assertThat(cluster.getLogFile(name)).content().containsOnlyOnce(FakeReplica.SHUTDOWN_MESSAGE);
            }
        }
    }

    @Test
    void reportsStartUpFailuresAndRepeatsAnInterruptedCreation() {
        assertThatThrownBy(() -> LocalCluster.open(directory, FakeReplica.createOptions("init-fail", "start")))
                .hasMessageContainingAll("code 7 during initialization", "simulated failure");
        assertThat(directory.resolve("cluster.toml")).doesNotExist();
        assertThat(directory.resolve("sydney").resolve(FakeReplica.MARKER_FILE)).exists();

        // Initializing fails on an existing marker, so the second run proves a clean-up and the third no initializing.
        for (int run = 2; run <= 3; run++) {
            assertThatThrownBy(() -> LocalCluster.open(directory, FakeReplica.createOptions("init", "fail")))
                    .hasMessageContainingAll("code 7 during start-up", "simulated failure");
        }
    }

    @Test
    void keepsReplicaDataWhoseConfigurationIsMissing() throws IOException {
        Path dataFile = Files.createDirectories(directory.resolve("tokyo")).resolve("wal");
        Files.writeString(dataFile, "data");
        for (int run = 0; run < 2; run++) {
            assertThatThrownBy(() -> LocalCluster.open(directory, FakeReplica.OPTIONS))
                    .hasMessageContainingAll("tokyo is not empty", "cluster.toml is missing");
        }
        assertThat(dataFile).hasContent("data");
    }

    @Test
    void namesAPortThatIsInUse() throws IOException {
        var replica = PortLayout.assignFreePorts(List.of("sydney")).getFirst();
        try (var socket = new ServerSocket()) {
            socket.bind(replica.getHttpAddress());
            assertThatThrownBy(() -> LocalCluster.open(directory, FakeReplica.OPTIONS.withBasePort(replica.httpPort())))
                    .hasMessageContaining("sydney cannot listen on port " + replica.httpPort());
        }
    }

    @Test
    void ignoresAPidFileThatNamesAnotherProgram() throws IOException {
        var pidFile = new PidFile(directory);
        pidFile.write(ProcessHandle.current().pid());
        assertThat(pidFile.findProcess()).isEmpty();
    }

    @Test
    void ignoresThePidFilesOfACopiedDirectory(@TempDir Path copy) throws Exception {
        try (LocalCluster original = LocalCluster.open(directory, FakeReplica.OPTIONS)) {
            Files.copy(
                    directory.resolve("tokyo/pid"),
                    Files.createDirectory(copy.resolve("tokyo")).resolve("pid"));
            Path configFile = Files.copy(original.getConfigFile(), copy.resolve("cluster.toml"));
            try (LocalCluster attached = LocalCluster.attach(configFile, FakeReplica.OPTIONS)) {
                assertThat(attached.isRunning("tokyo")).isFalse();
            }
        }
    }

    private ProcessHandle findProcess(String name) {
        return new PidFile(directory.resolve(name)).findProcess().orElseThrow();
    }

    private static ReplicaStatus fetchStatusWithFaults(LocalCluster cluster, String name) throws Exception {
        cluster.awaitReady(List.of(name));
        assertThat(cluster.awaitFaultsDelivered(TIMEOUT)).isTrue();
        try (var connection = new AdminConnection(cluster.getConfig().getReplica(name), ClientCredentials.PLAINTEXT)) {
            return connection.fetchStatus(TIMEOUT).orElseThrow();
        }
    }
}
