package io.seatlog.core.scenario;

import static io.seatlog.command.LogStatus.State.REJOINING;
import static io.seatlog.command.LogStatus.State.SERVING;
import static io.seatlog.command.LogStatus.State.STARTING;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message.*;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.protocol.runtime.RecoveryBranch;
import io.seatlog.core.scenario.ScriptedReplica.DiskImage;
import io.seatlog.core.testing.Settings;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reboots, and disks that are rolled back while no witness of their last records is up. */
@Tag("slow")
class OldDiskTest extends Scenario {
    private static final int[] ALL = {R0, R1, R2, R3, R4};

    @ParameterizedTest(name = "reboot: {0}")
    @ValueSource(booleans = {false, true})
    void oldDiskFormsNoQuorumWithReplicasThatMissedItsWrites(boolean isRebooted) {
        startCluster();
        crashReplicas(R2, R4);
        DiskImage image = getReplica(R1).captureDisk();
        Attempt x = submitRequest(R0, createRequest("x", KEY));
        runUntil(x::isAcknowledged);
        crashReplicas(R0, R1, R3);
        getReplica(R1).restoreDisk(image);
        if (isRebooted) {
            cutPower(R1);
        }

        // Each start appends records, until the log is longer than the one that was lost.
        for (int startCount = 0; startCount < 10; startCount++) {
            startReplicas(R1, R2, R4);
            runFor(startCount < 2 ? 6 * SECOND : 500 * MILLISECOND);
            assertThat(submitRequest(R2, createRequest("y", KEY)).outcome).isEqualTo(Outcome.NO_QUORUM);
            assertThat(getReplica(R1).getState()).isEqualTo(REJOINING);
        }
        assertThat(getReplica(R1).getNotices())
                .anyMatch(notice -> notice.contains("no answer from replica #0, replica #3"));

        startReplicas(R0, R3);
        requireExecutionEverywhere(x);
    }

    @Test
    void waitingOnOneOldDiskDoesNotValidateAnother() {
        startCluster();
        DiskImage older = getReplica(R1).captureDisk();
        runFor(2 * SECOND);
        DiskImage old = getReplica(R1).captureDisk();
        runFor(2 * SECOND);
        DiskImage current = getReplica(R1).captureDisk();
        crashReplicas(ALL);

        for (DiskImage image : List.of(older, old, current)) {
            getReplica(R1).restoreDisk(image);
            startReplicas(R1);
            runFor(100 * MILLISECOND);
            assertThat(getReplica(R1).getState()).isEqualTo(image.equals(current) ? STARTING : REJOINING);
        }
    }

    /** R0 coordinates, and R1 and R2 complete its quorum. */
    @ParameterizedTest(name = "lookahead {0}, rollback of {1} and {2}")
    @CsvSource({"OFF,2,2", "OFF,0,0", "OFF,1,2", "OFF,0,1", "ON,2,2", "ON,0,0", "ON,1,2", "ON,0,1"})
    void acknowledgedCommandSurvivesPowerLossOfAllWithRollbacks(Lookahead lookahead, int first, int second) {
        startCluster(new Settings().setLookahead(lookahead));
        runFor(100 * MILLISECOND);
        DiskImage firstImage = getReplica(first).captureDisk();
        DiskImage secondImage = getReplica(second).captureDisk();
        Proposed x = propose(R0, "x", KEY);
        if (lookahead == Lookahead.OFF) {
            commitFast(x, R1, R2);
        } else {
            collectAccepts(R0, R1, R2);
        }
        awaitAcknowledgment(x);
        cutPower(ALL);
        getReplica(first).restoreDisk(firstImage);
        getReplica(second).restoreDisk(secondImage);

        startReplicas(ALL);
        requireExecutionEverywhere(x.attempt());
    }

