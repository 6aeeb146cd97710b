package io.seatlog.replica.pipeline;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Detects a congested disk by the duration of log syncs. Thread-safe. See journal/congested-disk.md. */
public final class SyncMonitor {
    /** A sync on a disk with spare bandwidth takes less. */
    private static final long NORMAL_SYNC_NANOS = Duration.ofMillis(20).toNanos();

    private static final long STALL_MEMORY_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long MAX_SAMPLE_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
    private static final long QUIET_NANOS = Duration.ofMillis(200).toNanos();
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    /** Bounds the growth of the log, and of its replay, on a disk that stays slow. */
    private static final Duration MAX_SNAPSHOT_DELAY = Duration.ofSeconds(20);

    private final Ticker ticker;
    private boolean isSyncing;
    private long syncStartedAt;
    private long sampledAt;
    private long stallEndedAt;
    private long longestStallEndedAt;
    private long longestStallNanos;

    public SyncMonitor(Ticker ticker) {
        this.ticker = ticker;
        sampledAt = ticker.read();
        stallEndedAt = sampledAt - QUIET_NANOS;
    }

    /** Runs {@code sync} and records its duration. Only one thread may call this. */
    public void measureSync(Runnable sync) {
        startSync();
        sync.run();
        finishSync();
    }

    /**
     * Returns by how much the slowest recent sync has exceeded the normal duration. It counts only what its calls observe,
     * so that a pause of this process is no stall.
     */
    synchronized long sampleStallMicros() {
        long now = ticker.read();
        if (now - sampledAt > MAX_SAMPLE_INTERVAL_NANOS) {
            syncStartedAt = now;
        }
        sampledAt = now;
        if (getRunningStallNanos(now) > getRecentStallNanos(now)) {
            longestStallNanos = getRunningStallNanos(now);
            longestStallEndedAt = now;
        }
        return getRecentStallNanos(now) / 1000;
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

    /** Falls linearly to 0, so that a shorter stall soon replaces it. */
    private long getRecentStallNanos(long now) {
        return (long) (longestStallNanos * Math.max(0, 1 - (double) (now - longestStallEndedAt) / STALL_MEMORY_NANOS));
    }
}
