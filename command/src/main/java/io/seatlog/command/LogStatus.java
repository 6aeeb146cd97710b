package io.seatlog.command;

import java.util.List;
import java.util.Map;

/**
 * A recent view of one replica.
 *
 * @param suspectedReplicas indexes of the replicas that this one suspects
 * @param metrics a value for each metric that the log measures
 */
public record LogStatus(State state, List<Integer> suspectedReplicas, Map<Metric, Long> metrics) {
    /** The replica accepts commands only in {@link #SERVING}. */
    public enum State {
        STARTING,
        REJOINING,
        CATCHING_UP,
        NO_QUORUM,
        OVERLOADED,
        SERVING,
        STOPPING
    }
}
