package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message.Heartbeat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command that cannot execute in time is refused, which needs an attempt that has no unknown outcome yet. */
class TimelyRefusalTest extends Scenario {
    @Test
    void stuckCoordinatorRefusesUntilItsPrefixIsDecided() {
        startCluster();
        submitRequest(R0, createRequest("stuck", KEY));
        runFor(1_200 * MILLISECOND, packet -> !(packet.message() instanceof Heartbeat));

        Attempt refused = submitRequest(R0, createRequest("refused", OTHER_KEY));

        assertThat(refused.outcome).isEqualTo(Outcome.OVERLOADED);
        settleCluster();
        requireProgress(R0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyRelayingReplicaAwaitsItsNopWithoutQuorum(boolean isRelaying) {
        startCluster();
        getReplica(R0).runStep(core -> core.setRelaying(isRelaying));
        partitionReplicas(R0);
        Attempt attempt = submitRequest(R0, createRequest("x", KEY));
        runFor(2_800 * MILLISECOND);
        cluster.clearDropRules();
        runFor(1_800 * MILLISECOND);

        if (isRelaying) {
            assertThat(attempt.isRefused())
                    .as("refusal, outcome %s", attempt.outcome)
                    .isTrue();
        } else {
            assertThat(attempt.outcome).isEqualTo(Outcome.OUTCOME_UNKNOWN);
        }
        settleCluster();
    }
}
