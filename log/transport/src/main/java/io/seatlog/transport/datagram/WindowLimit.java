package io.seatlog.transport.datagram;

import java.util.concurrent.atomic.AtomicLong;

/** Counts the datagrams of one window or queue towards a {@link BufferBudget}. Thread-safe. */
final class WindowLimit {
    /** Always allowed, so that stalled peers cannot stop a stream: it carries the reference load over a round trip of 350 ms. */
    static final int MIN_BYTES = 1 << 20;

    private static final long RELEASED = Long.MIN_VALUE;

    private final BufferBudget budget;
    private final AtomicLong usedBytes = new AtomicLong();

    WindowLimit(BufferBudget budget) {
        this.budget = budget;
    }

    void addBytes(long deltaBytes) {
        if (usedBytes.getAndUpdate(byteCount -> byteCount == RELEASED ? RELEASED : byteCount + deltaBytes)
                != RELEASED) {
            budget.addBytes(deltaBytes);
        }
    }

    boolean hasRoom() {
        long byteCount = usedBytes.get();
        return byteCount != RELEASED && (byteCount < MIN_BYTES || budget.hasRoom(byteCount));
    }

    /** Returns all bytes to the budget. Later changes have no effect. */
    void releaseBytes() {
        long byteCount = usedBytes.getAndSet(RELEASED);
        if (byteCount != RELEASED) {
            budget.addBytes(-byteCount);
        }
    }
}
