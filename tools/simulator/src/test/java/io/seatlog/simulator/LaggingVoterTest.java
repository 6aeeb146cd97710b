package io.seatlog.simulator;

import static io.seatlog.simulator.LoadedCluster.ALL;
import static io.seatlog.simulator.LoadedCluster.FOREVER;
import static io.seatlog.simulator.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.simulator.Bottleneck.Resource;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every quorum has a voter whose executor is seconds behind. See journal/lagging-voter-causes-refusals.md. */
@Tag("slow")
class LaggingVoterTest {
    private static final int RATE = 500;
    private static final int SLOW_MASK = 0b01001;

    @ParameterizedTest
    @ValueSource(ints = {0b00100, 0b10100})
    void twoSlowExecutorsCauseNoRefusalAtTheOtherReplicas(int downMask) {
        LoadedCluster.runScript(script -> {
            script.stopRetries();
            script.cluster.listHosts(downMask).forEach(Host::stopProcess);
            script.scheduler.advanceTime(3 * SECOND);
            var bottleneck = new Bottleneck(Resource.EXECUTOR, RATE / 2);
            script.cluster.listHosts(SLOW_MASK).forEach(host -> host.bottleneck = bottleneck);

            script.runLoad(ALL & ~downMask & ~SLOW_MASK, RATE, 10, 8 * SECOND);
            script.cluster.listHosts(SLOW_MASK).forEach(host -> host.bottleneck = null);
            script.scheduler.advanceTime(10 * SECOND);

            assertThat(script.computeExecutedRatio(0, FOREVER, SECOND)).isEqualTo(1);
        });
    }
}
