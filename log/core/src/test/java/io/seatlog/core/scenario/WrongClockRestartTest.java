package io.seatlog.core.scenario;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Outcome;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** See journal/late-progress-after-restart-with-wrong-clocks.md. */
@Tag("slow")
class WrongClockRestartTest extends ClockScenario {
    private static final long CLOCK_LEAD = 29 * 60 * SECOND;
    private static final long STALL = 900 * MILLISECOND;
    private static final long RELAY_DELAY = 50 * MILLISECOND;
    private static final long RETRY_DELAY = 50 * MILLISECOND;

    @ParameterizedTest(name = "the messages of R2 are lost for 400 ms, from {0} ms after the admission")
    @ValueSource(longs = {0, 200, 400})
    void bareQuorumAnswersInTimeAfterRestartWithFastClocks(long delayMillis) {
        startWideAreaCluster();
        Request request = createRequest("before the restart", KEY);
        setClockOffsets(CLOCK_LEAD, R0, R1);
        setClockOffsets(213 * DAY, R2);
        restartAfterDowntime(SECOND, R0, R1, R2);
        runUntilServing(R0);

        Attempt attempt = submitRequest(R0, request);
        runFor(delayMillis * MILLISECOND);
        cluster.addDropRule(packet -> packet.sender() == R2);
        runFor(400 * MILLISECOND);
        cluster.clearDropRules();
        runUntil(() -> attempt.outcome != null);

        assertThat(attempt.getLatencyMicros()).isLessThan(PROGRESS_TIMEOUT);
        assertThat(attempt.outcome).isEqualTo(Outcome.REQUEST_EXPIRED);
        assertThat(hasExecuted(R0, request)).isFalse();

        Attempt current = submitRequest(R0, new Request("at cluster time", cluster.getTime() + CLOCK_LEAD, 0, KEY));
        runUntil(() -> current.outcome != null);
        assertThat(current.outcome).isEqualTo(Outcome.EXECUTED);
    }

    @ParameterizedTest(name = "the messages of R{0} stall from {1} ms after the restart")
    @CsvSource({"0, 0", "0, 2200", "3, 2400", "4, 1400", "4, 2200"})
    void everyMemberExecutesWithinFiveSecondsOfTheRestart(int stalledReplica, long delayMillis) {
        assertThat(measureProgressMicros(stalledReplica, delayMillis, 0)).isLessThanOrEqualTo(PROGRESS_TIMEOUT);
    }

    @Test
    @ExpectedToFail(value = "see docs/known-issues.md", withExceptions = AssertionError.class)
    void everyMemberExecutesWithinFiveSecondsOfTheRestartOverRelayedRoutes() {
        assertThat(measureProgressMicros(R4, 2500, RELAY_DELAY)).isLessThanOrEqualTo(PROGRESS_TIMEOUT);
    }

    /**
     * Restarts a bare quorum of five, and returns the time until each member has executed a command. As in the simulator's
     * PROGRESS, that includes the refusals, the request that has expired by the new cluster time, and its replacement.
     * The stall stands for a route through a replica that pauses.
     */
    private long measureProgressMicros(int stalledReplica, long delayMillis, long extraDelayMicros) {
        startCluster(new Settings().setReplicaCount(8).setLookahead(Lookahead.AUTO));
        cluster.enableLatency();
        cluster.setExtraDelayMicros(extraDelayMicros);
        runFor(2 * SECOND);
        crashReplicas(R0, R1, R2, R3, R4, R5, R6, R7);
        runFor(SECOND);
        setClockOffsets(CLOCK_LEAD, R0, R1, R2, R4);
        setClockOffsets(213 * DAY, R3);
        startProcesses(R0, R1, R2, R3, R4);
        long restartedAt = cluster.getTime();
        List<Probe> probes = IntStream.rangeClosed(R0, R4).mapToObj(Probe::new).toList();
        BooleanSupplier runProbes =
                () -> probes.stream().filter(Probe::retryUnlessExecuted).count() == probes.size();

        cluster.runUntil(runProbes, delayMillis * MILLISECOND, _ -> false);
        cluster.runUntil(runProbes, STALL, packet -> packet.sender() == stalledReplica);
        cluster.heldPackets.forEach(cluster::transmitPacket);
        dropHeldMessages();
        // These are no AssertionErrors, so they never count as the expected failure.
        checkState(cluster.runUntil(runProbes, PROGRESS_TIMEOUT, _ -> false), "no progress after the stall");
        checkState(getTimeError(R0) > CLOCK_LEAD - SECOND, "cluster time has not followed the fast clocks");
        return cluster.getTime() - restartedAt;
    }

    /** A client of one replica. Its first request ID has the true time. */
    private final class Probe {
        private final int replica;
        private Attempt attempt;

        Probe(int replica) {
            this.replica = replica;
            attempt = submitRequest(replica, createRequest("first at " + replica, KEY));
        }

        /** Takes one step, and returns whether a request has executed. */
        boolean retryUnlessExecuted() {
            checkState(
                    attempt.outcome != null || cluster.getTime() - attempt.submittedAt < PROGRESS_TIMEOUT,
                    "R%s has not answered an attempt within 5 s",
                    replica);
            if (attempt.outcome != null
                    && !attempt.isAcknowledged()
                    && cluster.getTime() >= attempt.answeredAt + RETRY_DELAY) {
                attempt = submitRequest(
                        replica,
                        attempt.outcome == Outcome.REQUEST_EXPIRED
                                ? new Request(
                                        replica + "@" + cluster.getTime(),
                                        cluster.getTime() + getTimeError(replica),
                                        0,
                                        KEY)
                                : attempt.request);
            }
            return attempt.isAcknowledged();
        }
    }
}
