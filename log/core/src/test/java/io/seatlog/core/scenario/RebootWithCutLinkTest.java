package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rejoin without a voting quorum needs contact between all pairs. In production, the relay below the protocol provides it. */
class RebootWithCutLinkTest extends Scenario {
    @ParameterizedTest(name = "no messages from replica 4 to {0}")
    @ValueSource(ints = {R0, R1})
    void reportsCutLinkAfterRebootOfAllReplicas(int receiver) {
        startCluster();
        cluster.addDropRule(packet -> packet.sender() == R4 && packet.receiver() == receiver);

        cluster.replicas.forEach(ScriptedReplica::cutPower);
        cluster.replicas.forEach(ScriptedReplica::startProcess);

        runFor(10 * SECOND);
        assertThat(getReplica(receiver).getNotices()).anyMatch(notice -> notice.contains("no answer from replica #4"));
        assertThat(getReplica(R2).getNotices())
                .anyMatch(notice -> notice.contains("until all replicas reach each other"));

        cluster.clearDropRules();
        runUntilServing(R0, R1, R2, R3, R4);
        requireProgress(R0, R1, R2, R3, R4);
    }
}
