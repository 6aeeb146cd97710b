package io.seatlog.reader;

import io.seatlog.api.members.Epoch;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.server.Release;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The voting members of one epoch. */
record Voters(long epochNumber, List<ReplicaConfig> replicas, int maxFailures, int clusterVersion) {
    /** Assumes the highest cluster version, so that no restriction is omitted from a forwarded command. */
    Voters(long epochNumber, List<ReplicaConfig> replicas, int maxFailures) {
        this(epochNumber, replicas, maxFailures, Release.getMaxClusterVersion());
    }

    /**
     * Returns those of {@code epoch}, unless {@code config} is from a later one. With the same number, it can list learners and omit
     * voters. An address in {@code config} takes precedence, as it does on a voter.
     */
    static Voters selectLatest(ClusterConfig config, Epoch epoch) {
        if (epoch.getNumber() < config.getEpochNumber()) {
            return new Voters(config.getEpochNumber(), config.replicas(), config.getMaxFailures());
        }
        Map<Integer, ReplicaConfig> configured = config.getReplicasById();
        return new Voters(
                epoch.getNumber(),
                epoch.getMembersList().stream()
                        .map(member -> configured.getOrDefault(
                                member.getId(),
                                new ReplicaConfig(
                                        member.getName(),
                                        member.getHost(),
                                        member.getPeerPort(),
                                        member.getGrpcPort(),
                                        member.getHttpPort())))
                        .toList(),
                epoch.getF(),
                epoch.getClusterVersion());
    }

    int getQuorumSize() {
        return replicas.size() - maxFailures;
    }

    long countMembers(Set<String> names) {
        return replicas.stream()
                .filter(replica -> names.contains(replica.name()))
                .count();
    }
}
