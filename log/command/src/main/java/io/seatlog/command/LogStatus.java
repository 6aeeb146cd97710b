package io.seatlog.command;

import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A recent view of one replica.
 *
 * @param suspectedReplicas the member IDs of the replicas that this one suspects
 * @param metrics a value for each metric that the log measures
 * @param notices sentences for the operator about what this replica waits for, or what needs attention
 */
public record LogStatus(State state, List<Integer> suspectedReplicas, Map<Metric, Long> metrics, List<String> notices) {
    private static final Pattern REPLICA_REFERENCE = Pattern.compile("replica #(\\d+)");

    public LogStatus(State state, List<Integer> suspectedReplicas, Map<Metric, Long> metrics) {
        this(state, suspectedReplicas, metrics, List.of());
    }

    /** Unlike the state {@link State#DIVERGED}, this also holds while the replica is stopping. */
    public boolean hasDiverged() {
        return metrics.getOrDefault(Metric.DIVERGED, 0L) != 0;
    }

    /** Whether the replica has diverged or is {@link State#DISPUTED}, also while it is starting or stopping. */
    public boolean hasDisputedResults() {
        return hasDiverged() || metrics.getOrDefault(Metric.DIFFERING_PEERS, 0L) != 0;
    }

    /** Returns the way in which a notice refers to one replica, by its index or its member ID. */
    public static String describeReplica(int replica) {
        return "replica #" + replica;
    }

    /** Like {@link #describeReplica} for a set of indexes. Member IDs are unbounded, so they fit no mask. */
    public static String describeReplicas(int replicaMask) {
        return IntStream.range(0, Integer.SIZE)
                .filter(index -> (replicaMask >> index & 1) != 0)
                .mapToObj(LogStatus::describeReplica)
                .collect(Collectors.joining(", "));
    }

    /** Translates the suspects, and the references from {@link #describeReplicas}, from indexes of {@code epoch} to member IDs. */
    public LogStatus replaceIndexesWithIds(Epoch epoch) {
        if (epoch.nextMemberId() == epoch.members().size()) {
            return this;
        }
        return new LogStatus(
                state,
                suspectedReplicas.stream().map(epoch::getMemberId).toList(),
                metrics,
                formatNotices(epoch.listReplicas().stream()
                        .map(member -> describeReplica(member.id()))
                        .toList()));
    }

    /** Returns the notices with names in place of the references from {@link #describeReplicas}. */
    public List<String> formatNotices(List<String> replicaNames) {
        return notices.stream()
                .map(notice -> REPLICA_REFERENCE
                        .matcher(notice)
                        .replaceAll(
                                match -> Matcher.quoteReplacement(replicaNames.get(Integer.parseInt(match.group(1))))))
                .toList();
    }

    /** The replica accepts commands only in {@link #SERVING}. */
    public enum State {
        STARTING,
        REJOINING,
        CATCHING_UP,
        NO_QUORUM,
        OVERLOADED,
        SERVING,
        STOPPING,
        /** Its results differ from those of a quorum. It serves nothing, also after a restart. */
        DIVERGED,
        /** Its results differ from a peer's, and no quorum confirms them. It votes, but serves nothing. */
        DISPUTED;

        /** Whether the replica coordinates commands, even if it has no capacity for more. */
        public boolean isServing() {
            return this == SERVING || this == OVERLOADED;
        }
    }

    /** Whether no later epoch can have started. A seal precedes the end of its epoch by a second. */
    public boolean hasLatestEpoch() {
        return state.isServing()
                && metrics.getOrDefault(Metric.EXECUTION_LAG_MICROS, 0L) < 1_000_000
                && metrics.getOrDefault(Metric.EPOCH_ENDING, 0L) == 0;
    }
}
