package io.seatlog.client.internal;

/** The monotonic clock and the event loop of one client. Tasks never overlap, and never run within these calls. */
public interface TaskScheduler {
    /** Like {@link System#nanoTime}, the origin is arbitrary. */
    long getTimeNanos();

    /** Runs {@code task} after the tasks that are already queued. */
    void executeTask(Runnable task);

    void scheduleTask(long delayNanos, Runnable task);
}
