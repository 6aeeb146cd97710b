package io.seatlog.client.internal;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The incomplete batches, in order of their deadlines. It reads no clock. */
final class DeadlineQueue {
    private static final long LOCAL_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long SUSPENSION_NANOS = SilenceDetector.MIN_TICK_COUNT * SilenceDetector.TICK_NANOS;

    private static final Comparator<PendingBatch> EARLIEST_DEADLINE_FIRST = (left, right) -> Long.signum(
            left.deadlineNanos != right.deadlineNanos
                    ? left.deadlineNanos - right.deadlineNanos
                    : left.queueSequence - right.queueSequence);

    private final NavigableSet<PendingBatch> batches = new TreeSet<>(EARLIEST_DEADLINE_FIRST);
    private long lastSequence;
    private long lastCheckNanos;
    private long suspendedUntilNanos;

    DeadlineQueue(long nowNanos) {
        lastCheckNanos = nowNanos;
        suspendedUntilNanos = nowNanos;
    }

    void addBatch(PendingBatch batch) {
        batch.queueSequence = ++lastSequence;
        batches.add(batch);
    }

    void removeBatch(PendingBatch batch) {
        batches.remove(batch);
    }

    boolean isEmpty() {
        return batches.isEmpty();
    }

    List<PendingBatch> listBatches() {
        return List.copyOf(batches);
    }

    /**
     * Removes each batch whose deadline has passed, and passes it to {@code onExpired}. After a pause of this process,
     * expiry is suspended briefly, so that the answers in the socket are read first.
     */
    void expireBatches(long nowNanos, Consumer<PendingBatch> onExpired) {
        boolean wasSuspended = lastCheckNanos - suspendedUntilNanos < 0;
        if (!wasSuspended && nowNanos - lastCheckNanos > LOCAL_PAUSE_NANOS) {
            suspendedUntilNanos = nowNanos + SUSPENSION_NANOS;
        }
        lastCheckNanos = nowNanos;
        if (nowNanos - suspendedUntilNanos < 0) {
            return;
        }
        while (!batches.isEmpty()) {
            PendingBatch oldest = batches.first();
            if (!oldest.isExpired(nowNanos)) {
                return;
            }
            batches.remove(oldest);
            onExpired.accept(oldest);
        }
    }
}
