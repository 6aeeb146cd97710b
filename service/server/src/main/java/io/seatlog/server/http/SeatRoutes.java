package io.seatlog.server.http;

import io.grpc.StatusException;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.seatlog.api.Command;
import io.seatlog.api.Result;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Scope;
import io.seatlog.server.submission.Dispatcher;
import io.seatlog.server.submission.InvalidInputException;
import io.seatlog.server.submission.ResultDecoder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The HTTP routes of commands and linearizable reads on numbered seats. */
public final class SeatRoutes {
    private final Supplier<Dispatcher> currentDispatcher;

    /** @param currentDispatcher returns the dispatcher of the calling event loop */
    public SeatRoutes(Supplier<Dispatcher> currentDispatcher) {
        this.currentDispatcher = currentDispatcher;
    }

    public List<Route> listRoutes() {
        return List.of(
                Route.createPost("/v1/commands", Access.allowScopes(Scope.SELL, Scope.REFUND), this::submitCommand),
                Route.createGet(
                        "/v1/seats/{seat}",
                        List.of(),
                        CachePolicy.NO_STORE,
                        Access.allowScopes(Scope.READ),
                        this::readSeat));
    }

    private CompletableFuture<Response> submitCommand(Request request) throws InvalidInputException, StatusException {
        Command command = JsonCodec.parseCommand(request.getBody());
        request.getCaller().requireScope(Scope.getRequiredScope(command.getOperation()));
        Dispatcher dispatcher = currentDispatcher.get();
        if (dispatcher.refuseIfSaturated(1)) {
            return createRefusal(command.getRequestId());
        }
        var response = new CompletableFuture<Response>();
        dispatcher.submitCommand(
                command, result -> response.complete(convertResult(result)), response::completeExceptionally);
        return response;
    }

    private CompletableFuture<Response> readSeat(Request request) throws InvalidInputException {
        Dispatcher dispatcher = currentDispatcher.get();
        if (dispatcher.refuseIfSaturated(1)) {
            return createRefusal("");
        }
        var response = new CompletableFuture<Response>();
        dispatcher.readSeat(
                InvalidInputException.parseInteger("seat", request.getPathParameter("seat")),
                seat -> response.complete(Response.createJson(HttpResponseStatus.OK, JsonCodec.formatSeat(seat))),
                failure -> response.complete(convertResult(failure)));
        return response;
    }

    private static CompletableFuture<Response> createRefusal(String requestId) {
        return CompletableFuture.completedFuture(convertResult(ResultDecoder.createOverloadedResult(requestId)));
    }

    private static Response convertResult(Result result) {
        return Response.createOutcome(result.getStatus(), result.getRetryAfterMs(), JsonCodec.formatResult(result));
    }
}
