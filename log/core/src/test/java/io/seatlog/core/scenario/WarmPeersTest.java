package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import io.seatlog.core.protocol.ReplicaCore;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class WarmPeersTest extends Scenario {
    @Test
    void countsOnlyPeersThatHaveWarmedUpAndStillServe() {
        startCluster();
        assertWarmPeerCount(0);

        cluster.replicas.forEach(replica -> replica.runStep(ReplicaCore::announceWarm));
        assertWarmPeerCount(4);

        crashReplicas(R1);
        assertWarmPeerCount(3);

        restartReplicas(R1);
        runUntilServing(R1);
        assertWarmPeerCount(3);

        getReplica(R2).runStep(ReplicaCore::stopAdmission);
        assertWarmPeerCount(2);
    }

    private void assertWarmPeerCount(int expectedCount) {
        runFor(SECOND);
        assertThat(getReplica(R0).getMetric(Metric.WARM_PEERS)).isEqualTo(expectedCount);
    }
}
