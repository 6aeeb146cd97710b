package io.seatlog.core.model;

/**
 * How long work waits at a replica's slowest stage.
 *
 * @param queueingMicros the part that a lower load would remove; a disk that is slow at any load adds nothing to it
 */
public record StageDelay(long totalMicros, long queueingMicros) {
    public static final StageDelay NONE = new StageDelay(0, 0);

    /** Returns the part that remains at any load. */
    public long getSyncLatencyMicros() {
        return totalMicros - queueingMicros;
    }

    public StageDelay takeMaximum(StageDelay other) {
        return new StageDelay(Math.max(totalMicros, other.totalMicros), Math.max(queueingMicros, other.queueingMicros));
    }
}
