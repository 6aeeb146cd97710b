package io.seatlog.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.bench.check.CheckReport.Verdict;
import io.seatlog.bench.check.ViolationKind;
import io.seatlog.bench.client.ClientInterface;
import io.seatlog.bench.client.ClientSetup;
import io.seatlog.bench.fault.FaultSource;
import io.seatlog.bench.report.BenchReport;
import io.seatlog.bench.report.TextReport;
import io.seatlog.bench.report.TimelineSecond;
import io.seatlog.bench.workload.WorkloadProfile;
import io.seatlog.cluster.FaultSchedule;
import io.seatlog.command.LogStatus;
import io.seatlog.config.ConfigFile;
import io.seatlog.config.EmulationConfig;
import io.seatlog.seats.SeatInventory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the generator and the checker over gRPC. */
@Tag("slow")
class BenchTest {
    private static final int SEAT_COUNT = 100_000;
    private static final LoadSource LOAD =
            new LoadSource.Generated(WorkloadProfile.ONSALE, 3_000, Duration.ofSeconds(1));

    @TempDir
    Path directory;

    private SequencedCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new SequencedCluster(3, SEAT_COUNT, directory.resolve("cluster.toml"));
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    private BenchReport runBench(LoadSource load, Duration warmup, BenchListener listener) throws Exception {
        var source = new ClusterSource.Existing(directory.resolve("cluster.toml"));
        return Bench.runBenchmark(new BenchOptions(load, source, null, warmup, 1), listener);
    }

    @Test
    void comparesEveryFinalStateWithOneHistory() throws Exception {
        var source = new ClusterSource.Existing(directory.resolve("cluster.toml"), 1);
        BenchReport report =
                Bench.runBenchmark(new BenchOptions(LOAD, source, null, Duration.ZERO, 1), new BenchListener() {});

        assertThat(report.check().verdict()).as(TextReport.formatReport(report)).isEqualTo(Verdict.CLEAN);
        assertThat(report.check().verifiedReplicas()).hasSize(3);
        assertThat(report.check().checkedCommands()).isEqualTo(report.executed());
        assertThat(report.check().notes())
                .filteredOn(note -> note.contains("not their order"))
                .hasSize(2);
    }

    @Test
    void generatorsOfAllRegionsSendTheLoadOfOneAndEachChecksAllCommands() throws Exception {
        long startMillis = System.currentTimeMillis();
        BenchReport whole = runBench(LOAD, Duration.ZERO, new BenchListener() {});
        // The first run shows how long the preparation takes on this machine.
        long nowMillis = System.currentTimeMillis();
        long commonStartMillis = nowMillis + 2 * (nowMillis - startMillis);
        try (var threads = Executors.newCachedThreadPool()) {
            Map<String, Future<BenchReport>> runs = new LinkedHashMap<>();
            whole.regions()
                    .keySet()
                    .forEach(name -> runs.put(
                            name,
                            threads.submit(() -> runRegion(new RegionShare(name, List.of(), commonStartMillis)))));
            for (var run : runs.entrySet()) {
                BenchReport report = run.getValue().get();
                assertThat(report.check().verdict())
                        .as(TextReport.formatReport(report))
                        .isEqualTo(Verdict.CLEAN);
                assertThat(report.regions()).containsOnlyKeys(run.getKey());
                assertThat(report.executed())
                        .isEqualTo(whole.regions().get(run.getKey()).executed());
                assertThat(report.check().checkedCommands()).isEqualTo(whole.executed());
                assertThat(report.check().verifiedReplicas()).containsExactly(run.getKey());
                assertThat(report.check().notes()).noneMatch(note -> note.contains("other clients"));
            }
        }
    }

