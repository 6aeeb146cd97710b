package io.seatlog.replica.pipeline;

/** Lengthens the turns of a light load, whose CPU time is nearly all their fixed cost. See journal/paced-turns.md. */
final class LoadMeter {
    private static final int LIGHT_LOAD_FACTOR = 2;
    private static final long WINDOW_MICROS = 50_000;

    /** About 30,000 commands/s. */
    private static final long HEAVY_WINDOW_BYTES = 50_000;

    /** Outlasts a failover, so that no stall lengthens the turns of a heavy load. */
    private static final long HEAVY_HOLD_MICROS = 1_000_000;

    private long windowEndMicros;
    private long windowBytes;
    private long heavyUntilMicros;

    void addBytes(long byteCount, long nowMicros) {
        if (nowMicros >= windowEndMicros) {
            windowEndMicros = nowMicros + WINDOW_MICROS;
            windowBytes = 0;
        }
        windowBytes += byteCount;
        if (windowBytes >= HEAVY_WINDOW_BYTES) {
            heavyUntilMicros = nowMicros + HEAVY_HOLD_MICROS;
        }
    }

    int getIntervalFactor(long nowMicros) {
        return nowMicros < heavyUntilMicros ? 1 : LIGHT_LOAD_FACTOR;
    }
}
