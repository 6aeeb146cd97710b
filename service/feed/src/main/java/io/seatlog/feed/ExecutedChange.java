package io.seatlog.feed;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteReader;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.util.stream.IntStream;

/** Presents the commands of an executed instance that belong in the feed, one at a time. */
final class ExecutedChange implements Change {
    private final ChangeSchema schema;
    private final BatchReader commands = new BatchReader();
    private final ByteReader result = new ByteReader();
    private Results results = Results.createUniform(IntStream.empty(), Outcome.EXECUTED);
    private int resultIndex;
    private long timestampMicros;
    private long maxLagMillis;
    private long rankMicros;
    private boolean isSuccessful;

    ExecutedChange(ChangeSchema schema) {
        this.schema = schema;
    }

    void loadInstance(long newTimestampMicros, Batch batch, Results newResults) {
        commands.load(batch);
        results = newResults;
        resultIndex = -1;
        timestampMicros = newTimestampMicros;
        maxLagMillis = batch.isFromEarlierRelease() ? NO_LAG_RULE : batch.maxLagMillis();
    }

    /** Skips reads, retries and refusals. Returns false after the last command. */
    boolean moveToNext() {
        while (++resultIndex < results.getCount()) {
            if (results.getOutcome(resultIndex) == Outcome.EXECUTED) {
                ChangeSchema.Kind kind =
                        schema.classifyCommand(commands.moveTo(results.getCommandIndex(resultIndex)), readResult());
                if (kind != ChangeSchema.Kind.IGNORED) {
                    isSuccessful = kind == ChangeSchema.Kind.SUCCESSFUL;
                    return true;
                }
            }
        }
        return false;
    }

    void setRankMicros(long newRankMicros) {
        rankMicros = newRankMicros;
    }

    @Override
    public long getRankMicros() {
        return rankMicros;
    }

    @Override
    public long getTimestampMicros() {
        return timestampMicros;
    }

    @Override
    public long getMaxLagMillis() {
        return maxLagMillis;
    }

    @Override
    public boolean isSuccessful() {
        return isSuccessful;
    }

    @Override
    public ByteReader readResult() {
        return results.readResult(resultIndex, result);
    }

    @Override
    public long getRequestIdHigh() {
        return commands.getRequestIdHigh();
    }

    @Override
    public long getRequestIdLow() {
        return commands.getRequestIdLow();
    }

    @Override
    public int getKeyCount() {
        return commands.getKeyCount();
    }

    @Override
    public long getKey(int index) {
        return commands.getKey(index);
    }

    @Override
    public ByteReader readPayload() {
        return commands.readPayload();
    }
}
