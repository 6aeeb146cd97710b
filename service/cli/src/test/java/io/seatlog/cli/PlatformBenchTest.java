package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.bench.Bench;
import io.seatlog.bench.BenchListener;
import io.seatlog.bench.BenchOptions;
import io.seatlog.bench.ClusterSource;
import io.seatlog.bench.LoadSource;
import io.seatlog.bench.RegionShare;
import io.seatlog.bench.check.CheckReport.Verdict;
import io.seatlog.bench.client.ClientInterface;
import io.seatlog.bench.client.ClientSetup;
import io.seatlog.bench.fault.FaultSource;
import io.seatlog.bench.read.ReaderSetup;
import io.seatlog.bench.report.BenchReport;
import io.seatlog.bench.report.FeedReport;
import io.seatlog.bench.report.TextReport;
import io.seatlog.bench.workload.WorkloadProfile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the platform workload on real replicas, through each interface and from several generators. */
@Timeout(300)
@Tag("slow")
class PlatformBenchTest {
    private static final LoadSource LOAD =
            new LoadSource.Generated(WorkloadProfile.PLATFORM, 300, Duration.ofSeconds(1), Duration.ZERO, 1);

    @TempDir
    Path directory;

    private BenchReport runCleanLoad(ClusterSource source, ClientSetup clients) throws Exception {
        BenchReport report = Bench.runBenchmark(
                new BenchOptions(
                        LOAD,
                        source,
                        FaultSource.Fixed.NONE,
                        Duration.ZERO,
                        1,
                        clients,
                        new ReaderSetup(0, List.of(), 0, true)),
                new BenchListener() {});
        assertThat(report.check().verdict()).as(TextReport.formatReport(report)).isEqualTo(Verdict.CLEAN);
        assertThat(report.statusCounts()).containsEntry("INVALID", 0L);
        assertThat(report.successfulHoldsPerSecond()).isPositive();
        assertThat(report.feed()).extracting(FeedReport::changes).isNotEqualTo(0L);
        return report;
    }

    @Test
    void onlyOneRunUsesAPreparedCatalogAndEachReportsItsPhases() throws Exception {
        Path configFile = directory.resolve("cluster.toml");
        List<String> progress = new ArrayList<>();
        var listener = new BenchListener() {
            @Override
            public void onPhase(String description) {
                progress.add(description);
            }
        };
        try (var _ = new InProcessCluster(directory, 10, 16, "sydney")) {
            Bench.prepareCatalog(configFile, 1, listener);
            for (int run = 1; run <= 2; run++) {
                BenchReport report = Bench.runBenchmark(
                        new BenchOptions(LOAD).withCluster(new ClusterSource.Existing(configFile)), listener);
                assertThat(report.check().verdict()).isEqualTo(Verdict.CLEAN);
                assertThat(progress).filteredOn("Creating 1 events"::equals).hasSize(run);
                assertThat(report.phases().get("sydney").slowestMs().get("proposal_sync"))
                        .isPositive();
            }
        }
    }

    @Test
    void eachInterfaceAndSeveralGeneratorsGiveACleanCheck() throws Exception {
        Path configFile = directory.resolve("cluster.toml");
        try (var _ = new InProcessCluster(directory, 10, 16, "sydney", "tokyo", "frankfurt");
                var threads = Executors.newCachedThreadPool()) {
            long startMillis = System.currentTimeMillis();
            for (ClientInterface clientInterface : ClientInterface.values()) {
                runCleanLoad(
                        new ClusterSource.Existing(configFile),
                        new ClientSetup(clientInterface, 6, ClientSetup.Stress.NONE));
            }
            // The first runs show how long the preparation takes on this machine.
            long nowMillis = System.currentTimeMillis();
            long commonStartMillis = nowMillis + (nowMillis - startMillis) / 2;
            List<Future<BenchReport>> runs = Stream.of("sydney", "tokyo", "frankfurt")
                    .map(name -> new ClusterSource.Existing(
                            configFile, 1, new RegionShare(name, List.of(), commonStartMillis)))
                    .map(source -> threads.submit(() -> runCleanLoad(source, ClientSetup.LIBRARY)))
                    .toList();
            long executedCount = 0;
            for (Future<BenchReport> run : runs) {
                executedCount += run.get().executed();
            }
            assertThat(runs.getFirst().get().check().checkedCommands()).isGreaterThanOrEqualTo(executedCount);
        }
    }
}
