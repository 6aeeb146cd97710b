package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.Commit;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.PreAccept;
import io.seatlog.core.message.Message.Promise;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.message.Message.RecoverOk;
import io.seatlog.core.message.Message.Vote;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.protocol.runtime.RecoveryBranch;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Progress and bounded memory under load, over wide-area links, with failed and half-failed replicas. */
@Tag("slow")
class LivenessTest extends Scenario {
    private static final int[] ALL = {R0, R1, R2, R3, R4};

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest(name = "lookahead {1}, but {2} in Virginia, on {0} keys")
    @CsvSource({"1, OFF, OFF", "40, OFF, OFF", "40, ON, OFF", "40, OFF, ON", "40, AUTO, AUTO"})
    void executesConflictingStreamWhileItContinues(int keyCount, Lookahead lookahead, Lookahead virginiaLookahead) {
        startWideAreaCluster(
                new Settings().setLookahead(lookahead, lookahead, lookahead, virginiaLookahead, lookahead));

        List<Attempt> attempts = runLoad(3 * SECOND, keyCount, ALL);
        runUntilAnswered(attempts);
        assertThat(attempts).allMatch(attempt -> attempt.isAcknowledged() && attempt.getLatencyMicros() < SECOND);
    }

    static Stream<Arguments> listFailures() {
        return Stream.of(Lookahead.OFF, Lookahead.ON)
                .flatMap(lookahead -> IntStream.of(1, 2)
                        .boxed()
                        .flatMap(size -> Sets.combinations(new TreeSet<>(Ints.asList(ALL)), size).stream())
                        .map(dead -> Arguments.of(lookahead, dead)));
    }

    @ParameterizedTest(name = "lookahead {0}, without {1}")
    @MethodSource("listFailures")
    void settlesAtRoundTripToNearestLiveQuorum(Lookahead lookahead, Set<Integer> dead) {
        startWideAreaCluster(new Settings().setLookahead(lookahead));
        crashReplicas(Ints.toArray(dead));
        runFor(2 * SECOND);

        List<Integer> live = Arrays.stream(ALL)
                .filter(replica -> !dead.contains(replica))
                .boxed()
                .toList();
        List<Attempt> attempts = live.stream()
                .map(replica -> submitRequest(replica, createRequest("x" + replica, replica)))
                .toList();
        runUntilAnswered(attempts);
        for (int replica : live) {
            long quorumRoundTrip = live.stream()
                    .map(peer -> ScriptedCluster.getRoundTripMicros(replica, peer))
                    .sorted()
                    .toList()
                    .get(2);
            Attempt attempt = attempts.get(live.indexOf(replica));
            assertThat(attempt.outcome).isEqualTo(Outcome.EXECUTED);
            assertThat(attempt.getLatencyMicros())
                    .isBetween(quorumRoundTrip, quorumRoundTrip + 3 * ScriptedCluster.STEP_MICROS);
        }
    }

    @Test
    void recoversThousandsOfChainedInstancesInOneBallot() {
        startWideAreaCluster(new Settings().setMaxBatchCommands(1));
        List<Request> requests = IntStream.range(0, 3_000)
                .mapToObj(index -> createRequest("x" + index, index % 10))
                .toList();
        proposeInstances(R0, requests);
        deliverMessages(PreAccept.class, R0, R1, R2, R3);
        crashReplicas(R0);
        dropHeldMessages();

        requireProgress(R1, R2, R3, R4);
        assertThat(hasExecuted(R4, requests.getLast())).isTrue();
        assertThat(Arrays.stream(ALL)
                        .boxed()
                        .flatMap(sender -> listSent(Recover.class, sender).stream())
                        .map(Recover::ballot)
                        .distinct())
                .hasSize(1);
    }

