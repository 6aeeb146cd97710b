package io.seatlog.simulator;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.ClockSample;

/** Measures the round trips of the clock samples that one process receives, including their wait for a stalled thread. */
final class RoundTripMeter {
    /** A replica takes no sample with a longer round trip. */
    private static final long MAX_ECHO_AGE = 1200 * Scheduler.MILLISECOND;

    private final long startedAt;
    private final long[] echoedMicrosByPeer;
    private long earliestStartMicros = Long.MAX_VALUE;

    /** @param startedAt the monotonic time of the start of the process */
    RoundTripMeter(int replicaCount, long startedAt) {
        this.startedAt = startedAt;
        echoedMicrosByPeer = new long[replicaCount];
    }

    void onEnvelope(int sender, Envelope envelope) {
        for (Message message : envelope.messages()) {
            if (message instanceof Message.Heartbeat heartbeat) {
                addSample(sender, heartbeat.clock());
            } else if (message instanceof Message.ClockReport report) {
                addSample(sender, report.sample());
            }
        }
    }

    /** Returns the peers that have echoed a recent sample of this process. */
    int findEchoingMask(long monotonicMicros) {
        long minMicros = Math.max(startedAt, monotonicMicros - MAX_ECHO_AGE);
        int mask = 0;
        for (int peer = 0; peer < echoedMicrosByPeer.length; peer++) {
            long echoedMicros = echoedMicrosByPeer[peer];
            mask |= minMicros <= echoedMicros && echoedMicros <= monotonicMicros ? 1 << peer : 0;
        }
        return mask;
    }

    /** Returns the longest round trip since the previous call, or 0. */
    long takeMaxMicros(long monotonicMicros) {
        long roundTripMicros = monotonicMicros - Math.min(monotonicMicros, earliestStartMicros);
        earliestStartMicros = Long.MAX_VALUE;
        return roundTripMicros;
    }

    private void addSample(int sender, ClockSample sample) {
        echoedMicrosByPeer[sender] = sample.echoedMicros();
        if (sample.echoedMicros() != 0) {
            earliestStartMicros = Math.min(earliestStartMicros, sample.echoedMicros() + sample.echoDelayMicros());
        }
    }
}
