package io.seatlog.server.membership;

import io.seatlog.api.members.Member;
import io.seatlog.config.ReplicaConfig;
import java.util.List;
import java.util.SortedMap;

/** Converts between the members of the gRPC service and those of a configuration. */
final class MemberMessages {
    private MemberMessages() {}

    static List<Member> encodeMembers(SortedMap<Integer, ReplicaConfig> replicasById) {
        return replicasById.entrySet().stream()
                .map(entry -> Member.newBuilder()
                        .setId(entry.getKey())
                        .setName(entry.getValue().name())
                        .setHost(entry.getValue().host())
                        .setPeerPort(entry.getValue().peerPort())
                        .setGrpcPort(entry.getValue().grpcPort())
                        .setHttpPort(entry.getValue().httpPort())
                        .build())
                .toList();
    }

    /** @throws IllegalArgumentException if the name or address is invalid */
    static ReplicaConfig decodeReplica(Member member) {
        return new ReplicaConfig(
                member.getName(), member.getHost(), member.getPeerPort(), member.getGrpcPort(), member.getHttpPort());
    }
}
