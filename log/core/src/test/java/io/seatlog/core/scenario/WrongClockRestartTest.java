package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Outcome;
import io.seatlog.core.testing.Request;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/late-progress-after-restart-with-wrong-clocks.md. */
class WrongClockRestartTest extends ClockScenario {
    private static final long CLOCK_LEAD = 29 * 60 * SECOND;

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
}