    @Test
    void regionShareOrdersTheReplicasAndRejectsBadValues() {
        var share = new RegionShare("c", List.of("b"), 5);
        assertThat(share.orderReplicas(List.of("a", "b", "c", "d"))).containsExactly("c", "b", "d", "a");
        assertThatThrownBy(() -> share.orderReplicas(List.of("a", "c"))).hasMessageContaining("--fallbacks has 'b'");
        assertThatThrownBy(() -> runRegion(share)).hasMessageContaining("--region has 'c'");
        assertThatThrownBy(share::computeStartDelay).hasMessageContaining("--start-at is 5");
    }

    private BenchReport runRegion(RegionShare share) throws Exception {
        var source = new ClusterSource.Existing(directory.resolve("cluster.toml"), 1, share);
        return Bench.runBenchmark(new BenchOptions(LOAD).withCluster(source), new BenchListener() {});
    }

    @Test
    void checksASecondRunOnTheStateOfTheFirst() throws Exception {
        BenchReport first = runBench(LOAD, Duration.ZERO, new BenchListener() {});
        BenchReport second = runBench(LOAD, Duration.ofMillis(500), new BenchListener() {});

        for (BenchReport report : List.of(first, second)) {
            assertThat(report.check().verdict())
                    .as(TextReport.formatReport(report))
                    .isEqualTo(Verdict.CLEAN);
            assertThat(report.check().verifiedReplicas()).hasSize(3);
            assertThat(report.executed()).isEqualTo(report.offered()).isBetween(2_700L, 3_300L);
            assertThat(report.timeline().stream()
                            .mapToLong(TimelineSecond::executed)
                            .sum())
                    .isEqualTo(report.executed());
            assertThat(report.successfulHoldsPerSecond()).isPositive();
        }
        assertThat(first.check().checkedCommands()).isEqualTo(first.executed());
        assertThat(second.check().checkedCommands()).isGreaterThan(second.executed() + 1_000);
        JsonNode json = JsonMapper.shared().readTree(first.formatJson());
        assertThat(json.propertyNames())
                .contains("offered", "executed", "refused", "unknown", "violations", "executedPerSecond")
                .contains("fastPathRatio", "worstSecondP99Ms", "peakRssMib", "statusCounts");
        assertThat(json.at("/regions/tokyo/latencyMs").propertyNames())
                .containsExactly("mean", "p50", "p99", "p999", "max");
    }

    /** Sydney's replica is never ready, so its client depends on the links to the other regions. */
    @Test
    void failoverCostsTheRoundTripAndStopsDuringAnIsolation() throws Exception {
        cluster.members.getFirst().state = LogStatus.State.NO_QUORUM;
        cluster.members.getFirst().isSilent = true;
        Path configFile = directory.resolve("cluster.toml");
        int[][] rttMillis = {{0, 200, 300}, {200, 0, 100}, {300, 100, 0}};
        ConfigFile.saveConfig(
                ConfigFile.loadConfig(configFile)
                        .withEmulation(new EmulationConfig(rttMillis, 0, 1, 0, Optional.empty())),
                configFile);
        Path trace = Files.writeString(directory.resolve("trace.csv"), """
                offset_us,region,request_id,operation,seats,owner,ttl_ms
                500000,sydney,a,hold,1,7,60000
                500000,tokyo,b,hold,2,7,60000
                2100000,frankfurt,c,hold,3,7,60000
                5100000,sydney,d,hold,4,7,60000
                """);
        var options = new BenchOptions(new LoadSource.Trace(trace))
                .withCluster(new ClusterSource.Existing(configFile))
                .withFaults(FaultSchedule.parse("offset_ms,action,target,value\n0,isolate,sydney,\n2000,heal,,\n"));

        BenchReport report = Bench.runBenchmark(options, new BenchListener() {});

        String text = TextReport.formatReport(report);
        assertThat(report.check().verdict()).as(text).isEqualTo(Verdict.CLEAN);
        assertThat(report.executed()).as(text).isEqualTo(4);
        assertThat(report.regions().get("sydney").slowestAnswerMs()).isGreaterThanOrEqualTo(1_500);
        JsonNode json = JsonMapper.shared().readTree(report.formatJson());
        assertThat(json.at("/afterHeal/regions/sydney/slowestAnswerMs").doubleValue())
                .isGreaterThanOrEqualTo(200);
        assertThat(json.at("/afterHeal/regions/sydney/offered").longValue()).isEqualTo(1);
        assertThat(json.at("/afterHeal/otherRegions/executed").longValue()).isEqualTo(1);
        assertThat(json.at("/otherRegions/executed").longValue()).isEqualTo(2);
        assertThat(json.at("/firstFiveSeconds/allRegions/executed").longValue()).isEqualTo(3);
        assertThat(json.at("/scheduledTimeline/0/slowestAnswerMs").doubleValue())
                .isGreaterThanOrEqualTo(1_500);
        assertThat(json.at("/scheduledTimeline/1/slowestAnswerMs").doubleValue())
                .isZero();
        assertThat(text).contains("After heal", "all regions except sydney");
    }

