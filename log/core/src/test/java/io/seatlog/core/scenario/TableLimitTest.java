package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.testing.HistoryStateMachine;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every replica stores the result of each command that any replica admits. */
@Tag("slow")
class TableLimitTest extends Scenario {
    private static final long MAX_TABLE_BYTES = 200_000;

    private int requestCount;

    @ParameterizedTest(name = "paused: {0}")
    @ValueSource(booleans = {false, true})
    void replicaWithLargerHeapRespectsTheSmallestLimit(boolean isSmallestPaused) {
        startCluster(new Settings().setReplicaCount(3));
        getReplica(R2).config = createSmallSettings().createConfig(R2);
        restartReplicas(R2);
        runUntilServing(R0, R1, R2);
        if (isSmallestPaused) {
            getReplica(R2).pauseProcess();
            runFor(2 * SECOND);
        }

        offerLoad(R0);

        assertThat(getReplica(R0).getState()).isEqualTo(LogStatus.State.OVERLOADED);
        assertThat(getReplica(R0).getMetric(Metric.DEDUPLICATION_LIMIT_BYTES)).isEqualTo(MAX_TABLE_BYTES);
        assertThat(getTableBytes(R0)).isBetween(MAX_TABLE_BYTES, MAX_TABLE_BYTES * 5 / 4);
    }

    @Test
    void barrierOfABackupExecutesWhileTheTableIsFull() {
        startCluster(createSmallSettings());
        offerLoad(R0);
        runFor(2 * SECOND);
        long tableBytes = getTableBytes(R0);

        Attempt barrier = submitRequest(R0, new Request("barrier", 0, 0));
        Attempt command = submitRequest(R0, new Request("expired", 0, 0, KEY));
        runFor(SECOND);

        assertThat(barrier.outcome).isEqualTo(Outcome.REQUEST_EXPIRED);
        assertThat(command.outcome).isEqualTo(Outcome.OVERLOADED);
        assertThat(getTableBytes(R0)).isEqualTo(tableBytes);
    }

    @Test
    void retriesAreSettledWhileTheTableIsFull() {
        long maxBytes = 20 * MAX_TABLE_BYTES;
        startCluster(new Settings().setReplicaCount(3).setMaxDeduplicationBytes(maxBytes));
        Request executed = submitCommands(R0, 1).getFirst().request;
        while (getTableBytes(R0) <= maxBytes) {
            submitCommands(R0, 200);
            runFor(20 * MILLISECOND);
        }
        crashReplicas(R2);

        List<Attempt> retries = cluster.submitRequests(R1, List.of(executed, createRequest("lost", KEY)), true);
        Attempt newCommand = submitCommands(R1, 1).getFirst();
        runFor(2 * SECOND);

        assertThat(retries).map(retry -> retry.outcome).containsExactly(Outcome.DUPLICATE, Outcome.EXECUTED);
        assertThat(newCommand.outcome).isEqualTo(Outcome.OVERLOADED);
    }

    @Test
    void retriesCannotOverfillTheTable() {
        startCluster(createSmallSettings());
        Request executed = submitCommands(R0, 1).getFirst().request;
        for (int step = 0; step < 200; step++) {
            List<Request> requests = IntStream.range(0, 100)
                    .mapToObj(_ -> createRequest("x" + ++requestCount, OTHER_KEY + requestCount))
                    .toList();
            cluster.submitRequests(step % 3, requests, true);
            runFor(20 * MILLISECOND);
        }
        runFor(2 * SECOND);
        Attempt retry = cluster.submitRequests(R1, List.of(executed), true).getFirst();
        runFor(100 * MILLISECOND);

        assertThat(getTableBytes(R0)).isBetween(MAX_TABLE_BYTES, MAX_TABLE_BYTES * 5 / 4);
        assertThat(retry.outcome).isEqualTo(Outcome.DUPLICATE);
    }

    /** Only commands could shrink such a state. */
    @Test
    void stateBeyondTheLimitLeavesAQuarterOfItToTheTable() {
        startCluster(createSmallSettings());
        for (ScriptedReplica replica : cluster.replicas) {
            replica.createStateMachine = () -> new HistoryStateMachine() {
                @Override
                public long getExcessBytes() {
                    return 2 * MAX_TABLE_BYTES;
                }
            };
        }
        restartReplicas(R0, R1, R2);
        runFor(5 * SECOND);
        requireProgress(R0, R1, R2);

        offerLoad(R0);
        assertThat(getReplica(R0).getState()).isEqualTo(LogStatus.State.OVERLOADED);
        assertThat(getTableBytes(R0) - 2 * MAX_TABLE_BYTES).isBetween(MAX_TABLE_BYTES / 4, MAX_TABLE_BYTES / 2);
    }

    @Test
    void restartedReplicaAdmitsNothingWhileThePeersAreFull() {
        startCluster(createSmallSettings().enableEagerCompaction());
        offerLoad(R0);
        runFor(SECOND);
        long tableBytes = getTableBytes(R1);
        assertThat(tableBytes).isGreaterThan(MAX_TABLE_BYTES / 2);

        restartReplicas(R0);
        runFor(3 * SECOND);
        offerLoad(R0);

        assertThat(getReplica(R0).getState()).isEqualTo(LogStatus.State.OVERLOADED);
        assertThat(getTableBytes(R1)).isEqualTo(tableBytes);
    }

