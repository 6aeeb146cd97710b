package io.seatlog.server.catalog;

import io.seatlog.api.CatalogResponse;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.server.access.Caller;
import io.seatlog.server.submission.InvalidInputException;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the single commands of the gRPC and HTTP APIs: through its log on a voter, and through a voter elsewhere. The
 * methods run on an event loop and must not block. A refusal and an unknown outcome are responses too.
 */
public interface CatalogSubmitter {
    /** The response repeats {@code requestId}. The future may fail with an {@link InvalidInputException}. */
    CompletableFuture<CatalogResponse> submitCommand(String requestId, CatalogCommand command, Caller caller)
            throws InvalidInputException;

    /** Runs a linearizable read under a new request ID. */
    CompletableFuture<CatalogResponse> submitRead(CatalogCommand read) throws InvalidInputException;
}
