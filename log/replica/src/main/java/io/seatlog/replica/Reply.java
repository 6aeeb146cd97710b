package io.seatlog.replica;

import io.seatlog.command.Outcome;

/**
 * The end of a {@link Request}.
 *
 * @param outcome a refusal only if every attempt of the call was refused
 * @param result what the state machine wrote; empty unless {@link #hasResult}
 */
public record Reply(Outcome outcome, byte[] result) {
    /** Returns true if the state machine has executed the request, in this attempt or an earlier one. */
    public boolean hasResult() {
        return outcome == Outcome.EXECUTED || outcome == Outcome.DUPLICATE;
    }
}
