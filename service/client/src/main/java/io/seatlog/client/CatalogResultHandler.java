package io.seatlog.client;

import io.seatlog.api.CatalogResponse;
import io.seatlog.api.Status;

/** Receives the final result of each command of a {@link CatalogBatchClient}, under the rules of {@link ResultHandler}. */
@FunctionalInterface
public interface CatalogResultHandler {
    /**
     * Reports a final result. {@code OVERLOADED} and {@code NO_QUORUM} mean that no attempt will ever execute.
     *
     * @param result has no request ID
     * @param attemptCount how often the command was sent; 0 if it never left the client
     */
    void onResult(long tag, CatalogResponse result, int attemptCount);

    /** Precedes each group of results that became known together, so that a handler can read its clock once for all. */
    default void onGroupStart() {}

    /** Reports an invalid command. Override it to get {@code message}, which names the field and the value. */
    default void onInvalid(long tag, String message, int attemptCount) {
        onResult(tag, CatalogResponse.newBuilder().setStatus(Status.INVALID).build(), attemptCount);
    }

    /** Reports a command that was never sent, because a replica rejects the credentials and no other is reachable. */
    default void onAccessDenied(long tag, String message) {
        onInvalid(tag, message, 0);
    }
}
