package io.seatlog.cli;

import static io.seatlog.cli.TestDeployment.requireSuccess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.collect.ObjectArrays;
import io.seatlog.cluster.Fault;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.config.Setting;
import java.nio.file.Path;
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
                    .withMessageContaining("epoch 2 has the cluster version 2, but this binary supports at most 1");
            cluster.applyFault(Fault.of(Fault.Action.UPGRADE, "tokyo"));
            for (String name : cluster.getConfig().getReplicaNames()) {
                int earlierSeat = 1 + cluster.getConfig().getReplicaIndex(name);
                requireSuccess(runCommand("refund", earlierSeat, "--owner", 42, "--replica", name, "--timeout", "60s"));
                assertThat(runCommand("refund", 4, "--owner", 42, "--replica", name, "--timeout", "60s")
                                .output())
                        .as("version 2 stores the time of a purchase, and delays its refund")
                        .contains("SEAT_UNAVAILABLE");
                assertThat(cluster.getLogFile(name)).content().doesNotContain("results differ", "is damaged");
            }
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
