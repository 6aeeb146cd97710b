package io.seatlog.core.model;

/** The result sums that one incarnation of a replica has reported. */
public record ReplicaSums(int replica, long incarnation, ResultSums sums) {
    public int findRootReplica() {
        return sums.lineage().findRootReplica(replica);
    }
}
