package io.seatlog.reader;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Pauses the stale reads for a share of every 10 ms while the follower lacks CPU time. A thread priority cannot do that: it
 * means nothing to a host or a container that limits the whole process. See journal/reader-age.md. One thread adjusts it.
 */
final class ReadThrottle {
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_PAUSE_NANOS = PERIOD_NANOS * 9 / 10;
    private static final long INCREMENT_NANOS = PERIOD_NANOS / 10;
    private static final long DECREMENT_NANOS = PERIOD_NANOS / 20;
    private static final long ADJUSTMENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Blocks arrive in bursts, which wait for less than this. */
    private static final long MAX_BLOCK_DELAY_MICROS = 150_000;

    /** A follower that applies nothing needs no CPU time. */
    private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LongSupplier readNanos;
    private volatile long pauseNanos;
    private volatile long adjustmentNanos;
    private long busyNanos;

    ReadThrottle(LongSupplier readNanos) {
        this.readNanos = readNanos;
        adjustmentNanos = readNanos.getAsLong();
    }

    /**
     * @param delayMicros from when the source had a block until it was applied
     * @param applyNanos how long applying it took
     */
    void recordBlock(long delayMicros, long applyNanos) {
        busyNanos += applyNanos;
        long nowNanos = readNanos.getAsLong();
        long elapsedNanos = nowNanos - adjustmentNanos;
        if (elapsedNanos >= ADJUSTMENT_INTERVAL_NANOS) {
            // A follower that mostly waits is delayed by the network.
            boolean isStarved = delayMicros > MAX_BLOCK_DELAY_MICROS && busyNanos > elapsedNanos / 2;
            pauseNanos = Math.clamp(pauseNanos + (isStarved ? INCREMENT_NANOS : -DECREMENT_NANOS), 0, MAX_PAUSE_NANOS);
            adjustmentNanos = nowNanos;
            busyNanos = 0;
        }
    }

    /** Returns the length of each period's pause. */
    long getPauseNanos() {
        long nanos = pauseNanos;
        return nanos == 0 || readNanos.getAsLong() - adjustmentNanos > EXPIRY_NANOS ? 0 : nanos;
    }

    long getPausedPercent() {
        return 100 * getPauseNanos() / PERIOD_NANOS;
    }

    /** Blocks until the current pause ends. All event loops pause together, so no lane of the follower waits for one. */
    void awaitPauseEnd() {
        long nanos = getPauseNanos();
        if (nanos > 0) {
            LockSupport.parkNanos(nanos - Math.floorMod(readNanos.getAsLong(), PERIOD_NANOS));
        }
    }
}
