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

    /** The probes that were overtaken in this tick and the previous one. They are not yet counted as lost. */
    private int newMissingCount;

    private int oldMissingCount;
    private long penaltyMicros;
    private boolean isDegraded;

    /**
     * A probe that is overtaken by over a tick counts as lost, so a carrier's retransmissions do not hide loss.
     *
     * @param isCurrent whether a lower number than the last one shows a restart of the sender, and not a late probe
     */
    void recordProbe(Probe probe, long receivedMicros, boolean isCurrent) {
        long delayMicros = receivedMicros - probe.sentMicros();
        int increment = hasBaseline ? probe.number() - lastNumber : 1;
        if (increment <= 0 && !isCurrent) {
            if (increment < 0 && delayMicros - baselineMicros - queueMicros < RelayTimeouts.TICK_MICROS) {
                recordReorderedProbe();
            }
            return;
        }
        lastNumber = probe.number();
        baselineMicros =
                hasBaseline ? Math.clamp(baselineMicros, delayMicros - MAX_PENALTY_MICROS, delayMicros) : delayMicros;
        hasBaseline = true;
        queueMicros = delayMicros - baselineMicros;
        newMissingCount += Math.clamp(increment - 1L, 0, RelayTimeouts.SILENCE_TICKS);
        penaltyMicros = Math.max(penaltyMicros, queueMicros);
    }

    private void recordReorderedProbe() {
        if (oldMissingCount > 0) {
            oldMissingCount--;
        } else if (newMissingCount > 0) {
            newMissingCount--;
        }
    }

    /** Keeps the next probe from being compared with earlier ones: a cut, a pause or a restart is no loss or queue. */
    void resetBaseline() {
        hasBaseline = false;
        queueMicros = 0;
    }

    void countTick() {
        penaltyMicros = Math.min(penaltyMicros + oldMissingCount * LOST_PROBE_MICROS, MAX_PENALTY_MICROS);
        oldMissingCount = newMissingCount;
        newMissingCount = 0;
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