    private BenchReport runClients(ClientSetup clients) throws Exception {
        var source = new ClusterSource.Existing(directory.resolve("cluster.toml"));
        var load = new LoadSource.Generated(WorkloadProfile.ONSALE, 600, Duration.ofSeconds(1));
        BenchReport report = Bench.runBenchmark(
                new BenchOptions(load, source, FaultSource.Fixed.NONE, Duration.ZERO, 1, clients),
                new BenchListener() {});
        assertThat(report.check().verdict()).as(TextReport.formatReport(report)).isEqualTo(Verdict.CLEAN);
        assertThat(report.executed())
                .isEqualTo(report.offered())
                .isEqualTo(report.check().checkedCommands())
                .isPositive();
        return report;
    }

    @ParameterizedTest
    @EnumSource
    void checksTheRepliesOfEachInterface(ClientInterface clientInterface) throws Exception {
        BenchReport report = runClients(new ClientSetup(clientInterface, 10, ClientSetup.Stress.NONE));

        assertThat(report.openConnections()).isEqualTo(10);
        assertThat(report.replicas().values()).allMatch(replica -> replica.servingAgainMs() != null);
    }

    @Test
    void commandsOfTheNonReadingClientChangeNoSeat() throws Exception {
        runClients(new ClientSetup(ClientInterface.STREAM, 0, ClientSetup.Stress.NON_READING));
    }

    @Test
    void replaysATraceWithARetryAndAConflict() throws Exception {
        Path trace = Files.writeString(directory.resolve("trace.csv"), """
                offset_us,region,request_id,operation,seats,owner,ttl_ms
                0,sydney,a,hold,1;2,7,60000
                0,tokyo,a,hold,1;2,7,60000
                1000,frankfurt,b,hold,5,8,60000
                1000,tokyo,b,hold,6,8,60000
                """);

        BenchReport report = runBench(new LoadSource.Trace(trace), Duration.ZERO, new BenchListener() {});

        assertThat(report.check().verdict()).as(TextReport.formatReport(report)).isEqualTo(Verdict.CLEAN);
        assertThat(report.statusCounts()).containsEntry("OK", 3L).containsEntry("REQUEST_ID_CONFLICT", 1L);
        assertThat(report.check().checkedCommands()).isEqualTo(2);
    }

    @Test
    void reportsAReplicaThatSilentlyLosesItsState() throws Exception {
        SequencedCluster.Member member = cluster.members.getLast();
        BenchReport report = runBench(LOAD, Duration.ZERO, new BenchListener() {
            @Override
            public void onSecond(TimelineSecond second) {
                member.executor.execute(
                        () -> member.inventory.restoreSnapshot(new SeatInventory(SEAT_COUNT).captureSnapshot()));
            }
        });

        assertThat(report.isClean()).isFalse();
        assertThat(report.violations()).isPositive();
        assertThat(report.check().violationCounts()).containsKey(ViolationKind.DIVERGENT_STATE);
        assertThat(TextReport.formatReport(report)).contains("VIOLATED", "on frankfurt");
    }
}
