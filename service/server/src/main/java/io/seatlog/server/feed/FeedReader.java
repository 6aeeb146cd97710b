package io.seatlog.server.feed;

import static com.google.common.base.Preconditions.checkState;

import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.ExpiryNotice;
import io.seatlog.api.WatchRequest;
import io.seatlog.api.WatchRequest.FailedCommands;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.feed.BlockReader;
import io.seatlog.feed.ChangeBlock;
import io.seatlog.feed.ChangeFeed;
import io.seatlog.feed.ForwardScan;
import io.seatlog.feed.MissingChangesException;
import io.seatlog.server.submission.InvalidInputException;
import java.lang.ref.WeakReference;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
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

    /** Only one instance with large results makes a block larger than this. */
    private static final int MAX_KEPT_BLOCK_BYTES = 1 << 20;

    private final ChangeFeed feed;
    private final CursorCodec cursors;
    private final WatchRequest request;
    private final ChangeSelection selection;
    private final ForwardScan scan;
    private final FailedCommands failedCommands;
    private final ExpiryTrackers trackers;
    /** 0 without notices. */
    private final long maxTtlMillis;
    /** The selected notices through {@link #noticedMicros} that are in no batch. */
    private final Deque<ExpiryNotice> notices = new ArrayDeque<>();

    private long noticedMicros;
    private long endMicros = Long.MAX_VALUE;
    private boolean isReplaying;
    /** The last cursor that was returned. */
    private long returnedMicros;
    /** Every selected command through this rank is in a batch. */
    private long completeMicros;

    private long blockThroughMicros;
    /** At the first change that is in no batch, or null at the end of a block. */
    private @Nullable BlockReader changes;

    private boolean isBlockLarge;

    /** Replaces {@link #changes} between two polls of a large block, since each consumer can have its own copy of up to 36 MB. */
    private @Nullable WeakReference<BlockReader> releasedChanges;

    // The position of the first change that is in no batch. A block from the disk has only the successful commands.
    private long nextRankMicros;
    private int passedSuccessCount;
    private int passedFailureCount;

    /** Whether the last batch had no cursor. */
    private boolean isContinuing;

    private boolean isAtRankEnd = true;
    private boolean blockOmitsFailures;
    private boolean hasOmittedFailures;

    FeedReader(ChangeFeed feed, ExpiryTrackers trackers, CursorCodec cursors, WatchRequest request, long cursorMicros)
            throws InvalidInputException {
        this.feed = feed;
        this.cursors = cursors;
        this.request = request;
        selection = new ChangeSelection(request.getFilter());
        failedCommands = request.getFailedCommands();
        scan = new ForwardScan(feed, selection.listTerms(), failedCommands != FailedCommands.FAILED_COMMANDS_NONE)
                .withOldIndexTerms(selection.listOldIndexTerms());
        if (failedCommands == FailedCommands.UNRECOGNIZED) {
            throw new InvalidInputException("failed_commands", request.getFailedCommandsValue(), "0 to 2");
        }
        this.trackers = trackers;
        maxTtlMillis = request.getExpiriesMaxTtlMs();
        if (maxTtlMillis < 0 || maxTtlMillis > CatalogLimits.MAX_TTL_MS) {
            throw new InvalidInputException("expiries_max_ttl_ms", maxTtlMillis, "0 to " + CatalogLimits.MAX_TTL_MS);
        }
        noticedMicros = maxTtlMillis == 0 ? Long.MAX_VALUE : cursorMicros;
        returnedMicros = cursorMicros;
        completeMicros = cursorMicros;
    }

    boolean needsFailedCommands() {
        return failedCommands == FailedCommands.FAILED_COMMANDS_ALL;
    }

    long getCompleteMicros() {
        return completeMicros;
    }

    /**
     * Returns the ends of some stored pages after {@code afterMicros} that other readers can encode for this one. There are none
     * within a block, for a filter, which skips pages, for notices, and where failed commands make a page's size unbounded.
     */
    long[] listPageEnds(long afterMicros) {
        if (hasOpenBlock() || isContinuing || maxTtlMillis != 0 || !selection.selectsAll() || needsFailedCommands()) {
            return new long[0];
        }
        return feed.listPageEnds(
                afterMicros,
                failedCommands == FailedCommands.FAILED_COMMANDS_NONE ? Long.MAX_VALUE : feed.getRecentFloorMicros());
    }

    /** Returns an independent reader for {@link #readRange}. */
    FeedReader createRangeReader(long afterMicros, long throughMicros) {
        try {
            var reader = new FeedReader(feed, trackers, cursors, request, afterMicros);
            reader.endMicros = throughMicros;
            return reader;
        } catch (InvalidInputException exception) {
            throw new IllegalStateException("the request was valid before", exception);
        }
    }

    private boolean hasOpenBlock() {
        return changes != null || releasedChanges != null;
    }

    /**
     * Returns at least one batch. The last has the cursor of the range's end.
     *
     * @throws StatusException also if the range is too large to keep all its batches
     */
    List<ChangeBatch.Builder> readRange() throws StatusException {
        List<ChangeBatch.Builder> batches = new ArrayList<>();
        while (returnedMicros < endMicros) {
            ChangeBatch.Builder batch = pollBatch(Integer.MAX_VALUE);
            checkState(batch != null || completeMicros == endMicros, "the feed ends before the rank %s", endMicros);
            if (isBlockLarge) {
                throw Status.RESOURCE_EXHAUSTED.asException();
            }
            batches.add(batch != null ? batch : createCursorBatch());
        }
        return batches;
    }

    /** Continues after a page of {@link #listPageEnds}, whose batches another reader has returned. */
    void skipThrough(long throughMicros) {
        completeMicros = throughMicros;
        returnedMicros = throughMicros;
        hasOmittedFailures = false;
    }

    /** Returns a batch that has only the cursor. Requires that the last batch had one. */
    ChangeBatch.Builder createCursorBatch() {
        return addCursor(ChangeBatch.newBuilder());
    }

    /**
     * Returns null if there is nothing new. A batch has no cursor if it ends within a rank, or reports a replay.
     *
     * @param maxCommandCount the batch ends at the first possible cursor after this many commands
     * @throws StatusException with the code OUT_OF_RANGE if the cursor has expired, or UNAVAILABLE at a gap
     */
    ChangeBatch.@Nullable Builder pollBatch(int maxCommandCount) throws StatusException {
        if (releasedChanges != null) {
            BlockReader reader = releasedChanges.get();
            changes = reader != null ? reader : reloadBlock();
            releasedChanges = null;
        }
        ChangeBatch.Builder batch = readBatch(maxCommandCount);
        if (changes != null && isBlockLarge) {
            nextRankMicros = changes.getRankMicros();
            releasedChanges = new WeakReference<>(changes);
            changes = null;
        }
        return batch;
    }

    private ChangeBatch.@Nullable Builder readBatch(int maxCommandCount) throws StatusException {
        var batch = new ChangeColumns();
        int blockCount = 0;
        if (!copyNotices(batch)) {
            return batch.finishColumns();
        }
        while (!(isContinuing && isAtRankEnd)
                && (changes != null
                        || (batch.getChangeCount() == 0 && blockCount < MAX_BLOCKS_PER_POLL && loadBlock()))) {
            blockCount++;
            isAtRankEnd = copyChanges(batch, maxCommandCount);
            if (!isAtRankEnd || !copyNotices(batch)) {
                return batch.finishColumns();
            }
            if (changes != null) {
                break;
            }
        }
        if (isReplaying && completeMicros == returnedMicros) {
            return ChangeBatch.newBuilder().setIsReplaying(true);
        }
        boolean isDue = batch.getChangeCount() > 0
                || isContinuing
                || isReplaying
                || blockCount == MAX_BLOCKS_PER_POLL
                || completeMicros - returnedMicros >= HEARTBEAT_MICROS;
        return isDue ? addCursor(batch.finishColumns()) : null;
    }

    private ChangeBatch.Builder addCursor(ChangeBatch.Builder batch) {
        batch.setCursor(cursors.formatCursor(completeMicros))
                .setCursorMicros(completeMicros)
                .setOmitsFailedCommands(hasOmittedFailures);
        returnedMicros = completeMicros;
        hasOmittedFailures = hasOpenBlock() && blockOmitsFailures;
        isContinuing = false;
        return batch;
    }

    /** Adds the notices through the last complete rank. Returns false if the batch is full before that. */
    private boolean copyNotices(ChangeColumns batch) {
        while (!notices.isEmpty()
                && OpenHolds.computeNoticeRank(notices.getFirst().getExpiresAtMs()) <= completeMicros) {
            if (batch.estimateBytes() >= MAX_BATCH_BYTES) {
                isContinuing = true;
                return false;
            }
            batch.addNotice(notices.removeFirst());
        }
        return true;
    }

    /** Returns false at the head of the feed, and during a replay. */
    private boolean loadBlock() throws StatusException {
        ChangeFeed.Changes next = readChanges();
        ChangeBlock block = next.block().selectRange(0, Math.min(noticedMicros, endMicros));
        if (block.throughMicros() == completeMicros) {
            return false;
        }
        changes = openBlock(block, next.hasFailedCommands());
        return true;
    }

    /** Returns null for a block without changes. */
    private @Nullable BlockReader openBlock(ChangeBlock block, boolean hasFailedCommands) {
        blockThroughMicros = block.throughMicros();
        isBlockLarge = block.countBytes() > MAX_KEPT_BLOCK_BYTES;
        blockOmitsFailures = !hasFailedCommands && failedCommands != FailedCommands.FAILED_COMMANDS_NONE;
        hasOmittedFailures |= blockOmitsFailures;
        var reader = new BlockReader(block);
        return reader.moveToNext() ? reader : null;
    }

    /** Returns a reader at the first change that is in no batch, or null at the end of the block. */
    private @Nullable BlockReader reloadBlock() throws StatusException {
        ChangeFeed.Changes next;
        try {
            next = checkFailedCommands(feed.readChanges(nextRankMicros - 1));
        } catch (MissingChangesException exception) {
            throw convertException(exception);
        }
        BlockReader reader = openBlock(next.block().selectRange(0, blockThroughMicros), next.hasFailedCommands());
        int successCount = passedSuccessCount;
        int failureCount = passedFailureCount;
        while (reader != null
                && (successCount > 0
                        || (failureCount-- > 0
                                && !reader.isSuccessful()
                                && reader.getRankMicros() == nextRankMicros))) {
            successCount -= reader.isSuccessful() ? 1 : 0;
            reader = reader.moveToNext() ? reader : null;
        }
        if (reader == null || reader.getRankMicros() > nextRankMicros) {
            // Only failed commands were left of the rank.
            finishRank(reader == null ? blockThroughMicros : nextRankMicros);
            isAtRankEnd = true;
        }
        return reader;
    }

    private void finishRank(long rankMicros) {
        completeMicros = rankMicros;
        passedSuccessCount = 0;
        passedFailureCount = 0;
    }

    private ChangeFeed.Changes readChanges() throws StatusException {
        try {
            if (noticedMicros == completeMicros && !loadNotices()) {
                return new ChangeFeed.Changes(ChangeBlock.createEmpty(completeMicros, completeMicros), true);
            }
            return checkFailedCommands(
                    needsFailedCommands() && completeMicros < feed.getRecentFloorMicros()
                            ? null
                            : scan.readChanges(completeMicros));
        } catch (MissingChangesException exception) {
            throw convertException(exception);
        }
    }

    private ChangeFeed.Changes checkFailedCommands(ChangeFeed.@Nullable Changes next) throws MissingChangesException {
        if (next == null || (needsFailedCommands() && !next.hasFailedCommands())) {
            throw new MissingChangesException(
                    false, "this replica retains the failed commands after " + formatTime(feed.getRecentFloorMicros()));
        }
        return next;
    }

    private StatusException convertException(MissingChangesException exception) {
        return exception.isTemporary()
                ? FeedErrors.convertException(exception)
                : Status.OUT_OF_RANGE
                        .withDescription("cursor " + cursors.formatCursor(returnedMicros) + " has expired: it is at "
                                + formatTime(returnedMicros) + ", and " + exception.getMessage())
                        .asException();
    }

    private boolean loadNotices() throws MissingChangesException, StatusException {
        ExpiryTracker.Notices next = trackers.readNotices(completeMicros, maxTtlMillis);
        isReplaying = next == null;
        if (next != null) {
            next.notices().stream().filter(selection::isSelected).forEach(notices::add);
            noticedMicros = next.throughMicros();
        }
        return noticedMicros > completeMicros;
    }

    private static Instant formatTime(long micros) {
        return Instant.ofEpochMilli(micros / 1000);
    }

    private void copyIfSelected(ChangeColumns batch, BlockReader change) {
        if (selection.isSelected(change) || (needsFailedCommands() && selection.isUndecidable(change))) {
            batch.addChange(change);
        } else if (selection.isUndecidable(change)) {
            hasOmittedFailures = true;
        }
    }

    /** Copies from the current block until it ends or the batch is full. Returns false if that is within a rank. */
    private boolean copyChanges(ChangeColumns batch, int maxCommandCount) {
        BlockReader reader = changes;
        while (reader != null) {
            long rankMicros = reader.getRankMicros();
            if (reader.isSuccessful() || failedCommands != FailedCommands.FAILED_COMMANDS_NONE) {
                copyIfSelected(batch, reader);
            }
            passedSuccessCount += reader.isSuccessful() ? 1 : 0;
            passedFailureCount = reader.isSuccessful() ? 0 : passedFailureCount + 1;
            if (!reader.moveToNext()) {
                break;
            }
            if (reader.getRankMicros() > rankMicros) {
                finishRank(rankMicros);
                if (isContinuing
                        || batch.getChangeCount() >= maxCommandCount
                        || batch.estimateBytes() >= TARGET_BATCH_BYTES) {
                    return true;
                }
            } else if (batch.estimateBytes() >= MAX_BATCH_BYTES) {
                isContinuing = true;
                return false;
            }
        }
        changes = null;
        finishRank(blockThroughMicros);
        return true;
    }
}
