package io.seatlog.client.internal;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** An event loop in virtual time. Its clock starts just below an overflow, as {@link System#nanoTime} may. */
final class VirtualScheduler implements TaskScheduler {
    private record Event(long dueNanos, long sequence, Runnable task) {}

    private static final long ORIGIN_NANOS = Long.MAX_VALUE - TimeUnit.SECONDS.toNanos(2);

    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::dueNanos).thenComparingLong(Event::sequence));
    private long elapsedNanos;
    private long nextSequence;

    @Override
    public long getTimeNanos() {
        return ORIGIN_NANOS + elapsedNanos;
    }

    @Override
    public void executeTask(Runnable task) {
        scheduleTask(0, task);
    }

    @Override
    public void scheduleTask(long delayNanos, Runnable task) {
        events.add(new Event(elapsedNanos + delayNanos, nextSequence++, task));
    }

    long getElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(elapsedNanos);
    }

    void runTasksFor(long millis) {
        long endNanos = elapsedNanos + TimeUnit.MILLISECONDS.toNanos(millis);
        while (!events.isEmpty() && events.element().dueNanos <= endNanos) {
            Event event = events.remove();
            elapsedNanos = Math.max(elapsedNanos, event.dueNanos);
            event.task.run();
        }
        elapsedNanos = Math.max(elapsedNanos, endNanos);
    }

    /** Advances the clock without running a task. */
    void pauseProcess(long millis) {
        elapsedNanos += TimeUnit.MILLISECONDS.toNanos(millis);
    }
}
