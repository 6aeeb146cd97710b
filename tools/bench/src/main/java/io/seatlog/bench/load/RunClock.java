package io.seatlog.bench.load;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** The monotonic time of a run, as offsets from its start. */
public record RunClock(long startNanos, long startUnixMillis) {
    public static RunClock startAfter(Duration delay) {
        return new RunClock(System.nanoTime() + delay.toNanos(), System.currentTimeMillis() + delay.toMillis());
    }

    public long getOffsetMicros() {
        return Math.floorDiv(System.nanoTime() - startNanos, 1_000);
    }

    /** Unlike {@code Thread.sleep}, this ends within about 0.1 ms of {@code offsetMicros}. */
    public void sleepUntil(long offsetMicros) throws InterruptedException {
        do {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            LockSupport.parkNanos((offsetMicros - getOffsetMicros()) * 1_000);
        } while (getOffsetMicros() < offsetMicros);
    }
}
