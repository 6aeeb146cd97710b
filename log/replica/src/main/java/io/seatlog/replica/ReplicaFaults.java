package io.seatlog.replica;

import java.time.Instant;

/** Injected faults, for tests and emulation. Thread-safe. */
public final class ReplicaFaults {
    private volatile int diskDelayMillis;
    private volatile long diskBytesPerSecond;
    private volatile long clockOffsetMillis;

    /** Makes each sync of the log take this much longer. */
    public void setDiskDelayMillis(int millis) {
        diskDelayMillis = millis;
    }

    /** Limits the writes of the log and the snapshots together; 0 removes the limit. */
    public void setDiskBytesPerSecond(long bytesPerSecond) {
        diskBytesPerSecond = bytesPerSecond;
    }

    /** Shifts this replica's wall clock. */
    public void setClockOffsetMillis(long millis) {
        clockOffsetMillis = millis;
    }

    int getDiskDelayMillis() {
        return diskDelayMillis;
    }

    long getDiskBytesPerSecond() {
        return diskBytesPerSecond;
    }

    Instant readWallClock() {
        return Instant.now().plusMillis(clockOffsetMillis);
    }
}
