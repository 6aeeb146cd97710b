package io.seatlog.simulator;

import static io.seatlog.simulator.LoadedCluster.ALL;
import static io.seatlog.simulator.LoadedCluster.FOREVER;
import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.replica.pipeline.Stage;
import io.seatlog.simulator.Bottleneck.Resource;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A short stall must not cause a long one. See journal/admission-after-a-stall.md. */
@Tag("slow")
class ShortStallTest {
    private static final int BARE_QUORUM_MASK = 0b10101;
    private static final int FRANKFURT = 2;

    @ParameterizedTest
    @ValueSource(ints = {150, 250, 550})
    void pauseInTheOnlyQuorumCausesNoRefusal(int pauseMillis) {
        LoadedCluster.runScript(script -> {
            script.stopRetries();
            script.setSeatCount(20);
            script.cluster.listHosts(ALL & ~BARE_QUORUM_MASK).forEach(Host::stopProcess);
            script.runLoad(BARE_QUORUM_MASK, 500, 10, 4 * SECOND);
            long startMicros = script.scheduler.getTime();
            ReplicaProcess process =
                    requireNonNull(script.cluster.hosts.get(FRANKFURT).getProcess());

            process.setPaused(true);
            script.scheduler.schedule(pauseMillis * MILLISECOND, () -> process.setPaused(false));
            script.runLoad(BARE_QUORUM_MASK, 500, 10, 3 * SECOND);
            script.scheduler.advanceTime(3 * SECOND);

            assertThat(script.computeExecutedRatio(startMicros, FOREVER, (pauseMillis + 650) * MILLISECOND))
                    .isEqualTo(1);
        });
    }

    @Test
    void earlierRateIsAdmittedSoonAfterAStallOfAllExecutors() {
        assertEarlierRateAfter(script -> {
            setExecutorsStalled(script, true);
            script.scheduler.schedule(3 * SECOND, () -> setExecutorsStalled(script, false));
        });
    }

    @Test
    @ExpectedToFail(value = "journal/executor-stalls.md", withExceptions = AssertionError.class)
    void earlierRateIsAdmittedSoonAfterASlowdownOfAllExecutors() {
        assertEarlierRateAfter(script -> {
            setExecutorCapacity(script, 300);
            script.scheduler.schedule(SECOND, () -> setExecutorCapacity(script, 6_000));
        });
    }

    @Test
    void earlierRateIsAdmittedSoonAfterALongStall() {
        LoadedCluster.runScript(script -> {
            script.stopRetries();
            setExecutorCapacity(script, 2_000);
            script.runLoad(ALL, 1_000, 10, 5 * SECOND);
            setExecutorsStalled(script, true);
            script.runLoad(ALL, 1_000, 10, 12 * SECOND);
            setExecutorsStalled(script, false);
            long startMicros = script.scheduler.getTime();

            script.runLoad(ALL, 1_000, 10, 4 * SECOND);
            script.scheduler.advanceTime(3 * SECOND);

            assertThat(script.computeExecutedRatio(startMicros + SECOND, FOREVER, 2 * SECOND))
                    .isGreaterThan(0.98);
        });
    }

    private static void assertEarlierRateAfter(Consumer<LoadedCluster> startFault) {
        LoadedCluster.runScript(script -> {
            script.stopRetries();
            setExecutorCapacity(script, 6_000);
            script.runLoad(ALL, 3_000, 10, 6 * SECOND);
            long startMicros = script.scheduler.getTime();

            startFault.accept(script);
            script.runLoad(ALL, 3_000, 10, 7 * SECOND);
            script.scheduler.advanceTime(3 * SECOND);

            assertThat(script.computeExecutedRatio(startMicros + 4 * SECOND, FOREVER, 2 * SECOND))
                    .isGreaterThan(0.98);
        });
    }

    private static void setExecutorsStalled(LoadedCluster script, boolean isStalled) {
        script.cluster.hosts.stream()
                .flatMap(host -> requireNonNull(host.getProcess()).listThreads().stream())
                .filter(thread -> thread.getKind() == Stage.Kind.EXECUTOR)
                .forEach(thread -> thread.setStalled(isStalled));
    }

    private static void setExecutorCapacity(LoadedCluster script, int commandsPerSecond) {
        script.cluster.hosts.forEach(host -> host.bottleneck = new Bottleneck(Resource.EXECUTOR, commandsPerSecond));
    }
}
