package io.seatlog.feed;

import io.seatlog.command.Batch;
import io.seatlog.command.ByteReader;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.util.stream.IntStream;

/** Presents the commands of an executed instance that belong in the feed, one at a time. */
final class ExecutedChange extends EncodedChange {
    private final ChangeSchema schema;
    private final ByteReader commands = new ByteReader();
    private final ByteReader result = new ByteReader();
    private byte[] data = {};
    private Results results = Results.createUniform(IntStream.empty(), Outcome.EXECUTED);
    private int resultIndex;
    private int commandIndex;

    ExecutedChange(ChangeSchema schema) {
        this.schema = schema;
    }

    void loadInstance(long newTimestampMicros, Batch batch, Results newResults) {
        data = batch.data();
        commands.reset(data, 0, data.length);
        results = newResults;
        resultIndex = -1;
        commandIndex = -1;
        timestampMicros = newTimestampMicros;
        maxLagMillis = batch.isFromEarlierRelease() ? NO_LAG_RULE : batch.maxLagMillis();
    }

    /** Skips reads, retries and refusals. Returns false after the last command. */
    boolean moveToNext() {
        while (++resultIndex < results.getCount()) {
            for (int nextIndex = results.getCommandIndex(resultIndex); commandIndex < nextIndex; commandIndex++) {
                requestIdHigh = commands.readLong();
                requestIdLow = commands.readLong();
                loadKeys(data, commands);
                loadPayload(data, commands);
            }
            if (results.getOutcome(resultIndex) == Outcome.EXECUTED) {
                ChangeSchema.Kind kind = schema.classifyCommand(this, readResult());
                if (kind != ChangeSchema.Kind.IGNORED) {
                    isSuccessful = kind == ChangeSchema.Kind.SUCCESSFUL;
                    return true;
                }
            }
        }
        return false;
    }

    @Override
    public ByteReader readResult() {
        return results.readResult(resultIndex, result);
    }
}
