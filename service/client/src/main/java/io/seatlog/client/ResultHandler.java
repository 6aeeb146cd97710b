package io.seatlog.client;

import io.seatlog.api.Status;

/**
 * Receives the final status of each command of a {@link BatchClient}, exactly once.
 *
 * <p>Calls of one client never overlap, and each sees the effects of the previous one. They come from the client's I/O
 * thread, so they must not block. A command that {@link BatchClient#submit} rejects is reported on the calling thread.
 */
@FunctionalInterface
public interface ResultHandler {
    /**
     * Reports a final status. {@code OVERLOADED} and {@code NO_QUORUM} mean that no attempt will ever execute.
     *
     * @param detail the expiry in Unix milliseconds, the failed seat or the retry delay in milliseconds, where {@code
     *     status} has one; otherwise 0
     * @param attemptCount how often the command was sent; 0 if it never left the client
     */
    void onResult(long tag, Status status, long detail, int attemptCount);

    /** Precedes each group of results that became known together, so that a handler can read its clock once for all. */
    default void onGroupStart() {}

    /** Reports an invalid command. Override it to get {@code message}, which names the field and the value. */
    default void onInvalid(long tag, String message, int attemptCount) {
        onResult(tag, Status.INVALID, 0, attemptCount);
    }

    /** Reports a command that was never sent, because a replica rejects the credentials and no other is reachable. */
    default void onAccessDenied(long tag, String message) {
        onInvalid(tag, message, 0);
    }
}
