package io.seatlog.transport;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Frames that wait for a connection. Any thread may add; one thread removes. */
final class SendQueue {
    private final long maxBytes;
    private final SendQueueBudget budget;
    private final Queue<Frame> frames = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();

    SendQueue(long maxBytes, SendQueueBudget budget) {
        this.budget = budget;
        this.maxBytes = maxBytes;
    }

    /** Drops {@code frame} if it does not fit. */
    void addFrame(Frame frame) {
        long previousBytes = queuedBytes.getAndAdd(frame.getHeapBytes());
        if (previousBytes + frame.getHeapBytes() > maxBytes || !budget.hasRoom(previousBytes)) {
            queuedBytes.addAndGet(-frame.getHeapBytes());
        } else {
            budget.addBytes(frame.getHeapBytes());
            frames.add(frame);
        }
    }

    @Nullable
    Frame pollFrame() {
        Frame frame = frames.poll();
        if (frame != null) {
            budget.addBytes(-frame.getHeapBytes());
            queuedBytes.addAndGet(-frame.getHeapBytes());
        }
        return frame;
    }

    /** Returns the age of the oldest frame, or 0. Thread-safe. */
    long getDelayNanos(long nowNanos) {
        Frame head = frames.peek();
        return head == null ? 0 : Math.max(0, nowNanos - head.sendNanos());
    }

    void dropFramesBefore(long limitNanos) {
        for (Frame head = frames.peek(); head != null && head.sendNanos() - limitNanos < 0; head = frames.peek()) {
            pollFrame();
        }
    }
}
