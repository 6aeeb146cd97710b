package io.seatlog.replica.pipeline;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Delays snapshot writes while log syncs are slow. Thread-safe. See journal/congested-disk.md. */
public final class SnapshotPacer {
    /** A sync on a disk with spare bandwidth takes less. */
    private static final long NORMAL_SYNC_NANOS = Duration.ofMillis(20).toNanos();

    private static final long QUIET_NANOS = Duration.ofMillis(200).toNanos();
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    /** Bounds the growth of the log, and of its replay, on a disk that stays slow. */
    private static final Duration MAX_SNAPSHOT_DELAY = Duration.ofSeconds(20);

    private final Ticker ticker;
    private boolean isSyncing;
    private long syncStartedAt;
    private long stallEndedAt;

    public SnapshotPacer(Ticker ticker) {
        this.ticker = ticker;
        stallEndedAt = ticker.read() - QUIET_NANOS;
    }

    /** Runs {@code sync} and records its duration. Only one thread may call this. */
    public void measureSync(Runnable sync) {
        startSync();
        sync.run();
        finishSync();
    }

    /**
     * Returns an action for before each write of one snapshot. It waits while log syncs are slow and {@code canWait}
     * holds, for at most {@link #MAX_SNAPSHOT_DELAY} over all its calls.
     */
    public Runnable createSnapshotThrottle(BooleanSupplier canWait) {
        return new Runnable() {
            private long remainingNanos = MAX_SNAPSHOT_DELAY.toNanos();

            @Override
            public void run() {
                for (long start = ticker.read();
                        remainingNanos > 0 && isCongested() && canWait.getAsBoolean();
                        start = ticker.read()) {
                    Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
                    remainingNanos -= ticker.read() - start;
                }
            }
        };
    }

    private synchronized boolean isCongested() {
        long now = ticker.read();
        return getRunningStallNanos(now) > 0 || now - stallEndedAt < QUIET_NANOS;
    }

    synchronized void startSync() {
        isSyncing = true;
        syncStartedAt = ticker.read();
    }

    synchronized void finishSync() {
        long now = ticker.read();
        if (getRunningStallNanos(now) > 0) {
            stallEndedAt = now;
        }
        isSyncing = false;
    }

    private long getRunningStallNanos(long now) {
        return isSyncing ? Math.max(0, now - syncStartedAt - NORMAL_SYNC_NANOS) : 0;
    }
}
