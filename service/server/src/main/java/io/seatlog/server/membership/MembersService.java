package io.seatlog.server.membership;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.members.EpochStatus;
import io.seatlog.api.members.GetEpochRequest;
import io.seatlog.api.members.MembersGrpc;
import io.seatlog.command.ChangeResult;
import io.seatlog.command.Epoch;
import io.seatlog.command.Member;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.replica.Replica;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Scope;
import io.seatlog.server.grpc.GrpcService;
import io.seatlog.server.metrics.BuildInfo;
import java.util.List;
import java.util.Map;

/** The gRPC service {@code Members}. */
public final class MembersService extends MembersGrpc.MembersImplBase {
    private final Replica replica;
    private final MemberDirectory directory;
    private final int memberId;
    private final int maxClusterVersion;

    private MembersService(Replica replica, MemberDirectory directory, int memberId, int maxClusterVersion) {
        this.replica = replica;
        this.directory = directory;
        this.memberId = memberId;
        this.maxClusterVersion = maxClusterVersion;
    }

    /** Every client may ask for the members, so that it can connect to them. */
    public static GrpcService createService(
            Replica replica, MemberDirectory directory, int memberId, int maxClusterVersion) {
        return GrpcService.create(
                new MembersService(replica, directory, memberId, maxClusterVersion),
                Map.of("GetEpoch", Access.ANY_TOKEN, "ChangeEpoch", Access.allowScopes(Scope.ADMIN)));
    }

    @Override
    public void getEpoch(GetEpochRequest request, StreamObserver<EpochStatus> observer) {
        Epoch epoch = replica.getEpoch();
        var status = EpochStatus.newBuilder()
                .setState(replica.getStatus().state().name())
                .setVersion(BuildInfo.getVersion())
                .setMaxClusterVersion(maxClusterVersion);
        if (memberId < epoch.nextMemberId()) {
            status.setEpoch(encodeEpoch(epoch));
        }
        observer.onNext(status.build());
        observer.onCompleted();
    }

    @Override
    public void changeEpoch(
            io.seatlog.api.members.Epoch request, StreamObserver<io.seatlog.api.members.Epoch> observer) {
        Epoch successor;
        try {
            successor = decodeEpoch(request, replica.getEpoch().capacity());
        } catch (IllegalArgumentException exception) {
            observer.onError(Status.INVALID_ARGUMENT
                    .withDescription(exception.getMessage())
                    .asException());
            return;
        }
        var _ = replica.changeEpoch(successor).thenAccept(result -> {
            switch (result) {
                case ChangeResult.Committed _ -> {
                    observer.onNext(request);
                    observer.onCompleted();
                }
                case ChangeResult.Refused(String reason) ->
                    observer.onError(
                            Status.FAILED_PRECONDITION.withDescription(reason).asException());
                case ChangeResult.Unknown _ ->
                    observer.onError(Status.DEADLINE_EXCEEDED
                            .withDescription("the change was proposed, and may still happen")
                            .asException());
            }
        });
    }

    private io.seatlog.api.members.Epoch encodeEpoch(Epoch epoch) {
        var message = io.seatlog.api.members.Epoch.newBuilder()
                .setNumber(epoch.number())
                .setF(epoch.maxFailures())
                .setE(epoch.maxFastPathFailures())
                .setNextMemberId(epoch.nextMemberId())
                .setClusterVersion(epoch.clusterVersion());
        directory
                .getReplicas(epoch)
                .forEach((id, member) -> message.addMembersBuilder()
                        .setId(id)
                        .setName(member.name())
                        .setHost(member.host())
                        .setPeerPort(member.peerPort())
                        .setGrpcPort(member.grpcPort())
                        .setHttpPort(member.httpPort()));
        return message.build();
    }

    private static Epoch decodeEpoch(io.seatlog.api.members.Epoch message, Map<String, Long> capacity) {
        List<Member> members = message.getMembersList().stream()
                .map(member -> MemberDirectory.createMember(
                        member.getId(),
                        new ReplicaConfig(
                                member.getName(),
                                member.getHost(),
                                member.getPeerPort(),
                                member.getGrpcPort(),
                                member.getHttpPort())))
                .toList();
        return new Epoch(
                message.getNumber(),
                0,
                members,
                message.getF(),
                message.getE(),
                message.getNextMemberId(),
                message.getClusterVersion(),
                capacity);
    }
}
