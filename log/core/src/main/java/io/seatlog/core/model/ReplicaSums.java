package io.seatlog.core.model;

/** The result sums that one incarnation of a replica has reported. */
public record ReplicaSums(int replica, long incarnation, ResultSums sums) {
    /** See {@link Lineage#findForkWatermark}. */
    public long findForkWatermark(ReplicaSums other) {
        return sums.lineage().findForkWatermark(replica, other.sums.lineage(), other.replica);
    }
}
