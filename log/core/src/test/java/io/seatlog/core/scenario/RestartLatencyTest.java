package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartLatencyTest extends Scenario {
    /** The last unanimous ballots are still running then, and have closed the first timestamps of each coordinator. */
    @ParameterizedTest
    @ValueSource(ints = {R0, R1, R2, R3, R4})
    void executesFirstCommandWithinASecondAfterRebootOfAll(int replica) {
        startCluster();
        cluster.enableLatency();
        cluster.replicas.forEach(ScriptedReplica::cutPower);
        cluster.replicas.forEach(ScriptedReplica::startProcess);
        runFor(3 * SECOND);
        runUntil(() -> getReplica(replica).getState() == LogStatus.State.SERVING);

        Attempt x = submitRequest(replica, createRequest("x", KEY));
        runFor(SECOND);

        assertThat(x.isAcknowledged()).isTrue();
    }
}
