package io.seatlog.server.catalog;

import io.seatlog.api.CatalogResponse;
import io.seatlog.api.Status;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.command.CommandLog;
import io.seatlog.server.access.Caller;
import io.seatlog.server.submission.Dispatcher;
import io.seatlog.server.submission.InvalidInputException;
import io.seatlog.server.submission.OutcomeDecoder;
import io.seatlog.server.submission.StreamFormat;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Submits catalog commands to the log, in the batches of the calling event loop. */
public final class LogSubmitter implements CatalogSubmitter {
    private final CommandLog log;
    private final ThreadLocal<CatalogStreamFormat> formats;
    private final Supplier<Dispatcher> currentDispatcher;

    public LogSubmitter(CommandLog log, Supplier<Dispatcher> currentDispatcher) {
        this.log = log;
        formats = ThreadLocal.withInitial(() -> new CatalogStreamFormat(log));
        this.currentDispatcher = currentDispatcher;
    }

    /** Returns the format of the calling event loop. */
    StreamFormat getStreamFormat() {
        return formats.get();
    }

    @Override
    public CompletableFuture<CatalogResponse> submitCommand(String requestId, CatalogCommand command, Caller caller)
            throws InvalidInputException {
        Dispatcher dispatcher = currentDispatcher.get();
        if (dispatcher.refuseIfSaturated(1)) {
            return CompletableFuture.completedFuture(
                    createRefusal().setRequestId(requestId).build());
        }
        CatalogCommand restricted;
        try {
            restricted = CatalogCommands.applyScopes(command, caller, log);
        } catch (InvalidInputException error) {
            if (!error.needsRefusal(dispatcher::hasLatestEpoch)) {
                throw error;
            }
            return CompletableFuture.completedFuture(createRefusal()
                    .setStatus(Status.NO_QUORUM)
                    .setRequestId(requestId)
                    .build());
        }
        CatalogStreamFormat format = formats.get();
        var response = new CompletableFuture<CatalogResponse>();
        dispatcher.submitRequest(
                requestId,
                (batch, high, low) -> format.encodeCommand(batch, high, low, restricted),
                format.getDecoder(),
                () -> response.complete(format.getDecoder()
                        .getResponse()
                        .setRequestId(requestId)
                        .build()),
                response::completeExceptionally);
        return response;
    }

    @Override
    public CompletableFuture<CatalogResponse> submitRead(CatalogCommand read) throws InvalidInputException {
        Dispatcher dispatcher = currentDispatcher.get();
        if (dispatcher.refuseIfSaturated(1)) {
            return CompletableFuture.completedFuture(createRefusal().build());
        }
        CatalogStreamFormat format = formats.get();
        var response = new CompletableFuture<CatalogResponse>();
        dispatcher.submitRead(
                (batch, high, low) -> format.encodeCommand(batch, high, low, read),
                format.getDecoder(),
                () -> response.complete(format.getDecoder().getResponse().build()),
                failure -> response.complete(
                        CatalogResultDecoder.createResponse(failure.getStatus(), failure.getRetryAfterMs())
                                .build()));
        return response;
    }

    private static CatalogResponse.Builder createRefusal() {
        return CatalogResultDecoder.createResponse(Status.OVERLOADED, OutcomeDecoder.OVERLOADED_RETRY_MILLIS);
    }
}
