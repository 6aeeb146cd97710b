package io.seatlog.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the commands that a client holds. One thread at a time acquires; any thread releases or waits. */
final class InFlightLimit {
    private final int maxCount;
    // Two counters, so that acquiring needs no atomic read-modify-write per command.
    private final AtomicLong acquiredCount = new AtomicLong();
    private final AtomicLong releasedCount = new AtomicLong();

    InFlightLimit(int maxCount) {
        this.maxCount = maxCount;
    }

    int getCount() {
        long released = releasedCount.get();
        return (int) (acquiredCount.get() - released);
    }

    boolean hasCapacity() {
        return getCount() < maxCount;
    }

    /** Counts one more command. The caller has checked {@link #hasCapacity}. */
    void acquirePermit() {
        acquiredCount.setRelease(acquiredCount.getPlain() + 1);
    }

    synchronized void releasePermits(int permitCount) {
        releasedCount.addAndGet(permitCount);
        notifyAll();
    }

    synchronized boolean awaitCapacity(long timeoutNanos) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!hasCapacity()) {
            long remainingNanos = timeoutNanos - (System.nanoTime() - startNanos);
            if (remainingNanos <= 0) {
                return false;
            }
            TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        }
        return true;
    }
}
