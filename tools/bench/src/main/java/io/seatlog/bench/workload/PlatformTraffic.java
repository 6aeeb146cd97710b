package io.seatlog.bench.workload;

import java.time.Duration;

/**
 * How the {@link PlatformWorkload} varies over the events and over time.
 *
 * @param isEven whether all events are equally popular
 * @param peakFactor the rate during the peak, divided by the rate outside it
 * @param peakStart counts from the end of the warm-up
 * @param bundlePercent the share of the carts that have 2 to 40 events
 * @param retryPercent the share of the request IDs that are sent twice, in addition to the rate
 */
public record PlatformTraffic(
        boolean isEven,
        double peakFactor,
        Duration peakStart,
        Duration peakDuration,
        int bundlePercent,
        int retryPercent) {
    public static final PlatformTraffic STEADY = new PlatformTraffic(false, 1, Duration.ZERO, Duration.ZERO, 0, 0);

    public PlatformTraffic withEvenSpread(boolean isSpreadEvenly) {
        return new PlatformTraffic(isSpreadEvenly, peakFactor, peakStart, peakDuration, bundlePercent, retryPercent);
    }

    public PlatformTraffic withBundles(int percent) {
        return new PlatformTraffic(isEven, peakFactor, peakStart, peakDuration, percent, retryPercent);
    }

    public PlatformTraffic withRetries(int percent) {
        return new PlatformTraffic(isEven, peakFactor, peakStart, peakDuration, bundlePercent, percent);
    }

    /** Returns the multiple of the base rate at {@code micros} after the warm-up. */
    double getRateFactor(double micros) {
        double peakMicros = micros - peakStart.toNanos() / 1e3;
        return peakMicros >= 0 && peakMicros < peakDuration.toNanos() / 1e3 ? peakFactor : 1;
    }

    /** Returns how long the base rate would take for the commands of a run of {@code duration}. */
    double computeBaseSeconds(Duration duration) {
        long peakNanos = Math.clamp(duration.minus(peakStart).toNanos(), 0, peakDuration.toNanos());
        return (duration.toNanos() + (peakFactor - 1) * peakNanos) / 1e9;
    }
}
