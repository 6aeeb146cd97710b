package io.seatlog.replica;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The monotonic clock and the wall clock at one moment. */
record ClockReading(long monotonicMicros, long wallMicros) {
    // System.nanoTime() may be negative, and the protocol needs positive times that are not reused after a restart.
    private static final long ORIGIN_NANOS = System.nanoTime();
    private static final long ORIGIN_MICROS = System.currentTimeMillis() * 1000;

    static ClockReading readClocks() {
        return new ClockReading(readMonotonicMicros(), ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
    }

    static long readMonotonicMicros() {
        return ORIGIN_MICROS + (System.nanoTime() - ORIGIN_NANOS) / 1000;
    }
}
