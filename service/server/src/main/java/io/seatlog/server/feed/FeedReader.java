package io.seatlog.server.feed;

import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.WatchRequest;
import io.seatlog.api.WatchRequest.FailedCommands;
import io.seatlog.feed.BlockReader;
import io.seatlog.feed.ChangeBlock;
import io.seatlog.feed.ChangeFeed;
import io.seatlog.feed.ForwardScan;
import io.seatlog.feed.MissingChangesException;
import io.seatlog.server.submission.InvalidInputException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Turns the feed after one consumer's cursor into batches. It may read files, and is not thread-safe. */
final class FeedReader {
    /** A batch ends at the next cursor after this many bytes, and without a cursor after the maximum. */
    private static final int TARGET_BATCH_BYTES = 192 << 10;

    private static final int MAX_BATCH_BYTES = 2 * TARGET_BATCH_BYTES;

    /** A batch without commands is sent once it advances the cursor this far. */
    private static final long HEARTBEAT_MICROS = 200_000;

    /** Bounds one poll under a filter that selects little. */
    private static final int MAX_BLOCKS_PER_POLL = 64;

    private final ChangeFeed feed;
    private final CursorCodec cursors;
    private final ChangeSelection selection;
    private final ForwardScan scan;
    private final FailedCommands failedCommands;
    private final long boundaryMicros;
    /** The last cursor that was returned. */
    private long returnedMicros;
    /** Every selected command through this rank is in a batch. */
    private long completeMicros;

    private long blockThroughMicros;
    /** At the first change that is in no batch, or null at the end of a block. */
    private @Nullable BlockReader changes;

    /** Whether the last batch had no cursor. */
    private boolean isContinuing;

    private boolean blockOmitsFailures;
    private boolean hasOmittedFailures;

    FeedReader(ChangeFeed feed, CursorCodec cursors, WatchRequest request, long cursorMicros)
            throws InvalidInputException {
        this.feed = feed;
        this.cursors = cursors;
        selection = new ChangeSelection(request.getFilter());
        scan = new ForwardScan(feed, selection.listTerms());
        failedCommands = request.getFailedCommands();
        if (failedCommands == FailedCommands.UNRECOGNIZED) {
            throw new InvalidInputException("failed_commands", request.getFailedCommandsValue(), "0 to 2");
        }
        boundaryMicros = request.getBoundaryCursor().isEmpty() ? 0 : cursors.parseCursor(request.getBoundaryCursor());
        returnedMicros = cursorMicros;
        completeMicros = cursorMicros;
    }

    boolean needsFailedCommands() {
        return failedCommands == FailedCommands.FAILED_COMMANDS_ALL;
    }

    /** Returns a batch that has only the cursor. Requires that the last batch had one. */
    ChangeBatch.Builder createCursorBatch() {
        return addCursor(ChangeBatch.newBuilder());
    }

    /**
     * Returns null if there is nothing new. A batch has no cursor if it ends within a rank.
     *
     * @param maxCommandCount the batch ends at the first possible cursor after this many commands
     * @throws StatusException with the code OUT_OF_RANGE if the cursor has expired, or UNAVAILABLE at a gap
     */
    ChangeBatch.@Nullable Builder pollBatch(int maxCommandCount) throws StatusException {
        var batch = new ChangeColumns();
        int blockCount = 0;
        while (changes != null || (batch.getCommandCount() == 0 && blockCount < MAX_BLOCKS_PER_POLL && loadBlock())) {
            blockCount++;
            if (!copyChanges(batch, maxCommandCount)) {
                return batch.finishColumns();
            }
            if (changes != null) {
                break;
            }
        }
        boolean isDue = batch.getCommandCount() > 0
                || isCursorOwed()
                || blockCount == MAX_BLOCKS_PER_POLL
                || completeMicros - returnedMicros >= HEARTBEAT_MICROS;
        return isDue ? addCursor(batch.finishColumns()) : null;
    }

    private ChangeBatch.Builder addCursor(ChangeBatch.Builder batch) {
        batch.setCursor(cursors.formatCursor(completeMicros))
                .setCursorMicros(completeMicros)
                .setOmitsFailedCommands(hasOmittedFailures);
        returnedMicros = completeMicros;
        hasOmittedFailures = changes != null && blockOmitsFailures;
        isContinuing = false;
        return batch;
    }

    /** After a rank that the last batch left open, and at the boundary, a cursor precedes all further changes and errors. */
    private boolean isCursorOwed() {
        return isContinuing || (completeMicros == boundaryMicros && returnedMicros < boundaryMicros);
    }

    /** Returns false at the head of the feed. */
    private boolean loadBlock() throws StatusException {
        if (isCursorOwed()) {
            return false;
        }
        ChangeFeed.Changes next = readChanges();
        ChangeBlock block =
                completeMicros < boundaryMicros ? next.block().selectRange(0, boundaryMicros) : next.block();
        if (block.throughMicros() == completeMicros) {
            return false;
        }
        blockThroughMicros = block.throughMicros();
        blockOmitsFailures = !next.hasFailedCommands() && failedCommands != FailedCommands.FAILED_COMMANDS_NONE;
        hasOmittedFailures |= blockOmitsFailures;
        var reader = new BlockReader(block);
        changes = reader.moveToNext() ? reader : null;
        return true;
    }

    private ChangeFeed.Changes readChanges() throws StatusException {
        try {
            boolean needsFailures = needsFailedCommands();
            ChangeFeed.Changes next = needsFailures && completeMicros < feed.getRecentFloorMicros()
                    ? null
                    : scan.readChanges(completeMicros);
            if (next == null || (needsFailures && !next.hasFailedCommands())) {
                throw new MissingChangesException(
                        false,
                        "this replica retains the failed commands after " + formatTime(feed.getRecentFloorMicros()));
            }
            return next;
        } catch (MissingChangesException exception) {
            if (exception.isTemporary()) {
                throw FeedErrors.convertException(exception);
            }
            throw Status.OUT_OF_RANGE
                    .withDescription("cursor " + cursors.formatCursor(returnedMicros) + " has expired: it is at "
                            + formatTime(returnedMicros) + ", and " + exception.getMessage())
                    .asException();
        }
    }

    private static Instant formatTime(long micros) {
        return Instant.ofEpochMilli(micros / 1000);
    }

    /** Copies from the current block until it ends or the batch is full. Returns false if that is within a rank. */
    private boolean copyChanges(ChangeColumns batch, int maxCommandCount) {
        BlockReader reader = changes;
        while (reader != null) {
            long rankMicros = reader.getRankMicros();
            if ((reader.isSuccessful() || failedCommands != FailedCommands.FAILED_COMMANDS_NONE)
                    && selection.isSelected(reader)) {
                batch.addChange(reader);
            }
            if (!reader.moveToNext()) {
                break;
            }
            if (reader.getRankMicros() > rankMicros) {
                completeMicros = rankMicros;
                if (isContinuing
                        || batch.getCommandCount() >= maxCommandCount
                        || batch.estimateBytes() >= TARGET_BATCH_BYTES) {
                    return true;
                }
            } else if (batch.estimateBytes() >= MAX_BATCH_BYTES) {
                isContinuing = true;
                return false;
            }
        }
        changes = null;
        completeMicros = blockThroughMicros;
        return true;
    }
}
