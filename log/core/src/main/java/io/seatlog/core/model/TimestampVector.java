package io.seatlog.core.model;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An immutable timestamp per coordinator. As dependencies, entry j stands for every conflicting instance of coordinator
 * j up to that timestamp.
 */
public final class TimestampVector {
    private final long[] timestamps;

    private TimestampVector(long[] timestamps) {
        this.timestamps = timestamps;
    }

    public static TimestampVector create(int replicaCount, IntToLongFunction getTimestamp) {
        long[] timestamps = new long[replicaCount];
        Arrays.setAll(timestamps, getTimestamp);
        return new TimestampVector(timestamps);
    }

    public static TimestampVector createZero(int replicaCount) {
        return new TimestampVector(new long[replicaCount]);
    }

    public int getSize() {
        return timestamps.length;
    }

    public long get(int coordinator) {
        return timestamps[coordinator];
    }

    public long getMinimum() {
        long minimum = Long.MAX_VALUE;
        for (long timestamp : timestamps) {
            minimum = Math.min(minimum, timestamp);
        }
        return minimum;
    }

    public long getMaximum() {
        return Arrays.stream(timestamps).max().orElseThrow();
    }

    public boolean covers(InstanceId id) {
        return timestamps[id.coordinator()] >= id.timestamp();
    }

    public TimestampVector union(TimestampVector other) {
        return create(timestamps.length, index -> Math.max(timestamps[index], other.timestamps[index]));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TimestampVector vector && Arrays.equals(timestamps, vector.timestamps);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(timestamps);
    }

    @Override
    public String toString() {
        return Arrays.toString(timestamps);
    }
}
