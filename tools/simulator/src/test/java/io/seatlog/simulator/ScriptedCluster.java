package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.model.Thresholds;
import io.seatlog.simulator.Network.Effect;
import io.seatlog.simulator.Network.Impairment;
import io.seatlog.simulator.Scenario.ClockFaults;
import java.util.List;
import java.util.Set;

/** A simulated cluster under load whose faults a test chooses. All checkers run. */
final class ScriptedCluster {
    static final long FOREVER = 1_000_000 * SECOND;

    final Scheduler scheduler = new Scheduler();
    final Cluster cluster;

    private final Clients clients;

    ScriptedCluster(int replicaCount) {
        this(replicaCount, Lookahead.AUTO, PlantedBug.NONE);
    }

    ScriptedCluster(int replicaCount, Lookahead lookahead, PlantedBug bug) {
        this(replicaCount, lookahead, bug, 20 * MILLISECOND, /* isRelaying= */ false);
    }

    ScriptedCluster(int replicaCount, Lookahead lookahead, PlantedBug bug, long maxLatencyMicros, boolean isRelaying) {
        var scenario = new Scenario(
                Thresholds.createDefault(replicaCount),
                /* seatCount= */ 8,
                /* maxBatchCommands= */ 8192,
                List.of(lookahead),
                /* retryWindowMicros= */ 60 * SECOND,
                /* snapshotIntervalMicros= */ SECOND,
                /* retentionBytes= */ 0,
                /* segmentBytes= */ 8192,
                /* filterBits= */ 10,
                /* meanSubmissionGapMicros= */ 20 * MILLISECOND,
                /* maxSubmissionCommands= */ 1,
                maxLatencyMicros,
                /* maxSyncMicros= */ MILLISECOND,
                /* maxExecutorMicros= */ MILLISECOND,
                Set.of(),
                /* meanFaultGapMicros= */ FOREVER,
                /* faultPhaseMicros= */ 0,
                ClockFaults.SKEW,
                /* isRecoveryStress= */ false,
                /* hasSoak= */ false,
                isRelaying);
        cluster = new Cluster(new Context(scenario, new SeededRandom(1), scheduler, new Trace(scheduler, null)), bug);
        clients = new Clients(cluster);
        cluster.hosts.forEach(Host::startProcess);
        clients.startLoad();
        StateBoundsChecker.startSampling(cluster);
        scheduler.advanceTime(2 * SECOND);
    }

    Host getHost(int replica) {
        return cluster.hosts.get(replica);
    }

    LogStatus.State getState(int replica) {
        return getHost(replica).getProcess().getStatus().state();
    }

    void restartReplica(int replica) {
        getHost(replica).stopProcess();
        getHost(replica).startProcess();
    }

    void dropMessages(int senderMask, int receiverMask, Class<?> type, long durationMicros) {
        cluster.network.addImpairment(
                new Impairment(Effect.DROP, senderMask, receiverMask, type, 1, 0), durationMicros);
    }

    /** Submits a new request that is marked as a retry. */
    void submitRetry(int replica) {
        cluster.checkers.history.submitBatch(
                replica, getHost(replica).getProcess(), List.of(clients.createRequest()), /* isRetry= */ true, _ -> {});
    }

    /** See {@link Clients#startProbes}. */
    void startProbes(int replicaMask, long executionTimeoutMicros) {
        clients.startProbes(cluster.listHosts(replicaMask), executionTimeoutMicros);
    }

    /** Asserts that each replica in {@code replicaMask} executes every command within 5 s, for 6 s from now. */
    void assertProgress(int replicaMask) {
        assertProgress(replicaMask, Clients.PROGRESS_TIMEOUT);
    }

    void assertProgress(int replicaMask, long executionTimeoutMicros) {
        startProbes(replicaMask, executionTimeoutMicros);
        scheduler.advanceTime(6 * SECOND);
        clients.stopProbes();
        assertThat(scheduler.runUntil(() -> !clients.hasActiveProbes(), executionTimeoutMicros + SECOND))
                .isTrue();
    }
}
