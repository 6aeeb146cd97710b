package io.seatlog.server.feed;

import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.seatlog.api.GetOwnershipRequest;
import io.seatlog.api.Ownership;
import io.seatlog.api.SeatHistoryGrpc;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Scope;
import io.seatlog.server.catalog.CatalogJson;
import io.seatlog.server.connection.ResponseStream;
import io.seatlog.server.connection.TransferLimiter;
import io.seatlog.server.http.CachePolicy;
import io.seatlog.server.http.Request;
import io.seatlog.server.http.Response;
import io.seatlog.server.http.Route;
import io.seatlog.server.submission.InvalidInputException;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** The gRPC service {@code SeatHistory}, and {@code GET /v1/ownership}. */
final class OwnershipService extends SeatHistoryGrpc.SeatHistoryImplBase {
    /** The feed trails the present by a round trip, so a request for the last moments waits for it. */
    private static final long MAX_WAIT_MILLIS = 1_000;

    /** In the year 2001. */
    private static final long MIN_TIME_MILLIS = 1_000_000_000_000L;

    private final FeedQueries queries;
    private final QueryRunner runner;
    private final IntSupplier getSeatCount;

    OwnershipService(FeedQueries queries, QueryRunner runner, IntSupplier getSeatCount) {
        this.queries = queries;
        this.runner = runner;
        this.getSeatCount = getSeatCount;
    }

    private CompletableFuture<Ownership> findOwnership(GetOwnershipRequest request, @Nullable ResponseStream stream)
            throws InvalidInputException, StatusException {
        int seatCount = getSeatCount.getAsInt();
        if (request.getEvent() == 0 && request.getSeat() >= seatCount && !queries.host.hasLatestEpoch()) {
            throw Status.UNAVAILABLE
                    .withDescription("this replica may not know the current seat_count")
                    .asException();
        }
        var finder =
                new OwnershipFinder(request, seatCount).withFirstVersionEnd(queries.host.getFirstVersionEndMicros());
        queries.checkAvailable();
        long nowMillis = queries.host.readClusterMicros() / 1000;
        if (request.hasAtMs() && request.getAtMs() < MIN_TIME_MILLIS) {
            throw new InvalidInputException(
                    "time", request.getAtMs(), "Unix milliseconds, not seconds: at least " + MIN_TIME_MILLIS);
        }
        if (request.getAtMs() > nowMillis + MAX_WAIT_MILLIS) {
            throw new InvalidInputException(
                    "time", Instant.ofEpochMilli(request.getAtMs()), "a time until " + Instant.ofEpochMilli(nowMillis));
        }
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(MAX_WAIT_MILLIS);
        TransferLimiter.Permit permit = runner.acquirePermit(stream);
        return runner.runQuery(() -> !finder.isAnswerable(queries.feed) && System.nanoTime() - deadlineNanos < 0
                        ? null
                        : finder.findOwnership(queries.feed))
                .whenComplete((_, _) -> permit.releasePermit());
    }

    @Override
    public void getOwnership(GetOwnershipRequest request, StreamObserver<Ownership> responses) {
        // Without a handler, answering a cancelled call throws.
        ((ServerCallStreamObserver<Ownership>) responses).setOnCancelHandler(() -> {});
        try {
            var _ = findOwnership(request, ResponseStream.CURRENT_CALL.get()).whenComplete((ownership, failure) -> {
                if (failure != null) {
                    responses.onError(failure);
                } else {
                    responses.onNext(ownership);
                    responses.onCompleted();
                }
            });
        } catch (InvalidInputException exception) {
            responses.onError(exception.createGrpcError());
        } catch (StatusException exception) {
            responses.onError(exception);
        }
    }

    Route createRoute() {
        return Route.createGet(
                "/v1/ownership",
                FeedServices.OWNERSHIP_PARAMETERS,
                CachePolicy.NO_STORE,
                Access.allowScopes(Scope.FEED),
                request -> findOwnership(parseRequest(request), request.getResponseStream())
                        .thenApply(ownership ->
                                Response.createJson(HttpResponseStatus.OK, CatalogJson.formatMessage(ownership))));
    }

    private static GetOwnershipRequest parseRequest(Request request) throws InvalidInputException {
        var message = GetOwnershipRequest.newBuilder();
        String event = request.findQueryParameter("event");
        if (event != null) {
            message.setEvent(QueryParameters.parseNumber("event", event, 1, Long.MAX_VALUE));
        }
        String section = request.findQueryParameter("section");
        if (section != null) {
            message.setSection(InvalidInputException.parseInteger("section", section));
        }
        String seat = request.findQueryParameter("seat");
        if (seat != null) {
            message.setSeat(InvalidInputException.parseInteger("seat", seat));
        }
        String time = request.findQueryParameter("time");
        if (time != null) {
            message.setAtMs(QueryParameters.parseTimeMillis("time", time));
        }
        return message.build();
    }
}
