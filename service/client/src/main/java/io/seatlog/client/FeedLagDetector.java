package io.seatlog.client;

import io.seatlog.api.ChangeBatch;
import java.util.concurrent.TimeUnit;

/**
 * Measures how far the cursor has fallen behind real time during one {@link FeedCall}, by that call's clock. A replica
 * that lags, or whose link is slow, must be left while the others still retain the cursor.
 */
final class FeedLagDetector {
    private final long minLimitNanos;
    private long limitNanos;
    /** The lag is the call's time minus this. */
    private long coveredNanos;

    private long lastArrivalNanos;
    private long cursorMicros;

    FeedLagDetector(long minLimitNanos) {
        this.minLimitNanos = minLimitNanos;
        limitNanos = minLimitNanos;
    }

    void startCall(long firstByteNanos) {
        coveredNanos = firstByteNanos;
        lastArrivalNanos = firstByteNanos;
    }

    /** @param batch has a cursor */
    void recordCursor(ChangeBatch batch, long arrivalNanos) {
        // A replica with a constant lag advances the cursor in real time, so its batches must not count.
        if (TimeUnit.MILLISECONDS.toNanos(batch.getStalenessMs()) < minLimitNanos) {
            // The advance is unknown for the first batch.
            long advanceNanos = cursorMicros == 0
                    ? Long.MAX_VALUE
                    : TimeUnit.MICROSECONDS.toNanos(batch.getCursorMicros() - cursorMicros);
            if (advanceNanos < arrivalNanos - coveredNanos) {
                coveredNanos += advanceNanos;
            } else {
                coveredNanos = arrivalNanos;
                limitNanos = Math.max(minLimitNanos, 2 * (arrivalNanos - lastArrivalNanos));
            }
        }
        lastArrivalNanos = arrivalNanos;
        cursorMicros = batch.getCursorMicros();
    }

    /** Returns the call's time at which the lag reaches its limit, unless the cursor advances. */
    long getDeadlineNanos() {
        return coveredNanos + limitNanos;
    }

    /** Call this after abandoning a partial transfer, so that one completes even if every link is slow. */
    void doubleLimit() {
        limitNanos *= 2;
    }
}
