package io.seatlog.core.protocol.clock;

import io.seatlog.core.message.Message;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The time from which the age of a voter's state counts, in microseconds. Thread-safe, since it must not wait for the core to
 * handle the messages that were queued during a pause. See journal/stale-read-understates-age.md.
 */
public final class PresentTime {
    /** Stands for the length of a downtime, or of a pause that both clocks have omitted. Queued messages show only a lower bound of it. */
    private static final long UNKNOWN_PAUSE = TimeUnit.DAYS.toMicros(365);

    /**
     * @param clusterOffset cluster time minus the monotonic clock
     * @param wallLead the wall clock minus cluster time, without any gain that the peers have yet to explain
     * @param confirmedAt the latest monotonic time that a majority has echoed without being ahead of cluster time
     * @param isSet false from a start until the peers have given the time. The own wall clock may be slow
     */
    public record Offsets(long clusterOffset, long wallLead, long confirmedAt, boolean isSet) {}

    private final LongSupplier readMonotonicMicros;
    private final LongSupplier readWallMicros;
    private volatile Offsets offsets = new Offsets(0, 0, Long.MIN_VALUE, false);
    private volatile long pauseDetectedAt = Long.MIN_VALUE;

    public PresentTime(LongSupplier readMonotonicMicros, LongSupplier readWallMicros) {
        this.readMonotonicMicros = readMonotonicMicros;
        this.readWallMicros = readWallMicros;
    }

    public void setOffsets(Offsets newOffsets) {
        offsets = newOffsets;
    }

    /** Takes messages as they arrive. A majority has reached a stored time, so no minority of clocks can fake a pause. */
    public void detectPause(List<Message> messages) {
        for (Message message : messages) {
            if (message instanceof Message.Heartbeat heartbeat
                    && heartbeat.clock().storedTime().clusterMicros()
                            > estimateMicros(offsets) + ClockJumpFilter.STANDSTILL_THRESHOLD) {
                pauseDetectedAt = readMonotonicMicros.getAsLong();
            }
        }
    }

    public long readClusterMicros() {
        return readMonotonicMicros.getAsLong() + offsets.clusterOffset;
    }

    public long readPresentMicros() {
        Offsets current = offsets;
        return estimateMicros(current) + (!current.isSet || pauseDetectedAt > current.confirmedAt ? UNKNOWN_PAUSE : 0);
    }

    private long estimateMicros(Offsets current) {
        return Math.max(
                readMonotonicMicros.getAsLong() + current.clusterOffset, readWallMicros.getAsLong() - current.wallLead);
    }
}
