package io.seatlog.feed;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that opens the {@link FeedStore} and copies the successful {@link RecentChanges} to it. It skips what was evicted
 * because f+1 peers have it, which is then a gap.
 */
final class FeedWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(FeedWriter.class);
    private static final long SYNC_INTERVAL_MILLIS = 250;
    /** A range without commands is written once it is this long. */
    private static final long IDLE_BLOCK_MICROS = 2_000_000;

    /** A query decodes a whole block for each change that it finds. */
    private static final int MIN_BLOCK_BYTES = ChangeBlock.TARGET_BYTES / 2;

    private static final int MAX_BLOCKS_PER_SYNC = 128;
    private static final Duration MAX_STEP_DURATION = Duration.ofSeconds(5);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(3);

    private final FeedOptions options;
    private final RecentChanges recent;
    private final LogDiskMonitor logDisk;
    private final DisputeMarker disputeMarker;
    private final Runnable onStoreClosed;
    private final StepTimer timer = new StepTimer();
    private final AtomicLong requestedMicros = new AtomicLong();
    private final AtomicReference<CapacityHistory> capacities = new AtomicReference<>(CapacityHistory.EMPTY);
    private final Thread thread =
            Thread.ofPlatform().daemon().name("feed-writer").unstarted(this::runSteps);
    private @Nullable SegmentAppender appender;
    private RangeSet<Long> disputedRanges = ImmutableRangeSet.of();
    /** The end of what earlier processes have written, until the checkpoint's rank is known. */
    private RangeSet<Long> inheritedTail = ImmutableRangeSet.of();

    /** Negative until the first store is open. */
    private long checkpointMicros = -1;

    private long lastSegmentNumber;
    private boolean wasSeparateDisk;
    private volatile long writtenMicros;
    private volatile long inheritedEndMicros;
    private volatile RangeSet<Long> skippedTail = ImmutableRangeSet.of();
    private volatile RangeSet<Long> savedSkippedTail = ImmutableRangeSet.of();
    private volatile long progressNanos;
    private volatile @Nullable FeedStore store;
    private volatile @Nullable String failure;
    private volatile boolean hasDiverged;
    private volatile boolean hasNoCheckpoint;
    private volatile boolean packsChanges;
    private volatile LongPredicate requestRepair = _ -> false;

    FeedWriter(
            FeedOptions options,
            RecentChanges recent,
            LogDiskMonitor logDisk,
            DisputeMarker disputeMarker,
            Runnable onStoreClosed) {
        this.onStoreClosed = onStoreClosed;
        this.disputeMarker = disputeMarker;
        this.logDisk = logDisk;
        this.options = options;
        this.recent = recent;
    }

    /** @param repairListener see {@link SegmentMap#setRepairListener} */
    void startThread(LongPredicate repairListener) {
        requestRepair = repairListener;
        progressNanos = System.nanoTime();
        thread.start();
    }

    /** Writes the remaining changes first, unless the disk hangs. */
    void stopThread() {
        timer.requestStop();
        if (thread.isAlive()) {
            Uninterruptibles.joinUninterruptibly(thread, STOP_TIMEOUT);
        }
    }

    /** Returns null until the directory has been read, also after its disk has been replaced. */
    @Nullable
    FeedStore getStore() {
        return store;
    }

    /** Returns why the last attempt to open or write has failed or hangs, or null. */
    @Nullable
    String getFailure() {
        return System.nanoTime() - progressNanos > MAX_STEP_DURATION.toNanos() && thread.isAlive()
                ? "its disk has not completed an operation for " + MAX_STEP_DURATION.toSeconds() + " s"
                : failure;
    }

    /** Writes through {@code rankMicros} without the usual delay. */
    void requestWrite(long rankMicros) {
        requestedMicros.accumulateAndGet(rankMicros, Math::max);
        if (writtenMicros < Math.min(rankMicros, recent.getHeadMicros()) && failure == null) {
            timer.wakeThread();
        }
    }

    /** Whether a working disk is {@code byteCount} behind a replay whose results must replace the inherited tail. */
    boolean isBehindReplayedTail(long byteCount) {
        long cursorMicros = Math.max(writtenMicros, recent.getFloorMicros());
        return cursorMicros < inheritedEndMicros
                && recent.getHeadMicros() > inheritedEndMicros - UnconfirmedRanges.MAX_TAIL_MICROS
                && recent.countBytesAfter(cursorMicros) > byteCount
                && getFailure() == null
                && !hasDiverged;
    }

    /** The replica has nothing to replay, and needs a peer's snapshot. */
    void markNoCheckpoint() {
        hasNoCheckpoint = true;
    }

    /**
     * A peer's snapshot is about to replace the state, whose results just before {@code executedMicros} it may not confirm. Returns
     * whether they are durably listed as unconfirmed, or the disk has failed.
     */
    boolean requestSkippedTail(long executedMicros) {
        RangeSet<Long> tail = UnconfirmedRanges.selectTail(ImmutableRangeSet.of(Range.openClosed(0L, executedMicros)));
        if (!tail.equals(skippedTail)) {
            skippedTail = tail;
            timer.wakeThread();
        }
        return tail.equals(savedSkippedTail) || getFailure() != null;
    }

    void enablePacking() {
        packsChanges = true;
    }

    void addCapacities(CapacityHistory added) {
        capacities.accumulateAndGet(added, CapacityHistory::mergeHistory);
    }

    CapacityHistory getCapacities() {
        return Objects.requireNonNull(capacities.get());
    }

    void markDiverged() {
        hasDiverged = true;
    }

    private void runSteps() {
        do {
            runStep(false);
            progressNanos = System.nanoTime();
        } while (timer.waitForStep(SYNC_INTERVAL_MILLIS));
        runStep(true);
        try {
            if (appender != null) {
                appender.close();
            }
        } catch (IOException exception) {
            recordFailure(exception);
        }
    }

    private void runStep(boolean isLast) {
        try {
            if (disputeMarker.needsRewrite() && recent.getHeadMicros() == 0 && !hasNoCheckpoint) {
                // The checkpoint's rank is not known yet.
                return;
            }
            FeedStore previousStore = store;
            if (previousStore != null && previousStore.isDirectoryReplaced()) {
                closeStore(previousStore);
            }
            FeedStore openStore = store != null ? store : openStore();
            openStore.setPacksChanges(packsChanges);
            store = openStore;
            if (appender == null) {
                appender =
                        new SegmentAppender(openStore, range -> recordWrite(openStore.getUnconfirmedRanges(), range));
            }
            if (hasDiverged) {
                openStore.markDiverged();
                return;
            }
            disputeMarker.updateInnerFile();
            // Writing the changes takes far less space than keeping the log for them.
            appender.setUsesReserve(logDisk.getLevel().hasReached(DiskSpace.Level.LOW));
            long headMicros = recent.getHeadMicros();
            RangeSet<Long> currentSkippedTail = skippedTail;
            markUnconfirmedTails(openStore.getUnconfirmedRanges(), currentSkippedTail, headMicros);
            applyRetention(openStore);
            while (isWriteDue(headMicros, isLast)) {
                writeBlocks(appender, headMicros);
                applyRetention(openStore);
            }
            if (disputeMarker.needsRewrite() && areDisputedRangesReplaced(openStore)) {
                disputeMarker.finishRewrite();
            }
            openStore.getUnconfirmedRanges().saveRanges();
            savedSkippedTail = currentSkippedTail;
            openStore.saveBounds();
            openStore.saveEnd();
            addCapacities(openStore.saveCapacities(getCapacities()));
            openStore.checkFreeSpace();
            if (failure != null && recent.getHeadMicros() - writtenMicros < IDLE_BLOCK_MICROS) {
                failure = null;
                LOGGER.info("Writing the change feed to {} again", options.directory());
            }
        } catch (IOException | RuntimeException exception) {
            recordFailure(exception);
        }
    }

    /** A peer's snapshot can end the replay before it has replaced the inherited results. */
    private void markUnconfirmedTails(
            UnconfirmedRanges unconfirmed, RangeSet<Long> currentSkippedTail, long headMicros) {
        if (headMicros > 0 || hasNoCheckpoint) {
            unconfirmed.addRanges(
                    inheritedTail.subRangeSet(Range.greaterThan(hasNoCheckpoint ? 0 : recent.getFirstMicros())));
            inheritedTail = ImmutableRangeSet.of();
        }
        if (!currentSkippedTail.equals(savedSkippedTail)) {
            unconfirmed.addRanges(currentSkippedTail);
        }
    }

    private void recordWrite(UnconfirmedRanges unconfirmed, Range<Long> range) {
        RangeSet<Long> currentSkippedTail = skippedTail;
        currentSkippedTail.complement().subRangeSet(range).asRanges().forEach(unconfirmed::removeRange);
        unconfirmed.addRanges(currentSkippedTail.subRangeSet(range));
    }

    /** Until another store is open, this feed counts as no copy. */
    private void closeStore(FeedStore replacedStore) throws IOException {
        LOGGER.warn("{} lacks segments that it had, so it is read again", options.directory());
        store = null;
        lastSegmentNumber = replacedStore.retireStore();
        recent.setWrittenMicros(0);
        onStoreClosed.run();
        SegmentAppender replacedAppender = appender;
        appender = null;
        if (replacedAppender != null) {
            replacedAppender.close();
        }
    }

    private FeedStore openStore() throws IOException {
        // The changes would vanish below the next mount.
        if (wasSeparateDisk && !isSeparateDisk()) {
            throw new IOException(
                    "its disk is no longer mounted; mount one, or restart the replica to use the disk of the log");
        }
        var newStore = new FeedStore(options);
        newStore.skipSegmentNumbers(lastSegmentNumber);
        SegmentMap segments = newStore.getSegmentMap();
        segments.enableReadTimeout();
        segments.setRepairListener(requestRepair);
        if (checkpointMicros < 0) {
            // No change is durable before the first store is open, so the floor of the memory is still the checkpoint's
            // rank.
            checkpointMicros = recent.getFloorMicros();
            inheritedTail = UnconfirmedRanges.selectTail(segments.getCoverage());
            inheritedEndMicros =
                    inheritedTail.isEmpty() ? 0 : inheritedTail.span().upperEndpoint();
        }
        if (disputeMarker.needsRewrite()) {
            disputedRanges = segments.removeRanksAfter(checkpointMicros);
        }
        wasSeparateDisk = isSeparateDisk();
        Range<Long> keptRange = segments.getCoverage().rangeContaining(recent.getFloorMicros() + 1);
        writtenMicros = keptRange == null ? 0 : Math.min(writtenMicros, keptRange.upperEndpoint());
        recent.setWrittenMicros(writtenMicros);
        return newStore;
    }

    private boolean isSeparateDisk() throws IOException {
        Path directory = options.directory().toAbsolutePath();
        return !Files.getFileStore(directory).equals(Files.getFileStore(directory.resolveSibling("")));
    }

    private boolean areDisputedRangesReplaced(FeedStore openStore) {
        HistoryBounds bounds = openStore.getBounds();
        return openStore
                .getSegmentMap()
                .getCoverage()
                .union(bounds.lostRanges())
                .enclosesAll(disputedRanges.subRangeSet(Range.greaterThan(bounds.startMicros())));
    }

    private void applyRetention(FeedStore openStore) throws IOException {
        // One clock that is years ahead must not delete the history.
        openStore.applyRetention(Math.min(recent.getHeadMicros(), System.currentTimeMillis() * 1000));
    }

    private boolean isWriteDue(long headMicros, boolean isLast) {
        long cursorMicros = Math.max(writtenMicros, recent.getFloorMicros());
        return cursorMicros < headMicros
                && (isLast
                        || cursorMicros < requestedMicros.get()
                        || recent.countBytesAfter(cursorMicros) > 0
                        || headMicros - cursorMicros >= IDLE_BLOCK_MICROS);
    }

    private void writeBlocks(SegmentAppender target, long headMicros) throws IOException {
        long cursorMicros = Math.max(writtenMicros, recent.getFloorMicros());
        for (int count = 0; count < MAX_BLOCKS_PER_SYNC && cursorMicros < headMicros; count++) {
            List<ChangeBlock> parts = collectSuccessfulChanges(cursorMicros, headMicros);
            if (parts.isEmpty()) {
                break;
            }
            target.appendBlock(parts);
            cursorMicros = parts.getLast().throughMicros();
        }
        target.syncBlocks();
        writtenMicros = cursorMicros;
        recent.setWrittenMicros(writtenMicros);
        progressNanos = System.nanoTime();
    }

    /** Returns the parts of the next block, or none if the changes after {@code afterMicros} have been evicted. */
    private List<ChangeBlock> collectSuccessfulChanges(long afterMicros, long headMicros) {
        List<ChangeBlock> parts = new ArrayList<>();
        int byteCount = 0;
        for (long cursorMicros = afterMicros; cursorMicros < headMicros && byteCount < MIN_BLOCK_BYTES; ) {
            ChangeBlock block = recent.readBlock(cursorMicros);
            if (block == null) {
                break;
            }
            parts.add(block.selectStoredPart());
            byteCount += parts.getLast().countBytes();
            cursorMicros = block.throughMicros();
        }
        return parts;
    }

    private void recordFailure(Exception exception) {
        if (failure == null) {
            LOGGER.error(
                    "Cannot write the change feed to {}: {}",
                    options.directory(),
                    exception.toString(),
                    exception instanceof IOException ? null : exception);
        }
        failure = exception.getClass() == IOException.class || exception instanceof ForeignSegmentException
                ? exception.getMessage()
                : exception.toString();
    }
}
