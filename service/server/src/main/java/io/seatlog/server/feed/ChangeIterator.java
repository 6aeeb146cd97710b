package io.seatlog.server.feed;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.command.Command;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.seats.SeatOperation;
import io.seatlog.seats.SeatPayload;
import io.seatlog.server.submission.ResultDecoder;
import java.util.stream.IntStream;

/** Decodes the commands of a {@link Range} that belong in the feed, one at a time. */
final class ChangeIterator {
    /**
     * Consecutive results of one entry of the {@link ExecutionLog}. It does not keep the entry from being collected.
     *
     * @param byteOffset the offset in the batch after the command of the result before {@code startResult}, or 0
     */
    record Range(long rankMicros, long sequence, int startResult, int byteOffset, int endResult) {}

    private static final Batch EMPTY_BATCH = new Batch(new byte[0], 0);
    private static final Results EMPTY_RESULTS = Results.createUniform(IntStream.empty(), Outcome.EXECUTED);

    private final ExecutionLog log;
    private final BatchReader reader = new BatchReader();
    private final SeatPayload payload = new SeatPayload();
    private final ResultDecoder result = new ResultDecoder();
    private Batch batch = EMPTY_BATCH;
    private Results results = EMPTY_RESULTS;
    private long timestampMicros;
    private int nextResult;
    private int nextByteOffset;
    private int endResult;

    ChangeIterator(ExecutionLog log) {
        this.log = log;
    }

    /** Returns false if the log no longer retains the entry of {@code range}. */
    boolean loadRange(Range range) {
        ExecutionLog.Entry entry = log.findEntry(range.sequence());
        if (entry == null) {
            return false;
        }
        batch = entry.executed().batch();
        results = entry.executed().results();
        timestampMicros = entry.executed().timestampMicros();
        nextResult = range.startResult();
        nextByteOffset = range.byteOffset();
        endResult = range.endResult();
        return true;
    }

    /** Skips reads, retries and refusals. Returns false at the end of the range. */
    boolean moveToNext() {
        while (nextResult < endResult) {
            int previousIndex = nextResult == 0 ? -1 : results.getCommandIndex(nextResult - 1);
            for (int index = previousIndex; index < results.getCommandIndex(nextResult); index++) {
                nextByteOffset = reader.loadCommand(batch, nextByteOffset);
            }
            if (results.getOutcome(nextResult++) == Outcome.EXECUTED
                    && payload.decode(reader.readPayload())
                    && payload.getOperation() != SeatOperation.READ) {
                return true;
            }
        }
        return false;
    }

    Command getCommand() {
        return reader;
    }

    long getTimestampMicros() {
        return timestampMicros;
    }

    int getNextResult() {
        return nextResult;
    }

    int getNextByteOffset() {
        return nextByteOffset;
    }

    void copyCommandTo(ChangeColumns columns) {
        columns.addCommand(reader, payload, result.decodeEntry(results, nextResult - 1), timestampMicros);
    }
}
