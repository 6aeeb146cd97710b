package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.ClockSample;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.Probe;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.TimestampVector;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdleHeartbeatsTest {
    private static final TimestampVector ZERO = TimestampVector.createZero(3);
    private static final Heartbeat HEARTBEAT = new Heartbeat(
            new ClockSample(1, 1, true, 1, 0, 0), null, true, 0, 0, ZERO, ZERO, 0, 0, ZERO, DiskState.CURRENT);

    private final IdleHeartbeats heartbeats = new IdleHeartbeats();

    @Test
    void holdsOnlyLoneHeartbeatsWhileIdle() {
        assertThat(offerMessages(HEARTBEAT)).isFalse();
        heartbeats.setIdle(true);
        assertThat(offerMessages(new Probe(1))).isFalse();
        assertThat(offerMessages(HEARTBEAT, new Probe(1))).isFalse();

        long earliestMicros = ClockReading.readMonotonicMicros();
        assertThat(offerMessages(HEARTBEAT)).isTrue();
        long latestMicros = ClockReading.readMonotonicMicros();

        assertThat(heartbeats.pollEntry().arrival().monotonicMicros()).isBetween(earliestMicros, latestMicros);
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
        return heartbeats.offerEnvelope(1, new Envelope(0, 0, List.of(messages)));
    }
}
