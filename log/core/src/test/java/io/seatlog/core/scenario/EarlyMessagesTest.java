package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.ProposerState;
import io.seatlog.core.message.Message.Unused;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.testing.Settings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The messages that leave a replica while its log sync is overdue. */
class EarlyMessagesTest extends Scenario {
    @Test
    void peersExecuteWhileCoordinatorWaitsForSync() {
        startWithStalledDisks(Lookahead.ON, R0);
        Attempt own = submitRequest(R0, createRequest("x", KEY));
        Attempt other = submitRequest(R1, createRequest("y", KEY));
        runFor(20 * MILLISECOND);

        assertThat(other.isAcknowledged()).isTrue();
        assertThat(hasExecuted(R1, own.request)).isTrue();
        assertThat(own.outcome).isNull();
        assertThat(listPackets(R0)).allMatch(packet -> packet.hasType(Accept.class) || packet.hasType(Unused.class));

        getReplica(R0).isDiskStalled = false;
        runUntil(own::isAcknowledged);
        assertThat(listSent(Accept.class, R0)).as("one copy per peer").hasSize(4);
    }

    @Test
    void preAcceptWaitsForSync() {
        startWithStalledDisks(Lookahead.OFF, R0);
        submitRequest(R0, createRequest("x", KEY));
        runFor(100 * MILLISECOND);

        assertThat(listPackets(R0)).isEmpty();
    }

    @Test
    void forgottenProposalIsNeverAnnouncedAsUnused() {
        startWithStalledDisks(Lookahead.ON, R0);
        Attempt attempt = submitRequest(R0, createRequest("x", KEY));
        runFor(20 * MILLISECOND, packet -> packet.receiver() == R4);
        var id = listSent(Accept.class, R0).getFirst().id();
        assertThat(cluster.checker.getCommittedDeps(id)).isNotNull();
        dropHeldMessages();

        restartReplicas(R0);
        runFor(SECOND, ALL_BUT_LIVENESS);
        assertThat(cluster.checker.isNop(id)).isFalse();
        settleCluster();
        assertThat(hasExecuted(R0, attempt.request)).isTrue();
        assertThat(hasExecuted(R4, attempt.request)).isTrue();
    }

    @Test
    void nothingLeavesBeyondSyncedReservation() {
        startWithStalledDisks(Lookahead.ON, R0);
        long reservedThrough =
                getReplica(R0).listRecords(ProposerState.class).getLast().reservedThrough();
        while (cluster.getTime() < reservedThrough + 200 * MILLISECOND) {
            submitRequest(R0, createRequest("x" + cluster.getTime(), KEY));
            runFor(50 * MILLISECOND);
        }

        assertThat(listSent(Accept.class, R0))
                .isNotEmpty()
                .allMatch(accept -> accept.id().timestamp() <= reservedThrough);
        assertThat(listSent(Unused.class, R0))
                .isNotEmpty()
                .allMatch(unused -> unused.interval().through() <= reservedThrough);
    }

    @Test
    void crashBeforeSyncIsNotTakenForRollback() {
        startWithStalledDisks(Lookahead.ON, R0, R1);
        submitRequest(R0, createRequest("x", KEY));
        submitRequest(R1, createRequest("y", KEY));
        // Long enough for R2 to log the positions that it has seen, with its next limit.
        runFor(450 * MILLISECOND);
        assertThat(listSent(Accept.class, R0)).isNotEmpty();

        crashReplicas(R0, R1, R2, R3, R4);
        List<ScriptedReplica> restarted = cluster.replicas.subList(R0, R3);
        restarted.forEach(ScriptedReplica::startProcess);
        runFor(SECOND);
        assertThat(restarted).noneMatch(replica -> replica.getState() == LogStatus.State.REJOINING);
        requireProgress(R0, R1, R2);
    }

    private void startWithStalledDisks(Lookahead lookahead, int... replicas) {
        startCluster(new Settings().setLookahead(lookahead));
        // The leases of the start have ended by then, unless lookahead is on.
        runFor(4 * SECOND);
        submitRequest(R2, createRequest("load", OTHER_KEY));
        runFor(50 * MILLISECOND);
        for (int replica : replicas) {
            getReplica(replica).isDiskStalled = true;
        }
        submitRequest(R2, createRequest("unsynced", OTHER_KEY));
        runFor(30 * MILLISECOND);
        cluster.sentPackets.clear();
    }

    private List<Packet> listPackets(int sender) {
        return cluster.sentPackets.stream()
                .filter(packet -> packet.sender() == sender)
                .toList();
    }
}
