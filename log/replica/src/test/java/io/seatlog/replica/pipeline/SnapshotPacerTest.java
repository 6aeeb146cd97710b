package io.seatlog.replica.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SnapshotPacerTest {
    private long nanos = -12_345;
    private final SnapshotPacer pacer = new SnapshotPacer(new Ticker() {
        @Override
        public long read() {
            return nanos;
        }
    });
    private final AtomicInteger pollCount = new AtomicInteger();

    @Test
    void fastSyncsDelayNothing() {
        pacer.measureSync(() -> advanceTime(20));
        createThrottle(50).run();
        assertThat(pollCount).hasValue(0);
    }

    @Test
    void snapshotWaitsUntilSyncsHaveBeenFastFor200Millis() {
        pacer.measureSync(() -> advanceTime(21));
        createThrottle(50).run();
        assertThat(pollCount).hasValue(4);
    }

    @Test
    void delayOfOneSnapshotIsBoundedOverAllItsWrites() {
        pacer.measureSync(() -> {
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
        pacer.measureSync(() -> advanceTime(21));
        pacer.createSnapshotThrottle(() -> pollCount.incrementAndGet() < 3).run();
        assertThat(pollCount).hasValue(3);
    }

    private Runnable createThrottle(long millisPerPoll) {
        return pacer.createSnapshotThrottle(() -> {
            pollCount.incrementAndGet();
            advanceTime(millisPerPoll);
            return true;
        });
    }

    private void advanceTime(long millis) {
        nanos += Duration.ofMillis(millis).toNanos();
    }
}
