package io.seatlog.replica.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SyncMonitorTest {
    private long nanos = -12_345;
    private final SyncMonitor monitor = new SyncMonitor(new Ticker() {
        @Override
        public long read() {
            return nanos;
        }
    });
    private final AtomicInteger pollCount = new AtomicInteger();

    @Test
    void fastSyncsDelayNothing() {
        monitor.measureSync(() -> advanceTime(20));
        createThrottle(50).run();
        assertThat(monitor.sampleStallMicros()).isZero();
        assertThat(pollCount).hasValue(0);
    }

    @Test
    void stallCountsWhileItLastsAndDecaysAfterwards() {
        monitor.measureSync(() -> {
            advanceTime(220);
            assertThat(monitor.sampleStallMicros()).isEqualTo(200_000);
        });
        monitor.measureSync(() -> {});
        advanceTime(1000);
        assertThat(monitor.sampleStallMicros()).isEqualTo(100_000);
        advanceTime(1000);
        assertThat(monitor.sampleStallMicros()).isZero();
    }

    @Test
    void pauseOfTheProcessIsNoStall() {
        monitor.measureSync(() -> {
            advanceTime(1000);
            assertThat(monitor.sampleStallMicros()).isZero();
        });
        monitor.measureSync(() -> advanceTime(1000));
        assertThat(monitor.sampleStallMicros()).isZero();
    }

    @Test
    void snapshotWaitsUntilSyncsHaveBeenFastFor200Millis() {
        monitor.measureSync(() -> advanceTime(21));
        createThrottle(50).run();
        assertThat(pollCount).hasValue(4);
    }

    @Test
    void delayOfOneSnapshotIsBoundedOverAllItsWrites() {
        monitor.measureSync(() -> {
            advanceTime(21);
            Runnable throttle = createThrottle(5000);
            throttle.run();
            throttle.run();
            assertThat(pollCount).hasValue(4);
            createThrottle(5000).run();
            assertThat(pollCount).hasValue(8);
        });
    }

    @Test
    void urgentSnapshotStopsWaiting() {
        monitor.measureSync(() -> advanceTime(21));
        monitor.createSnapshotThrottle(() -> pollCount.incrementAndGet() < 3).run();
        assertThat(pollCount).hasValue(3);
    }

    private Runnable createThrottle(long millisPerPoll) {
        return monitor.createSnapshotThrottle(() -> {
            pollCount.incrementAndGet();
            advanceTime(millisPerPoll);
            return true;
        });
    }

    private void advanceTime(long millis) {
        nanos += Duration.ofMillis(millis).toNanos();
    }
}
