package io.seatlog.server.membership;

import io.seatlog.api.members.EpochStatus;
import io.seatlog.api.members.Member;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.server.http.JsonCodec;
import java.util.List;
import java.util.SortedMap;
import tools.jackson.core.JsonGenerator;

/** Converts between the members of the gRPC service and those of a configuration. */
final class MemberMessages {
    private MemberMessages() {}

    static List<Member> encodeMembers(SortedMap<Integer, ReplicaConfig> replicasById) {
        return replicasById.entrySet().stream()
                .map(entry -> encodeMember(entry.getKey(), entry.getValue()))
                .toList();
    }

    static Member encodeMember(int id, ReplicaConfig replica) {
        return Member.newBuilder()
                .setId(id)
                .setName(replica.name())
                .setHost(replica.host())
                .setPeerPort(replica.peerPort())
                .setGrpcPort(replica.grpcPort())
                .setHttpPort(replica.httpPort())
                .build();
    }

    /** Returns what a client needs to find the members. */
    static byte[] formatJson(EpochStatus status) {
        return JsonCodec.formatObject(json -> {
            json.writeStringProperty("clusterId", status.getClusterId());
            json.writeNumberProperty("epoch", status.getEpoch().getNumber());
            json.writeName("self");
            writeMember(json, status.getSelf());
            json.writeArrayPropertyStart("members");
            status.getEpoch().getMembersList().forEach(member -> writeMember(json, member));
            json.writeEndArray();
        });
    }

    private static void writeMember(JsonGenerator json, Member member) {
        json.writeStartObject();
        json.writeNumberProperty("id", member.getId());
        json.writeStringProperty("name", member.getName());
        json.writeStringProperty("host", member.getHost());
        json.writeNumberProperty("httpPort", member.getHttpPort());
        json.writeNumberProperty("grpcPort", member.getGrpcPort());
        json.writeEndObject();
    }

    /** @throws IllegalArgumentException if the name or address is invalid */
    static ReplicaConfig decodeReplica(Member member) {
        return new ReplicaConfig(
                member.getName(), member.getHost(), member.getPeerPort(), member.getGrpcPort(), member.getHttpPort());
    }
}
