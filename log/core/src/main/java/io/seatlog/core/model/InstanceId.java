package io.seatlog.core.model;

/** Names one consensus decision. The natural order, by timestamp and then coordinator, breaks dependency cycles. */
public record InstanceId(int coordinator, long timestamp) implements Comparable<InstanceId> {
    @Override
    public int compareTo(InstanceId other) {
        return timestamp != other.timestamp
                ? Long.compare(timestamp, other.timestamp)
                : Integer.compare(coordinator, other.coordinator);
    }

    public boolean isAfter(InstanceId other) {
        return compareTo(other) > 0;
    }

    @Override
    public String toString() {
        return coordinator + "@" + timestamp;
    }
}
