package io.seatlog.core.protocol.admission;

import io.seatlog.core.protocol.runtime.Timeouts;

/**
 * Turns the cluster's queueing delay into a limit on commands per second: recent rate and headroom, each times a gain. The gain holds
 * the delay at its target. The headroom admits a sudden rise, and evens out the shares. See journal/admission-controller.md.
 */
final class RateLimit {
    /** The gain falls to 0 at this much above the target delay. A steeper gain oscillates, since peers report late. */
    private static final double GAIN_RANGE_MICROS = 100_000;

    /** The time in which the headroom doubles while there is no delay. */
    private static final double DOUBLING_MICROS = 100_000;

    private static final int HEADROOM_RANGE = 1024;

    private final double maxHeadroom;
    private final double minHeadroom;
    private double headroom;
    private double gain = 1;

    RateLimit(double maxHeadroom) {
        this.maxHeadroom = maxHeadroom;
        minHeadroom = maxHeadroom / HEADROOM_RANGE;
        headroom = maxHeadroom;
    }

    private static final double UP = Integer.getInteger("up", 100) * 1e3;
    private static final double DOWN = Integer.getInteger("down", 100) * 1e3;
    private static final double ZERO = Integer.getInteger("zero", 150) * 1e3;
    private static final double GROW = Integer.getInteger("grow", 100) * 1e3;
    private static final double TARGET = Integer.getInteger("target", 50) * 1e3;
    private double headroomGain = 1;

    void recordDelay(long delayMicros, long elapsedMicros, boolean isShedding, boolean hasQueue) {
        double marginMicros = TARGET - delayMicros;
        double steepGain = Math.max(0, 1 + marginMicros / GAIN_RANGE_MICROS);
        headroomGain = Math.clamp(2 * steepGain - 1, 0, steepGain);
        gain = Math.max(0, Math.min(1 + marginMicros / (marginMicros > 0 ? UP : DOWN), (ZERO - delayMicros) / GAIN_RANGE_MICROS));
        // Under lasting overload all headroom is used at once, so fast growth would overshoot the capacity.
        double growthMicros = isShedding ? Timeouts.MAX_QUEUE_DELAY : hasQueue ? GROW : DOUBLING_MICROS;
        double stepCount = elapsedMicros / (marginMicros > 0 ? growthMicros : Timeouts.TARGET_QUEUE_DELAY);
        headroom = Math.clamp(
                headroom * StrictMath.pow(2, stepCount * marginMicros / Timeouts.TARGET_QUEUE_DELAY),
                minHeadroom,
                maxHeadroom);
    }

    void restoreHeadroom() {
        headroom = maxHeadroom;
    }

    /** Returns the limit at the target delay. */
    double computeNominalRate(double recentRate) {
        return recentRate + headroom;
    }

    double computeRate(double recentRate) {
        // The headroom can be many times the capacity, so that a fraction of it still admits a whole burst. Above the
        // target delay it therefore falls twice as fast.
        return Math.max(minHeadroom, recentRate * gain + headroom * headroomGain);
    }
}
