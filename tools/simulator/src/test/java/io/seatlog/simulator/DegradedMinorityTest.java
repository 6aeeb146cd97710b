package io.seatlog.simulator;

import static io.seatlog.simulator.LatencySimulation.LOAD_MICROS;
import static io.seatlog.simulator.LoadedCluster.ALL;
import static io.seatlog.simulator.LoadedCluster.FOREVER;
import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message;
import io.seatlog.simulator.LoadedCluster.Answer;
import io.seatlog.simulator.Network.BandwidthLimit;
import io.seatlog.simulator.Network.Effect;
import io.seatlog.simulator.Network.Impairment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two replicas are degraded, and keep proposing. See journal/degraded-minority-causes-refusals.md. */
@Tag("slow")
class DegradedMinorityTest {
    private static final int DEGRADED_MASK = 0b00011;
    private static final int SYDNEY_AND_FRANKFURT_MASK = 0b00101;

    /** Each replica sends 120,000 bytes/s of commands to each peer. */
    private static final int RATE = 600;

    private static final int COMMAND_BYTES = 1_000;

    /** Stands for the scheduling delays of saturated cores. It is below {@code Timeouts.HEALTHY_SYNC}. */
    private static final long BUSY_SYNC_MICROS = 60 * MILLISECOND;

    @ParameterizedTest(name = "{0} bytes/s on each link to them, a loss of {1} from them, and {2} ms per sync")
    @CsvSource({"130000, 0, 0", "100000, 0.5, 0", "10000000, 0.5, 0", "10000000, 0, 700"})
    void healthyReplicasAreNotOverloadedAndAllAnswerInTime(int bytesPerSecond, double lossProbability, int syncMillis) {
        List<Answer> answers = runLoad(bytesPerSecond, lossProbability, syncMillis);

        assertThat(answers.size()).isEqualTo(17 * RATE);
        assertThat(answers.stream().mapToLong(Answer::latencyMicros).max().orElseThrow())
                .isLessThan(5 * SECOND);
        assertThat(countHealthyAnswers(answers, Outcome.OVERLOADED)).isZero();
    }

    @Test
    void healthyReplicasRefuseNothing() {
        for (double lossProbability : new double[] {0.2, 0.35, 0.5}) {
            assertThat(countHealthyAnswers(runLoad(100_000, lossProbability, 0), Outcome.NO_QUORUM))
                    .isZero();
        }
    }

    @ParameterizedTest(name = "{0} bytes/s on each link to them, and a loss of {1} in both directions")
    @CsvSource({"5000, 0.5", "20000, 0.5"})
    void libraryClientsOfAllRegionsGetAnswersInTime(int bytesPerSecond, double lossProbability) {
        var report = new LatencyReport();
        LatencySimulation.FaultScript script = (cluster, _) -> {
            Network network = cluster.network;
            network.addBandwidthLimit(new BandwidthLimit(ALL, DEGRADED_MASK, false, bytesPerSecond), LOAD_MICROS);
            network.addImpairment(
                    new Impairment(Effect.DROP, DEGRADED_MASK, ALL, Message.class, lossProbability, 0), LOAD_MICROS);
            network.addImpairment(
                    new Impairment(Effect.DROP, ALL, DEGRADED_MASK, Message.class, lossProbability, 0), LOAD_MICROS);
        };
        var options = new LatencySimulation.Options(FaultSchedule.NONE, 1_000, PlantedBug.NONE);

        assertThat(LatencySimulation.runSeed(1, options, script, report, null).violation())
                .isNull();

        assertThat(report.getUnknownCount()).isZero();
        assertThat(report.getOverallPercentiles().maxMillis()).isLessThan(5_000);
    }

