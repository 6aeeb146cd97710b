package io.seatlog.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.grpc.Status;
import io.seatlog.api.members.Epoch;
import io.seatlog.api.members.EpochStatus;
import io.seatlog.api.members.Member;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The latest epoch that a replica has reported, and what each of its members says.
 *
 * @param config the caller's configuration, with the members of {@code epoch}
 * @param answers by member name
 */
public record EpochView(Epoch epoch, ClusterConfig config, Map<String, Answer> answers) {
    private static final Set<String> SERVING_STATES = Set.of("SERVING", "OVERLOADED");

    /** @param failure OK if {@code status} is the member's answer */
    public record Answer(EpochStatus status, Status failure) {}

    /** Returns {@code config} with the members of {@code epoch}. The addresses that it already has stay. */
    static ClusterConfig applyEpoch(ClusterConfig config, Epoch epoch) {
        if (epoch.getNumber() <= config.getEpochNumber()) {
            return config;
        }
        SortedMap<Integer, ReplicaConfig> configured = config.getReplicasById();
        var replicas = new TreeMap<Integer, ReplicaConfig>();
        for (Member member : epoch.getMembersList()) {
            var stored = new ReplicaConfig(
                    member.getName(),
                    member.getHost(),
                    member.getPeerPort(),
                    member.getGrpcPort(),
                    member.getHttpPort());
            replicas.put(member.getId(), configured.getOrDefault(member.getId(), stored));
        }
        return config.withEpoch(epoch.getNumber(), replicas, epoch.getF(), epoch.getE());
    }

    public Answer getAnswer(String name) {
        return answers.getOrDefault(name, new Answer(EpochStatus.getDefaultInstance(), Status.UNKNOWN));
    }

    /** Returns the members that serve commands in {@link #epoch}. */
    public List<String> listServingNames() {
        return config.getReplicaNames().stream()
                .filter(name -> getAnswer(name).status.getEpoch().getNumber() == epoch.getNumber()
                        && SERVING_STATES.contains(getAnswer(name).status.getState()))
                .toList();
    }

    /** Returns the highest cluster version that all members support, or nothing if one does not answer. */
    public Optional<Integer> findCommonVersion() {
        List<Answer> all =
                config.getReplicaNames().stream().map(this::getAnswer).toList();
        return all.stream().allMatch(answer -> answer.failure.isOk())
                ? all.stream()
                        .map(answer -> answer.status.getMaxClusterVersion())
                        .min(Integer::compare)
                : Optional.empty();
    }

    /**
     * Returns the next epoch, which gets the most tolerant thresholds if its size is another.
     *
     * @param added by their IDs, from the epoch's next member ID on
     */
    public Epoch planMembers(SortedMap<Integer, ReplicaConfig> added, List<String> removedNames) {
        SortedMap<Integer, ReplicaConfig> replicas = config.getReplicasById();
        removedNames.forEach(name -> replicas.remove(config.getMemberId(name)));
        replicas.putAll(added);
        int nextId = added.isEmpty() ? epoch.getNextMemberId() : added.lastKey() + 1;
        checkArgument(!replicas.isEmpty(), "removing %s would leave no member", removedNames);
        Epoch.Builder successor = createSuccessor(replicas).setNextMemberId(nextId);
        if (replicas.size() != config.replicas().size()) {
            ClusterConfig defaults = ClusterConfig.create(List.copyOf(replicas.values()));
            successor.setF(defaults.getMaxFailures()).setE(defaults.getMaxFastPathFailures());
        }
        return successor.build();
    }

    public Epoch planVersion(int clusterVersion) {
        return createSuccessor(config.getReplicasById())
                .setClusterVersion(clusterVersion)
                .build();
    }

    /** Returns the configuration for {@code successor}. */
    public ClusterConfig planConfig(Epoch successor) {
        return applyEpoch(config, successor);
    }

    private Epoch.Builder createSuccessor(SortedMap<Integer, ReplicaConfig> replicas) {
        Epoch.Builder successor =
                epoch.toBuilder().setNumber(epoch.getNumber() + 1).clearMembers();
        replicas.forEach((id, replica) -> successor
                .addMembersBuilder()
                .setId(id)
                .setName(replica.name())
                .setHost(replica.host())
                .setPeerPort(replica.peerPort())
                .setGrpcPort(replica.grpcPort())
                .setHttpPort(replica.httpPort()));
        return successor;
    }
}
