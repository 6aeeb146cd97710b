package io.seatlog.client.internal;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;

/** Counts the commands that a client holds. One thread at a time acquires; any thread releases or waits. */
final class InFlightLimit {
    // Two counters, so that acquiring needs no atomic read-modify-write per command. Each has a cache line to itself.
    private static final int ACQUIRED = 8;
    private static final int RELEASED = 16;

    private final int maxCount;
    private final AtomicLongArray counts = new AtomicLongArray(24);

    InFlightLimit(int maxCount) {
        this.maxCount = maxCount;
    }

    int getCount() {
        long released = counts.get(RELEASED);
        return (int) (counts.get(ACQUIRED) - released);
    }

    boolean hasCapacity() {
        return getCount() < maxCount;
    }

    /** Counts one more command. The caller has checked {@link #hasCapacity}. */
    void acquirePermit() {
        counts.setRelease(ACQUIRED, counts.getPlain(ACQUIRED) + 1);
    }

    synchronized void releasePermits(int permitCount) {
        counts.addAndGet(RELEASED, permitCount);
        notifyAll();
    }

    synchronized boolean awaitCapacity(long timeoutNanos, TaskScheduler scheduler) throws InterruptedException {
        long startNanos = scheduler.getTimeNanos();
        while (!hasCapacity()) {
            long remainingNanos = timeoutNanos - (scheduler.getTimeNanos() - startNanos);
            if (remainingNanos <= 0) {
                return false;
            }
            TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        }
        return true;
    }
}
