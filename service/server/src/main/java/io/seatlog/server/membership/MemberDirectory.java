package io.seatlog.server.membership;

import io.seatlog.command.Epoch;
import io.seatlog.command.Member;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The names and addresses of the current members. Later epochs store them; for the first, the configuration has them. */
public final class MemberDirectory {
    private static final String GRPC_PORT_KEY = "grpc_port";
    private static final String HTTP_PORT_KEY = "http_port";

    private final ClusterConfig config;
    private final Supplier<Epoch> getEpoch;

    public MemberDirectory(ClusterConfig config, Supplier<Epoch> getEpoch) {
        this.config = config;
        this.getEpoch = getEpoch;
    }

    static Member createMember(int id, ReplicaConfig replica) {
        return new Member(
                id,
                replica.name(),
                replica.host(),
                replica.peerPort(),
                Map.of(
                        GRPC_PORT_KEY, Integer.toString(replica.grpcPort()),
                        HTTP_PORT_KEY, Integer.toString(replica.httpPort())));
    }

    /** Returns {@code members} by ID. They must not be those of the first epoch. */
    static SortedMap<Integer, ReplicaConfig> readReplicas(List<Member> members) {
        var replicas = new TreeMap<Integer, ReplicaConfig>();
        for (Member member : members) {
            replicas.put(
                    member.id(),
                    new ReplicaConfig(
                            member.name(),
                            member.host(),
                            member.peerPort(),
                            Integer.parseInt(member.attributes().getOrDefault(GRPC_PORT_KEY, "0")),
                            Integer.parseInt(member.attributes().getOrDefault(HTTP_PORT_KEY, "0"))));
        }
        return replicas;
    }

    /** Returns the members by ID. A configured address takes precedence over the stored one, as for peers. */
    public SortedMap<Integer, ReplicaConfig> getReplicas(Epoch epoch) {
        SortedMap<Integer, ReplicaConfig> replicas =
                epoch.number() == Epoch.FIRST_NUMBER ? new TreeMap<>() : readReplicas(epoch.members());
        replicas.putAll(config.getReplicasById());
        replicas.keySet().removeIf(id -> !epoch.hasMember(id));
        return replicas;
    }

    /** Like {@link #getReplicas}, for the learners. */
    SortedMap<Integer, ReplicaConfig> getLearners(Epoch epoch) {
        SortedMap<Integer, ReplicaConfig> learners = readReplicas(epoch.getLearners());
        learners.replaceAll((id, stored) -> config.getReplicasById().getOrDefault(id, stored));
        return learners;
    }

    /** Returns a view of the names by member ID that follows the epoch. Removed members have placeholders. */
    public List<String> getNamesById() {
        return new AbstractList<>() {
            @Override
            public String get(int id) {
                Epoch epoch = getEpoch.get();
                ReplicaConfig replica = (epoch.hasMember(id) ? getReplicas(epoch) : getLearners(epoch)).get(id);
                return replica == null ? "member-" + id : replica.name();
            }

            @Override
            public int size() {
                return getEpoch.get().nextMemberId();
            }
        };
    }
}
