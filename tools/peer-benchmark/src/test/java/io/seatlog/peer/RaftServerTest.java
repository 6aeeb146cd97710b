package io.seatlog.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.bench.Bench;
import io.seatlog.bench.BenchListener;
import io.seatlog.bench.BenchOptions;
import io.seatlog.bench.ClusterSource;
import io.seatlog.bench.LoadSource;
import io.seatlog.bench.report.BenchReport;
import io.seatlog.bench.workload.WorkloadProfile;
import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.config.Setting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class RaftServerTest {
    @Test
    @Timeout(180)
    void executesTheLoadOfEveryRegionAndPassesTheChecker(@TempDir Path directory) throws Exception {
        LocalClusterOptions cluster = LocalClusterOptions.DEFAULTS
                .withProgram(RaftServer.PROGRAM)
                .withReplicaCount(3)
                .withSetting(Setting.WARMUP_MS, 0)
                .withJvmOptions(List.of("-XX:TieredStopAtLevel=1", "-Xmx1g"));
        var load = new LoadSource.Generated(WorkloadProfile.ONSALE, 300, Duration.ofSeconds(2));

        BenchReport report = Bench.runBenchmark(
                new BenchOptions(load).withCluster(new ClusterSource.Owned(cluster, directory)),
                new BenchListener() {});

        assertThat(report.isClean()).as("%s", report.check()).isTrue();
        assertThat(report.check().verifiedReplicas()).hasSize(3);
        assertThat(report.executed()).isPositive().isEqualTo(report.offered());
    }
}
