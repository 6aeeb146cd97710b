package io.seatlog.server.membership;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.members.EpochStatus;
import io.seatlog.api.members.GetEpochRequest;
import io.seatlog.api.members.MembersGrpc;
import io.seatlog.command.ChangeResult;
import io.seatlog.command.Epoch;
import io.seatlog.command.EpochSupport;
import io.seatlog.command.Member;
import io.seatlog.command.Promotion;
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
    private final EpochSupport support;

    private MembersService(Replica replica, MemberDirectory directory, int memberId, EpochSupport support) {
        this.replica = replica;
        this.directory = directory;
        this.memberId = memberId;
        this.support = support;
    }

    /** Every client may ask for the members, so that it can connect to them. */
    public static GrpcService createService(
            Replica replica, MemberDirectory directory, int memberId, EpochSupport support) {
        return GrpcService.create(
                new MembersService(replica, directory, memberId, support),
                Map.of("GetEpoch", Access.ANY_TOKEN, "ChangeEpoch", Access.allowScopes(Scope.ADMIN)));
    }

    @Override
    public void getEpoch(GetEpochRequest request, StreamObserver<EpochStatus> observer) {
        Epoch epoch = replica.getEpoch();
        var status = EpochStatus.newBuilder()
                .setState(replica.getStatus().state().name())
                .setVersion(BuildInfo.getVersion())
                .setMaxClusterVersion(support.getMaxClusterVersion())
                .setMemberId(memberId)
                .setHistoryMicros(support.getHistoryMicros());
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
            successor = decodeEpoch(request);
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
                .setStartMicros(epoch.startMicros())
                .addAllMembers(MemberMessages.encodeMembers(directory.getReplicas(epoch)))
                .setF(epoch.maxFailures())
                .setE(epoch.maxFastPathFailures())
                .setNextMemberId(epoch.nextMemberId())
                .setClusterVersion(epoch.clusterVersion())
                .putAllCapacity(epoch.capacity());
        if (!epoch.getLearners().isEmpty()) {
            message.getPromotionBuilder()
                    .addAllLearners(MemberMessages.encodeMembers(directory.getLearners(epoch)))
                    .addAllReplacedIds(epoch.promotion().replacedIds())
                    .setF(epoch.promotion().maxFailures())
                    .setE(epoch.promotion().maxFastPathFailures());
        }
        return message.build();
    }

    private static Epoch decodeEpoch(io.seatlog.api.members.Epoch message) {
        var promotion = message.getPromotion();
        return new Epoch(
                message.getNumber(),
                0,
                decodeMembers(message.getMembersList()),
                message.getF(),
                message.getE(),
                message.getNextMemberId(),
                message.getClusterVersion(),
                message.getCapacityMap(),
                new Promotion(
                        decodeMembers(promotion.getLearnersList()),
                        promotion.getReplacedIdsList(),
                        promotion.getF(),
                        promotion.getE()));
    }

    private static List<Member> decodeMembers(List<io.seatlog.api.members.Member> messages) {
        return messages.stream()
                .map(member -> MemberDirectory.createMember(member.getId(), MemberMessages.decodeReplica(member)))
                .toList();
    }
}
