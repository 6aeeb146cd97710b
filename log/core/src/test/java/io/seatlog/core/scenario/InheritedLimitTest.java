package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.ByteWriter;
import io.seatlog.command.LogStatus;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.CommitNop;
import io.seatlog.core.message.Message.MembershipState;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.Promise;
import io.seatlog.core.message.Message.ProposerState;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.core.protocol.store.Ballots;
import io.seatlog.core.testing.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The first start on logs of an earlier release, which have a limit that a wrong clock has requested. */
@Tag("slow")
class InheritedLimitTest extends ClockScenario {
    private static final long LEAD = 10 * HOUR;

    @ParameterizedTest(name = "with position markers: {0}")
    @ValueSource(booleans = {false, true})
    void unusedLimitMovesNoTimeAndDelaysNoRejoin(boolean hasMarkers) {
        stopWithInheritedLimit(hasMarkers);
        startProcesses(ALL);
        runUntilServing(ALL);
        requireProgressAtTrueTime(ALL);

        restartWithEmptyDisk(R1);
        runUntilServing(ALL);
        requireProgressAtTrueTime(ALL);
    }

    @Test
    void rejoinAfterUpgradeNeedsOnlyQuorum() {
        stopWithInheritedLimit(false);
        startProcesses(ALL);
        runUntilServing(ALL);

        crashReplicas(R0);
        restartWithEmptyDisk(R1);
        runUntilServing(R1, R2, R3, R4);
        requireProgressAtTrueTime(R1, R2, R3, R4);
    }

    @Test
    void rejoinAfterUpgradeWithTrustedDisksNeedsOnlyQuorum() {
        stopWithInheritedLimit(false);
        for (int replica : new int[] {R2, R3, R4}) {
            getReplica(replica).startWithTrustedDisk();
        }
        startProcesses(R0, R1);
        runFor(10 * SECOND);
        assertThat(cluster.replicas).allMatch(replica -> replica.getState() == LogStatus.State.SERVING);

        crashReplicas(R0);
        restartWithEmptyDisk(R1);
        runUntilServing(R1, R2, R3, R4);
    }

    @Test
    void loweredLimitOfTrustedDisksSurvivesRestartAndEndsProbes() {
        stopWithInheritedLimit(false);
        cluster.replicas.forEach(ScriptedReplica::startWithTrustedDisk);
        runFor(10 * SECOND);
        cluster.sentPackets.clear();
        runFor(SECOND);
        assertThat(cluster.sentPackets).noneMatch(packet -> packet.hasType(Message.Probe.class));

        crashReplicas(ALL);
        startProcesses(R2, R3, R4);
        runUntilServing(R2, R3, R4);
        restartWithEmptyDisk(R1);
        runUntilServing(R1, R2, R3, R4);
    }

    @Test
    void trustedDisksKeepInheritedLimitUntilAllReplicasHaveReported() {
        stopWithInheritedLimit(false);
        cluster.replicas.subList(R0, R4).forEach(ScriptedReplica::startWithTrustedDisk);
        runFor(10 * SECOND);

        restartWithEmptyDisk(R0);
        runFor(10 * SECOND);
        assertThat(getNotices(R0)).contains("earlier release");

        startProcesses(R4);
        runUntilServing(ALL);
    }

    @ParameterizedTest(name = "killed after {0} ms")
    @ValueSource(longs = {0, 100, 300, 500, 700, 1000, 2000})
    void upgradeSurvivesKill(long delayMillis) {
        stopWithInheritedLimit(false);
        startProcesses(ALL);
        runFor(delayMillis * MILLISECOND);
        restartAfterDowntime(SECOND, ALL);

        runUntilServing(ALL);
        requireProgressAtTrueTime(ALL);
    }

    @ParameterizedTest(name = "its disk is lost: {0}")
    @ValueSource(booleans = {false, true})
    void othersServeBesideReplicaThatHasAnnouncedUpToLimit(boolean isDiskLost) {
        upgradeAfterAnnouncementUpToLimit(isDiskLost);

        runUntilServing(R0, R1, R2, R3);
        requireProgressAtTrueTime(R0, R1, R2, R3);
        assertThat(getReplica(R4).getState()).isEqualTo(LogStatus.State.CATCHING_UP);
    }

