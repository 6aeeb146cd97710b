package io.seatlog.server.catalog;

import io.seatlog.api.CatalogResponse;
import io.seatlog.api.Status;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.server.submission.Dispatcher;
import io.seatlog.server.submission.InvalidInputException;
import io.seatlog.server.submission.OutcomeDecoder;
import io.seatlog.server.submission.StreamFormat;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Submits catalog commands to the log, in the batches of the calling event loop. */
public final class LogSubmitter implements CatalogSubmitter {
    private static final ThreadLocal<CatalogStreamFormat> FORMATS = ThreadLocal.withInitial(CatalogStreamFormat::new);

    private final Supplier<Dispatcher> currentDispatcher;

    public LogSubmitter(Supplier<Dispatcher> currentDispatcher) {
        this.currentDispatcher = currentDispatcher;
    }

    /** Returns the format of the calling event loop. */
    public static StreamFormat getStreamFormat() {
        return FORMATS.get();
    }

    @Override
    public CompletableFuture<CatalogResponse> submitCommand(String requestId, CatalogCommand command)
            throws InvalidInputException {
        Dispatcher dispatcher = currentDispatcher.get();
        if (dispatcher.refuseIfSaturated(1)) {
            return CompletableFuture.completedFuture(
                    createRefusal().setRequestId(requestId).build());
        }
        CatalogStreamFormat format = FORMATS.get();
        var response = new CompletableFuture<CatalogResponse>();
        dispatcher.submitRequest(
                requestId,
                (batch, high, low) -> format.encodeCommand(batch, high, low, command),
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
        CatalogStreamFormat format = FORMATS.get();
        var response = new CompletableFuture<CatalogResponse>();
        dispatcher.submitRead(
                (batch, high, low) -> format.encodeCommand(batch, high, low, read),
                format.getDecoder(),
                () -> response.complete(format.getDecoder().buildBody()),
                failure -> response.complete(
                        CatalogResultDecoder.createResponse(failure.getStatus(), failure.getRetryAfterMs())
                                .build()));
        return response;
    }

    private static CatalogResponse.Builder createRefusal() {
        return CatalogResultDecoder.createResponse(Status.OVERLOADED, OutcomeDecoder.OVERLOADED_RETRY_MILLIS);
    }
}