    @Test
    void peersThatKnowNoLaterPositionDoNotValidateDisk() {
        startCluster();
        DiskImage image = getReplica(R1).captureDisk();
        Proposed x = propose(R0, "x", KEY);
        commitFast(x, R1, R2);
        dropHeldMessages();
        crashReplicas(R0);
        cutPower(R1);
        getReplica(R1).restoreDisk(image);
        startReplicas(R1);
        runFor(SECOND, ALL_BUT_LIVENESS);
        dropHeldMessages();

        startBallot(R3, R0, x.getTimestamp());
        deliverMessages(Recover.class, R3, R1, R4);
        assertThat(listSent(RecoverOk.class, R1)).isEmpty();

        runUntilServing(R1);
        settleCluster();
        assertThat(hasExecuted(R1, x.attempt().request)).isTrue();
    }

    @ParameterizedTest(name = "all reboot: {0}")
    @ValueSource(booleans = {false, true})
    void coordinatorThatLostItsCommitRecordDoesNotCauseNop(boolean areAllRebooted) {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        DiskImage image = getReplica(R0).captureDisk();
        commitFast(x, R1, R2);
        dropHeldMessages();
        int[] rebooted = areAllRebooted ? ALL : new int[] {R0};
        cutPower(rebooted);
        getReplica(R0).restoreDisk(image);

        startReplicas(rebooted);
        requireExecutionEverywhere(x.attempt());
    }

    @ParameterizedTest(name = "{0} reboots, {1} empty disks")
    @CsvSource({"5,0", "5,1", "5,2", "4,2", "3,0", "3,2"})
    void allReplicasTogetherServeAfterTooManyReboots(int rebootCount, int emptyCount) {
        startCluster(new Settings().enableEagerCompaction());
        Attempt x = submitRequest(R0, createRequest("x", KEY));
        runFor(3 * SECOND);
        cutPower(Arrays.copyOf(ALL, rebootCount));
        Arrays.stream(ALL, 0, emptyCount).forEach(replica -> getReplica(replica).eraseDisk());
        cluster.enableLatency();

        startReplicas(ALL);
        requireExecutionEverywhere(x);
    }

    @Test
    void waitsIfMoreThanTwoDisksAreEmpty() {
        startCluster();
        List.of(R0, R1, R2).forEach(this::restartWithEmptyDisk);

        runFor(10 * SECOND);

        assertThat(cluster.replicas).noneMatch(replica -> replica.getState() == SERVING);
        assertThat(getReplica(R0).getNotices())
                .anyMatch(notice -> notice.contains("More than 2 replicas have lost state"));
    }

    @Test
    void waitsForOperatorIfTwoHistoriesFit() {
        startCluster();
        DiskImage acceptorImage = getReplica(R1).captureDisk();
        Proposed x = propose(R0, "x", KEY);
        DiskImage coordinatorImage = getReplica(R0).captureDisk();
        Proposed y = propose(R3, "y", KEY);
        deliverPreAccept(y, R4);
        commitFast(x, R1, R2);
        dropHeldMessages();
        cutPower(ALL);
        getReplica(R0).restoreDisk(coordinatorImage);
        getReplica(R1).restoreDisk(acceptorImage);

        startReplicas(ALL);
        runFor(12 * SECOND);
        assertUndecided(y);
        assertThat(cluster.replicas).allSatisfy(replica -> {
            assertThat(replica.getState()).isEqualTo(REJOINING);
            assertThat(replica.getNotices())
                    .anyMatch(notice -> notice.contains("commands of replica #0, replica #3 conflict"));
        });

        assertThat(getReplica(R3).startWithTrustedDisk()).isTrue();
        requireExecutionEverywhere(x.attempt());
        assertNop(y);
    }

    /** R1's vote on x, which does not match, shows that it cannot have lost a matching one on x or y. */
    @Test
    void servesIfAVoteExcludesBothHistories() {
        startCluster();
        Proposed w = propose(R1, "w", OTHER_KEY);
        Proposed x = propose(R0, "x", KEY, OTHER_KEY);
        Proposed y = propose(R3, "y", KEY);
        deliverPreAccept(x, R1, R2);
        assertVoteCovers(R1, x, w);
        deliverPreAccept(y, R4);
        dropHeldMessages();
        cutPower(ALL);

        startReplicas(ALL);
        runUntilServing(ALL);

        assertBranchTaken(R0, RecoveryBranch.TOO_FEW_FORGOTTEN_MATCHES);
        settleCluster();
    }

