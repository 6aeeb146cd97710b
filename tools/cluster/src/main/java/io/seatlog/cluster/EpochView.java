package io.seatlog.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import io.grpc.Status;
import io.seatlog.api.members.Epoch;
import io.seatlog.api.members.EpochStatus;
import io.seatlog.api.members.Member;
import io.seatlog.api.members.Promotion;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The latest epoch that a replica has reported, and what each of its members and learners says.
 *
 * @param config the caller's configuration, with the members that {@code epoch} has after the promotion of its learners
 * @param answers by member ID
 */
public record EpochView(Epoch epoch, ClusterConfig config, Map<Integer, Answer> answers) {
    static final Set<String> SERVING_STATES = Set.of("SERVING", "OVERLOADED");

    /** @param failure OK if {@code status} is the member's answer */
    public record Answer(EpochStatus status, Status failure) {}

    private record Thresholds(int maxFailures, int maxFastPathFailures) {}

    /** Returns {@code config} with the members that {@code epoch} has or will promote. The addresses that it already has stay. */
    static ClusterConfig applyEpoch(ClusterConfig config, Epoch epoch) {
        if (epoch.getNumber() <= config.getEpochNumber()) {
            return config;
        }
        SortedMap<Integer, ReplicaConfig> replicas = readReplicas(config, epoch);
        Promotion promotion = epoch.getPromotion();
        replicas.keySet().removeAll(promotion.getReplacedIdsList());
        return epoch.hasPromotion()
                ? config.withEpoch(epoch.getNumber(), replicas, promotion.getF(), promotion.getE())
                : config.withEpoch(epoch.getNumber(), replicas, epoch.getF(), epoch.getE());
    }

    /** Returns the members and the learners by ID. */
    public SortedMap<Integer, ReplicaConfig> getReplicas() {
        return readReplicas(config, epoch);
    }

    public Answer getAnswer(int memberId) {
        return answers.getOrDefault(memberId, new Answer(EpochStatus.getDefaultInstance(), Status.UNKNOWN));
    }

    public List<String> listLearnerNames() {
        return epoch.getPromotion().getLearnersList().stream()
                .map(Member::getName)
                .toList();
    }

    /** Returns the members that the learners will replace. */
    public List<String> listLeavingNames() {
        return Maps.filterKeys(getReplicas(), epoch.getPromotion().getReplacedIdsList()::contains).values().stream()
                .map(ReplicaConfig::name)
                .toList();
    }

    /** Whether a replica has executed beyond the start of {@link #epoch}, which takes a quorum of its members. */
    public boolean hasStarted() {
        return answers.values().stream().anyMatch(answer -> hasStarted(answer.status, epoch));
    }

    /** Returns the IDs of the members that serve commands in {@link #epoch}. */
    List<Integer> listServingIds() {
        return getReplicas().keySet().stream()
                .filter(id -> getAnswer(id).status.getEpoch().getNumber() == epoch.getNumber()
                        && SERVING_STATES.contains(getAnswer(id).status.getState()))
                .toList();
    }

    /** Returns the highest cluster version that all replicas support, or nothing if one does not answer. */
    public Optional<Integer> findCommonVersion() {
        List<Answer> all = getReplicas().keySet().stream().map(this::getAnswer).toList();
        return all.stream().allMatch(answer -> answer.failure.isOk())
                ? all.stream()
                        .map(answer -> answer.status.getMaxClusterVersion())
                        .min(Integer::compare)
                : Optional.empty();
    }

    /**
     * Returns the next epoch, in which {@code added} are learners.
     *
     * @param added by their IDs, from the epoch's next member ID on
     */
    public Epoch planAddition(SortedMap<Integer, ReplicaConfig> added, List<String> replacedNames) {
        checkArgument(
                !epoch.hasPromotion(),
                "%s must first copy the state; wait for 'seatlog status', or cancel that with 'seatlog member remove'",
                String.join(" and ", listLearnerNames()));
        Epoch.Builder successor = createSuccessor().setNextMemberId(added.lastKey() + 1);
        added.forEach((id, replica) -> successor.getPromotionBuilder().addLearners(encodeMember(id, replica)));
        replacedNames.stream()
                .distinct()
                .forEach(name -> successor.getPromotionBuilder().addReplacedIds(config.getMemberId(name)));
        return setPromotedThresholds(successor);
    }