    @Test
    void replicaFetchesNoTableFarAboveItsLimit() {
        startCluster(new Settings().setReplicaCount(3).enableEagerCompaction());
        crashReplicas(R2);
        offerLoad(R0);
        offerLoad(R0);

        getReplica(R2).config = createSmallSettings().createConfig(R2);
        getReplica(R2).startProcess();
        runFor(5 * SECOND);

        assertThat(getTableBytes(R2)).isLessThan(2 * MAX_TABLE_BYTES);
        assertThat(getReplica(R2).getNotices()).singleElement().asString().contains("deduplication table", "-Xmx");
        assertThat(getReplica(R0).getState()).isEqualTo(LogStatus.State.OVERLOADED);

        for (int second = 0; second < 60; second++) {
            runFor(SECOND);
            assertThat(getTableBytes(R2)).isLessThan(MAX_TABLE_BYTES * 5 / 4);
        }
        assertThat(getReplica(R2).getNotices()).isEmpty();
        requireProgress(R0, R1, R2);
    }

    @ParameterizedTest(name = "quorum needs it: {0}")
    @ValueSource(booleans = {false, true})
    void replicaPullsNoCommandsFarAboveItsLimit(boolean isNeededForQuorum) {
        startCluster(new Settings().setReplicaCount(3));
        crashReplicas(R2);
        offerLoad(R0);
        offerLoad(R0);

        getReplica(R2).config = createSmallSettings().createConfig(R2);
        getReplica(R2).startProcess();
        runFor(5 * SECOND);

        assertThat(getTableBytes(R2)).isLessThan(2 * MAX_TABLE_BYTES);
        assertThat(getReplica(R2).getNotices()).singleElement().asString().contains("deduplication table", "-Xmx");

        if (isNeededForQuorum) {
            crashReplicas(R1);
        }
        for (int second = 0; second < 60; second++) {
            runFor(SECOND);
            assertThat(getTableBytes(R2)).isLessThan(2 * MAX_TABLE_BYTES);
        }
        assertThat(getReplica(R2).getNotices()).isEmpty();
        requireProgress(R0, R2);
    }

    @Test
    @ExpectedToFail(value = "journal/lowered-heap.md", withExceptions = AssertionError.class)
    void peersServeWhileTheirTableExceedsALoweredLimit() {
        startCluster(new Settings().setReplicaCount(3));
        crashReplicas(R2);
        offerLoad(R0);
        offerLoad(R0);
        getReplica(R2).config = createSmallSettings().createConfig(R2);
        getReplica(R2).startProcess();
        runFor(5 * SECOND);

        Attempt attempt = submitCommands(R0, 1).getFirst();
        runFor(SECOND);

        assertThat(attempt.outcome).isEqualTo(Outcome.EXECUTED);
    }

    @Test
    void proposesLargeSubmissionInStepsWhoseResultsFit() {
        startClusterWithLargeResults();

        List<Attempt> attempts = submitCommands(R0, 200);
        runFor(100 * MILLISECOND, ALL_BUT_LIVENESS);

        assertThat(getReplica(R0).listRecords(Payload.class))
                .map(payload -> payload.proposal().batch().commandCount())
                .containsExactly(8, 8, 8);
        runFor(SECOND);
        assertThat(attempts).allMatch(attempt -> attempt.outcome == Outcome.EXECUTED);
    }

    @Test
    void refusesTheRestOfLargeSubmissionBeforeItsDeadline() {
        startClusterWithLargeResults();
        cluster.enableLatency();

        List<Attempt> attempts = submitCommands(R0, 10_000);
        runFor(2_500 * MILLISECOND);

        assertThat(attempts).map(attempt -> attempt.outcome).containsOnly(Outcome.EXECUTED, Outcome.OVERLOADED);
        assertThat(getReplica(R0).getMetric(Metric.IN_FLIGHT_COMMANDS)).isZero();
    }

    /** Each replica has room for 21 results in flight. */
    private void startClusterWithLargeResults() {
        startCluster(new Settings()
                .setReplicaCount(3)
                .setMaxDeduplicationBytes(64 << 20)
                .setMaxResultBytes(64 << 10));
    }

    private static Settings createSmallSettings() {
        return new Settings().setReplicaCount(3).setMaxDeduplicationBytes(MAX_TABLE_BYTES);
    }

    private long getTableBytes(int replica) {
        return getReplica(replica).getMetric(Metric.DEDUPLICATION_BYTES);
    }

    private void offerLoad(int replica) {
        for (int step = 0; step < 100; step++) {
            submitCommands(replica, 100);
            runFor(20 * MILLISECOND);
        }
    }

    private List<Attempt> submitCommands(int replica, int commandCount) {
        return cluster.submitRequests(
                replica,
                IntStream.range(0, commandCount)
                        .mapToObj(_ -> createRequest("x" + ++requestCount, OTHER_KEY + requestCount))
                        .toList());
    }
}
