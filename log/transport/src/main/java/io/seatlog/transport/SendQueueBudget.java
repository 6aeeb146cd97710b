package io.seatlog.transport;

import java.util.concurrent.atomic.AtomicLong;

/** The memory of all send queues of one transport. Thread-safe. */
final class SendQueueBudget {
    private final AtomicLong usedBytes = new AtomicLong();
    private volatile long maxBytes = Long.MAX_VALUE;

    void setMaxBytes(long byteCount) {
        maxBytes = byteCount;
    }

    void addBytes(long deltaBytes) {
        usedBytes.addAndGet(deltaBytes);
    }

    /**
     * Whether a queue of {@code queuedBytes} may grow. It may hold twice what is still free, so that stalled peers always
     * leave a part to the others. An empty queue takes a message of any size.
     */
    boolean hasRoom(long queuedBytes) {
        return queuedBytes == 0 || queuedBytes / 2 < maxBytes - usedBytes.get();
    }
}
