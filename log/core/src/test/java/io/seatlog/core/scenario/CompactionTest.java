package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Message.AcceptNop;
import io.seatlog.core.message.Message.Commit;
import io.seatlog.core.message.Message.CommitNop;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.PreAccept;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.message.Message.RecoverOk;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.message.Message.SnapshotRequest;
import io.seatlog.core.message.Message.Truncated;
import io.seatlog.core.message.Message.Vote;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.testing.Settings;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Truncation of memory and log, and replicas that fall behind it. */
class CompactionTest extends Scenario {
    /** After a restart, a replica's feed begins at its snapshot, so some replica must have an older one at any time. */
    @Test
    void snapshotsStayStaggeredAfterAnIdlePeriod() {
        startCluster(new Settings().setSnapshotIntervalMicros(3 * SECOND));
        runFor(7 * SECOND);

        for (int step = 0; step < 70; step++) {
            submitRequest(R0, createRequest("x" + step, KEY));
            runFor(100 * MILLISECOND);
        }

        long[] watermarks = IntStream.rangeClosed(R0, R4)
                .mapToLong(replica -> getReplica(replica).getSavedSnapshot().watermark())
                .sorted()
                .toArray();
        assertThat(watermarks[4] - watermarks[0]).isGreaterThan(1_500 * MILLISECOND);
    }

