package io.seatlog.core.protocol.results;

import io.seatlog.command.ByteReader;
import io.seatlog.command.Results;
import io.seatlog.command.ResultsBuilder;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * The listener of one submission. A command that has joined another attempt is answered, so whatever becomes of its own
 * attempt is dropped: a result, a refusal, an unknown outcome, or another join after a Nop.
 */
public final class JoinableListener implements Consumer<Results> {
    private final Consumer<Results> listener;
    private final BitSet joinedIndexes = new BitSet(0);
    private boolean isWaiting = true;

    public JoinableListener(Consumer<Results> listener) {
        this.listener = listener;
    }

    @Override
    public void accept(Results results) {
        endWaiting();
        reportResults(results);
    }

    /** Whether the submission has been neither refused nor queued for a proposal. */
    public boolean isWaiting() {
        return isWaiting;
    }

    public void endWaiting() {
        isWaiting = false;
    }

    public int getJoinedCount() {
        return joinedIndexes.cardinality();
    }

    public boolean hasJoined(int commandIndex) {
        return joinedIndexes.get(commandIndex);
    }

    /** Returns the number of commands that had not joined before. */
    public int reportJoinedResults(Results results) {
        int reportedCount = reportResults(results);
        for (int entry = 0; entry < results.getCount(); entry++) {
            joinedIndexes.set(results.getCommandIndex(entry));
        }
        return reportedCount;
    }

    private int reportResults(Results results) {
        Results unreported = joinedIndexes.isEmpty() ? results : removeJoinedCommands(results);
        if (unreported.getCount() > 0) {
            listener.accept(unreported);
        }
        return unreported.getCount();
    }

    private Results removeJoinedCommands(Results results) {
        var builder = new ResultsBuilder();
        var reader = new ByteReader();
        for (int entry = 0; entry < results.getCount(); entry++) {
            if (!joinedIndexes.get(results.getCommandIndex(entry))) {
                byte[] result = results.readResult(entry, reader).readBytes(reader.getRemaining());
                builder.addEntry(results.getCommandIndex(entry), results.getOutcome(entry))
                        .writeBytes(result, 0, result.length);
            }
        }
        return builder.buildResults();
    }
}
