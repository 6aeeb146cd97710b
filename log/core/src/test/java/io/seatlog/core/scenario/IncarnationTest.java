package io.seatlog.core.scenario;

import static io.seatlog.command.LogStatus.State.REJOINING;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.MembershipState;
import io.seatlog.core.message.Message.ProbeReply;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.scenario.ScriptedReplica.DiskImage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log whose incarnation differs from the one that a peer or the position marker has. */
class IncarnationTest extends Scenario {
    @ParameterizedTest(name = "without {0}")
    @ValueSource(classes = {Heartbeat.class, ProbeReply.class})
    void votingReplicaRejoinsIfAPeerKnowsALaterIncarnation(Class<? extends Message> droppedType) {
        serveWithIncarnationThatR4Ignores();

        cluster.addDropRule(packet -> packet.hasType(droppedType) && packet.receiver() == R1);
        runUntil(() -> getReplica(R1).getState() == REJOINING);

        cluster.clearDropRules();
        runUntilServing(R1);
        assertThat(getStoredIncarnationOfR1(R4)).isEqualTo(2);
        settleCluster();
    }

    @Test
    void acceptsConfirmationIfTheLaterIncarnationOnlyProbed() {
        serveWithIncarnationThatR4Ignores();
        runUntil(() -> getReplica(R1).getState() == REJOINING);

        assertThat(getReplica(R1).startWithTrustedDisk()).isTrue();

        runUntilServing(R1);
        settleCluster();
    }

    @Test
    void rejectsConfirmationIfAPeerHasSeenRecordsOfALaterIncarnation() {
        startCluster();
        DiskImage image = getReplica(R1).captureDisk();
        rebootR1();
        runUntilServing(R1);
        requireProgress(R0, R1, R2, R3, R4);
        crashReplicas(R2, R3, R4);

        getReplica(R1).restoreDisk(image);
        rebootR1();
        runFor(SECOND);

        assertThat(getReplica(R1).getNotices()).singleElement().asString().doesNotContain("--trust-disk");
        assertThat(getReplica(R1).startWithTrustedDisk()).isFalse();
    }

    @Test
    void markerOfAnEarlierIncarnationDoesNotValidateDisk() {
        startCluster();
        LogPosition marker = getReplica(R1).marker;
        rebootR1();
        runUntilServing(R1);

        getReplica(R1).marker = marker;
        restartReplicas(R1);

        assertThat(getReplica(R1).getState()).isEqualTo(REJOINING);
    }

    /** R1 starts on an empty disk, shows incarnation 1 only to R4, and returns to its current disk. */
    private void serveWithIncarnationThatR4Ignores() {
        startCluster();
        DiskImage current = getReplica(R1).captureDisk();
        cluster.addDropRule(packet -> packet.sender() == R4);
        cluster.addDropRule(packet -> packet.sender() == R1 && packet.incarnation() == 1 && packet.receiver() != R4);
        restartWithEmptyDisk(R1);
        runUntil(() -> getStoredIncarnationOfR1(R4) == 1);
        getReplica(R1).restoreDisk(current);
        restartReplicas(R1);
        requireProgress(R0, R1, R2, R3);
        assertThat(getStoredIncarnationOfR1(R1)).isZero();
        cluster.clearDropRules();
    }

    private void rebootR1() {
        getReplica(R1).cutPower();
        getReplica(R1).startProcess();
    }

    private long getStoredIncarnationOfR1(int replica) {
        return getReplica(replica)
                .listRecords(MembershipState.class)
                .getLast()
                .incarnations()
                .get(R1);
    }
}
