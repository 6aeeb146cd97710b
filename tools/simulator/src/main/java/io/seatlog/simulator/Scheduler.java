package io.seatlog.simulator;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Virtual time, in microseconds since the start of a simulation. Events at equal times run in scheduling order. */
final class Scheduler {
    static final long MILLISECOND = 1_000;
    static final long SECOND = 1_000_000;

    private record Event(long time, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return time != other.time ? Long.compare(time, other.time) : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long time;
    private long sequence;

    long getTime() {
        return time;
    }

    void schedule(long delayMicros, Runnable action) {
        events.add(new Event(time + Math.max(0, delayMicros), sequence++, action));
    }

    void advanceTime(long durationMicros) {
        long end = time + durationMicros;
        while (!events.isEmpty() && events.element().time <= end) {
            Event event = events.remove();
            time = event.time;
            event.action.run();
        }
        time = end;
    }

    /** Returns whether {@code condition} became true within {@code timeoutMicros}. */
    boolean runUntil(BooleanSupplier condition, long timeoutMicros) {
        long deadline = time + timeoutMicros;
        while (!condition.getAsBoolean()) {
            if (time >= deadline) {
                return false;
            }
            advanceTime(Math.min(50 * MILLISECOND, deadline - time));
        }
        return true;
    }
}
