package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.client.ResultHandler;
import io.seatlog.command.Metric;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.Lookahead;
import io.seatlog.simulator.Bottleneck.Resource;
import io.seatlog.simulator.Network.Effect;
import io.seatlog.simulator.Network.Impairment;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The bench scenario recovery-storm-unbatched at a tenth of its rate, and of the admission headroom of 12 cores. The executor
 * is charged the CPU time of all stages. See journal/retry-waits-exceed-bound.md.
 */
@Tag("slow")
class RecoveryStormTest {
    private static final int SYDNEY = 0;
    private static final int RATE = 9_500;
    private static final long CUT_MICROS = 150 * MILLISECOND;
    private static final long KILL_MICROS = 720 * MILLISECOND;
    private static final int MIN_RECOVERED_COUNT = 2_000;

    private final LongSummaryStatistics latencyMicros = new LongSummaryStatistics();
    private long recoveredCount;

    @Test
    void answersWithinFiveSecondsWithEnoughCpu() {
        runStorm(RATE);

        assertThat(recoveredCount).isGreaterThanOrEqualTo(MIN_RECOVERED_COUNT);
        assertThat(latencyMicros.getMax()).isLessThan(5 * SECOND);
    }

    /** Survivors on 12 shared cores took about 4.5 s for 50,000 instances, a tenth of which is 1,100 per second. */
    @Test
    void answersWithinFiveSecondsWithInsufficientCpu() {
        runStorm(1_100);

        assertThat(latencyMicros.getMax()).isLessThan(5 * SECOND);
    }

    /** Throws no AssertionError, so that a violation cannot count as the expected failure. */
    private void runStorm(int commandsPerSecond) {
        var scheduler = new Scheduler();
        var context = new Context(createScenario(), new SeededRandom(1), scheduler, new Trace(scheduler, null));
        var bottleneck = new Bottleneck(Resource.EXECUTOR, commandsPerSecond);
        Violation violation = Simulation.runScript(
                        1, context, PlantedBug.NONE, cluster -> runBurst(cluster, bottleneck))
                .violation();
        if (violation != null) {
            throw new IllegalStateException("unexpected violation", violation);
        }
    }

    private void runBurst(Cluster cluster, Bottleneck bottleneck) {
        Scheduler scheduler = cluster.context.scheduler();
        var workload = new SaleWorkload(cluster, new SeededRandom(2));
        List<SimulatedServer> servers = cluster.hosts.stream()
                .map(host -> new SimulatedServer(cluster, host))
                .toList();
        ResultHandler handler = (tag, _, _, _) -> latencyMicros.accept(
                scheduler.getTime() - workload.commands.get((int) tag).request().submittedAt);
        List<SimulatedClient> clients = IntStream.range(0, Regions.COUNT)
                .mapToObj(region -> new SimulatedClient(cluster.context, region, servers, Isolation.NONE, handler))
                .toList();
        cluster.network.setLatencies(Regions::getOneWayMicros);
        cluster.hosts.forEach(host -> host.admissionStep /= 10);
        servers.forEach(SimulatedServer::startProcess);
        scheduler.advanceTime(7 * SECOND);

        cluster.hosts.forEach(host -> host.bottleneck = bottleneck);
        var cut = new Impairment(Effect.DROP, ~(1 << SYDNEY), 1 << SYDNEY, Message.class, 1, 0);
        scheduler.schedule(CUT_MICROS, () -> cluster.network.addImpairment(cut, KILL_MICROS - CUT_MICROS));
        long startMicros = scheduler.getTime();
        while (scheduler.getTime() - startMicros < KILL_MICROS) {
            int index = workload.addCommand();
            // Sydney has 80% of the load.
            int region = index % 5 == 0 ? 1 + index / 5 % 4 : SYDNEY;
            clients.get(region).submitCommand(index, workload.commands.get(index));
            scheduler.advanceTime(SECOND / RATE);
        }
        servers.get(SYDNEY).killProcess();
        if (!scheduler.runUntil(() -> latencyMicros.getCount() == workload.commands.size(), 11 * SECOND)) {
            throw new IllegalStateException("a command has no final status after the client's request timeout");
        }

        recoveredCount = cluster.listHosts(~(1 << SYDNEY)).stream()
                .mapToLong(host -> host.getProcess().getMetric(Metric.RECOVERED_COMMANDS_TOTAL))
                .max()
                .orElseThrow();
        cluster.hosts.forEach(host -> host.bottleneck = null);
        servers.get(SYDNEY).startProcess();
        scheduler.runUntil(() -> cluster.getServingMask() == LoadedCluster.ALL, 11 * SECOND);
    }

    private static Scenario createScenario() {
        Scenario base = LatencySimulation.SCENARIO;
        return new Scenario(
                base.thresholds(),
                base.seatCount(),
                /* maxBatchCommands= */ 1,
                List.of(Lookahead.OFF),
                base.retryWindowMicros(),
                base.snapshotIntervalMicros(),
                base.retentionBytes(),
                base.segmentBytes(),
                base.filterBits(),
                base.meanSubmissionGapMicros(),
                base.maxSubmissionCommands(),
                base.maxLatencyMicros(),
                base.maxSyncMicros(),
                base.maxExecutorMicros(),
                base.faultKinds(),
                base.meanFaultGapMicros(),
                base.faultPhaseMicros(),
                base.clockFaults(),
                base.isRecoveryStress(),
                base.hasSoak(),
                base.isRelaying());
    }
}
