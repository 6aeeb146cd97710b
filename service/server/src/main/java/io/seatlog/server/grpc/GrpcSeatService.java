package io.seatlog.server.grpc;

import io.grpc.Metadata;
import io.grpc.ServerServiceDefinition;
import io.grpc.StatusException;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.Command;
import io.seatlog.api.GetSeatRequest;
import io.seatlog.api.GetSeatsRequest;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.api.Result;
import io.seatlog.api.Seat;
import io.seatlog.api.SeatList;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Caller;
import io.seatlog.server.access.Scope;
import io.seatlog.server.connection.FrontEndOptions;
import io.seatlog.server.metrics.BuildInfo;
import io.seatlog.server.metrics.MetricsExporter;
import io.seatlog.server.submission.Dispatcher;
import io.seatlog.server.submission.InvalidInputException;
import java.util.Map;
import java.util.function.Supplier;

/** The SeatLog gRPC service. Its methods run on the event loop of their connection. */
public final class GrpcSeatService {
    public static final Metadata.Key<String> RETRY_DELAY_KEY =
            Metadata.Key.of("grpc-retry-pushback-ms", Metadata.ASCII_STRING_MARSHALLER);

    private final CommandLog log;
    private final FrontEndOptions options;
    private final Supplier<Dispatcher> currentDispatcher;
    private final CommandStreams streams;

    public GrpcSeatService(
            CommandLog log, FrontEndOptions options, Supplier<Dispatcher> currentDispatcher, CommandStreams streams) {
        this.log = log;
        this.options = options;
        this.currentDispatcher = currentDispatcher;
        this.streams = streams;
    }

    public GrpcService createService() {
        return GrpcService.create(
                this::createDefinition,
                Map.of(
                        "Submit",
                        Access.allowScopes(Scope.SELL, Scope.REFUND),
                        // A client that only reads, be it ownership, also opens one, to measure its round trips.
                        "SubmitStream",
                        Access.allowScopes(Scope.SELL, Scope.REFUND, Scope.READ, Scope.FEED),
                        "GetSeat",
                        Access.allowScopes(Scope.READ),
                        "GetSeats",
                        Access.allowScopes(Scope.READ),
                        "GetStatus",
                        Access.ANY_TOKEN));
    }

    private ServerServiceDefinition createDefinition() {
        return streams.defineService(
                        SeatLogGrpc.getServiceDescriptor(),
                        SeatLogGrpc.getSubmitStreamMethod(),
                        dispatcher -> dispatcher.seatFormat)
                .addMethod(SeatLogGrpc.getSubmitMethod(), ServerCalls.asyncUnaryCall(this::submitCommand))
                .addMethod(SeatLogGrpc.getGetSeatMethod(), ServerCalls.asyncUnaryCall(this::getSeat))
                .addMethod(SeatLogGrpc.getGetSeatsMethod(), ServerCalls.asyncUnaryCall(this::getSeats))
                .addMethod(SeatLogGrpc.getGetStatusMethod(), ServerCalls.asyncUnaryCall(this::getStatus))
                .build();
    }

    private void submitCommand(Command command, StreamObserver<Result> observer) {
        try {
            Caller.getCurrent().requireScope(Scope.getRequiredScope(command.getOperation()));
            currentDispatcher
                    .get()
                    .submitCommand(
                            command,
                            result -> UnaryCalls.sendResponse(observer, result),
                            error -> observer.onError(error.createGrpcError()));
        } catch (InvalidInputException exception) {
            observer.onError(exception.createGrpcError());
        } catch (StatusException exception) {
            observer.onError(exception);
        }
    }

    private void getSeat(GetSeatRequest request, StreamObserver<Seat> observer) {
        try {
            currentDispatcher
                    .get()
                    .readSeat(
                            request.getSeat(),
                            seat -> UnaryCalls.sendResponse(observer, seat),
                            failure -> observer.onError(
                                    UnaryCalls.createReadFailure(failure.getStatus(), failure.getRetryAfterMs())));
        } catch (InvalidInputException exception) {
            observer.onError(exception.createGrpcError());
        }
    }

    private void getSeats(GetSeatsRequest request, StreamObserver<SeatList> observer) {
        UnaryCalls.answerCall(observer, () -> SeatListReader.readSeats(currentDispatcher.get(), request));
    }

    private void getStatus(GetStatusRequest unusedRequest, StreamObserver<ReplicaStatus> observer) {
        LogStatus status = log.getStatus();
        var response = ReplicaStatus.newBuilder()
                .setName(options.name())
                .setVersion(BuildInfo.getVersion())
                .setReady(status.state() == LogStatus.State.SERVING)
                .setState(status.state().name())
                .addAllNotices(status.formatNotices(options.replicaNames()))
                .setSeatCount(options.getSeatCount().getAsInt());
        status.suspectedReplicas()
                .forEach(index ->
                        response.addSuspectedReplicas(options.replicaNames().get(index)));
        status.metrics().forEach((metric, value) -> response.putMetrics(MetricsExporter.getMetricName(metric), value));
        UnaryCalls.sendResponse(observer, response.build());
    }
}
