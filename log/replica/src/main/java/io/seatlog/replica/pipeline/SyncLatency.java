package io.seatlog.replica.pipeline;

/** Estimates the part of a sync's duration that does not depend on its size. One thread records, and any thread reads. */
final class SyncLatency {
    private long previousBytes;
    private long previousMicros;
    private volatile long latencyMicros;

    long getMicros() {
        return latencyMicros;
    }

    void recordSync(long byteCount, long durationMicros) {
        if (byteCount == 0) {
            return;
        }
        long estimate = latencyMicros;
        // Extrapolates the last two syncs to 0 bytes. If their sizes are similar, noise would dominate that.
        if (Math.max(byteCount, previousBytes) >= 2 * Math.min(byteCount, previousBytes)) {
            double microsPerByte = (double) (durationMicros - previousMicros) / (byteCount - previousBytes);
            estimate = Math.min(previousMicros, durationMicros - Math.round(microsPerByte * byteCount));
        }
        latencyMicros = Math.clamp(estimate, 0, durationMicros);
        previousBytes = byteCount;
        previousMicros = durationMicros;
    }
}
