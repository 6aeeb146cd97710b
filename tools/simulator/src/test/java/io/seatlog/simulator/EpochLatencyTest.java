package io.seatlog.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Member;
import io.seatlog.command.Outcome;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.model.Thresholds;
import io.seatlog.simulator.Bottleneck.Resource;
import io.seatlog.simulator.Violation.Property;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three members grow to five, over round trips of 200 ms. A probe goes to the first member every 100 ms. */
@SuppressWarnings("NullAway.Init") // runGrowth sets the fields
@Tag("slow")
class EpochLatencyTest {
    private static final String JOURNAL = "journal/saturated-cores-delay-answers.md";

    /** The documented delay of a change of members. */
    private static final long MAX_LATENCY_MICROS = 1_500 * MILLISECOND;

    /** Half of the load. */
    private static final int SLOW_EXECUTOR_RATE = 20;

    private static final Scenario SCENARIO = new Scenario(
            Thresholds.createDefault(3),
            /* seatCount= */ 200,
            /* maxBatchCommands= */ 8192,
            List.of(Lookahead.AUTO),
            /* retryWindowMicros= */ 60 * SECOND,
            /* snapshotIntervalMicros= */ 2 * SECOND,
            /* retentionBytes= */ 256L << 20,
            /* segmentBytes= */ 8192,
            /* filterBits= */ 10,
            /* meanSubmissionGapMicros= */ 50 * MILLISECOND,
            /* maxSubmissionCommands= */ 2,
            /* maxLatencyMicros= */ 100 * MILLISECOND,
            /* maxSyncMicros= */ 2 * MILLISECOND,
            /* maxExecutorMicros= */ MILLISECOND,
            Set.of(),
            /* meanFaultGapMicros= */ SECOND,
            /* faultPhaseMicros= */ 0,
            Scenario.ClockFaults.SKEW,
            /* isRecoveryStress= */ false,
            /* hasSoak= */ false,
            /* isRelaying= */ false);

    private final LongSummaryStatistics latencies = new LongSummaryStatistics();
    private final List<Outcome> outcomes = new ArrayList<>();
    private EpochSimulation simulation;
    private EpochCluster cluster;
    private boolean isProbing = true;

    @Test
    void crashAndChangeJustAfterAPromotionRefuseNothing() {
        runGrowth(0, this::replaceCrashedMember);

        assertThat(outcomes).containsOnly(Outcome.EXECUTED);
        assertThat(latencies.getMax()).isLessThan(MAX_LATENCY_MICROS);
    }

    @Test
    void crashJustAfterThePromotionOfSlowExecutorsRefusesNothing() {
        runGrowth(0, () -> {
            slowDownNewcomers();
            cluster.hosts.get(2).stopProcess();
        });

        assertThat(outcomes).containsOnly(Outcome.EXECUTED);
    }

    /** An epoch retires only once f+1 members have executed it, which needs a newcomer here. */
    @Test
    @ExpectedToFail(value = JOURNAL, withExceptions = AssertionError.class)
    void crashAndChangeJustAfterThePromotionOfSlowExecutorsRefuseNothing() {
        runGrowth(0, () -> {
            slowDownNewcomers();
            advanceTime(SECOND);
            replaceCrashedMember();
        });

        assertThat(outcomes).containsOnly(Outcome.EXECUTED);
    }

    @Test
    @ExpectedToFail(value = JOURNAL, withExceptions = AssertionError.class)
    void changeOnSaturatedCoresExecutesEveryCommandInTime() {
        runGrowth(100 * MILLISECOND, () -> {});

        assertThat(latencies.getMax()).isLessThan(MAX_LATENCY_MICROS);
        assertThat(outcomes).containsOnly(Outcome.EXECUTED);
    }

    private void slowDownNewcomers() {
        cluster.hosts
                .subList(3, 5)
                .forEach(host -> host.bottleneck = new Bottleneck(Resource.EXECUTOR, SLOW_EXECUTOR_RATE));
    }

    private void replaceCrashedMember() {
        cluster.hosts.get(2).stopProcess();
        advanceTime(500 * MILLISECOND);
        requestMembers(0, 1, 3, 4, 5);
    }

    private void runGrowth(long maxSchedulingMicros, Runnable afterPromotion) {
        Simulation.Result result =
                EpochSimulation.runScript(1, SCENARIO, new SeededRandom(1), EpochBug.NONE, null, started -> {
                    simulation = started;
                    cluster = started.cluster;
                    startCluster();
                    repeatProbes();
                    requestMembers(0, 1, 2, 3, 4);
                    cluster.hosts.forEach(host -> host.maxSchedulingMicros = maxSchedulingMicros);
                    waitForEpoch(2);
                    advanceTime(SECOND);
                    cluster.hosts.forEach(EpochHost::startProcess);
                    waitForEpoch(3);
                    afterPromotion.run();
                    advanceTime(6 * SECOND);
                    endFaults();
                });
        // This is no AssertionError, so it never counts as the expected failure.
        checkState(result.violation() == null, "%s", result.describeOutcome());
    }

    private void startCluster() {
        cluster.network.setLatencies((_, _) -> SCENARIO.maxLatencyMicros());
        cluster.hosts.forEach(EpochHost::startProcess);
        simulation.startLoad();
        simulation.waitUntil(simulation::areAllMembersServing, 30 * SECOND, Property.PROGRESS, "no start");
        advanceTime(SECOND);
    }

    private void endFaults() {
        isProbing = false;
        for (EpochHost host : cluster.hosts) {
            host.maxSchedulingMicros = 0;
            host.bottleneck = null;
            host.startProcess();
        }
        advanceTime(5 * SECOND);
    }

    private void repeatProbes() {
        if (isProbing) {
            simulation.submitRequests(
                    cluster.hosts.getFirst(), List.of(simulation.createRequest()), (request, reply) -> {
                        outcomes.add(reply.outcome());
                        latencies.accept(cluster.context.getTime() - request.submittedAt);
                    });
            cluster.context.scheduler().schedule(100 * MILLISECOND, this::repeatProbes);
        }
    }

    private void requestMembers(int... memberIds) {
        List<Member> members = Arrays.stream(memberIds).mapToObj(Member::new).toList();
        simulation.operator.requestChange(
                cluster.hosts.getFirst(), EpochOperator.planMembers(cluster.epochs.getLatestEpoch(), members), _ -> {});
    }

    private void waitForEpoch(long number) {
        simulation.waitUntil(
                () -> cluster.epochs.getLatestEpoch().number() == number,
                30 * SECOND,
                Property.PROGRESS,
                "epoch " + number + " has not started");
    }

    private void advanceTime(long micros) {
        cluster.context.scheduler().advanceTime(micros);
    }
}