    /** They execute 91% if the slow replicas delay recovery. See journal/slow-minority-delays-recovery.md. */
    @Test
    void busyReplicasExecuteNearlyEverythingBesideTwoSlowDisks() {
        int rate = 300;
        long executedCount = 0;
        for (int slowMask : new int[] {SYDNEY_AND_FRANKFURT_MASK, DEGRADED_MASK, 0b11000}) {
            List<Answer> answers = runBusyLoad(rate, script -> script.setSyncDelay(slowMask, 600 * MILLISECOND));
            executedCount += countAnswers(answers, ~slowMask, Outcome.EXECUTED);
        }

        assertThat(executedCount / (3 * 22.0 * rate * 3 / 5)).isGreaterThan(0.985);
    }

    @Test
    void busyReplicasExecuteEverythingBesideTwoSlowDisks() {
        for (int slowMask : new int[] {SYDNEY_AND_FRANKFURT_MASK, DEGRADED_MASK}) {
            for (int syncMillis : new int[] {600, 500, 700}) {
                checkBusyReplicas(slowMask, script -> script.setSyncDelay(slowMask, syncMillis * MILLISECOND));
            }
        }
    }

    @Test
    void busyReplicasExecuteEverythingBesideTwoCrashes() {
        checkBusyReplicas(
                DEGRADED_MASK, script -> script.cluster.listHosts(DEGRADED_MASK).forEach(Host::stopProcess));
    }

    @Test
    void secondCrashDelaysHotSeatsByLessThanOneSecond() {
        LoadedCluster.runScript(script -> {
            script.setSeatCount(3);
            script.cluster.listHosts(0b00010).forEach(Host::stopProcess);
            script.runLoad(ALL, 200, 20, 4 * SECOND);
            long startMicros = script.scheduler.getTime();

            script.cluster.listHosts(0b00001).forEach(Host::stopProcess);
            script.runLoad(ALL & ~DEGRADED_MASK, 120, 20, 2 * SECOND);
            script.scheduler.advanceTime(3 * SECOND);

            assertThat(script.computeExecutedRatio(startMicros, FOREVER, SECOND))
                    .isOne();
        });
    }

    private static void checkBusyReplicas(int faultyMask, Consumer<LoadedCluster> fault) {
        assertThat(countAnswers(runBusyLoad(RATE, fault), ~faultyMask, Outcome.EXECUTED))
                .isEqualTo(22 * RATE * 3 / 5);
    }

    private static List<Answer> runBusyLoad(int rate, Consumer<LoadedCluster> fault) {
        List<Answer> answers = new ArrayList<>();
        LoadedCluster.runScript(script -> {
            script.stopRetries();
            script.setSyncDelay(ALL, BUSY_SYNC_MICROS);
            script.runLoad(ALL, rate, 10, 2 * SECOND);
            fault.accept(script);
            script.runLoad(ALL, rate, 10, 20 * SECOND);
            script.scheduler.advanceTime(5 * SECOND);
            answers.addAll(script.answers);
        });
        return answers;
    }

    private static long countHealthyAnswers(List<Answer> answers, Outcome outcome) {
        return countAnswers(answers, ~DEGRADED_MASK, outcome);
    }

    private static long countAnswers(List<Answer> answers, int replicaMask, Outcome outcome) {
        return answers.stream()
                .filter(answer -> (replicaMask >> answer.replica() & 1) != 0 && answer.outcome() == outcome)
                .count();
    }

    private static List<Answer> runLoad(int bytesPerSecond, double lossProbability, int syncMillis) {
        List<Answer> answers = new ArrayList<>();
        LoadedCluster.runScript(script -> {
            script.stopRetries();
            script.runLoad(ALL, RATE, COMMAND_BYTES, 2 * SECOND);
            Network network = script.cluster.network;
            network.addBandwidthLimit(new BandwidthLimit(ALL, DEGRADED_MASK, false, bytesPerSecond), FOREVER);
            network.addImpairment(
                    new Impairment(Effect.DROP, DEGRADED_MASK, ALL, Message.class, lossProbability, 0), FOREVER);
            script.setSyncDelay(DEGRADED_MASK, syncMillis * MILLISECOND);
            script.runLoad(ALL, RATE, COMMAND_BYTES, 15 * SECOND);
            script.scheduler.advanceTime(5 * SECOND);
            answers.addAll(script.answers);
        });
        return answers;
    }
}
