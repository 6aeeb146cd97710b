package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.ProposerState;
import org.junit.jupiter.api.Test;

/** The logged reservation, which bounds the timestamps that a replica may have announced as unused. */
class ReservationTest extends Scenario {
    /** A restart would otherwise skip timestamps that the replica could never have announced (seed 871957). */
    @Test
    void reservationStaysWithinLimit() {
        startCluster();
        partitionReplicas(R0);
        runFor(5 * SECOND);

        assertThat(getReplica(R0).listRecords(ProposerState.class).getLast().reservedThrough())
                .isEqualTo(listSent(Heartbeat.class, R0)
                        .getLast()
                        .announcement()
                        .unused()
                        .through());
    }

    @Test
    void proposesAboveAnnouncedTimestampsAfterRestart() {
        startCluster();
        // The announcement stays in transit, so no peer can report it to the restarted replica.
        runUntil(() -> !listSent(Heartbeat.class, R0).isEmpty(), packet -> packet.sender() == R0);
        long announcedThrough =
                listSent(Heartbeat.class, R0).getLast().announcement().unused().through();

        // Without this step, the clock alone would be above the announcement after the restart.
        cluster.replicas.forEach(replica -> replica.clockOffsetMicros = -300 * MILLISECOND);
        restartReplicas(R0);
        runUntil(() -> getReplica(R0).getState() == LogStatus.State.SERVING);
        Proposed x = propose(R0, "x", KEY);

        assertThat(cluster.getTime() + getReplica(R0).clockOffsetMicros).isLessThan(announcedThrough);
        assertThat(x.getTimestamp()).isGreaterThan(announcedThrough);
        settleCluster();
    }
}
