package io.seatlog.command;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * What all replicas agree on for a range of timestamps: the members, the cluster version and the capacity.
 *
 * @param number {@link #FIRST_NUMBER} in a new cluster, and one more after each change
 * @param startMicros every timestamp of this epoch is above it, and every one of an earlier epoch is not
 * @param members by index, with ascending IDs
 * @param maxFailures f
 * @param maxFastPathFailures e
 * @param nextMemberId above every ID that a member has ever had
 * @param clusterVersion selects commands and formats, whatever the version of the binary
 * @param capacity limits of the state machine that differ from those of the first epoch, by name
 */
public record Epoch(
        long number,
        long startMicros,
        List<Member> members,
        int maxFailures,
        int maxFastPathFailures,
        int nextMemberId,
        int clusterVersion,
        Map<String, Long> capacity) {
    public static final long FIRST_NUMBER = 1;
    public static final int FIRST_CLUSTER_VERSION = 1;

    public Epoch {
        members = List.copyOf(members);
        capacity = Collections.unmodifiableMap(new TreeMap<>(capacity));
        int previousId = -1;
        for (Member member : members) {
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
                Map.of());
    }

    /** Returns the next epoch without any change. Its seal sets the start. */
    public Epoch createSuccessor() {
        return new Epoch(
                number + 1, 0, members, maxFailures, maxFastPathFailures, nextMemberId, clusterVersion, capacity);
    }

    public Epoch withStartMicros(long micros) {
        return new Epoch(
                number, micros, members, maxFailures, maxFastPathFailures, nextMemberId, clusterVersion, capacity);
    }

    /** @param newMembers new ones have IDs from {@link #nextMemberId} on */
    public Epoch withMembers(List<Member> newMembers, int newMaxFailures, int newMaxFastPathFailures) {
        int nextId = newMembers.stream().mapToInt(member -> member.id() + 1).reduce(nextMemberId, Math::max);
        return new Epoch(
                number,
                startMicros,
                newMembers,
                newMaxFailures,
                newMaxFastPathFailures,
                nextId,
                clusterVersion,
                capacity);
    }

    public Epoch withClusterVersion(int version) {
        return new Epoch(
                number, startMicros, members, maxFailures, maxFastPathFailures, nextMemberId, version, capacity);
    }

    public Epoch withCapacity(String key, long value) {
        var newCapacity = new TreeMap<>(capacity);
        newCapacity.put(key, value);
        return new Epoch(
                number,
                startMicros,
                members,
                maxFailures,
                maxFastPathFailures,
                nextMemberId,
                clusterVersion,
                newCapacity);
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

    public int getMemberId(int index) {
        return members.get(index).id();
    }

    public Optional<Member> findMember(String name) {
        return members.stream().filter(member -> member.name().equals(name)).findFirst();
    }

    public int getQuorumSize() {
        return members.size() - maxFailures;
    }
}
