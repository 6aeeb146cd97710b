package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.simulator.Bottleneck.Resource;
import org.junit.jupiter.api.Test;

class LaggingExecutorTest {
    private static final int REPLICA_COUNT = 5;

    /** Far below the load of a {@link ScriptedCluster}. */
    private static final Bottleneck SLOW_EXECUTOR = new Bottleneck(Resource.EXECUTOR, 10);

    private final ScriptedCluster script = new ScriptedCluster(REPLICA_COUNT);

    @Test
    void onlyLaggardAdvisesHedgingWhileItStillServes() {
        script.getHost(0).bottleneck = SLOW_EXECUTOR;

        assertThat(script.scheduler.runUntil(() -> isHedgingAdvised(0), 5 * SECOND))
                .isTrue();

        assertThat(script.getState(0)).isEqualTo(LogStatus.State.SERVING);
        assertThat(isHedgingAdvised(1)).isFalse();
    }

    private boolean isHedgingAdvised(int replica) {
        return script.getHost(replica).getProcess().getLog().isHedgingAdvised();
    }
}
