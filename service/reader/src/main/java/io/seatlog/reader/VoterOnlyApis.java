package io.seatlog.reader;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.seatlog.api.ChangeFeedGrpc;
import io.seatlog.api.SeatHistoryGrpc;
import io.seatlog.api.backup.BackupsGrpc;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.server.access.Access;
import io.seatlog.server.feed.FeedServices;
import io.seatlog.server.grpc.GrpcService;
import io.seatlog.server.http.CachePolicy;
import io.seatlog.server.http.Response;
import io.seatlog.server.http.Route;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** Answers the requests that only a voter serves with an error that lists the voters. */
record VoterOnlyApis(Supplier<Voters> voters, boolean servesFeed) {
    List<Route> listRoutes() {
        return servesFeed
                ? List.of(createRoute("/", List.of()))
                : List.of(
                        createRoute("/", List.of()),
                        createRoute("/v1/changes", FeedServices.CHANGES_PARAMETERS),
                        createRoute("/v1/ownership", FeedServices.OWNERSHIP_PARAMETERS));
    }

    private Route createRoute(String path, List<String> parameters) {
        return Route.createGet(
                path,
                parameters,
                CachePolicy.NO_STORE,
                Access.ANY_TOKEN,
                _ -> CompletableFuture.completedFuture(Response.createError(
                        HttpResponseStatus.NOT_IMPLEMENTED, formatError(path, ReplicaConfig::httpPort))));
    }

    List<GrpcService> listServices() {
        return (servesFeed
                        ? Stream.of(BackupsGrpc.getServiceDescriptor())
                        : Stream.of(
                                ChangeFeedGrpc.getServiceDescriptor(),
                                SeatHistoryGrpc.getServiceDescriptor(),
                                BackupsGrpc.getServiceDescriptor()))
                .map(this::createService)
                .toList();
    }

    private GrpcService createService(ServiceDescriptor descriptor) {
        ServerServiceDefinition.Builder definition = ServerServiceDefinition.builder(descriptor);
        descriptor.getMethods().forEach(method -> addMethod(definition, method));
        return GrpcService.create(definition::build, Access.ANY_TOKEN);
    }

    private <Q, R> void addMethod(ServerServiceDefinition.Builder definition, MethodDescriptor<Q, R> method) {
        definition.addMethod(method, (call, _) -> {
            call.close(
                    Status.UNIMPLEMENTED.withDescription(
                            formatError(method.getFullMethodName(), ReplicaConfig::grpcPort)),
                    new Metadata());
            return new ServerCall.Listener<>() {};
        });
    }

    private String formatError(String subject, ToIntFunction<ReplicaConfig> getPort) {
        return "this read replica does not serve " + subject + "; use one of the voters "
                + voters.get().replicas().stream()
                        .map(voter -> voter.host() + ":" + getPort.applyAsInt(voter))
                        .toList();
    }
}
