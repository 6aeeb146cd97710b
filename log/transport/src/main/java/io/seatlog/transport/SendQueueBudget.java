package io.seatlog.transport;

import io.seatlog.transport.datagram.BufferBudget;
import java.util.concurrent.atomic.AtomicLong;

/** The memory of all send queues and datagram windows of one transport. Thread-safe. */
final class SendQueueBudget implements BufferBudget {
    /** Holds the messages of one protocol turn, even if the minimum windows have used up the budget. */
    private static final long MIN_QUEUE_BYTES = 256 << 10;

    private final AtomicLong usedBytes = new AtomicLong();
    private volatile long maxBytes = Long.MAX_VALUE;

    void setMaxBytes(long byteCount) {
        maxBytes = byteCount;
    }

    @Override
    public void addBytes(long deltaBytes) {
        usedBytes.addAndGet(deltaBytes);
    }

    /**
     * Whether a queue of {@code queuedBytes} may grow. It may hold twice what is still free, so that stalled peers always
     * leave a part to the others. A short queue takes a message of any size.
     */
    @Override
    public boolean hasRoom(long queuedBytes) {
        return queuedBytes < MIN_QUEUE_BYTES || queuedBytes / 2 < maxBytes - usedBytes.get();
    }
}
