package io.seatlog.command;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What all replicas agree on for a range of timestamps: the members, the cluster version and the capacity.
 *
 * @param number {@link #FIRST_NUMBER} in a new cluster, and one more after each change
 * @param startMicros every timestamp of this epoch is above it, and every one of an earlier epoch is not
 * @param members the voters, by index, with ascending IDs
 * @param maxFailures f
 * @param maxFastPathFailures e
 * @param nextMemberId above every ID that a member has ever had
 * @param clusterVersion selects commands and formats, whatever the version of the binary
 * @param capacity limits of the state machine that differ from those of the first epoch, by name
 * @param promotion the change of members that is in progress
 */
public record Epoch(
        long number,
        long startMicros,
        List<Member> members,
        int maxFailures,
        int maxFastPathFailures,
        int nextMemberId,
        int clusterVersion,
        Map<String, Long> capacity,
        Promotion promotion) {
    public static final long FIRST_NUMBER = 1;
    public static final int FIRST_CLUSTER_VERSION = 1;
    public static final int SECOND_CLUSTER_VERSION = 2;

    public Epoch {
        members = List.copyOf(members);
        capacity = Collections.unmodifiableMap(new TreeMap<>(capacity));
        int previousId = -1;
        for (Member member : concatenate(members, promotion.learners())) {
            if (member.id() <= previousId || member.id() >= nextMemberId) {
                throw new IllegalArgumentException("member %s has the ID %d, expected %d to %d"
                        .formatted(member.name(), member.id(), previousId + 1, nextMemberId - 1));
            }
            previousId = member.id();
        }
    }

    /** Returns the first epoch of a cluster, whose members have their indexes as IDs. */
    public static Epoch createFirst(int memberCount, int maxFailures, int maxFastPathFailures) {
        List<Member> members =
                IntStream.range(0, memberCount).mapToObj(Member::new).toList();
        return new Epoch(
                FIRST_NUMBER,
                0,
                members,
                maxFailures,
                maxFastPathFailures,
                memberCount,
                FIRST_CLUSTER_VERSION,
                Map.of(),
                Promotion.NONE);
    }

    /** Returns the next epoch without any change. Its seal sets the start. */
    public Epoch createSuccessor() {
        return createCopy(number + 1, 0, clusterVersion, capacity);
    }

    public Epoch withStartMicros(long micros) {
        return createCopy(number, micros, clusterVersion, capacity);
    }

    /** @param newMembers members or learners of the current epoch */
    public Epoch withMembers(List<Member> newMembers, int newMaxFailures, int newMaxFastPathFailures) {
        return withReplicas(newMembers, newMaxFailures, newMaxFastPathFailures, promotion);
    }

    /** @param newPromotion its new learners have IDs from {@link #nextMemberId} on */
    public Epoch withPromotion(Promotion newPromotion) {
        return withReplicas(members, maxFailures, maxFastPathFailures, newPromotion);
    }

    /** Returns this epoch with the members that it has after its {@link #promotion}. */
    public Epoch promoteLearners() {
        if (getLearners().isEmpty()) {
            return this;
        }
        List<Member> voters = listReplicas().stream()
                .filter(replica -> !promotion.replacedIds().contains(replica.id()))
                .toList();
        return withReplicas(voters, promotion.maxFailures(), promotion.maxFastPathFailures(), Promotion.NONE);
    }

    public Epoch withClusterVersion(int version) {
        return createCopy(number, startMicros, version, capacity);
    }

    public Epoch withCapacity(String key, long value) {
        var newCapacity = new TreeMap<>(capacity);
        newCapacity.put(key, value);
        return createCopy(number, startMicros, clusterVersion, newCapacity);
    }

    /** Returns -1 if no member has {@code memberId}. */
    public int findIndex(int memberId) {
        for (int index = 0; index < members.size(); index++) {
            if (members.get(index).id() == memberId) {
                return index;
            }
        }
        return -1;
    }

    public boolean hasMember(int memberId) {
        return findIndex(memberId) >= 0;
    }

    public List<Member> getLearners() {
        return promotion.learners();
    }

    /** Returns the members and then the learners, by index. */
    public List<Member> listReplicas() {
        return concatenate(members, getLearners());
    }

    /** Returns the index in {@link #listReplicas}, or -1. */
    public int findReplicaIndex(int memberId) {
        int index = findIndex(memberId);
        for (int offset = 0; index < 0 && offset < getLearners().size(); offset++) {
            index = getLearners().get(offset).id() == memberId ? members.size() + offset : -1;
        }
        return index;
    }

    /** Whether a member or a learner has {@code memberId}. */
    public boolean hasReplica(int memberId) {
        return findReplicaIndex(memberId) >= 0;
    }

    public Member getReplica(int index) {
        return index < members.size() ? members.get(index) : getLearners().get(index - members.size());
    }

    public int getMemberId(int index) {
        return getReplica(index).id();
    }

    /** Whether a state machine has the same tables and formats in both epochs. */
    public boolean hasSameStateLayout(Epoch other) {
        return clusterVersion == other.clusterVersion && capacity.equals(other.capacity);
    }

    public int getQuorumSize() {
        return members.size() - maxFailures;
    }

    private Epoch createCopy(long newNumber, long newStartMicros, int newVersion, Map<String, Long> newCapacity) {
        return new Epoch(
                newNumber,
                newStartMicros,
                members,
                maxFailures,
                maxFastPathFailures,
                nextMemberId,
                newVersion,
                newCapacity,
                promotion);
    }

    private Epoch withReplicas(List<Member> voters, int f, int e, Promotion newPromotion) {
        int nextId = concatenate(voters, newPromotion.learners()).stream()
                .mapToInt(replica -> replica.id() + 1)
                .reduce(nextMemberId, Math::max);
        return new Epoch(number, startMicros, voters, f, e, nextId, clusterVersion, capacity, newPromotion);
    }

    private static List<Member> concatenate(List<Member> first, List<Member> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
