package io.seatlog.simulator;

import io.seatlog.command.ByteReader;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.util.HexFormat;

/** The outcome and the result, in hexadecimal, of one command. */
record Reply(Outcome outcome, String result) {
    static Reply readEntry(Results results, int entry) {
        ByteReader reader = results.readResult(entry, new ByteReader());
        return new Reply(results.getOutcome(entry), HexFormat.of().formatHex(reader.readBytes(reader.getRemaining())));
    }

    boolean isRefusal() {
        return outcome == Outcome.NO_QUORUM || outcome == Outcome.OVERLOADED;
    }

    /** Whether the command has a position in the log. */
    boolean isFinal() {
        return !isRefusal() && outcome != Outcome.OUTCOME_UNKNOWN;
    }
}