    @Test
    void suspectsOthersLaterWhileCrashedReplicaHasManyOpenInstances() {
        startCluster(new Settings().setMaxBatchCommands(1));
        // Each extends the timeout of 120 ms by 5 microseconds.
        proposeInstances(
                R0,
                IntStream.range(0, 10_000)
                        .mapToObj(index -> createRequest("x" + index, index))
                        .toList());
        deliverMessages(PreAccept.class, R0, R1);
        crashReplicas(R0);
        dropHeldMessages();
        cluster.addDropRule(ALL_BUT_LIVENESS);
        runUntil(() -> getReplica(R1).isSuspecting(R0));

        crashReplicas(R2);
        runUntil(() -> getReplica(R3).isSuspecting(R2));
        runFor(30 * MILLISECOND);
        assertThat(getReplica(R1).isSuspecting(R2)).isFalse();
        runFor(40 * MILLISECOND);
        assertThat(getReplica(R1).isSuspecting(R2)).isTrue();
    }

    @Test
    void boundsMemoryAndLogWithoutLaggardAndSendsItSnapshot() {
        startWideAreaCluster(new Settings().setLookahead(Lookahead.AUTO).enableEagerCompaction());
        crashReplicas(R4);
        runLoad(4 * SECOND, 40, R0, R1);
        long retainedBytes = getReplica(R2).getMetric(Metric.RETAINED_BYTES);
        int loggedCount = getReplica(R2).listRecords(Payload.class).size();
        runLoad(3 * SECOND, 40, R0, R1);
        assertThat(getReplica(R2).getMetric(Metric.RETAINED_BYTES)).isLessThan(retainedBytes * 5 / 4);
        assertThat(getReplica(R2).listRecords(Payload.class).size()).isLessThan(loggedCount * 5 / 4);

        getReplica(R4).startProcess();
        runLoad(5 * SECOND, 40, R0, R1);
        assertThat(getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL)).isPositive();
        assertThat(getReplica(R4).getMetric(Metric.EXECUTION_LAG_MICROS)).isLessThan(SECOND);
        requireProgress(ALL);
    }

    @Test
    void catchesUpFromMemoryOfPeersUnderLoad() {
        startWideAreaCluster(new Settings().setLookahead(Lookahead.AUTO));
        partitionReplicas(R4);
        runLoad(4 * SECOND, 40, R0, R1);

        cluster.clearDropRules();
        runLoad(2 * SECOND, 40, R0, R1);
        assertThat(getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL)).isZero();
        assertThat(getReplica(R4).getMetric(Metric.EXECUTION_LAG_MICROS)).isLessThan(SECOND);
        requireProgress(ALL);
    }

    @ParameterizedTest
    @EnumSource(names = {"OFF", "ON"})
    void progressesPastReplicaThatSendsOnlyHeartbeats(Lookahead lookahead) {
        startWideAreaCluster(new Settings().setLookahead(lookahead).enableEagerCompaction());
        cluster.addDropRule(packet -> packet.sender() == R4 && !packet.isLivenessTraffic());
        submitRequest(R4, createRequest("stuck", KEY));

        runLoad(SECOND, 4, R0, R4);
        requireProgress(R0, R1, R2, R3);
        runLoad(3 * SECOND, 4, R0, R4);
        requireProgress(R0, R1, R2, R3);
        runUntil(() -> getReplica(R0).getMetric(Metric.RETAINED_BYTES) == 0);
    }

    @ParameterizedTest
    @EnumSource(names = {"OFF", "ON"})
    void progressesPastRecovererThatReceivesOnlyHeartbeats(Lookahead lookahead) {
        startWideAreaCluster(new Settings().setLookahead(lookahead));
        cluster.addDropRule(packet -> packet.receiver() == R4 && !packet.isLivenessTraffic());
        // R4 starts ballots for this instance, but sees neither their replies nor the ballots of others.
        cluster.addDropRule(packet -> packet.sender() == R4 && packet.hasType(Accept.class));
        submitRequest(R4, createRequest("stuck", KEY));
        runFor(200 * MILLISECOND);

        for (int round = 0; round < 3; round++) {
            requireProgress(R0, R1, R2, R3);
        }
    }

    @Test
    void endsDuelOfRecoverersThatSuspectEachOther() {
        startWideAreaCluster(new Settings());
        // R1 and R2 each have a quorum through R3 and R4, and learn of each other's ballots from their rejections.
        Set<Integer> rivals = Set.of(R1, R2);
        cluster.addDropRule(packet -> rivals.contains(packet.sender()) && rivals.contains(packet.receiver()));
        runFor(SECOND);
        Proposed x = propose(R0, "x", KEY);
        deliverPreAccept(x, R3, R4);
        crashReplicas(R0);
        dropHeldMessages();

        runUntil(() -> hasExecuted(R3, x.attempt().request));
        for (int rival : rivals) {
            assertThat(listSent(Recover.class, rival).stream()
                            .filter(recover -> recover.coordinator() == R0)
                            .map(Recover::ballot)
                            .distinct())
                    .hasSizeBetween(1, 3);
        }
    }

    @Test
    void recoversPrefixAlthoughFirstCandidatesAreFaulty() {
        startWideAreaCluster(new Settings().setReplicaCount(7).setLookahead(Lookahead.ON));
        // R0 to R2 fall silent briefly, and are then heard, but neither their proposals nor their ballots succeed.
        cluster.addDropRule(packet -> packet.sender() <= R2);
        runFor(500 * MILLISECOND);
        cluster.clearDropRules();
        cluster.addDropRule(packet -> packet.sender() <= R2 && !packet.isLivenessTraffic());
        runFor(SECOND);
        submitRequest(R0, createRequest("x", KEY));
        runFor(10 * MILLISECOND);

        Attempt attempt = submitRequest(R3, createRequest("y", KEY));
        runUntilAnswered(List.of(attempt));
        assertThat(attempt.outcome).isEqualTo(Outcome.EXECUTED);
        assertThat(attempt.getLatencyMicros()).isLessThan(2200 * MILLISECOND);
    }

    @Test
    void doesNotWaitForRivalWhosePromiseConcernsDecidedTimestamps() {
        startWideAreaCluster(new Settings());
        // R2 promises its own ballots on R0's timestamps, and nobody hears of them.
        cluster.addDropRule(packet -> packet.sender() == R2 && packet.hasType(Recover.class));
        for (int count = 0; count < 3; count++) {
            startBallot(R2, R0, cluster.getTime());
        }
        runFor(500 * MILLISECOND);
        Proposed x = propose(R0, "x", KEY);
        deliverPreAccept(x, R1, R3);
        crashReplicas(R0, R4);
        dropHeldMessages();

        // The first ballot of R1 needs R2, which rejects it.
        runUntil(() -> !listSent(Recover.class, R1).isEmpty());
        long startedAt = cluster.getTime();
        runUntil(() -> hasExecuted(R1, x.attempt().request));
        assertThat(cluster.getTime() - startedAt).isLessThan(4 * ScriptedCluster.getRoundTripMicros(R1, R2));
    }

    @Test
    void answersRecoverOfDecidedRangeWithoutPromise() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        commitFast(x, R1, R2);
        deliverMessages(Commit.class, R0, R1);
        dropHeldMessages();
        startBallot(R4, R0, x.getTimestamp());

        deliverMessages(Recover.class, R4, R1);
        deliverReplies(RecoverOk.class, R4, R1);
        assertThat(getReplica(R1).listRecords(Promise.class))
                .noneMatch(promise -> promise.coordinator() == R0 && promise.through() >= x.getTimestamp());
        assertThat(getReplica(R4).listRecords(Commit.class))
                .anyMatch(commit -> commit.id().equals(x.getId()));
        settleCluster();
    }

    @Test
    void recoversOwnOverdueInstanceThatOnePeerRejects() {
        startWideAreaCluster(new Settings());
        // R3 and R4 stay in contact, so they seem able to complete the quorum that R2 denies.
        cluster.addDropRule(packet -> packet.sender() >= R3 && packet.hasType(Vote.class));
        cluster.addDropRule(packet -> packet.sender() == R2 && packet.hasType(Recover.class));
        startBallot(R2, R0, cluster.getTime() + 10 * MILLISECOND);
        long startedAt = cluster.getTime();
        submitRequest(R0, createRequest("x", KEY));

        runUntil(() -> !listSent(Recover.class, R0).isEmpty());
        assertThat(cluster.getTime() - startedAt).isLessThan(500 * MILLISECOND);
    }

    @Test
    void recoversOwnInstanceThatOnlyQuorumRejects() {
        startWideAreaCluster(new Settings());
        crashReplicas(R3, R4);
        runFor(SECOND);
        // R1 promises its own ballot on R0's future, and nobody hears of that ballot.
        cluster.addDropRule(packet ->
                packet.sender() == R1 && packet.message() instanceof Recover recover && recover.coordinator() == R0);
        startBallot(R1, R0, cluster.getTime() + 500 * MILLISECOND);

        Attempt attempt = submitRequest(R0, createRequest("x", KEY));
        runUntilAnswered(List.of(attempt));
        assertThat(attempt.outcome).isEqualTo(Outcome.EXECUTED);
        assertBranchTaken(R0, RecoveryBranch.COORDINATOR_IN_QUORUM);
        settleCluster();
    }

    @ParameterizedTest
    @EnumSource(names = {"OFF", "ON"})
    void startsNoBallotWithoutContactToQuorum(Lookahead lookahead) {
        startWideAreaCluster(new Settings().setLookahead(lookahead));
        crashReplicas(R4);
        Set<Integer> unreachable = Set.of(R1, R2);
        cluster.addDropRule(packet -> (packet.sender() == R3 && unreachable.contains(packet.receiver()))
                || (packet.receiver() == R3 && unreachable.contains(packet.sender())));
        submitRequest(R3, createRequest("x", KEY));

        for (int round = 0; round < 3; round++) {
            requireProgress(R0, R1, R2);
            runFor(SECOND);
        }
        assertThat(listSent(Recover.class, R3)).isEmpty();
    }

    @ParameterizedTest(name = "n = {0}, and one clock is off by {1} s")
    @CsvSource({"5, 3600", "5, -3600", "3, 3600", "3, -3600"})
    void stampsWithTimeOfMajorityFromStart(int replicaCount, long offsetSeconds) {
        cluster = new ScriptedCluster(new Settings().setReplicaCount(replicaCount));
        getReplica(R0).clockOffsetMicros = offsetSeconds * SECOND;
        // R0 first hears a bare quorum.
        cluster.replicas.stream().limit(replicaCount / 2 + 1).forEach(ScriptedReplica::startProcess);
        runFor(SECOND);
        cluster.replicas.stream().skip(replicaCount / 2 + 1).forEach(ScriptedReplica::startProcess);

        requireProgress(IntStream.range(0, replicaCount).toArray());
        assertThat(cluster.checker.getLatestTimestamp())
                .isBetween(cluster.getTime() - 5 * SECOND, cluster.getTime() + SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void servesInSmallCluster(int replicaCount) {
        startCluster(new Settings().setReplicaCount(replicaCount).setLookahead(Lookahead.AUTO));
        Attempt attempt = submitRequest(R0, createRequest("x", KEY));
        runUntilAnswered(List.of(attempt));
        restartReplicas(R0);
        settleCluster();
        assertThat(getReplica(R0).stateMachine.listNames(KEY)).startsWith("x");
    }

    /** The delays start abruptly, so this waits for the false suspicions to end and the round trips to be measured. */
    private void startWideAreaCluster(Settings settings) {
        startCluster(settings);
        cluster.enableLatency();
        runFor(SECOND);
        cluster.sentPackets.clear();
    }

    /** Each coordinator receives a command on two adjacent keys every 10 ms. */
    private List<Attempt> runLoad(long micros, int keyCount, int... coordinators) {
        List<Attempt> attempts = new ArrayList<>();
        for (long end = cluster.getTime() + micros; cluster.getTime() < end; runFor(10 * MILLISECOND)) {
            for (int coordinator : coordinators) {
                long key = 1L + random.nextInt(keyCount);
                attempts.add(
                        submitRequest(coordinator, createRequest(coordinator + "/" + cluster.getTime(), key, key + 1)));
            }
        }
        return attempts;
    }

    /** One turn proposes a limited number of instances. */
    private void proposeInstances(int coordinator, List<Request> requests) {
        cluster.submitRequests(coordinator, requests);
        for (int turn = 0;
                getReplica(coordinator).getMetric(Metric.PROPOSED_INSTANCES_TOTAL) < requests.size();
                turn++) {
            assertThat(turn).isLessThan(requests.size());
            getReplica(coordinator).runStep(ReplicaCore::runTimers);
        }
    }

    private void runUntilAnswered(List<Attempt> attempts) {
        runUntil(() -> attempts.stream().allMatch(attempt -> attempt.outcome != null));
    }
}
