package io.seatlog.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Counts the commands that a client holds. One thread at a time acquires; any thread releases or waits. */
final class InFlightLimit {
    private final int maxCount;
    private final AtomicInteger count = new AtomicInteger();

    InFlightLimit(int maxCount) {
        this.maxCount = maxCount;
    }

    int getCount() {
        return count.get();
    }

    boolean hasCapacity() {
        return count.get() < maxCount;
    }

    /** Counts one more command. The caller has checked {@link #hasCapacity}. */
    void acquirePermit() {
        count.incrementAndGet();
    }

    void releasePermits(int permitCount) {
        if (count.getAndAdd(-permitCount) >= maxCount) {
            synchronized (this) {
                notifyAll();
            }
        }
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
