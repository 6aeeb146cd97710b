package io.seatlog.server.grpc;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.seatlog.server.submission.InvalidInputException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Ends unary gRPC calls. */
public final class UnaryCalls {
    public interface Handler<T> {
        /** Either exception, thrown or as the future's failure, becomes the call's status. */
        CompletableFuture<T> handleCall() throws InvalidInputException, StatusException;
    }

    private UnaryCalls() {}

    public static <T> void answerCall(StreamObserver<T> observer, Handler<T> handler) {
        CompletableFuture<T> result;
        try {
            result = handler.handleCall();
        } catch (InvalidInputException | StatusException exception) {
            result = CompletableFuture.failedFuture(exception);
        }
        var _ = result.whenComplete((response, failure) -> {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            if (cause == null) {
                sendResponse(observer, response);
            } else {
                observer.onError(cause instanceof InvalidInputException invalid ? invalid.createGrpcError() : cause);
            }
        });
    }

    static <T> void sendResponse(StreamObserver<T> observer, T response) {
        // Responding to a cancelled call can throw, which would lose the other responses of its batch.
        if (!((ServerCallStreamObserver<T>) observer).isCancelled()) {
            observer.onNext(response);
            observer.onCompleted();
        }
    }

    /** Returns the error of a linearizable read that was refused, or whose outcome is unknown. */
    public static StatusRuntimeException createReadFailure(io.seatlog.api.Status outcome, int retryAfterMillis) {
        Status status = switch (outcome) {
            case OVERLOADED -> Status.RESOURCE_EXHAUSTED;
            case NO_QUORUM -> Status.UNAVAILABLE;
            default -> Status.DEADLINE_EXCEEDED;
        };
        var trailers = new Metadata();
        if (retryAfterMillis != 0) {
            trailers.put(GrpcSeatService.RETRY_DELAY_KEY, Integer.toString(retryAfterMillis));
        }
        return status.withDescription(outcome.name()).asRuntimeException(trailers);
    }
}
