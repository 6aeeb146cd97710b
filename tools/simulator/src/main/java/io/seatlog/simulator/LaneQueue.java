package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/** The messages that wait for the bandwidth of one lane of one link. The bandwidth may change at any time. */
final class LaneQueue {
    private static final long STEP_MICROS = 10 * MILLISECOND;

    private record Entry(long queuedAt, int byteCount, Runnable transmission) {}

    private final Scheduler scheduler;
    private final long maxAgeMicros;
    private final LongSupplier bytesPerSecond;
    private final Queue<Entry> entries = new ArrayDeque<>();

    /** The part of the first entry that has left. */
    private double sentBytes;

    LaneQueue(Scheduler scheduler, long maxAgeMicros, LongSupplier bytesPerSecond) {
        this.scheduler = scheduler;
        this.maxAgeMicros = maxAgeMicros;
        this.bytesPerSecond = bytesPerSecond;
    }

    void addMessage(int byteCount, Runnable transmission) {
        if (entries.isEmpty()) {
            sentBytes = 0;
            scheduler.schedule(STEP_MICROS, this::sendBytes);
        }
        entries.add(new Entry(scheduler.getTime(), byteCount, transmission));
    }

    /** Returns the age of the oldest message that has not left, or 0. */
    long getDelayMicros() {
        return entries.isEmpty() ? 0 : scheduler.getTime() - entries.element().queuedAt;
    }

    private void sendBytes() {
        sentBytes += (double) bytesPerSecond.getAsLong() * STEP_MICROS / SECOND;
        while (!entries.isEmpty() && entries.element().byteCount <= sentBytes) {
            Entry entry = entries.remove();
            sentBytes -= entry.byteCount;
            entry.transmission.run();
            while (!entries.isEmpty() && scheduler.getTime() - entries.element().queuedAt > maxAgeMicros) {
                entries.remove();
            }
        }
        if (!entries.isEmpty()) {
            scheduler.schedule(STEP_MICROS, this::sendBytes);
        }
    }
}
