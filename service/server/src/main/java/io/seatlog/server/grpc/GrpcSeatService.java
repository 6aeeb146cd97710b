package io.seatlog.server.grpc;

import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.netty.channel.Channel;
import io.seatlog.api.Command;
import io.seatlog.api.GetSeatRequest;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.api.Result;
import io.seatlog.api.Seat;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Scope;
import io.seatlog.server.connection.ClientConnections;
import io.seatlog.server.connection.FrontEndOptions;
import io.seatlog.server.metrics.BuildInfo;
import io.seatlog.server.metrics.MetricsExporter;
import io.seatlog.server.submission.CommitLatencyEstimator;
import io.seatlog.server.submission.Dispatcher;
import io.seatlog.server.submission.InvalidInputException;
import io.seatlog.server.submission.StreamCodec;
import io.seatlog.server.submission.StreamSession;
import java.io.InputStream;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The SeatLog gRPC service. Its methods run on the event loop of their connection. */
public final class GrpcSeatService {
    public static final Metadata.Key<String> RETRY_DELAY_KEY =
            Metadata.Key.of("grpc-retry-pushback-ms", Metadata.ASCII_STRING_MARSHALLER);

    private final CommandLog log;
    private final FrontEndOptions options;
    private final Supplier<Dispatcher> currentDispatcher;
    private final ClientConnections connections;
    private final Set<CommandStream> openStreams = ConcurrentHashMap.newKeySet();
    private final CommitLatencyEstimator commitLatency = new CommitLatencyEstimator();

    public GrpcSeatService(
            CommandLog log,
            FrontEndOptions options,
            Supplier<Dispatcher> currentDispatcher,
            ClientConnections connections) {
        this.log = log;
        this.options = options;
        this.currentDispatcher = currentDispatcher;
        this.connections = connections;
    }

    public GrpcService createService() {
        Access commandAccess = Access.allowScopes(Scope.SELL, Scope.REFUND);
        return GrpcService.create(
                this::createDefinition,
                Map.of(
                        "Submit",
                        commandAccess,
                        "SubmitStream",
                        commandAccess,
                        "GetSeat",
                        Access.allowScopes(Scope.READ),
                        "GetStatus",
                        Access.ANY_TOKEN));
    }

    private ServerServiceDefinition createDefinition() {
        MethodDescriptor<InputStream, InputStream> streamMethod = SeatLogGrpc.getSubmitStreamMethod().toBuilder(
                        StreamCodec.RAW_MARSHALLER, StreamCodec.RAW_MARSHALLER)
                .build();
        ServiceDescriptor generatedService = SeatLogGrpc.getServiceDescriptor();
        ServiceDescriptor.Builder service = ServiceDescriptor.newBuilder(generatedService.getName())
                .setSchemaDescriptor(generatedService.getSchemaDescriptor());
        for (MethodDescriptor<?, ?> method : generatedService.getMethods()) {
            service.addMethod(method.equals(SeatLogGrpc.getSubmitStreamMethod()) ? streamMethod : method);
        }
        return ServerServiceDefinition.builder(service.build())
                .addMethod(SeatLogGrpc.getSubmitMethod(), ServerCalls.asyncUnaryCall(this::submitCommand))
                .addMethod(streamMethod, (call, _) -> openStream(call))
                .addMethod(SeatLogGrpc.getGetSeatMethod(), ServerCalls.asyncUnaryCall(this::getSeat))
                .addMethod(SeatLogGrpc.getGetStatusMethod(), ServerCalls.asyncUnaryCall(this::getStatus))
                .build();
    }

    public void drainStreams() {
        openStreams.forEach(CommandStream::drainStream);
    }

    private void submitCommand(Command command, StreamObserver<Result> observer) {
        try {
            currentDispatcher
                    .get()
                    .submitCommand(
                            command,
                            result -> sendResponse(observer, result),
                            error -> observer.onError(error.createGrpcError()));
        } catch (InvalidInputException exception) {
            observer.onError(exception.createGrpcError());
        }
    }

    private ServerCall.Listener<InputStream> openStream(ServerCall<InputStream, InputStream> call) {
        Channel channel = connections.findChannel(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
        if (channel == null) {
            call.close(Status.UNAVAILABLE.withDescription("the connection is closed"), new Metadata());
            return new ServerCall.Listener<>() {};
        }
        Dispatcher dispatcher = currentDispatcher.get();
        var resources = new StreamSession.Resources(
                dispatcher, dispatcher.streamEncoder, dispatcher.streamCodec, commitLatency, System::nanoTime);
        var stream = new CommandStream(call, resources, connections, channel, openStreams);
        stream.startStream();
        return stream;
    }

    private void getSeat(GetSeatRequest request, StreamObserver<Seat> observer) {
        try {
            currentDispatcher
                    .get()
                    .readSeat(
                            request.getSeat(),
                            seat -> sendResponse(observer, seat),
                            failure -> observer.onError(convertReadFailure(failure)));
        } catch (InvalidInputException exception) {
            observer.onError(exception.createGrpcError());
        }
    }

    private void getStatus(GetStatusRequest unusedRequest, StreamObserver<ReplicaStatus> observer) {
        LogStatus status = log.getStatus();
        var response = ReplicaStatus.newBuilder()
                .setName(options.name())
                .setVersion(BuildInfo.getVersion())
                .setReady(status.state() == LogStatus.State.SERVING)
                .setState(status.state().name())
                .addAllNotices(status.formatNotices(options.replicaNames()))
                .setSeatCount(options.seatCount());
        status.suspectedReplicas()
                .forEach(index ->
                        response.addSuspectedReplicas(options.replicaNames().get(index)));
        status.metrics().forEach((metric, value) -> response.putMetrics(MetricsExporter.getMetricName(metric), value));
        sendResponse(observer, response.build());
    }

    private static <T> void sendResponse(StreamObserver<T> observer, T response) {
        // Responding to a cancelled call can throw, which would lose the other responses of its batch.
        if (!((ServerCallStreamObserver<T>) observer).isCancelled()) {
            observer.onNext(response);
            observer.onCompleted();
        }
    }

    private static StatusRuntimeException convertReadFailure(Result failure) {
        Status status = switch (failure.getStatus()) {
            case OVERLOADED -> Status.RESOURCE_EXHAUSTED;
            case NO_QUORUM -> Status.UNAVAILABLE;
            default -> Status.DEADLINE_EXCEEDED;
        };
        var trailers = new Metadata();
        if (failure.hasRetryAfterMs()) {
            trailers.put(RETRY_DELAY_KEY, Integer.toString(failure.getRetryAfterMs()));
        }
        return status.withDescription(failure.getStatus().name()).asRuntimeException(trailers);
    }
}
