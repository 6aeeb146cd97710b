package io.seatlog.transport;

/** A router's drop-tail queue, which all links to one replica share. Thread-safe. */
final class Bottleneck {
    /** A router's buffer is customarily sized for one long round trip. */
    static final long MAX_QUEUE_NANOS = 250_000_000;

    /** Returned instead of a departure time. */
    static final long DROPPED = Long.MIN_VALUE;

    private long busyUntilNanos;

    Bottleneck(long nowNanos) {
        busyUntilNanos = nowNanos;
    }

    /** Returns when the packet has left the queue, or {@link #DROPPED} if it does not fit. */
    synchronized long enqueuePacket(long sendNanos, int byteCount, long bytesPerSecond) {
        long departureNanos = Math.max(busyUntilNanos, sendNanos) + byteCount * 1_000_000_000L / bytesPerSecond;
        if (departureNanos - sendNanos > MAX_QUEUE_NANOS) {
            return DROPPED;
        }
        busyUntilNanos = departureNanos;
        return departureNanos;
    }
}
