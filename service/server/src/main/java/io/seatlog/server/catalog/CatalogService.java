package io.seatlog.server.catalog;

import io.grpc.ServerServiceDefinition;
import io.grpc.StatusException;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.CartInfo;
import io.seatlog.api.CatalogGrpc;
import io.seatlog.api.CatalogRequest;
import io.seatlog.api.CatalogResponse;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Caller;
import io.seatlog.server.access.Scope;
import io.seatlog.server.grpc.CommandStreams;
import io.seatlog.server.grpc.GrpcService;
import io.seatlog.server.grpc.UnaryCalls;
import io.seatlog.server.submission.InvalidInputException;
import io.seatlog.server.submission.OutcomeDecoder;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The Catalog gRPC service. Its methods run on the event loop of their connection. */
public final class CatalogService {
    private final LogSubmitter submitter;
    private final CommandStreams streams;

    public CatalogService(LogSubmitter submitter, CommandStreams streams) {
        this.submitter = submitter;
        this.streams = streams;
    }

    public GrpcService createService() {
        ServerServiceDefinition definition = streams.defineService(
                        CatalogGrpc.getServiceDescriptor(),
                        CatalogGrpc.getSubmitStreamMethod(),
                        _ -> submitter.getStreamFormat())
                .addMethod(CatalogGrpc.getSubmitMethod(), ServerCalls.asyncUnaryCall(this::submitCommand))
                .addMethod(CatalogGrpc.getGetCartMethod(), ServerCalls.asyncUnaryCall(this::getCart))
                .build();
        return new GrpcService(
                definition,
                Map.of(
                        "Submit", CatalogCommands.ANY_COMMAND,
                        "SubmitStream", CatalogCommands.ANY_COMMAND,
                        "GetCart", Access.allowScopes(Scope.READ)),
                CatalogCommands.MAX_REQUEST_BYTES);
    }

    private void submitCommand(CatalogRequest request, StreamObserver<CatalogResponse> observer) {
        UnaryCalls.answerCall(observer, () -> {
            CatalogCommand command = CatalogCommands.validateRequest(request);
            Caller.getCurrent().requireScope(CatalogCommands.selectScope(command.getOperation(), Caller.getCurrent()));
            return submitter.submitCommand(request.getRequestId(), command, Caller.getCurrent());
        });
    }

    private void getCart(CatalogRequest.ReadCart read, StreamObserver<CartInfo> observer) {
        UnaryCalls.answerCall(
                observer,
                () -> submitter
                        .submitRead(CatalogCommands.validateRequest(
                                CatalogRequest.newBuilder().setReadCart(read).build()))
                        .thenCompose(response -> convertCart(read, response)));
    }

    private static CompletableFuture<CartInfo> convertCart(CatalogRequest.ReadCart read, CatalogResponse response) {
        if (OutcomeDecoder.isUnanswered(response.getStatus())) {
            return CompletableFuture.failedFuture(
                    UnaryCalls.createReadFailure(response.getStatus(), response.getRetryAfterMs()));
        }
        try {
            return CompletableFuture.completedFuture(CatalogCommands.convertCart(read, response));
        } catch (InvalidInputException | StatusException exception) {
            return CompletableFuture.failedFuture(exception);
        }
    }
}
