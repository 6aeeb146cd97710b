package io.seatlog.transport.relay;

import io.seatlog.transport.relay.RelayFrame.Probe;

/** Rates one inbound link by its probes: its delay, plus a decaying penalty for loss and queueing. */
final class LinkCost {
    /** One lost report degrades a link. It then gets a probe per tick, and each percent of loss costs 128 ms. */
    private static final long LOST_PROBE_MICROS = 200_000;

    private static final long MAX_PENALTY_MICROS = 3_000_000;
    private static final long DEGRADED_PENALTY_MICROS = 180_000;
    private static final int DECAY_TICKS = 64;

    private boolean hasBaseline;
    private int lastNumber;

    /** The skewed delay without a queue. */
    private long baselineMicros;

    private long queueMicros;
    private long penaltyMicros;
    private boolean isDegraded;

    /**
     * An overtaken probe counts as lost, so a carrier's retransmissions do not hide loss.
     *
     * @param isCurrent whether a much lower number than the last one shows a restart of the sender, and not a late probe
     */
    void recordProbe(Probe probe, long receivedMicros, boolean isCurrent) {
        long delayMicros = receivedMicros - probe.sentMicros();
        int increment = hasBaseline ? probe.number() - lastNumber : 1;
        // A report between two ticks repeats a number, and is current even if the next tick's probe has overtaken it.
        boolean isOvertaken = increment < 0 && increment >= -RelayTimeouts.SILENCE_TICKS;
        if (isOvertaken || (increment <= 0 && !isCurrent)) {
            return;
        }
        lastNumber = probe.number();
        baselineMicros =
                hasBaseline ? Math.clamp(baselineMicros, delayMicros - MAX_PENALTY_MICROS, delayMicros) : delayMicros;
        hasBaseline = true;
        queueMicros = delayMicros - baselineMicros;
        int lostCount = Math.clamp(increment - 1L, 0, RelayTimeouts.SILENCE_TICKS);
        penaltyMicros = Math.clamp(penaltyMicros + lostCount * LOST_PROBE_MICROS, queueMicros, MAX_PENALTY_MICROS);
    }

    /** Keeps the next probe from being compared with earlier ones: a cut, a pause or a restart is no loss or queue. */
    void resetBaseline() {
        hasBaseline = false;
        queueMicros = 0;
    }

    void countTick() {
        // A lasting delay becomes part of the baseline.
        long driftMicros = queueMicros / (2 * DECAY_TICKS);
        baselineMicros += driftMicros;
        queueMicros -= driftMicros;
        penaltyMicros = Math.max(queueMicros, penaltyMicros - penaltyMicros / DECAY_TICKS);
        isDegraded = penaltyMicros > (isDegraded ? DEGRADED_PENALTY_MICROS / 2 : DEGRADED_PENALTY_MICROS);
    }

    boolean isDegraded() {
        return isDegraded;
    }

    long getSkewedCostMicros() {
        return baselineMicros + penaltyMicros;
    }
}
