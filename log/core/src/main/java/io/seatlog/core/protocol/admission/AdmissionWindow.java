package io.seatlog.core.protocol.admission;

import io.seatlog.core.protocol.runtime.Timeouts;

/** The one limit on the commands that this replica has admitted and not answered. It follows the quorum's queueing delay. */
final class AdmissionWindow {
    private static final double SECOND = 1e6;
    private static final double GAIN_RANGE_MICROS = 100_000;
    private static final int STEP_RANGE = 1024;

    private static final double LATENCY_SHARE = Double.parseDouble(System.getProperty("window.latencyShare", "0.7"));
    private static final double PACING_GAIN = Double.parseDouble(System.getProperty("window.pacingGain", "1.0"));

    private final double maxStep;
    private double step;
    private double gain = 1;
    private double latencyMicros = Timeouts.REFERENCE_ROUND_TRIP;

    AdmissionWindow(double maxStep) {
        this.maxStep = maxStep;
        step = maxStep;
    }

    void updateLimit(long delayMicros, long commitTimeoutMicros, long elapsedMicros, boolean isShedding) {
        latencyMicros = commitTimeoutMicros * LATENCY_SHARE;
        double marginMicros = (double) (Timeouts.TARGET_QUEUE_DELAY - delayMicros);
        gain = Math.max(0, 1 + marginMicros / GAIN_RANGE_MICROS);
        double doublingMicros = marginMicros <= 0 ? Timeouts.TARGET_QUEUE_DELAY : isShedding ? SECOND : 100_000;
        step = Math.clamp(
                step * StrictMath.pow(2, elapsedMicros / doublingMicros * marginMicros / Timeouts.TARGET_QUEUE_DELAY),
                maxStep / STEP_RANGE,
                maxStep);
    }

    void restoreStep() {
        step = maxStep;
    }

    double computeSize(double recentRate) {
        return recentRate * gain * latencyMicros / SECOND + step;
    }

    /** Spreads the window over a round trip, so that the end of a stall releases no burst. */
    double computePacingRate(double recentRate) {
        return PACING_GAIN * computeSize(recentRate) * SECOND / latencyMicros;
    }

    double computeRate(double recentRate) {
        return recentRate + step * SECOND / latencyMicros;
    }
}
