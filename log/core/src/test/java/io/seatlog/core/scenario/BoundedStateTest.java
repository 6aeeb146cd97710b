package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.ByteReader;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.PreAccept;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.message.Message.SnapshotRequest;
import io.seatlog.core.message.Message.Vote;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** R0 proposes 600 KB/s. R4 has missed more than its peers retain, and cannot catch up. */
class BoundedStateTest extends Scenario {
    private static final long MAX_STORE_BYTES = 3 << 20;
    private static final long RESERVE_BYTES = 16 << 20;
    private static final int COMMAND_BYTES = 60_000;
    private static final long COMMAND_INTERVAL = 100 * MILLISECOND;

    /** The limit is applied after a proposal has been stored. */
    private static final long MAX_PEAK_BYTES = MAX_STORE_BYTES + 3 * COMMAND_BYTES;

    private final long[] peakBytes = new long[5];
    private int commandCount;

    @ParameterizedTest
    @EnumSource(names = {"ON", "OFF"})
    void boundsEveryReplicaWhileSnapshotArrivesSlowly(Lookahead lookahead) {
        startLaggard(createSettings().setLookahead(lookahead));
        runSlowTransfer(18 * SECOND);

        assertThat(LongStream.of(peakBytes)).allMatch(byteCount -> byteCount <= MAX_PEAK_BYTES);
        assertThat(countLoggedBytes(R4)).isLessThanOrEqualTo(MAX_PEAK_BYTES);
        assertThat(getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL)).isZero();
        assertThat(getReplica(R4).getNotices()).anyMatch(notice -> notice.contains("link is too slow to catch up"));
        assertThat(getReplica(R0).getNotices()).isEmpty();
        // The source has dropped the instances above the first snapshot, so finishing that transfer would be useless.
        assertThat(countTransfers()).isGreaterThan(1);

