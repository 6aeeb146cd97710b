package io.seatlog.core.protocol.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.message.Message.BacklogReport;
import io.seatlog.core.message.Message.ClockSample;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.LoadReport;
import io.seatlog.core.message.Message.TableReport;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.StoredTime;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.testing.Settings;
import org.junit.jupiter.api.Test;

/** Replica 0 of five asks its peers to store its timestamp limit. */
class PeerRecordsTest {
    private static final TimestampVector ZERO = TimestampVector.createZero(5);

    private final PeerRecords records = new PeerRecords(new Settings().createConfig(0));

    @Test
    void confirmsLimitThatTwoPeersHaveStored() {
        records.requestLimit(900);
        records.recordHeartbeat(1, createAcknowledgement(900, ZERO));
        records.recordHeartbeat(1, createAcknowledgement(900, ZERO));
        assertThat(records.getConfirmedLimit()).isZero();

        records.recordHeartbeat(2, createAcknowledgement(500, ZERO));
        assertThat(records.getConfirmedLimit()).isEqualTo(500);
    }

    @Test
    void discountsAcknowledgementOfPeerThatHasSinceLostItsDisk() {
        records.requestLimit(900);
        records.recordHeartbeat(1, createAcknowledgement(900, ZERO));

        // Replica 1 has rejoined and relearned the old limit before replica 2 stored the new one.
        records.recordHeartbeat(
                2, createAcknowledgement(900, TimestampVector.create(5, replica -> replica == 1 ? 1 : 0)));
        assertThat(records.getConfirmedLimit()).isZero();
        records.recordHeartbeat(3, createAcknowledgement(900, ZERO));
        assertThat(records.getConfirmedLimit()).isEqualTo(900);
    }

    private static Heartbeat createAcknowledgement(long storedLimit, TimestampVector incarnations) {
        return new Heartbeat(
                new ClockSample(0, 0, 0, false, StoredTime.UNKNOWN, 0, 0, 0, 0),
                null,
                true,
                0,
                LoadReport.IDLE,
                new TableReport(0, 1, false),
                BacklogReport.NONE,
                0,
                ZERO,
                ZERO,
                0,
                storedLimit,
                incarnations,
                DiskState.CURRENT,
                true);
    }
}
