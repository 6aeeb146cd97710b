package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.core.message.Message.Heartbeat;
import org.junit.jupiter.api.Test;

class StampedAheadTest extends Scenario {
    @Test
    void recoversAbandonedInstanceAsSoonAsItsTimestampIsDue() {
        startCluster();
        getReplica(R0).pauseProcess();
        runFor(3 * SECOND);
        getReplica(R0).resumeProcess();
        runFor(100 * MILLISECOND);
        runUntil(() -> getReplica(R0).getState() == LogStatus.State.SERVING);
        Proposed x = propose(R0, "x", KEY);
        assertThat(x.getTimestamp() - cluster.getTime()).isGreaterThan(900 * MILLISECOND);
        deliverPreAccept(x, R1, R2, R3, R4);
        dropHeldMessages();
        // R0 stays unsuspected, but cannot finish its instance.
        cluster.addDropRule(packet -> packet.sender() == R0 && !packet.hasType(Heartbeat.class));

        runFor(x.getTimestamp() - cluster.getTime() + 100 * MILLISECOND);

        assertThat(getReplica(R1).getMetric(Metric.DECIDED_WATERMARK_MICROS)).isGreaterThanOrEqualTo(x.getTimestamp());
        settleCluster();
    }
}
