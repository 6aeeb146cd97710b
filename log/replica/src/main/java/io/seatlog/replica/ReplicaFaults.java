package io.seatlog.replica;

import java.time.Instant;

/** Injected faults, for tests and emulation. Thread-safe. */
public final class ReplicaFaults {
    private volatile int diskDelayMillis;
    private volatile long clockOffsetMillis;

    /** Makes each sync of the log take this much longer. */
    public void setDiskDelayMillis(int millis) {
        diskDelayMillis = millis;
    }

    /** Shifts this replica's wall clock. */
    public void setClockOffsetMillis(long millis) {
        clockOffsetMillis = millis;
    }

    int getDiskDelayMillis() {
        return diskDelayMillis;
    }

    Instant readWallClock() {
        return Instant.now().plusMillis(clockOffsetMillis);
    }
}
