package io.seatlog.server.membership;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.seatlog.api.members.EpochStatus;
import io.seatlog.api.members.GetEpochRequest;
import io.seatlog.api.members.MembersGrpc;
import io.seatlog.command.ChangeResult;
import io.seatlog.command.Epoch;
import io.seatlog.command.EpochSupport;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Member;
import io.seatlog.command.Metric;
import io.seatlog.command.Promotion;
import io.seatlog.config.ClusterConfig;
import io.seatlog.replica.Replica;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Scope;
import io.seatlog.server.grpc.GrpcService;
import io.seatlog.server.http.CachePolicy;
import io.seatlog.server.http.Response;
import io.seatlog.server.http.Route;
import io.seatlog.server.metrics.BuildInfo;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The gRPC service {@code Members}. */
public final class MembersService extends MembersGrpc.MembersImplBase {
    private final Replica replica;
    private final MemberDirectory directory;
    private final EpochSupport support;
    private final EpochStatus constantStatus;

    public MembersService(
            ClusterConfig config, String name, Replica replica, MemberDirectory directory, EpochSupport support) {
        this.replica = replica;
        this.directory = directory;
        this.support = support;
        constantStatus = EpochStatus.newBuilder()
                .setVersion(BuildInfo.getVersion())
                .setMaxClusterVersion(support.getMaxClusterVersion())
                .setSelf(MemberMessages.encodeMember(config.getMemberId(name), config.getReplica(name)))
                .setClusterId(config.clusterId().toString())
                .build();
    }

    /** Every client may ask for the members, so that it can connect to them. */
    public GrpcService createService() {
        return GrpcService.create(
                this, Map.of("GetEpoch", Access.ANY_TOKEN, "ChangeEpoch", Access.allowScopes(Scope.ADMIN)));
    }

    public Route createRoute() {
        return Route.createGet(
                "/v1/members",
                List.of(),
                CachePolicy.NO_STORE,
                Access.ANY_TOKEN,
                _ -> CompletableFuture.completedFuture(
                        Response.createJson(HttpResponseStatus.OK, MemberMessages.formatJson(createStatus()))));
    }

    @Override
    public void getEpoch(GetEpochRequest request, StreamObserver<EpochStatus> observer) {
        observer.onNext(createStatus());
        observer.onCompleted();
    }

    private EpochStatus createStatus() {
        // In this order, a status that rules out a later epoch also holds for the reported one.
        LogStatus logStatus = replica.getStatus();
        Epoch epoch = replica.getLatestEpoch();
        // The executor passes the start only after the epoch's first log record is synced.
        boolean hasState = logStatus.metrics().getOrDefault(Metric.EPOCH, 0L) == epoch.number()
                && logStatus.metrics().getOrDefault(Metric.EXECUTED_WATERMARK_MICROS, 0L) > epoch.startMicros();
        EpochStatus.Builder status = constantStatus.toBuilder()
                .setState(logStatus.state().name())
                .setHasState(hasState)
                .setMayBeOutdated(!logStatus.hasLatestEpoch())
                .setHistoryMicros(support.getHistoryMicros());
        if (status.getSelf().getId() < epoch.nextMemberId()) {
            status.setEpoch(encodeEpoch(epoch));
        }
        return status.build();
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
