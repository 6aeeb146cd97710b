package io.seatlog.server.submission;

import io.seatlog.command.BatchBuilder;
import io.seatlog.server.access.Caller;
import io.seatlog.server.access.Scope;
import java.io.IOException;

/**
 * The part of a command stream that depends on the type of its commands. Every type shares the field numbers of
 * sequences, request IDs, statuses, pings and credits. The streams of one event loop share an instance.
 */
public interface StreamFormat {
    /**
     * Prepares to encode the commands in the first {@code length} bytes of {@code message}, and returns their number.
     *
     * @throws InvalidInputException if the message cannot be split into commands
     */
    int openBatch(byte[] message, int length) throws IOException, InvalidInputException;

    /** Appends the next command of the open message to {@code batch}. An invalid or denied command is skipped. */
    void encodeNextCommand(BatchBuilder batch, long requestIdHigh, long requestIdLow, Caller caller)
            throws InvalidInputException;

    OutcomeDecoder getDecoder();

    /** Returns true if each result has an element of the field {@code responses}. */
    default boolean hasResultBodies() {
        return false;
    }

    static void checkScope(Caller caller, Scope scope) throws InvalidInputException {
        if (!caller.hasScope(scope)) {
            throw new InvalidInputException("command", "is denied: " + caller.describeDenial(scope));
        }
    }
}