    @Test
    void threeRebootedReplicasServeOnlyWithOperatorConfirmation() {
        startCluster();
        cutPower(ALL);
        startReplicas(R0, R1, R2);
        runFor(8 * SECOND);
        assertThat(cluster.replicas.subList(0, 3)).allMatch(replica -> replica.getState() == REJOINING);

        assertThat(cluster.replicas.subList(0, 3)).allMatch(ScriptedReplica::startWithTrustedDisk);
        requireProgress(R0, R1, R2);

        cutPower(R0);
        startReplicas(R0);
        runFor(6 * SECOND);
        assertThat(getReplica(R0).getState()).isEqualTo(REJOINING);
    }

    @Test
    void rejectsConfirmationOfDiskThatIsKnownToBeOld() {
        startCluster();
        DiskImage image = getReplica(R1).captureDisk();
        runFor(SECOND);
        getReplica(R1).restoreDisk(image);
        assertThat(getReplica(R1).startWithTrustedDisk())
                .as("behind the marker")
                .isFalse();

        getReplica(R1).restoreDisk(image);
        cutPower(R1);
        startReplicas(R1);
        runFor(100 * MILLISECOND);
        cutPower(R1);
        assertThat(getReplica(R1).startWithTrustedDisk())
                .as("exposed by a peer")
                .isFalse();

        getReplica(R2).eraseDisk();
        cutPower(R2);
        assertThat(getReplica(R2).startWithTrustedDisk()).as("empty").isFalse();
    }

    @Test
    void anyThreeReplicasServeAfterAllProcessesCrash() {
        startCluster();
        for (int mask = 0; mask < 1 << ALL.length; mask++) {
            int quorumMask = mask;
            int[] quorum = Arrays.stream(ALL)
                    .filter(replica -> (quorumMask >> replica & 1) != 0)
                    .toArray();
            if (quorum.length == 3) {
                crashReplicas(ALL);
                startReplicas(quorum);
                requireProgress(quorum);
            }
        }
    }

    @Test
    void restartKeepsFinishedRejoinAfterItsInstancesHaveLeftMemory() {
        startCluster(new Settings()
                .setLookahead(Lookahead.AUTO)
                .enableEagerCompaction()
                .setSnapshotIntervalMicros(10 * SECOND));
        restartWithEmptyDisk(R2);
        for (int round = 0; round < 100; round++) {
            submitRequest(R0, createRequest("x" + round, KEY));
            runFor(50 * MILLISECOND);
            if (round == 30) {
                crashReplicas(R4);
            }
        }
        assertThat(getReplica(R2).getState()).isEqualTo(SERVING);
        crashReplicas(ALL);

        startReplicas(R0, R1, R2);
        runUntil(() -> getReplica(R2).getState() != STARTING);

        assertThat(getReplica(R2).getState()).isNotEqualTo(REJOINING);
        requireProgress(R0, R1, R2);
    }

    private void cutPower(int... replicas) {
        Arrays.stream(replicas).forEach(replica -> getReplica(replica).cutPower());
    }

    private void startReplicas(int... replicas) {
        Arrays.stream(replicas).forEach(replica -> getReplica(replica).startProcess());
    }

    /** Only the coordinator receives messages meanwhile, so no other replica learns the commit. */
    private void awaitAcknowledgment(Proposed instance) {
        dropHeldMessages();
        runUntil(
                instance.attempt()::isAcknowledged,
                ALL_BUT_LIVENESS.or(packet -> packet.receiver() != instance.getCoordinator()));
        dropHeldMessages();
    }

    private void requireExecutionEverywhere(Attempt attempt) {
        runUntilServing(ALL);
        settleCluster();
        assertThat(Arrays.stream(ALL)).allMatch(replica -> hasExecuted(replica, attempt.request));
    }
}