        runLoadUntil(() -> getReplica(R4).getState() == LogStatus.State.SERVING);
        runLoad(SECOND, _ -> false);
        assertThat(getReplica(R4).getNotices()).isEmpty();
        settleCluster();
    }

    @Test
    void reportsSlowLinkBeforeTheLimitIsReached() {
        startLaggard(createSettings().setMaxStoreBytes(4 * MAX_STORE_BYTES));
        runSlowTransfer(10 * SECOND);
        assertThat(getReplica(R4).getNotices()).isEmpty();

        runSlowTransfer(6 * SECOND);
        assertThat(peakBytes[R4]).isLessThan(4 * MAX_STORE_BYTES);
        assertThat(getReplica(R4).getNotices()).singleElement().asString().contains("link is too slow to catch up");
    }

    @Test
    void finishesSlowTransferWhileItsBacklogFits() {
        startLaggard(createSettings().setMaxStoreBytes(16 * MAX_STORE_BYTES));
        for (int second = 0; second < 45; second++) {
            runSlowTransfer(SECOND);
            assertThat(getReplica(R4).getNotices()).isEmpty();
        }
        assertThat(countTransfers()).isOne();
        assertThat(getReplica(R4).getState()).isEqualTo(LogStatus.State.SERVING);
    }

    @Test
    void fullLaggardKeepsItsVotesAndCompletesQuorumOverSlowLink() {
        startLaggard(createSettings());
        runSlowTransfer(8 * SECOND);
        assertThat(peakBytes[R4]).isBetween(MAX_STORE_BYTES, MAX_PEAK_BYTES);
        getReplica(R4).startProcess();
        runSlowTransfer(SECOND);
        assertThat(peakBytes[R4]).isLessThanOrEqualTo(MAX_PEAK_BYTES);
        List<Vote> votes = listSent(Vote.class, R4);
        assertThat(votes).isNotEmpty().isSubsetOf(getReplica(R4).listRecords(Vote.class));
        assertThat(getReplica(R4).listRecords(Payload.class))
                .map(payload -> payload.proposal().id())
                .containsAll(votes.stream().map(Vote::id).toList());

        crashReplicas(R2, R3);
        runSlowTransfer(2 * SECOND);
        assertThat(getReplica(R0).getState()).isEqualTo(LogStatus.State.NO_QUORUM);
        runSlowTransferUntilServing(R4);
        requireProgress(R0, R1, R4);
    }

    @ParameterizedTest
    @EnumSource(names = {"ON", "OFF"})
    void fullLaggardVotesOnOpenCommandsAndRetriesAfterTwoCrashes(Lookahead lookahead) {
        startLaggard(createSettings().setLookahead(lookahead));
        cluster.addDropRule(BoundedStateTest::isPack);
        runLoad(8 * SECOND, _ -> false);
        Attempt interrupted = propose(R2, "interrupted", KEY).attempt();
        deliverMessages(lookahead == Lookahead.ON ? Accept.class : PreAccept.class, R2, R3);
        crashReplicas(R2, R3);
        Attempt open = submitRequest(R0, createRequest("open", KEY));
        runFor(2 * SECOND);
        assertThat(open.outcome).isEqualTo(Outcome.EXECUTED);

        assertThat(submitRequest(R0, createRequest("new", KEY)).outcome).isEqualTo(Outcome.NO_QUORUM);
        // Clients send no retry to a replica that advises hedging and does not serve.
        getReplica(R0).runStep(core -> assertThat(core.getHedgingDelayMicros()).isPositive());
        Attempt retry = submitUnresolved(interrupted.request);
        runFor(SECOND);
        assertThat(retry.outcome).isEqualTo(Outcome.EXECUTED);

        runFor(70 * SECOND);
        assertLogIsConstant(R4);
        assertThat(getReplica(R4).getMetric(Metric.RETAINED_BYTES)).isLessThanOrEqualTo(MAX_PEAK_BYTES);
        settleCluster();
    }

    /** R3 reports that it has truncated nothing, but R4 ignores more than f peers, and so sends no pull. */
    @Test
    void fullLaggardFetchesSnapshotAlthoughOnePeerRetainsItsInstances() {
        startFullLaggardBesideRetainingPeer();
        runFor(6 * SECOND);

        cluster.clearDropRules();
        runUntil(() -> getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL) > 0);
    }

    /** Seed 9201060. R4 counts as down, so R3 gets its vote only from the reserve. */
    @Test
    void laggardThatNeedsASnapshotStoresNoProposalOfARetainingPeerOutsideItsReserve() {
        startFullLaggardBesideRetainingPeer();
        runFor(SECOND);
        long fullBytes = getReplica(R4).getMetric(Metric.RETAINED_BYTES);
        submitRequest(R3, createRequest("ignored", KEY));
        runFor(SECOND);
        assertThat(getReplica(R4).getMetric(Metric.RETAINED_BYTES)).isEqualTo(fullBytes);

        crashReplicas(R1, R2);
        Attempt open = submitRequest(R3, createRequest("open", KEY));
        runFor(2 * SECOND);
        assertThat(open.outcome).isEqualTo(Outcome.EXECUTED);
    }

    /** HTTP and unary callers cannot mark a retry. */
    @Test
    void onlyRequestsFromBeforeTheQuorumLossUseTheReserveWithoutAMark() {
        startLaggard(createSettings());
        cluster.addDropRule(BoundedStateTest::isPack);
        runLoad(8 * SECOND, _ -> false);
        Request earlier = createRequest("earlier", KEY);
        crashReplicas(R2, R3);
        runFor(2 * SECOND);
        Request later = createRequest("later", KEY);
        runFor(1500 * MILLISECOND);

        assertThat(submitRequest(R0, later).outcome).isEqualTo(Outcome.NO_QUORUM);
        List<Attempt> attempts = cluster.submitRequests(R0, List.of(later, earlier));
        runFor(SECOND);

        assertThat(attempts).map(attempt -> attempt.outcome).containsExactly(Outcome.NO_QUORUM, Outcome.EXECUTED);
    }

    @Test
    void everyCommandHasAnOutcomeIfTheLaggardBecomesFullInTheOnlyQuorum() {
        startLaggard(createSettings());
        cluster.addDropRule(BoundedStateTest::isPack);
        crashReplicas(R2, R3);
        cluster.enableLatency();
        runLoad(15 * SECOND, _ -> false);

        assertThat(getReplica(R0).getState()).isEqualTo(LogStatus.State.NO_QUORUM);
        assertThat(getReplica(R0).getMetric(Metric.IN_FLIGHT_COMMANDS)).isZero();
        assertThat(getReplica(R0).getMetric(Metric.UNKNOWN_COMMANDS_TOTAL)).isZero();
        assertThat(peakBytes[R4]).isBetween(MAX_STORE_BYTES, MAX_STORE_BYTES + 10 * COMMAND_BYTES);
        settleCluster();
    }

    @Test
    void retriesCannotExceedTheReserveOfAFullLaggard() {
        startLaggard(createSettings());
        cluster.addDropRule(BoundedStateTest::isPack);
        runLoad(8 * SECOND, _ -> false);
        crashReplicas(R2, R3);
        for (int index = 0; index < 600; index++) {
            submitUnresolved(new Request("retry" + index, cluster.getTime(), COMMAND_BYTES, OTHER_KEY));
            runFor(10 * MILLISECOND);
        }

        assertThat(getReplica(R4).getMetric(Metric.RETAINED_BYTES))
                .isBetween(MAX_STORE_BYTES + RESERVE_BYTES - COMMAND_BYTES, MAX_PEAK_BYTES + RESERVE_BYTES);
        settleCluster();
    }

    /** The retries of each quorum loss take 36% of the reserve, so the third loss exhausts it. */
    @Test
    void fullLaggardVotesOnOpenCommandsAfterRepeatedQuorumLosses() {
        startLaggard(createSettings());
        List<@Nullable Outcome> outcomes = new ArrayList<>();
        for (int loss = 0; loss < 5; loss++) {
            cluster.clearDropRules();
            cluster.addDropRule(packet -> packet.receiver() == R4 && isPack(packet));
            runLoad(loss == 0 ? 8 * SECOND : 3 * SECOND, _ -> false);
            partitionReplicas(R2, R3);
            Attempt open = submitRequest(R0, createRequest("open" + loss, KEY));
            runFor(2 * SECOND);
            for (int index = 0; index < 100; index++) {
                submitUnresolved(new Request("retry" + commandCount++, cluster.getTime(), COMMAND_BYTES, OTHER_KEY));
                runFor(10 * MILLISECOND);
            }
            runFor(2 * SECOND);
            outcomes.add(open.outcome);
        }

        assertThat(outcomes).startsWith(Outcome.EXECUTED, Outcome.EXECUTED);
        assertThat(outcomes.getLast()).isEqualTo(Outcome.EXECUTED);
    }

    /** The open commands of each quorum loss take 38% of both parts of the reserve. */
    @Test
    @ExpectedToFail(value = "Only a snapshot frees the reserve", withExceptions = AssertionFailedError.class)
    void fullLaggardVotesAfterOpenCommandsHaveFilledTheReserve() {
        startLaggard(createSettings());
        List<Attempt> attempts = new ArrayList<>();
        for (int loss = 0; loss < 5; loss++) {
            cluster.clearDropRules();
            cluster.addDropRule(packet -> packet.receiver() == R4 && isPack(packet));
            runLoad(loss == 0 ? 8 * SECOND : 3 * SECOND, _ -> false);

            partitionReplicas(R2, R3);
            for (int index = 0; index < 160; index++) {
                attempts.add(submitRequest(
                        index % 2, new Request("open" + commandCount++, cluster.getTime(), COMMAND_BYTES, KEY)));
            }
            runFor(5 * SECOND);
        }

        assertThat(attempts.stream()
                        .filter(attempt -> attempt.outcome == Outcome.OUTCOME_UNKNOWN)
                        .count())
                .isEqualTo(0);
    }

    /** Without lookahead, votes on many small batches index their keys, which then take far more than the batches. */
    @Test
    void indexedKeysCountTowardsTheLimitOfALaggard() {
        startLaggard(createSettings().setMaxBatchCommands(1));
        cluster.addDropRule(BoundedStateTest::isPack);
        cluster.enableLatency();
        int keyCount = 500;

        for (int step = 0; step < 12; step++) {
            for (int replica : new int[] {R0, R1}) {
                List<Request> requests = new ArrayList<>();
                while (requests.size() < 20) {
                    long firstKey = 1000L * ++commandCount;
                    requests.add(createRequest(
                            "w" + commandCount,
                            LongStream.range(firstKey, firstKey + keyCount).toArray()));
                }
                cluster.submitRequests(replica, requests);
            }
            runFor(COMMAND_INTERVAL);
        }

        assertThat(getReplica(R4).getMetric(Metric.RETAINED_BYTES)).isLessThan(MAX_STORE_BYTES / 4);
        assertThat(getReplica(R4).getNotices()).anyMatch(notice -> notice.contains("backlog is full"));
    }

    @Test
    void finishesSlowTransferFromOnlySourceAfterRepeatedStarts() {
        startCluster(createSettings().setReplicaCount(3));
        partitionReplicas(R2);
        submitRequest(
                R0, createRequest("-".repeat(50_000), LongStream.range(100, 110).toArray()));
        runFor(3 * SECOND);
        crashReplicas(R1);
        cluster.clearDropRules();
        runUntil(
                () -> cluster.heldPackets.stream()
                                .filter(BoundedStateTest::isPack)
                                .count()
                        == 2,
                BoundedStateTest::isPack);

        runSlowTransferUntilServing(R2);
        requireProgress(R0, R2);
    }

    @Test
    void logOfLaggardStopsGrowingWithoutLoad() {
        startLaggard(createSettings().setMaxStoreBytes(100 << 10));
        cluster.addDropRule(BoundedStateTest::isPack);
        runFor(80 * SECOND);
        assertLogIsConstant(R4);
        assertThat(getReplica(R4).getNotices()).anyMatch(notice -> notice.contains("does not vote"));
        settleCluster();
    }

    @Test
    void boundsLaggardThatNoPeerHears() {
        startLaggard(createSettings());
        cluster.addDropRule(packet -> packet.sender() == R4);
        runLoad(8 * SECOND, _ -> false);
        assertThat(peakBytes[R4]).isLessThanOrEqualTo(MAX_PEAK_BYTES);
        settleCluster();
    }

    @Test
    void logOfIsolatedReplicaStopsGrowing() {
        startCluster(new Settings().setReplicaCount(3));
        crashReplicas(R1, R2);
        runFor(70 * SECOND);
        assertLogIsConstant(R0);
        getReplica(R1).startProcess();
        requireProgress(R0, R1);
    }

    @Test
    void logsStopGrowingWhileReplicasInContactCannotDecide() {
        startCluster();
        restartWithEmptyDisk(R2);
        runFor(SECOND);
        crashReplicas(R3, R4);
        runFor(70 * SECOND);
        assertThat(getReplica(R2).getState()).isEqualTo(LogStatus.State.REJOINING);

        IntStream.of(R0, R1, R2).forEach(this::assertLogIsConstant);

        getReplica(R3).startProcess();
        requireProgress(R0, R1, R3);
        runUntilServing(R2);
    }

    @Test
    void boundsLaggardThatReceivesNoHeartbeats() {
        startLaggard(createSettings());
        cluster.addDropRule(packet -> packet.receiver() == R4 && packet.hasType(Heartbeat.class));

        runLoad(8 * SECOND, _ -> false);

        assertThat(peakBytes[R4]).isLessThanOrEqualTo(MAX_PEAK_BYTES);
        settleCluster();
    }

    /** Seed 3001314. */
    @Test
    void fullLaggardTakesNoBacklogFromAnotherLaggard() {
        connectTwoFullLaggards(_ -> false);

        assertThat(LongStream.of(peakBytes)).allMatch(byteCount -> byteCount <= MAX_PEAK_BYTES);
        settleCluster();
    }

    /** R4 receives nothing from R2, so it knows of only f = 2 peers that have truncated what it lacks. */
    @Test
    void fullLaggardTakesNoBacklogFromAnotherLaggardIfItIgnoresOnlyTwoPeers() {
        connectTwoFullLaggards(packet -> packet.sender() == R2 && packet.receiver() == R4);

        assertThat(Math.max(0, peakBytes[R4] - MAX_PEAK_BYTES))
                .as("bytes of R4 above MAX_PEAK_BYTES")
                .isEqualTo(0);
    }

    @Test
    void laggardsShareOneSnapshotIfTwoDoNotFit() {
        startCluster(createSettings().setMaxSnapshotBytes(0));
        cluster.addDropRule(packet -> packet.sender() >= R3 || packet.receiver() >= R3);
        runLoad(3 * SECOND, _ -> false);

        List<Long> watermarks = new ArrayList<>();
        for (int laggard : new int[] {R3, R4}) {
            cluster.deliverPacket(new Packet(laggard, R0, 0, 0, new SnapshotRequest(0, 0)));
            var pack =
                    ByteReader.wrap(listSent(SnapshotPart.class, R0).getLast().data());
            watermarks.add(Snapshot.decodeParts(List.of(pack.readBytes(pack.readCount())))
                    .watermark());
            runLoad(SECOND, _ -> false);
        }

        assertThat(listSent(SnapshotPart.class, R0)).hasSize(2);
        assertThat(watermarks.getLast()).isEqualTo(watermarks.getFirst());
        settleCluster();
    }

    /** A capture can copy the whole state, so it must not exist even briefly. */
    @ParameterizedTest(name = "first capture is pending: {0}")
    @ValueSource(booleans = {false, true})
    void capturesNoSecondSnapshotIfTwoDoNotFit(boolean isCapturePending) {
        startCluster(new Settings().setMaxSnapshotBytes(0));
        partitionReplicas(R3, R4);
        runLoad(3 * SECOND, _ -> false);
        getReplica(R0).captureCount = 0;

        getReplica(R0).isDiskStalled = isCapturePending;
        cluster.deliverPacket(new Packet(R3, R0, 0, 0, new SnapshotRequest(0, 0)));
        cluster.deliverPacket(new Packet(R4, R0, 0, 0, new SnapshotRequest(0, 0)));
        getReplica(R0).isDiskStalled = false;
        runFor(COMMAND_INTERVAL);

        assertThat(listSent(SnapshotPart.class, R0)).hasSize(2);
        assertThat(getReplica(R0).captureCount).isOne();
    }

    @Test
    void longTransferSurvivesLossOfContact() {
        startLaggard(createSettings().setMaxStoreBytes(16 * MAX_STORE_BYTES));
        runSlowTransfer(12 * SECOND);
        long transferCount = countTransfers();
        long receivedBytes = getReplica(R4).getMetric(Metric.SNAPSHOT_TRANSFER_BYTES);
        assertThat(receivedBytes).isPositive();

        partitionReplicas(R4);
        runLoad(1_500 * MILLISECOND, BoundedStateTest::isPack);
        cluster.clearDropRules();
        runSlowTransfer(3 * SECOND);

        assertThat(countTransfers()).isEqualTo(transferCount);
        assertThat(getReplica(R4).getMetric(Metric.SNAPSHOT_TRANSFER_BYTES)).isGreaterThan(receivedBytes);
        runLoadUntil(() -> getReplica(R4).getState() == LogStatus.State.SERVING);
        settleCluster();
    }

    @Test
    void laggardReleasesTheSnapshotThatItSendsIfTheIncomingOneDoesNotFitBesideIt() {
        startLaggard(createSettings().setMaxSnapshotBytes(100_000));
        cluster.deliverPacket(new Packet(R3, R4, 0, 0, new SnapshotRequest(0, 0)));
        long snapshotId = listSent(SnapshotPart.class, R4).getLast().snapshotId();

        runSlowTransfer(4 * SECOND);
        assertThat(getReplica(R4).getMetric(Metric.SNAPSHOT_TRANSFER_BYTES)).isGreaterThan(100_000);
        runLoad(COMMAND_INTERVAL, BoundedStateTest::isPack);
        cluster.deliverPacket(new Packet(R3, R4, 0, 0, new SnapshotRequest(snapshotId, 0)));

        assertThat(listSent(SnapshotPart.class, R4).getLast().partCount()).isZero();
        runLoadUntil(() -> getReplica(R4).getState() == LogStatus.State.SERVING);
        settleCluster();
    }

    @Test
    void transferReducesTheSpareHeapUntilItEnds() {
        startLaggard(createSettings());
        long initialBytes = getReplica(R0).getMetric(Metric.SPARE_HEAP_BYTES);

        cluster.deliverPacket(new Packet(R3, R0, 0, 0, new SnapshotRequest(0, 0)));

        long transferBytes = getReplica(R0).getMetric(Metric.SNAPSHOT_TRANSFER_BYTES);
        assertThat(transferBytes).isGreaterThan(80 * 50_000);
        assertThat(getReplica(R0).getMetric(Metric.SPARE_HEAP_BYTES)).isEqualTo(initialBytes - transferBytes);
        runFor(12 * SECOND);
        assertThat(getReplica(R0).getMetric(Metric.SNAPSHOT_TRANSFER_BYTES)).isZero();
    }

    @Test
    void sourceRetainsInstancesWhileLaggardPullsThemAfterInstallation() {
        startLaggard(createSettings().setMaxStoreBytes(16 * MAX_STORE_BYTES));
        // R4 gets each proposal only by a pull, and only once it is 3 s old.
        cluster.addDropRule(packet -> packet.receiver() == R4
                && switch (packet.message()) {
                    case Payload payload -> payload.proposal().id().timestamp() > cluster.getTime() - 3 * SECOND;
                    case PreAccept _ -> true;
                    default -> false;
                });
        cluster.enableLatency();
        runLoadUntil(() -> getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL) > 0);
        cluster.addDropRule(packet -> packet.hasType(SnapshotRequest.class));
        runLoad(18 * SECOND, _ -> false);
        assertThat(getReplica(R4).getMetric(Metric.EXECUTION_LAG_MICROS)).isBetween(2 * SECOND, 4 * SECOND);
        settleCluster();
    }

    private static Heartbeat clearTruncation(Heartbeat heartbeat) {
        return new Heartbeat(
                heartbeat.clock(),
                heartbeat.announcement(),
                heartbeat.hasQuorum(),
                heartbeat.stuckMask(),
                heartbeat.load(),
                heartbeat.table(),
                heartbeat.backlog(),
                0,
                heartbeat.knownThrough(),
                heartbeat.decidedThrough(),
                heartbeat.requestedLimit(),
                heartbeat.storedLimit(),
                heartbeat.incarnations(),
                heartbeat.diskState(),
                heartbeat.isWarm());
    }

    private static boolean isPack(Packet packet) {
        return packet.message() instanceof SnapshotPart part && part.data().length > 0;
    }

    private static Settings createSettings() {
        return new Settings()
                .enableEagerCompaction()
                .setSnapshotIntervalMicros(10 * SECOND)
                .setMaxStoreBytes(MAX_STORE_BYTES);
    }

    /** The snapshot has about 40 packs. */
    private void startLaggard(Settings settings) {
        startCluster(settings);
        partitionReplicas(R4);
        submitRequest(
                R0, createRequest("-".repeat(50_000), LongStream.range(100, 180).toArray()));
        runFor(3 * SECOND);
        cluster.clearDropRules();
    }

    private void startFullLaggardBesideRetainingPeer() {
        startLaggard(createSettings());
        cluster.addDropRule(BoundedStateTest::isPack);
        runLoad(8 * SECOND, _ -> false);
        cluster.setRewriteRule(packet -> packet.sender() == R3 && packet.message() instanceof Heartbeat heartbeat
                ? new Packet(R3, packet.receiver(), packet.incarnation(), packet.position(), clearTruncation(heartbeat))
                : packet);
    }

    /** R3 and R4 lack an instance of R1, and each fills its store with other instances of R0 before they are connected. */
    private void connectTwoFullLaggards(Predicate<Packet> isDropped) {
        startCluster(createSettings());
        partitionReplicas(R3, R4);
        submitRequest(R1, createRequest("missed", KEY));
        runFor(3 * SECOND);
        for (int isolated : new int[] {R4, R3}) {
            cluster.clearDropRules();
            cluster.addDropRule(isDropped.or(BoundedStateTest::isPack));
            partitionReplicas(isolated);
            runLoad(7 * SECOND, _ -> false);
        }
        assertThat(peakBytes[R4]).isBetween(MAX_STORE_BYTES, MAX_PEAK_BYTES);

        cluster.clearDropRules();
        cluster.addDropRule(isDropped.or(BoundedStateTest::isPack));
        runLoad(3 * SECOND, _ -> false);
    }

    private Attempt submitUnresolved(Request request) {
        return cluster.submitRequests(R0, List.of(request), /* isRetry= */ true).getFirst();
    }

    /** Delivers one pack per second. */
    private void runSlowTransfer(long micros) {
        for (long elapsed = 0; elapsed < micros; elapsed += SECOND) {
            runLoad(COMMAND_INTERVAL * 2, BoundedStateTest::isPack);
            cluster.heldPackets.stream()
                    .filter(BoundedStateTest::isPack)
                    .findFirst()
                    .ifPresent(this::deliverPart);
            runLoad(SECOND - COMMAND_INTERVAL * 2, BoundedStateTest::isPack);
        }
    }

    private void runSlowTransferUntilServing(int laggard) {
        for (int second = 0; second < 90 && getReplica(laggard).getState() != LogStatus.State.SERVING; second++) {
            runSlowTransfer(SECOND);
        }
        assertThat(getReplica(laggard).getState()).isEqualTo(LogStatus.State.SERVING);
    }

    /** Drops the answers to repeated requests for the same part. */
    private void deliverPart(Packet packet) {
        var part = (SnapshotPart) packet.message();
        cluster.heldPackets.removeIf(held -> held.message() instanceof SnapshotPart other
                && other.snapshotId() == part.snapshotId()
                && other.partIndex() == part.partIndex());
        cluster.transmitPacket(packet);
    }

    private void runLoad(long micros, Predicate<Packet> isHeld) {
        for (long elapsed = 0; elapsed < micros; elapsed += COMMAND_INTERVAL) {
            submitRequest(R0, new Request("load" + commandCount++, cluster.getTime(), COMMAND_BYTES, OTHER_KEY));
            runFor(COMMAND_INTERVAL, isHeld);
            for (int index = 0; index < cluster.replicas.size(); index++) {
                peakBytes[index] = Math.max(peakBytes[index], getReplica(index).getMetric(Metric.RETAINED_BYTES));
            }
        }
    }

    private void runLoadUntil(BooleanSupplier condition) {
        long deadline = cluster.getTime() + PROGRESS_TIMEOUT;
        while (!condition.getAsBoolean()) {
            assertThat(cluster.getTime()).as("time until the condition holds").isLessThan(deadline);
            runLoad(COMMAND_INTERVAL, _ -> false);
        }
    }

    private void assertLogIsConstant(int replica) {
        int recordCount = getReplica(replica).log.size();
        runFor(5 * SECOND);
        assertThat(getReplica(replica).log.size())
                .as(
                        "log records of R%d, ending with %s",
                        replica, getReplica(replica).log.getLast())
                .isEqualTo(recordCount);
    }

    private long countLoggedBytes(int replica) {
        return getReplica(replica).listRecords(Payload.class).stream()
                .mapToLong(payload -> payload.proposal().batch().getByteCount())
                .sum();
    }

    private long countTransfers() {
        return listSent(SnapshotRequest.class, R4).stream()
                .filter(request -> request.snapshotId() == 0)
                .count();
    }
}
