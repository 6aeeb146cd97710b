package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The steps of the scripted tests of cluster time. */
abstract class ClockScenario extends Scenario {
    static final long HOUR = 3600 * SECOND;
    static final long DAY = 24 * HOUR;
    static final int[] ALL = {R0, R1, R2, R3, R4};

    /** The longest one-way delay, which bounds the error of a clock sample. */
    static final long MAX_ERROR = 125 * MILLISECOND;

    /** One round trip, and the age of a heartbeat. */
    private static final long MAX_START_LAG = 2 * MAX_ERROR + 100 * MILLISECOND;

    void startWideAreaCluster() {
        startCluster(new Settings().setLookahead(Lookahead.AUTO));
        cluster.enableLatency();
        runFor(2 * SECOND);
    }

    void setClockOffsets(long offsetMicros, int... replicas) {
        Arrays.stream(replicas).forEach(replica -> getReplica(replica).clockOffsetMicros = offsetMicros);
    }

    void startProcesses(int... replicas) {
        Arrays.stream(replicas).forEach(replica -> getReplica(replica).startProcess());
    }

    void suspendMachines(long durationMicros, int... replicas) {
        Arrays.stream(replicas).forEach(replica -> getReplica(replica).pauseProcess());
        runFor(durationMicros);
        for (int replica : replicas) {
            getReplica(replica).monotonicOffsetMicros -= durationMicros;
            getReplica(replica).resumeProcess();
        }
    }

    void startThreeReplicas() {
        startWideAreaCluster();
        crashReplicas(R3, R4);
        runFor(3 * SECOND);
    }

    /** Pauses R2 with both of its clocks. */
    void freezeReplica(long durationMicros) {
        getReplica(R2).pauseProcess();
        runFor(durationMicros);
        getReplica(R2).monotonicOffsetMicros -= durationMicros;
        setClockOffsets(-durationMicros, R2);
        getReplica(R2).resumeProcess();
    }

    /** Returns the replica's cluster time minus the true time. */
    long getTimeError(int replica) {
        return getReplica(replica).clockOffsetMicros - getReplica(replica).getMetric(Metric.CLOCK_OFFSET_MICROS);
    }

    String getNotices(int replica) {
        List<String> notices = new ArrayList<>();
        getReplica(replica).runStep(core -> notices.addAll(core.getStatus().notices()));
        return String.join("\n", notices);
    }

    /** Crashes all replicas, and starts {@code replicas} after {@code downtimeMicros}. */
    void restartAfterDowntime(long downtimeMicros, int... replicas) {
        crashReplicas(ALL);
        runFor(SECOND);
        cluster.advanceTime(downtimeMicros - SECOND);
        startProcesses(replicas);
    }

    /** No command executes before its timestamp, so a timestamp that is not in the future expires no hold early. */
    void requireProgressAtTrueTime(int... replicas) {
        long startedAt = cluster.getTime();
        requireProgress(replicas);
        var executions = getReplica(replicas[0]).stateMachine.getHistories().get(KEY);
        assertThat(executions.subList(executions.size() - replicas.length, executions.size()))
                .allSatisfy(execution -> assertThat(execution.timestamp())
                        .isBetween(startedAt - MAX_ERROR, cluster.getTime() + MAX_ERROR));
        assertNoLimitAhead();
    }

    void assertExecutionFromSubmission(int replica, Request request) {
        long submittedAt = cluster.getTime();
        Attempt attempt = submitRequest(replica, request);
        // The proposal must not depend on a heartbeat that happens to be in transit.
        getReplica(replica).runStep(ReplicaCore::runTimers);
        runFor(2 * SECOND);

        assertThat(attempt.outcome).isEqualTo(Outcome.EXECUTED);
        assertNoStartBeforeSubmission(replica, request, submittedAt);
    }

    void assertNoStartBeforeSubmission(int replica, Request request, long submittedAt) {
        assertThat(getReplica(replica).stateMachine.getStartMicros(request.name()) - submittedAt)
                .as("start of %s after its submission", request.name())
                .isGreaterThanOrEqualTo(-MAX_START_LAG);
    }

    void assertNoLimitAhead() {
        long highestLimit = Arrays.stream(ALL)
                .mapToObj(replica -> listSent(Heartbeat.class, replica))
                .flatMap(List::stream)
                .mapToLong(Heartbeat::requestedLimit)
                .max()
                .orElseThrow();
        assertThat(highestLimit - cluster.getTime())
                .as("lead of the highest limit")
                .isLessThan(3 * SECOND + MAX_ERROR);
    }
}
