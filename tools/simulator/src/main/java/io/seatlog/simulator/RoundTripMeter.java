package io.seatlog.simulator;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.ClockSample;

/** Measures the round trips of the clock samples that one process receives, including their wait for a stalled thread. */
final class RoundTripMeter {
    private long earliestStartMicros = Long.MAX_VALUE;

    void onEnvelope(Envelope envelope) {
        for (Message message : envelope.messages()) {
            if (message instanceof Message.Heartbeat heartbeat) {
                addSample(heartbeat.clock());
            } else if (message instanceof Message.ClockReport report) {
                addSample(report.sample());
            }
        }
    }

    /** Returns the longest round trip since the previous call, or 0. */
    long takeMaxMicros(long monotonicMicros) {
        long roundTripMicros = monotonicMicros - Math.min(monotonicMicros, earliestStartMicros);
        earliestStartMicros = Long.MAX_VALUE;
        return roundTripMicros;
    }

    private void addSample(ClockSample sample) {
        if (sample.echoedMicros() != 0) {
            earliestStartMicros = Math.min(earliestStartMicros, sample.echoedMicros() + sample.echoDelayMicros());
        }
    }
}
