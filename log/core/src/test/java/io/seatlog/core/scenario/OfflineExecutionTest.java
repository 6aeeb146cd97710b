package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.seatlog.applier.CommandApplier;
import io.seatlog.command.Batch;
import io.seatlog.core.execution.OfflineExecutor;
import io.seatlog.core.execution.StoredHistory;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.testing.HistoryStateMachine;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class OfflineExecutionTest extends Scenario {
    private static final int KEY_COUNT = 4;

    @ParameterizedTest
    @CsvSource({"1, OFF", "2, OFF", "3, OFF", "4, ON", "5, ON", "6, AUTO"})
    void filesAtAnyMomentYieldEveryExecutedCommandInItsOrder(long seed, Lookahead lookahead) {
        var random = new SplittableRandom(seed);
        startCluster(new Settings().setLookahead(lookahead).setSnapshotIntervalMicros(700 * MILLISECOND));
        cluster.enableLatency();
        cluster.addDropRule(_ -> random.nextInt(20) == 0);
        long firstTime = cluster.getTime();
        long watermark = 0;
        List<HistoryStateMachine> offlineStates = new ArrayList<>();

        for (int step = 0; step < 150; step++) {
            if (step == 90) {
                crashReplicas(R4);
            }
            submitRequest(
                    random.nextInt(step < 90 ? 5 : 4),
                    createRequest("command" + step, random.nextInt(KEY_COUNT), KEY_COUNT + random.nextInt(20)));
            runFor(random.nextInt(5, 60) * MILLISECOND);

            var merged = new HistoryStateMachine();
            offlineStates.add(merged);
            try {
                watermark = executeFiles(cluster.replicas, merged);
            } catch (IllegalArgumentException exception) {
                assertThat(step).isGreaterThan(90);
                assertThat(exception).hasMessageContainingAll("replica 4 ends before", "Leave it out");
                watermark = executeFiles(cluster.replicas.subList(0, R4), merged);
            }
            for (ScriptedReplica replica : cluster.replicas) {
                var single = new HistoryStateMachine();
                executeFiles(List.of(replica), single);
                offlineStates.add(single);
                for (long key = 0; key < KEY_COUNT; key++) {
                    List<String> executed = replica.stateMachine.listNames(key);
                    assertThat(single.listNames(key).stream().limit(executed.size()))
                            .isEqualTo(executed);
                    assertThat(merged.listNames(key).stream().limit(executed.size()))
                            .isEqualTo(executed);
                    assertThat(merged.listNames(key)).doesNotHaveDuplicates();
                }
            }
        }

        assertThat(getReplica(R0).stateMachine.listNames(0)).hasSizeGreaterThan(10);
        assertThat(getReplica(R0).getSavedSnapshot()).isNotNull();
        assertThat(watermark).isBetween(firstTime, cluster.getTime() + SECOND);
        runFor(5 * SECOND);
        offlineStates.forEach(this::assertNoPredecessorIsMissing);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void omitsCommitThatFollowsMissingInstance(boolean isFromEarlierRelease) {
        startCluster();
        runFor(2 * SECOND);
        partitionReplicas(R4);
        submitRequest(R0, createRequest("missed", 0));
        runFor(50 * MILLISECOND);
        cluster.clearDropRules();
        cluster.addDropRule(packet -> packet.message() instanceof Message.Pull);
        submitRequest(R0, createRequest("logged", 0));
        runFor(SECOND);
        assertThat(listRecords(getReplica(R4))).hasAtLeastOneElementOfType(Message.Commit.class);

        assertThat(getReplica(R0).stateMachine.listNames(0)).containsExactly("missed", "logged");
        for (boolean assumesIdlePeers : List.of(false, true)) {
            assertThat(executeRecords(List.of(getReplica(R4)), isFromEarlierRelease, assumesIdlePeers)
                            .listNames(0))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void includesCommandThatWaitedForIdlePeers(boolean isFromEarlierRelease) {
        startCluster(new Settings().setLookahead(Lookahead.ON));
        runFor(2500 * MILLISECOND);
        runUntil(submitRequest(R0, createRequest("last", 0))::isAcknowledged);

        assertThat(executeRecords(List.of(getReplica(R0)), isFromEarlierRelease, isFromEarlierRelease)
                        .listNames(0))
                .containsExactly("last");
        assertThat(executeRecords(cluster.replicas, isFromEarlierRelease, isFromEarlierRelease)
                        .listNames(0))
                .containsExactly("last");
    }

    @Test
    void threeOldCopiesOfEarlierReleaseCanEqualIntactLogsOfAnotherHistory() {
        List<List<Message>> oldCopies = copyLogsWhileInstanceIsInFlight(true);

        startIdleCluster();
        runUntilLaterCommandCommits();

        assertThat(getReplica(R0).stateMachine.listNames(KEY)).containsExactly("later");
        assertThat(copyLogs(cluster.replicas, true)).isEqualTo(oldCopies);
    }

    @Test
    void threeOldCopiesOfEarlierReleaseOmitNoPredecessor() {
        assertNoPredecessorIsMissing(executeLogs(copyLogsWhileInstanceIsInFlight(true), false));
    }

    @Test
    void threeOldCopiesOfThisReleaseOmitNoPredecessor() {
        assertNoPredecessorIsMissing(executeLogs(copyLogsWhileInstanceIsInFlight(false), false));
    }

    /** Returns the final logs of R1 and R2, and old copies of the others, which go on to execute both commands. */
    private List<List<Message>> copyLogsWhileInstanceIsInFlight(boolean isFromEarlierRelease) {
        startIdleCluster();
        List<List<Message>> logs = new ArrayList<>(copyLogs(cluster.replicas.subList(R3, R5), isFromEarlierRelease));
        cluster.addDropRule(packet -> packet.sender() == R4);
        submitRequest(R4, createRequest("earlier", KEY));
        runUntilLaterCommandCommits();
        logs.addAll(0, copyLogs(cluster.replicas.subList(R0, R3), isFromEarlierRelease));

        crashReplicas(R1, R2);
        cluster.clearDropRules();
        runFor(5 * SECOND);
        assertThat(getReplica(R0).stateMachine.listNames(KEY)).containsExactly("earlier", "later");
        return logs;
    }

    private void startIdleCluster() {
        startCluster(new Settings().setLookahead(Lookahead.ON));
        runFor(2500 * MILLISECOND);
    }

    /** No message reaches R3 or R4 meanwhile. */
    private void runUntilLaterCommandCommits() {
        cluster.addDropRule(packet -> packet.receiver() >= R3);
        runFor(2 * MILLISECOND);
        submitRequest(R0, createRequest("later", KEY));
        runFor(20 * MILLISECOND);
    }

    private HistoryStateMachine executeRecords(
            List<ScriptedReplica> replicas, boolean isFromEarlierRelease, boolean assumesIdlePeers) {
        return executeLogs(copyLogs(replicas, isFromEarlierRelease), assumesIdlePeers);
    }

    private List<List<Message>> copyLogs(List<ScriptedReplica> replicas, boolean isFromEarlierRelease) {
        return replicas.stream()
                .map(replica -> convertRecords(replica, isFromEarlierRelease))
                .toList();
    }

    private HistoryStateMachine executeLogs(List<List<Message>> logs, boolean assumesIdlePeers) {
        var stateMachine = new HistoryStateMachine();
        new OfflineExecutor(logs.stream()
                        .map(records -> new StoredHistory("replica", cluster.replicas.size(), null, records))
                        .toList())
                .executeInstances(
                        new CommandApplier(stateMachine, getReplica(R0).config.retryWindowMicros()), assumesIdlePeers);
        return stateMachine;
    }

    /** Earlier releases logged announcements only once per second, and these runs have no other Nops. */
    private List<Message> convertRecords(ScriptedReplica replica, boolean isFromEarlierRelease) {
        long[] loggedThrough = new long[cluster.replicas.size()];
        return listRecords(replica).stream()
                .filter(record -> {
                    if (isFromEarlierRelease
                            && record instanceof Message.CommitNop(int coordinator, List<Interval> intervals)) {
                        Interval interval = intervals.getLast();
                        if (interval.through() - Math.max(interval.after(), loggedThrough[coordinator]) < SECOND) {
                            return false;
                        }
                        loggedThrough[coordinator] = interval.through();
                    }
                    return true;
                })
                .map(record -> record instanceof Message.Payload(Proposal proposal)
                        ? new Message.Payload(new Proposal(
                                proposal.id(),
                                proposal.previousTimestamp(),
                                proposal.initialDeps(),
                                new Batch(
                                        proposal.batch().data(),
                                        proposal.batch().commandCount(),
                                        isFromEarlierRelease,
                                        0)))
                        : record)
                .toList();
    }

    private void assertNoPredecessorIsMissing(HistoryStateMachine offlineState) {
        offlineState
                .getHistories()
                .forEach((key, executions) -> assertThat(getReplica(R0).stateMachine.getHistories().get(key).stream()
                                .limit(executions.size()))
                        .isEqualTo(executions));
    }

    private static List<Message> listRecords(ScriptedReplica replica) {
        return replica.log.stream()
                .flatMap(record -> record.envelope().messages().stream())
                .toList();
    }

    @Test
    void restartWithoutQuorumExecutesCommandsThatFollowedCrashOfPeer() {
        startCluster();
        runFor(1500 * MILLISECOND);
        crashReplicas(R2);
        runFor(2 * SECOND);
        Request request = createRequest("x", KEY);
        submitRequest(R0, request);
        runFor(3 * SECOND);
        assertThat(hasExecuted(R0, request)).isTrue();

        crashReplicas(R3, R4);
        getReplica(R0).startProcess();
        getReplica(R1).startProcess();
        runFor(3 * SECOND);

        assertThat(hasExecuted(R0, request)).isTrue();
    }

    /** A backup without a quorum has the state of the running replica. */
    @ParameterizedTest
    @CsvSource({"1, OFF", "2, OFF", "3, OFF", "4, ON", "5, ON", "6, ON", "7, AUTO", "8, AUTO", "9, AUTO"})
    void restartWithoutPeersExecutesAllThatHadExecuted(long seed, Lookahead lookahead) {
        var random = new SplittableRandom(seed);
        startCluster(new Settings().setLookahead(lookahead).setSnapshotIntervalMicros(700 * MILLISECOND));
        if (seed % 3 == 0) {
            cluster.enableLatency();
        }
        List<Request> requests = new ArrayList<>();
        for (int step = random.nextInt(100, 200); step > 0; step--) {
            requests.add(createRequest("command" + step, random.nextInt(KEY_COUNT), KEY_COUNT + random.nextInt(20)));
            submitRequest(random.nextInt(5), requests.getLast());
            runFor(random.nextInt(5, 40) * MILLISECOND);
        }
        requests.removeIf(request -> !hasExecuted(R0, request));
        assertThat(requests).hasSizeGreaterThan(50);

        crashReplicas(R0, R1, R2, R3, R4);
        // Heartbeats that are still in transit would show a later stored time.
        runFor(SECOND);
        getReplica(R0).clockOffsetMicros = seed % 4 == 0 ? -20 * SECOND : 0;
        getReplica(R0).startProcess();
        runFor(3 * SECOND);

        assertThat(requests).filteredOn(request -> !hasExecuted(R0, request)).isEmpty();
    }

    @ParameterizedTest(name = "snapshot intervals of {0} s and {1} s")
    @CsvSource({"100, 100", "1, 100", "100, 1", "1, 1"})
    void rejectsHistoriesThatHaveForked(int firstIntervalSeconds, int secondIntervalSeconds) {
        StoredHistory first = runFromInitialDisks("x", firstIntervalSeconds, 0);
        StoredHistory second = runFromInitialDisks("y", secondIntervalSeconds, 60);

        for (List<StoredHistory> histories : List.of(List.of(first, second), List.of(second, first))) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> new OfflineExecutor(histories))
                    .withMessageContaining("compare the exports");
        }
    }

    private StoredHistory runFromInitialDisks(String commandName, int snapshotIntervalSeconds, int downtimeSeconds) {
        startCluster(new Settings().setSnapshotIntervalMicros(snapshotIntervalSeconds * SECOND));
        crashReplicas(R0, R1, R2, R3, R4);
        runFor(downtimeSeconds * SECOND);
        cluster.replicas.forEach(ScriptedReplica::startProcess);
        runFor(5 * SECOND);
        Request request = createRequest(commandName, KEY);
        submitRequest(R0, request);
        runFor(20 * SECOND);
        assertThat(hasExecuted(R0, request)).isTrue();
        return readHistory(getReplica(R0));
    }

    private StoredHistory readHistory(ScriptedReplica replica) {
        return new StoredHistory(
                "replica " + cluster.replicas.indexOf(replica),
                cluster.replicas.size(),
                replica.getSavedSnapshot(),
                listRecords(replica));
    }

    private long executeFiles(List<ScriptedReplica> replicas, HistoryStateMachine stateMachine) {
        var executor =
                new OfflineExecutor(replicas.stream().map(this::readHistory).toList());
        return executor.executeInstances(
                new CommandApplier(stateMachine, replicas.getFirst().config.retryWindowMicros()), false);
    }
}
