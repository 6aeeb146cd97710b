package io.seatlog.reader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadThrottleTest {
    private static final long MILLISECOND = 1_000_000;

    private long nowNanos = -300 * MILLISECOND;
    private final ReadThrottle throttle = new ReadThrottle(() -> nowNanos);

    @Test
    void pausesGrowWhileABusyFollowerIsBehindAndEndAfterwards() {
        applyBlocks(200, 500, 9);
        assertThat(throttle.getPausedPercent()).isEqualTo(40);
        applyBlocks(5_000, 500, 9);
        assertThat(throttle.getPausedPercent()).isEqualTo(90);
        applyBlocks(1_000, 20, 9);
        assertThat(throttle.getPausedPercent()).isZero();
    }

    @Test
    void slowLinkPausesNoRead() {
        applyBlocks(5_000, 3_000, 2);
        assertThat(throttle.getPausedPercent()).isZero();
    }

    @Test
    void pausesEndWhenNoBlockArrives() {
        applyBlocks(1_000, 500, 9);
        nowNanos += 1_001 * MILLISECOND;
        assertThat(throttle.getPausedPercent()).isZero();
    }

    /** One block per 10 ms. */
    private void applyBlocks(long durationMillis, long delayMillis, long applyMillis) {
        for (long millis = 0; millis < durationMillis; millis += 10) {
            nowNanos += 10 * MILLISECOND;
            throttle.recordBlock(delayMillis * 1000, applyMillis * MILLISECOND);
        }
    }
}
