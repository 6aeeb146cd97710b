package io.seatlog.bench.load;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;

/** The monotonic time of a run, as offsets from its start. */
public record RunClock(long startNanos, long startUnixMillis) {
    private static final long MAX_READING_NANOS = 20_000;

    /** Starts exactly at {@code startUnixMillis}, since the checker compares offsets with the request IDs of other generators. */
    public static RunClock startAfter(Duration delay) {
        long nowNanos;
        Instant now;
        do {
            nowNanos = System.nanoTime();
            now = Instant.now();
        } while (System.nanoTime() - nowNanos > MAX_READING_NANOS);
        Instant start = now.plus(delay).truncatedTo(ChronoUnit.MILLIS);
        return new RunClock(nowNanos + Duration.between(now, start).toNanos(), start.toEpochMilli());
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