    @Test
    @ExpectedToFail(value = "its timestamps are decided up to the limit", withExceptions = AssertionError.class)
    void replicaThatHasAnnouncedUpToLimitServesAfterUpgrade() {
        upgradeAfterAnnouncementUpToLimit(/* isDiskLost= */ false);

        runUntilServing(ALL);
        requireProgressAtTrueTime(ALL);
    }

    @Test
    @ExpectedToFail(value = "its timestamps are decided up to the limit", withExceptions = AssertionError.class)
    void replicaThatHasAnnouncedUpToLimitServesOnEmptyDisk() {
        upgradeAfterAnnouncementUpToLimit(/* isDiskLost= */ true);

        runUntilServing(ALL);
        requireProgressAtTrueTime(ALL);
    }

    @Test
    void rejoinWaitsForProposalThatOnlyStoppedReplicaHas() {
        stopWithInheritedLimit(true);
        long timestamp = cluster.getTime() + 20 * SECOND;
        var proposal = new Proposal(
                new InstanceId(R0, timestamp),
                timestamp - 1,
                TimestampVector.create(ALL.length, _ -> timestamp),
                Request.createBatch(List.of(createRequest("ahead", OTHER_KEY))));
        appendRecord(R4, new Payload(proposal));
        restartWithEmptyDisk(R0);
        startProcesses(R1, R2, R3);
        runFor(8 * SECOND);
        assertThat(getReplica(R0).getState()).isEqualTo(LogStatus.State.REJOINING);
        assertThat(getNotices(R0)).contains("earlier release");

        startProcesses(R4);
        runFor(10 * SECOND);
        assertThat(getReplica(R0).getState()).isEqualTo(LogStatus.State.REJOINING);
        runUntilServing(ALL);
        requireProgressAtTrueTime(ALL);
    }

    /** R4 has announced its timestamps as unused almost up to the limit, and R3 has logged them as decided. */
    private void upgradeAfterAnnouncementUpToLimit(boolean isDiskLost) {
        stopWithInheritedLimit(false);
        long through = cluster.getTime() + LEAD - 3 * SECOND;
        ProposerState state = getReplica(R4).listRecords(ProposerState.class).getLast();
        appendRecord(R4, new ProposerState(state.previousTimestamp(), state.previousDeps(), through));
        appendRecord(R4, new Promise(R0, Ballots.NOP_ONLY, through));
        appendRecord(R3, new CommitNop(R4, List.of(new Interval(state.previousTimestamp(), through))));
        if (isDiskLost) {
            getReplica(R4).eraseDisk();
        }
        startProcesses(ALL);
    }

    private void stopWithInheritedLimit(boolean hasMarkers) {
        startWideAreaCluster();
        requireProgress(ALL);
        crashReplicas(ALL);
        runFor(SECOND);
        for (ScriptedReplica replica : cluster.replicas) {
            MembershipState state = replica.listRecords(MembershipState.class).getLast();
            appendRecord(replica.config.self(), convertToEarlierFormat(state, cluster.getTime() + LEAD));
            replica.marker = hasMarkers ? replica.marker : null;
        }
    }

    private void appendRecord(int replica, Message message) {
        List<Output.LogRecord> log = getReplica(replica).log;
        Envelope last = log.getLast().envelope();
        log.add(new Output.LogRecord(new Envelope(last.incarnation(), last.position() + 1, List.of(message)), 0));
    }

    /** Decodes the bytes that release 0.3.0 writes for {@code state}, with {@code limit} as that of R4. */
    private static Message convertToEarlierFormat(MembershipState state, long limit) {
        var output = new ByteWriter(256);
        for (long value : new long[] {1, 0, 0, 1, 25, state.identity(), 0, state.rejoinThrough()}) {
            output.writeVarint(value);
        }
        var limits = TimestampVector.create(
                ALL.length, replica -> replica == R4 ? limit : state.limits().get(replica));
        for (TimestampVector vector :
                List.of(state.incarnations(), limits, state.positions(), state.probedPositions())) {
            IntStream.range(0, ALL.length).forEach(replica -> output.writeVarint(vector.get(replica) << 1));
        }
        return new EnvelopeDecoder(ALL.length)
                .decode(output.toByteArray())
                .messages()
                .getFirst();
    }
}
