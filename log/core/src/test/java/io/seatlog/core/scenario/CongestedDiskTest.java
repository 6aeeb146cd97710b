package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CongestedDiskTest extends Scenario {
    @Test
    void slowLogSyncsExtendTheSuspicionTimeoutUpToALimit() {
        startCluster();
        runFor(SECOND);
        getReplica(R1).runStep(core -> core.setLogStall(100 * MILLISECOND));
        getReplica(R2).runStep(core -> core.setLogStall(60 * SECOND));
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
