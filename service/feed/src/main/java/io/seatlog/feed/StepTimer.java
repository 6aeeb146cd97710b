package io.seatlog.feed;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Times the steps of one thread, which other threads can wake or stop. */
final class StepTimer {
    private final Semaphore wakeUps = new Semaphore(0);
    private volatile boolean isStopping;

    /** Returns false once the thread must stop. */
    boolean waitForStep(long timeoutMillis) {
        if (!isStopping) {
            var _ = Uninterruptibles.tryAcquireUninterruptibly(wakeUps, timeoutMillis, TimeUnit.MILLISECONDS);
            wakeUps.drainPermits();
        }
        return !isStopping;
    }

    void wakeThread() {
        if (wakeUps.availablePermits() == 0) {
            wakeUps.release();
        }
    }

    void requestStop() {
        isStopping = true;
        wakeUps.release();
    }

    boolean isStopping() {
        return isStopping;
    }
}
