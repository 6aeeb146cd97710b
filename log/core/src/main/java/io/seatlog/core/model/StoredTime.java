package io.seatlog.core.model;

/**
 * What the replicas store about time, in microseconds.
 *
 * @param clusterMicros the latest cluster time that a majority has reported
 * @param wallMicros a lower bound of the true time at that moment, or 0 if none is known. It is lower than {@code
 *     clusterMicros} if a majority of the wall clocks was behind cluster time.
 */
public record StoredTime(long clusterMicros, long wallMicros) {
    public static final StoredTime UNKNOWN = new StoredTime(0, 0);

    /** Returns the more recent one, since only that can reflect a correction of the wall clocks. */
    public StoredTime merge(StoredTime other) {
        if (clusterMicros != other.clusterMicros) {
            return clusterMicros > other.clusterMicros ? this : other;
        }
        return other.wallMicros == 0 || (wallMicros != 0 && wallMicros <= other.wallMicros) ? this : other;
    }
}
