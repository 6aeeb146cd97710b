package io.seatlog.replica.pipeline;

/** The monotonic clock and the wall clock at one moment. */
record ClockReading(long monotonicMicros, long wallMicros) {
    static ClockReading readClocks(Environment environment) {
        return new ClockReading(environment.readMonotonicMicros(), environment.readWallMicros());
    }
}