    @Test
    void answersTruncatedInsteadOfUnused() {
        startCluster(new Settings().enableEagerCompaction());
        partitionReplicas(R3, R4);
        Proposed x = propose(R0, "x", KEY);
        commitFast(x, R1, R2);
        runUntilTruncated(R2, x);
        crashReplicas(R0, R1);
        cluster.clearDropRules();

        startBallot(R3, R0, x.getTimestamp());
        deliverMessages(Recover.class, R3, R2, R4);
        assertThat(listSent(RecoverOk.class, R2)).isEmpty();
        deliverReplies(Truncated.class, R3, R2);
        deliverReplies(RecoverOk.class, R3, R4);
        assertThat(listSent(AcceptNop.class, R3)).isEmpty();

        settleCluster();
        assertThat(hasExecuted(R3, x.attempt().request)).isTrue();
        assertThat(getReplica(R3).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL)).isPositive();
    }

    /** Seeds 675184, 899128 and 3001319. The watermark of R0's peers advances by 1.5 s before R0 can ask for the decision. */
    @Test
    void peerThatMissesTheDecisionAtTheEndOfAStallPullsIt() {
        startCluster(new Settings().enableEagerCompaction());
        Proposed x = propose(R4, "x", KEY);
        deliverPreAccept(x, R1, R2);
        Predicate<Packet> isRecovery = packet -> packet.hasType(Recover.class);
        runFor(
                1_500 * MILLISECOND,
                isRecovery.or(packet -> packet.hasType(Vote.class) || packet.hasType(PreAccept.class)));
        Attempt pending = submitRequest(R0, createRequest("y", KEY));
        cluster.addDropRule(packet -> packet.receiver() == R0 && !packet.isLivenessTraffic());
        runUntil(() -> hasExecuted(R1, x.attempt().request) || cluster.checker.isNop(x.getId()));
        runFor(400 * MILLISECOND);

        cluster.clearDropRules();
        runUntil(() -> pending.outcome != null);

        assertThat(pending.isAcknowledged()).isTrue();
        assertThat(getReplica(R0).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL)).isZero();
    }

    @Test
    void retainsInstancesOnlyBrieflyForAPeerThatDoesNotPullThem() {
        startCluster(new Settings().enableEagerCompaction());
        cluster.addDropRule(packet -> packet.receiver() == R4 && !packet.isLivenessTraffic());
        submitRequest(R0, createRequest("x", KEY));

        runFor(2_500 * MILLISECOND);

        assertThat(getReplica(R0).getMetric(Metric.RETAINED_BYTES)).isZero();
        settleCluster();
    }

    @Test
    void neitherVotesOnNorRepeatsTruncatedInstance() {
        startCluster(new Settings().enableEagerCompaction());
        Proposed x = propose(R0, "x", KEY);
        commitFast(x, R1, R2);
        runUntilTruncated(R3, x);

        deliverPreAccept(x, R3);
        deliverMessages(Commit.class, R0, R3);
        assertThat(findVote(R3, x)).isNull();
        assertThat(listSent(CommitNop.class, R3)).isEmpty();
        deliverReplies(Truncated.class, R0, R3);
        settleCluster();
    }

    @Test
    void reportsExecutedConflictAfterRestartFromSnapshot() {
        startCluster(new Settings().enableEagerCompaction());
        Proposed y = propose(R0, "y", KEY);
        commitFast(y, R1, R2);
        deliverMessages(Commit.class, R0, R2);
        runFor(50 * MILLISECOND, ALL_BUT_LIVENESS);
        // Another execution causes a snapshot whose watermark is past y.
        commitFast(propose(R2, "z", OTHER_KEY), R0, R1);
        runUntil(() -> getSavedWatermark(R2) >= y.getTimestamp(), ALL_BUT_LIVENESS);
        restartReplicas(R2);

        Proposed x = propose(R4, "x", KEY);
        collectVotes(x, R2, R3);
        assertVoteCovers(R2, x, y);
        settleCluster();
    }

    @Test
    void keepsOwnVoteWhenInstallingSnapshot() {
        startCluster(new Settings().enableEagerCompaction());
        partitionReplicas(R2);
        Proposed old = propose(R0, "old", OTHER_KEY);
        commitFast(old, R1, R3);
        runFor(2 * SECOND);
        cluster.clearDropRules();
        runUntil(
                () -> cluster.heldPackets.stream().anyMatch(packet -> packet.hasType(SnapshotPart.class)),
                packet -> packet.hasType(SnapshotPart.class));

        Proposed y = propose(R0, "y", KEY);
        commitFast(y, R1, R2);
        while (getReplica(R2).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL) == 0) {
            cluster.deliverPackets(
                    "snapshot traffic",
                    packet -> packet.hasType(SnapshotPart.class) || packet.hasType(SnapshotRequest.class));
        }
        restartReplicas(R2);
        Proposed x = propose(R4, "x", KEY);
        collectVotes(x, R2, R3);
        assertVoteCovers(R2, x, y);
        settleCluster();
    }

    @Test
    void keepsOwnPreviousInstanceWhenLogIsTruncated() {
        startCluster(new Settings().enableEagerCompaction());
        partitionReplicas(R4);
        Proposed x = propose(R0, "x", KEY);
        commitFast(x, R1, R2);
        runFor(2 * SECOND);
        submitRequest(R1, createRequest("y", OTHER_KEY));
        runUntil(() -> !getReplica(R0).listRecords(Payload.class).contains(new Payload(x.proposal())));

        // If R0 forgot x, it would announce its timestamp as unused, and R4 would skip it.
        cluster.clearDropRules();
        restartReplicas(R0);
        settleCluster();
        assertThat(hasExecuted(R4, x.attempt().request)).isTrue();
    }

    @Test
    void detectsSnapshotOlderThanLog() {
        startCluster(new Settings().enableEagerCompaction());
        submitRequest(R0, createRequest("x", KEY));
        runUntil(() -> getSavedWatermark(R0) > 0);

        var core = new ReplicaCore(getReplica(R0).config, null, 1);
        getReplica(R0).log.forEach(record -> core.replayRecord(record.envelope()));
        assertThat(core.isLogComplete()).isFalse();
    }

    private long getSavedWatermark(int replica) {
        Snapshot snapshot = getReplica(replica).getSavedSnapshot();
        return snapshot == null ? 0 : snapshot.watermark();
    }

    private void runUntilTruncated(int replica, Proposed instance) {
        runUntil(() -> hasExecuted(replica, instance.attempt().request));
        runUntil(() -> getReplica(replica).getMetric(Metric.RETAINED_BYTES) == 0);
        cluster.sentPackets.clear();
    }
}
