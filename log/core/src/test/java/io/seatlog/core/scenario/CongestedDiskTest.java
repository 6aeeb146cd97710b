package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.model.StageDelay;
import org.junit.jupiter.api.Test;

class CongestedDiskTest extends Scenario {
    @Test
    void lateQuorumExtendsTheSuspicionTimeoutUpToALimit() {
        startCluster();
        getReplica(R1).runStep(core -> core.setDelays(StageDelay.NONE, _ -> 125 * MILLISECOND));
        getReplica(R2).runStep(core -> core.setDelays(StageDelay.NONE, _ -> 60 * SECOND));
        runFor(SECOND);
        crashReplicas(R4);

        runFor(200 * MILLISECOND);
        assertThat(getReplica(R0).isSuspecting(R4)).isTrue();
        assertThat(getReplica(R1).isSuspecting(R4)).isFalse();

        runFor(200 * MILLISECOND);
        assertThat(getReplica(R1).isSuspecting(R4)).isTrue();
        assertThat(getReplica(R2).isSuspecting(R4)).isFalse();

        runFor(200 * MILLISECOND);
        assertThat(getReplica(R2).isSuspecting(R4)).isTrue();
        requireProgress(R0, R1, R2, R3);
    }
}
