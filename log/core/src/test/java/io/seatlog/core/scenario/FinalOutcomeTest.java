package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Outcome;
import io.seatlog.core.testing.Request;
import org.junit.jupiter.api.Test;

/** Retries at both ends of the time in which a request ID is valid. */
class FinalOutcomeTest extends Scenario {
    @Test
    void requestIdFromFutureGetsNoExecutedOutcome() {
        startCluster();
        var request = new Request("x", cluster.getTime() + 11 * SECOND, 0, KEY);

        Attempt first = submitRequest(R0, request);
        runFor(2 * SECOND);
        Attempt retry = submitRequest(R1, request);
        runFor(SECOND);

        assertThat(first.outcome).hasToString("REQUEST_ID_IN_FUTURE");
        assertThat(retry.outcome).isEqualTo(Outcome.EXECUTED);
    }

    /** An attempt within the window is ordered behind one that is outside it. */
    @Test
    void requestNeverExecutesAfterItsExpiryIsReported() {
        startCluster();
        var request = new Request("x", cluster.getTime() - 60 * SECOND + 200 * MILLISECOND, 0, KEY);
        Proposed valid = proposeOldRequest(R4, request);
        runFor(request.createdMicros() + 60 * SECOND - cluster.getTime(), ALL_BUT_LIVENESS);
        Proposed expired = proposeOldRequest(R0, request);

        commitFast(expired, R1, R2);
        assertThat(expired.attempt().outcome).isNull();

        cluster.heldPackets.forEach(cluster::transmitPacket);
        runUntil(() -> expired.attempt().outcome != null && valid.attempt().outcome != null);
        assertThat(expired.attempt().outcome).isEqualTo(Outcome.REQUEST_EXPIRED);
        assertThat(valid.attempt().outcome).isEqualTo(Outcome.EXECUTED);
    }

    @Test
    void expiryBelowWatermarkIsReportedAtOnce() {
        startCluster();
        Proposed expired = proposeOldRequest(R0, new Request("x", cluster.getTime() - 62 * SECOND, 0, KEY));

        commitFast(expired, R1, R2);

        assertThat(expired.attempt().outcome).isEqualTo(Outcome.REQUEST_EXPIRED);
    }
}
