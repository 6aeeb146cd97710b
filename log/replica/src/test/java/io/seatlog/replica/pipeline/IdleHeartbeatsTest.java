package io.seatlog.replica.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.ClockSample;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.LoadReport;
import io.seatlog.core.message.Message.Probe;
import io.seatlog.core.message.Message.TableReport;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.StoredTime;
import io.seatlog.core.model.TimestampVector;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdleHeartbeatsTest {
    private static final TimestampVector ZERO = TimestampVector.createZero(3);
    private static final Heartbeat HEARTBEAT = new Heartbeat(
            new ClockSample(1, 0, 1, true, StoredTime.UNKNOWN, 0, 1, 0, 0),
            null,
            true,
            0,
            LoadReport.IDLE,
            new TableReport(0, 1, false),
            Message.BacklogReport.NONE,
            0,
            ZERO,
            ZERO,
            0,
            0,
            ZERO,
            DiskState.CURRENT,
            true);

    private static final ClockReading ARRIVAL = new ClockReading(5, 6);

    private final IdleHeartbeats heartbeats = new IdleHeartbeats();

    @Test
    void holdsOnlyLoneHeartbeatsWhileIdle() {
        assertThat(offerMessages(HEARTBEAT)).isFalse();
        heartbeats.setIdle(true);
        assertThat(offerMessages(new Probe(1))).isFalse();
        assertThat(offerMessages(HEARTBEAT, new Probe(1))).isFalse();

        assertThat(offerMessages(HEARTBEAT)).isTrue();

        assertThat(heartbeats.pollEntry().arrival()).isEqualTo(ARRIVAL);
        assertThat(heartbeats.pollEntry()).isNull();
    }

    @Test
    void rejectsHeartbeatWhenFull() {
        heartbeats.setIdle(true);
        for (int count = 0; count < IdleHeartbeats.CAPACITY; count++) {
            assertThat(offerMessages(HEARTBEAT)).isTrue();
        }

        assertThat(offerMessages(HEARTBEAT)).isFalse();
    }

    private boolean offerMessages(Message... messages) {
        return offerEnvelope(1, new Envelope(0, 0, List.of(messages)));
    }

    private boolean offerEnvelope(int peer, Envelope envelope) {
        return heartbeats.offerEnvelope(peer, envelope, () -> ARRIVAL);
    }
}
