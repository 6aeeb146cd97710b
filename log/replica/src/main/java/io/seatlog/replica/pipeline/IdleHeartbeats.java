package io.seatlog.replica.pipeline;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.ResultReport;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the heartbeats that an idle replica receives until its next turn, so that they wake no thread. Thread-safe. See
 * journal/idle-cpu.md.
 */
final class IdleHeartbeats {
    static final int CAPACITY = 32;

    /** @param arrival keeps the wait in this queue out of the estimates of round trips and clock offsets */
    record Entry(int peer, Envelope envelope, ClockReading arrival) {}

    private final Queue<Entry> entries = new ArrayBlockingQueue<>(CAPACITY);
    private volatile boolean isIdle;

    void setIdle(boolean newIsIdle) {
        isIdle = newIsIdle;
    }

    /** Returns false if the caller must deliver the envelope at once. */
    boolean offerEnvelope(int peer, Envelope envelope, Supplier<ClockReading> readClocks) {
        return isIdle
                && envelope.messages().stream()
                        .allMatch(message -> message instanceof Heartbeat || message instanceof ResultReport)
                && entries.offer(new Entry(peer, envelope, readClocks.get()));
    }

    @Nullable
    Entry pollEntry() {
        return entries.poll();
    }
}