    /** Returns the next epoch. Removing the learners cancels their promotion, so the members that they would replace stay. */
    public Epoch planRemoval(List<String> names) {
        List<String> knownNames =
                getReplicas().values().stream().map(ReplicaConfig::name).toList();
        names.forEach(name ->
                checkArgument(knownNames.contains(name), "replica name is '%s', expected one of %s", name, knownNames));
        Epoch.Builder successor = createSuccessor();
        List<Member> members = new ArrayList<>(successor.getMembersList());
        members.removeIf(member -> names.contains(member.getName()));
        checkArgument(!members.isEmpty(), "removing %s would leave no member", names);
        Thresholds thresholds = chooseThresholds(members.size(), epoch);
        successor
                .clearMembers()
                .addAllMembers(members)
                .setF(thresholds.maxFailures())
                .setE(thresholds.maxFastPathFailures());
        if (names.containsAll(listLearnerNames())) {
            return successor.clearPromotion().build();
        }
        checkArgument(
                names.stream().noneMatch(listLearnerNames()::contains),
                "%s were added together, so they can only be removed together until they vote",
                String.join(" and ", listLearnerNames()));
        List<Integer> replacedIds = members.stream()
                .map(Member::getId)
                .filter(epoch.getPromotion().getReplacedIdsList()::contains)
                .toList();
        successor.getPromotionBuilder().clearReplacedIds().addAllReplacedIds(replacedIds);
        return setPromotedThresholds(successor);
    }

    public Epoch planVersion(int clusterVersion) {
        return createSuccessor().setClusterVersion(clusterVersion).build();
    }

    public Epoch planCapacity(Map<String, Long> capacity) {
        return createSuccessor().putAllCapacity(capacity).build();
    }

    /** Returns the configuration for {@code successor}. */
    public ClusterConfig planConfig(Epoch successor) {
        return applyEpoch(config, successor);
    }

    private Epoch.Builder createSuccessor() {
        Epoch.Builder successor = epoch.toBuilder().setNumber(epoch.getNumber() + 1);
        SortedMap<Integer, ReplicaConfig> replicas = getReplicas();
        for (int index = 0; index < epoch.getMembersCount(); index++) {
            int id = epoch.getMembers(index).getId();
            successor.setMembers(index, encodeMember(id, Objects.requireNonNull(replicas.get(id))));
        }
        return successor;
    }

    private Epoch setPromotedThresholds(Epoch.Builder successor) {
        Promotion.Builder promotion = successor.getPromotionBuilder();
        Thresholds thresholds = chooseThresholds(
                successor.getMembersCount() + promotion.getLearnersCount() - promotion.getReplacedIdsCount(), epoch);
        promotion.setF(thresholds.maxFailures()).setE(thresholds.maxFastPathFailures());
        return successor.build();
    }

    /** Another size gets the most tolerant thresholds. */
    private static Thresholds chooseThresholds(int memberCount, Epoch current) {
        return memberCount == current.getMembersCount()
                ? new Thresholds(current.getF(), current.getE())
                : new Thresholds(
                        ClusterConfig.computeDefaultMaxFailures(memberCount),
                        ClusterConfig.computeDefaultMaxFastPathFailures(memberCount));
    }

    private static SortedMap<Integer, ReplicaConfig> readReplicas(ClusterConfig config, Epoch epoch) {
        SortedMap<Integer, ReplicaConfig> configured = config.getReplicasById();
        var replicas = new TreeMap<Integer, ReplicaConfig>();
        Stream.concat(epoch.getMembersList().stream(), epoch.getPromotion().getLearnersList().stream())
                .forEach(member -> {
                    var stored = new ReplicaConfig(
                            member.getName(),
                            member.getHost(),
                            member.getPeerPort(),
                            member.getGrpcPort(),
                            member.getHttpPort());
                    replicas.put(member.getId(), configured.getOrDefault(member.getId(), stored));
                });
        return replicas;
    }

    private static Member encodeMember(int id, ReplicaConfig replica) {
        return Member.newBuilder()
                .setId(id)
                .setName(replica.name())
                .setHost(replica.host())
                .setPeerPort(replica.peerPort())
                .setGrpcPort(replica.grpcPort())
                .setHttpPort(replica.httpPort())
                .build();
    }

    /** Release 0.5.0 does not report whether it has the state, but serves only with it. */
    static boolean hasStarted(EpochStatus status, Epoch epoch) {
        return status.getEpoch().getNumber() >= epoch.getNumber()
                && (status.hasHasState() ? status.getHasState() : SERVING_STATES.contains(status.getState()));
    }
}
