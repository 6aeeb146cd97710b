package io.seatlog.cli;

import static io.seatlog.cli.TestDeployment.requireSuccess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.collect.ObjectArrays;
import io.seatlog.api.SeatState;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.client.SeatClient;
import io.seatlog.client.SeatMap;
import io.seatlog.cluster.Fault;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two builds, in processes of their own. */
@Tag("slow")
@Timeout(400)
class RollingUpgradeTest {

    private static final LocalClusterOptions OPTIONS = LocalClusterOptions.DEFAULTS
            .withReplicaCount(3)
            .withWan(LocalClusterOptions.NO_WAN)
            .withSetting(Setting.SEAT_COUNT, 100)
            .withSetting(Setting.WARMUP_MS, 0);

    @TempDir
    Path directory;

    @Test
    void eitherBuildReplacesTheOtherUntilTheUpgradeIsFinalized() throws Exception {
        try (LocalCluster cluster = LocalCluster.open(directory, OPTIONS)) {
            cluster.applyFault(Fault.of(Fault.Action.UPGRADE, "sydney", "tokyo"));
            buySeat(1);
            assertThat(runCommand("upgrade", "finalize").exitCode()).isEqualTo(ExitCode.REFUSED);
            cluster.applyFault(Fault.of(Fault.Action.DOWNGRADE, "tokyo"));
            buySeat(2);
            cluster.applyFault(Fault.of(Fault.Action.UPGRADE, "tokyo", "frankfurt"));
            buySeat(3);
            cluster.applyFault(Fault.of(Fault.Action.FINALIZE_UPGRADE));
            buySeat(4);

            assertThatIOException()
                    .isThrownBy(() -> cluster.applyFault(Fault.of(Fault.Action.DOWNGRADE, "tokyo")))
                    .withMessageContaining("epoch 2 has the cluster version 3, but this binary supports at most 2");
            cluster.applyFault(Fault.of(Fault.Action.UPGRADE, "tokyo"));
            for (String name : cluster.getConfig().getReplicaNames()) {
                int earlierSeat = 1 + cluster.getConfig().getReplicaIndex(name);
                requireSuccess(runCommand("refund", earlierSeat, "--owner", 42, "--replica", name, "--timeout", "60s"));
                assertThat(runCommand("refund", 4, "--owner", 42, "--replica", name, "--timeout", "60s")
                                .output())
                        .as("version 3 stores the time of a purchase, and delays its refund")
                        .contains("SEAT_UNAVAILABLE");
                assertThat(cluster.getLogFile(name)).content().doesNotContain("results differ", "is damaged");
            }
        }
    }

    @Test
    void upgradedReaderFollowsTheFinalizationAndLoadsTheNewFormat() throws Exception {
        try (LocalCluster cluster = LocalCluster.open(directory, OPTIONS)) {
            cluster.applyFault(Fault.of(Fault.Action.UPGRADE));
            ReplicaConfig reader = cluster.getReaders().startReaders(1).getFirst();
            cluster.applyFault(Fault.of(Fault.Action.UPGRADE, reader.name()));
            buySeat(1);
            assertThat(listSoldSeats(cluster, reader)).containsExactly(1);

            // The voters remember the first build's reader for some seconds.
            while (runCommand("upgrade", "finalize").exitCode() == ExitCode.REFUSED) {
                Thread.sleep(500);
            }
            buySeat(2);
            assertThat(listSoldSeats(cluster, reader)).containsExactly(1, 2);

            cluster.applyFault(Fault.of(Fault.Action.RESTART, reader.name()));
            buySeat(3);
            assertThat(listSoldSeats(cluster, reader)).containsExactly(1, 2, 3);

            // This process runs the first build.
            Path backup = directory.resolve("version-3.backup");
            requireSuccess(runCommand("backup", backup));
            assertThat(CliResult.runCommand("export-backup", backup).errors())
                    .contains("the backup has the cluster version 3, but this binary supports at most 2");
        }
    }

    private static List<Integer> listSoldSeats(LocalCluster cluster, ReplicaConfig reader)
            throws IOException, InterruptedException {
        cluster.getReaders().awaitCurrent(reader.name(), Duration.ofSeconds(60));
        // A reader can cache a seat map for this long.
        Thread.sleep(1_000);
        try (var client = new SeatClient(new ClientOptions(List.of(new Endpoint(reader.host(), reader.grpcPort()))))) {
            SeatMap map = client.getSeatMap(0, 5).join();
            return IntStream.range(0, 5)
                    .filter(seat -> map.getState(seat) == SeatState.SOLD)
                    .boxed()
                    .toList();
        }
    }

    private void buySeat(int seat) {
        requireSuccess(runCommand("hold", seat, "--owner", 42, "--timeout", "60s"));
        requireSuccess(runCommand("purchase", seat, "--owner", 42, "--timeout", "60s"));
    }

    private CliResult runCommand(Object... arguments) {
        return CliResult.runCommand(ObjectArrays.concat(arguments, new Object[] {"--config", directory}, Object.class));
    }
}
