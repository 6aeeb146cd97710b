package io.seatlog.server.history;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A lock-free queue from the executor thread to one subscriber. When it is full, it drops events until half of it is
 * free, and then continues with a gap.
 */
final class HistoryBuffer {
    private static final long NO_REQUEST = Long.MAX_VALUE;

    /** A buffer can always use the capacity divided by this, so that a stalled subscriber does not starve it. */
    private static final int MIN_SHARE_DIVISOR = 16;

    private final long capacityBytes;
    private final LongSupplier totalBytes;
    private final Queue<RecordedEvent> events = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicLong requestedWatermarkMicros = new AtomicLong(NO_REQUEST);
    // Only the executor thread uses this.
    private boolean isGapPending = true;

    /** @param capacityBytes shared by all buffers, which together hold {@code totalBytes} */
    HistoryBuffer(long capacityBytes, LongSupplier totalBytes) {
        this.totalBytes = totalBytes;
        this.capacityBytes = capacityBytes;
    }

    /** Prepares for an event that follows the state with these bounds. Returns false if it must be dropped. */
    boolean prepareAppend(long watermarkMicros, long horizonMicros) {
        long ownBytes = queuedBytes.get();
        long maxBytes =
                Math.max(capacityBytes / MIN_SHARE_DIVISOR, capacityBytes - (totalBytes.getAsLong() - ownBytes));
        if (ownBytes > (isGapPending ? maxBytes / 2 : maxBytes)) {
            isGapPending = true;
            return false;
        }
        if (isGapPending) {
            isGapPending = false;
            appendEvent(new RecordedEvent.Gap(watermarkMicros, horizonMicros));
        }
        return true;
    }

    void appendEvent(RecordedEvent event) {
        queuedBytes.addAndGet(event.estimateBytes());
        events.add(event);
    }

    long getQueuedBytes() {
        return queuedBytes.get();
    }

    void markGap() {
        isGapPending = true;
    }

    /** Returns true, once, if a state request waits for at most {@code watermarkMicros}. */
    boolean takeStateRequest(long watermarkMicros) {
        long requestedMicros = requestedWatermarkMicros.get();
        return requestedMicros <= watermarkMicros
                && requestedWatermarkMicros.compareAndSet(requestedMicros, NO_REQUEST);
    }

    void requestState(long minWatermarkMicros) {
        requestedWatermarkMicros.set(minWatermarkMicros);
    }

    @Nullable
    RecordedEvent pollEvent() {
        RecordedEvent event = events.poll();
        if (event != null) {
            queuedBytes.addAndGet(-event.estimateBytes());
        }
        return event;
    }
}
