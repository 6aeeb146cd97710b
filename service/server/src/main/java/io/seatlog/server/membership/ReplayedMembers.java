package io.seatlog.server.membership;

import io.seatlog.command.Epoch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import java.util.SortedMap;

/** The voters as far as a replica knows them while it executes its log before the start. Thread-safe. */
public final class ReplayedMembers implements ExecutionListener {
    /** @param replicas by member ID */
    public record Voters(SortedMap<Integer, ReplicaConfig> replicas, int maxFailures) {}

    private final ClusterConfig config;
    private volatile Voters voters;

    public ReplayedMembers(ClusterConfig config) {
        this.config = config;
        voters = new Voters(config.getReplicasById(), config.getMaxFailures());
    }

    /** The configuration of an epoch with learners lists the members after their promotion, so the epoch takes precedence. */
    @Override
    public void onEpochStarted(Epoch epoch) {
        if (epoch.number() >= config.getEpochNumber()) {
            voters = new Voters(new MemberDirectory(config, () -> epoch).getReplicas(epoch), epoch.maxFailures());
        }
    }

    public Voters getVoters() {
        return voters;
    }
}
