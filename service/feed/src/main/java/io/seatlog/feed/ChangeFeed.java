package io.seatlog.feed;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.util.concurrent.Uninterruptibles;
import io.seatlog.command.Batch;
import io.seatlog.command.Epoch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Results;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The change feed of one replica. It sequences what the replica executes, keeps the latest commands in memory and the
 * successful ones on disk, and fills its gaps from peers. Thread-safe.
 *
 * <p>A replica has each command that it executed either in its log or in its feed: it gives up the log only once the feed
 * is {@linkplain #getDurableMicros durable}, here or on f+1 peers. Until then the changes also stay in memory, and execution
 * waits when they fill it.
 */
public final class ChangeFeed implements ExecutionListener, AutoCloseable {
    /** The indexes of the segment that is written and of one that is copied. */
    private static final long INDEX_BYTES = 12 << 20;

    private static final Duration BACKLOG_POLL_INTERVAL = Duration.ofMillis(2);
    /** An idle feed trails by a few seconds. */
    private static final long MAX_WRITE_LAG_MICROS = 10_000_000;
    /** Exceeds the time from a query for a change of members until the feed has its new peers. */
    private static final Duration REMOVAL_DURATION = Duration.ofSeconds(20);

    /** @param hasFailedCommands whether {@code block} also has the failed commands of its range */
    public record Changes(ChangeBlock block, boolean hasFailedCommands) {}

    private final FeedOptions options;
    private final RecentChanges recent;
    private final SequencerThread sequencer;
    private final CompleteTimes completeTimes;
    private final LogDiskMonitor logDisk;
    private final DisputeMarker disputeMarker;
    private final FeedWriter writer;
    private final FeedReplicator replicator;
    private final AtomicBoolean isStarted = new AtomicBoolean();
    private volatile Runnable headListener = () -> {};
    private volatile boolean hasFailedCommands = true;
    private volatile boolean isBacklogFull;
    private volatile boolean isSequencerFull;
    private volatile boolean isFullForRetries;
    private volatile boolean isStopping;
    private volatile @Nullable FeedStore caughtUpStore;
    private volatile long firstHeadMicros;
    private volatile long executedMicros;
    private volatile long borrowedBytes;
    /** The replica may have given up its log through this rank. */
    private volatile long releasedMicros;

    private long removalEndNanos = System.nanoTime();
    /** Only for the sequencer's thread. */
    private boolean discardsBlocks;
    /** Only for the executor's thread. */
    private boolean hasRestoredState;

    /** Touches no file before {@link #startFeed} or the first event, which show that the replica owns the directory. */
    public ChangeFeed(FeedOptions options) {
        this.options = options;
        recent = new RecentChanges(options.memoryBytes());
        var changeSequencer = new ChangeSequencer(options.schemas().get(), this::addSequencedBlock);
        completeTimes = changeSequencer.getCompleteTimes();
        sequencer = new SequencerThread(changeSequencer, this::waitForCapacity);
        logDisk = new LogDiskMonitor(options);
        disputeMarker = new DisputeMarker(options);
        writer = new FeedWriter(options, recent, logDisk, disputeMarker, this::recountCopies);
        replicator = new FeedReplicator(recent, writer, () -> logDisk.updateLevel(isLogStalled()));
    }

    /** Idempotent. */
    public void startFeed() {
        if (!isStarted.get() && isStarted.compareAndSet(false, true)) {
            disputeMarker.loadMarker();
            sequencer.startThread();
            writer.startThread(replicator::requestRepair);
            replicator.startThreads();
        }
    }

    /**
     * Sets or replaces the voters from which gaps are filled.
     *
     * @param copyCount f+1: a range that this many peers have durably need not wait for this replica's disk
     */
    public synchronized void setPeers(List<FeedPeer> peers, int copyCount) {
        replicator.setPeers(peers, copyCount);
        recountCopies();
    }

    private synchronized void recountCopies() {
        recent.resetDurableRank(releasedMicros);
    }

    /**
     * Precedes {@link #getCompleteThroughMicros} if peers may leave on the strength of that answer. The last seconds, which the
     * disk may lack, then stay in the log until the disk has them. Does not block.
     */
    public synchronized void prepareRemoval() {
        if (getCompleteThroughMicros() >= recent.getHeadMicros() - MAX_WRITE_LAG_MICROS) {
            removalEndNanos = System.nanoTime() + REMOVAL_DURATION.toNanos();
            recountCopies();
        }
    }

    /** Call it periodically, after {@link #startFeed}. It may write a file in the data directory. */
    public void setDisputed(boolean isDisputed) {
        disputeMarker.setDisputed(isDisputed);
    }

    /** @param listener runs on the sequencer's thread whenever there is more to read, and must not block */
    public void setHeadListener(Runnable listener) {
        headListener = listener;
    }

    /** Stops writing, and makes the next start move the segments aside. */
    public void markDiverged() {
        writer.markDiverged();
    }

    @Override
    public void onExecuted(int coordinator, long timestampMicros, Batch batch, Results results) {
        startFeed();
        sequencer.onExecuted(coordinator, timestampMicros, batch, results);
    }

    @Override
    public void onExecutedEarly(int coordinator, long timestampMicros, Batch batch, Results results) {
        startFeed();
        sequencer.onExecutedEarly(coordinator, timestampMicros, batch, results);
    }

    @Override
    public void onWatermarkAdvanced(long watermarkMicros) {
        startFeed();
        executedMicros = watermarkMicros;
        sequencer.onWatermarkAdvanced(watermarkMicros);
    }

    @Override
    public void onSnapshotRestored(long watermarkMicros, long horizonMicros) {
        startFeed();
        executedMicros = watermarkMicros;
        if (!hasRestoredState) {
            // Only a backup or a release without a feed omits the state.
            replicator.setOriginMicros(horizonMicros);
        }
        hasRestoredState = false;
        replicator.raiseNeededRank(watermarkMicros);
        sequencer.onSnapshotRestored(watermarkMicros, horizonMicros);
    }

    @Override
    public void onEpochStarted(Epoch epoch) {
        setClusterVersion(epoch.clusterVersion());
        writer.addCapacities(CapacityHistory.createForEpoch(epoch));
    }

    /** Selects the format of new segments. The version of a cluster never decreases. */
    public void setClusterVersion(int clusterVersion) {
        if (clusterVersion >= Epoch.SECOND_CLUSTER_VERSION) {
            writer.enablePacking();
        }
    }

    @Override
    public byte[] captureState() {
        startFeed();
        return sequencer.captureState();
    }

    @Override
    public void restoreState(long watermarkMicros, byte[] state) {
        startFeed();
        hasRestoredState = true;
        sequencer.restoreState(watermarkMicros, state);
    }

    @Override
    public boolean requestHistory(long reportedMicros, long snapshotMicros) {
        if (executedMicros == 0) {
            writer.markNoCheckpoint();
        }
        boolean isTailRecorded = writer.requestSkippedTail(executedMicros);
        return requestDurability(snapshotMicros) && isTailRecorded;
    }

    /** For a peer's snapshot, it copies the changes that fewer than f+1 peers have. */
    @Override
    public boolean requestDurability(long watermarkMicros) {
        startFeed();
        if (releaseLog(watermarkMicros)) {
            return true;
        }
        if (executedMicros == 0) {
            writer.markNoCheckpoint();
        }
        writer.requestWrite(watermarkMicros);
        if (watermarkMicros > executedMicros) {
            replicator.raiseNeededRank(watermarkMicros);
            replicator.requestRound();
        }
        return false;
    }

    private synchronized boolean releaseLog(long watermarkMicros) {
        boolean isReleased = canGiveUpLog(watermarkMicros);
        releasedMicros = isReleased ? Math.max(releasedMicros, watermarkMicros) : releasedMicros;
        return isReleased;
    }

    private synchronized boolean canGiveUpLog(long watermarkMicros) {
        long durableMicros = getDurableMicros();
        if (durableMicros >= watermarkMicros || durableMicros < executedMicros) {
            return durableMicros >= watermarkMicros;
        }
        // Waiting for ranks that nobody offers would never end while one peer is down.
        RangeSet<Long> ranges = findDurableRanges();
        ranges.addAll(replicator.getReports().findAbandonedRanges());
        return ranges.encloses(Range.openClosed(durableMicros, watermarkMicros));
    }

    /** Adds successful changes that another feed has sequenced, in a process that executes nothing. Use one thread. */
    public void addBlock(ChangeBlock block) {
        hasFailedCommands = false;
        // Its source has them.
        recent.raiseDurableRank(block.throughMicros());
        recent.setOtherBytes(borrowedBytes);
        addSequencedBlock(block);
    }

    private void addSequencedBlock(ChangeBlock block) {
        if (discardsBlocks) {
            return;
        }
        if (firstHeadMicros == 0) {
            firstHeadMicros = block.throughMicros();
        }
        recent.addBlock(block);
        headListener.run();
    }

    @Override
    public long getMaxRetainedBytes() {
        return recent.getCapacityBytes() + SequencerThread.MAX_QUEUED_BYTES + INDEX_BYTES;
    }

    /** Returns how much of the feed's memory its readers may use, which shortens the retention of failed commands. */
    public long getMaxBorrowedBytes() {
        return recent.getCapacityBytes() / 2;
    }

    public void setBorrowedBytes(long byteCount) {
        borrowedBytes = byteCount;
    }

    /** Returns the rank through which the replica needs its log no longer. */
    public synchronized long getDurableMicros() {
        long knownMicros = recent.getDurableMicros();
        Range<Long> next = findDurableRanges().rangeContaining(knownMicros + 1);
        recent.raiseDurableRank(next == null ? knownMicros : next.upperEndpoint());
        return recent.getDurableMicros();
    }

    private RangeSet<Long> findDurableRanges() {
        RangeSet<Long> ranges = TreeRangeSet.create();
        if (System.nanoTime() - removalEndNanos >= 0 && !disputeMarker.needsRewrite()) {
            ranges.addAll(replicator.getReplicatedRanges());
        }
        FeedStore store = writer.getStore();
        if (store != null) {
            ranges.addAll(store.getSegmentMap().getCoverage());
            ranges.add(Range.atMost(store.getBounds().floorMicros()));
        }
        return ranges;
    }

    /** Only execution frees the {@code pendingBytes} above the watermark, so it must not wait for those. */
    private void waitForCapacity(long pendingBytes) {
        recent.setOtherBytes(pendingBytes + borrowedBytes);
        long capacityBytes = recent.getCapacityBytes();
        long maxBacklogBytes = capacityBytes - Math.min(pendingBytes, capacityBytes / 4);
        while ((checkBacklog(pendingBytes) > maxBacklogBytes || writer.isBehindReplayedTail(maxBacklogBytes / 2))
                && !discardsBlocks) {
            discardsBlocks = isStopping;
            Uninterruptibles.sleepUninterruptibly(BACKLOG_POLL_INTERVAL);
        }
    }

    /** Updates the refusals, and returns the size of the changes that are not durable. */
    private long checkBacklog(long pendingBytes) {
        long capacityBytes = recent.getCapacityBytes();
        long backlogBytes = recent.countBacklogBytes();
        if (backlogBytes > capacityBytes / 4) {
            writer.requestWrite(recent.getHeadMicros());
            replicator.requestRound();
            backlogBytes = recent.countBytesAfter(getDurableMicros());
        }
        // A snapshot copies them, and at the end of a stall they all join the backlog.
        isSequencerFull = pendingBytes > capacityBytes / 4;
        isBacklogFull = backlogBytes > capacityBytes / 2;
        isFullForRetries = backlogBytes + pendingBytes > capacityBytes / 4 * 3;
        return backlogBytes;
    }

    /** Lets the executor continue, so that the replica can stop. What does not fit stays in the log for the next start. */
    public void prepareStop() {
        isStopping = true;
    }

    private boolean isLogStalled() {
        long dueMicros = recent.getHeadMicros() - MAX_WRITE_LAG_MICROS;
        // A reader has no log.
        return hasFailedCommands
                && (writer.getFailure() != null || Math.max(getDurableMicros(), firstHeadMicros) < dueMicros)
                && !replicator.hasWritingPeers(dueMicros);
    }

    /** Whether the commands above a stalled watermark fill their memory, so that the replica must refuse new ones. */
    public boolean isSequencerFull() {
        return isSequencerFull;
    }

    /**
     * Whether the replica must refuse new commands, because changes that are neither on its own disk nor on those of f+1 others
     * are about to fill its memory or the disk of its log, or those of a peer.
     */
    public boolean isRefusing() {
        return isRefusingItself() || replicator.getReports().hasRefusingPeer();
    }

    private boolean isRefusingItself() {
        return isBacklogFull || logDisk.getLevel().hasReached(DiskSpace.Level.IN_RESERVE);
    }

    /** Whether even commands that may have executed must be refused, since those that have not would stop the execution. */
    public boolean isRefusingRetries() {
        return isFullForRetries || logDisk.getLevel().hasReached(DiskSpace.Level.CRITICAL);
    }

    /**
     * Returns changes that directly follow {@code cursorMicros}. The range is empty if there are none yet. It may read a
     * file.
     */
    public Changes readChanges(long cursorMicros) throws MissingChangesException {
        ChangeBlock block = recent.readBlock(cursorMicros);
        if (block != null) {
            return new Changes(block, hasFailedCommands);
        }
        block = getSegmentMap().readBlock(cursorMicros);
        if (block == null) {
            throw explainMissingRank(cursorMicros + 1);
        }
        return new Changes(block, false);
    }

    /** Returns the ends of the pages in {@code (afterMicros, throughMicros]} of the next segment, or none. It may read a file. */
    public long[] listPageEnds(long afterMicros, long throughMicros) {
        FeedStore store = writer.getStore();
        // After a restart, the disk can be ahead of the replay of the log.
        long maxMicros = Math.min(throughMicros, recent.getHeadMicros());
        return store == null || afterMicros >= maxMicros
                ? new long[0]
                : store.getSegmentMap().listPageEnds(afterMicros, maxMicros);
    }

    /** Whether the directory has been read. */
    boolean isOpen() {
        return writer.getStore() != null;
    }

    /** Returns the durable part of the feed. */
    public SegmentMap getSegmentMap() throws MissingChangesException {
        return getStore().getSegmentMap();
    }

    private FeedStore getStore() throws MissingChangesException {
        FeedStore store = writer.getStore();
        if (store == null) {
            throw new MissingChangesException(true, "this replica has not opened its change feed");
        }
        return store;
    }

    MissingChangesException explainMissingRank(long rankMicros) throws MissingChangesException {
        FeedStore store = getStore();
        HistoryBounds bounds = store.getBounds();
        if (rankMicros <= bounds.startMicros()) {
            return new MissingChangesException(
                    false, "this replica retains the changes after " + formatTime(bounds.startMicros()));
        }
        Range<Long> gap = bounds.lostRanges().rangeContaining(rankMicros);
        if (gap == null) {
            return new MissingChangesException(
                    true,
                    "this replica lacks the changes at " + formatTime(rankMicros) + " until a peer provides them");
        }
        return new MissingChangesException(
                false,
                "no replica has the changes at " + formatTime(rankMicros) + "; this one continues after "
                        + formatTime(gap.upperEndpoint()));
    }

    private static Instant formatTime(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }

    /** Returns the cursor before the oldest retained change. Fails while a peer may have older ones. */
    public long findOldestCursorMicros() throws MissingChangesException {
        HistoryBounds bounds = getStore().getBounds();
        long startMicros = bounds.startMicros();
        // Until its first event, a replica may yet restore a snapshot.
        if (recent.getHeadMicros() == 0
                || (replicator.findGaps(getStore()).contains(startMicros + 1)
                        && !bounds.lostRanges().contains(startMicros + 1))) {
            throw new MissingChangesException(true, "this replica has yet to copy the oldest changes from its peers");
        }
        return startMicros;
    }

    /** Returns the oldest cursor after which this replica also has the failed commands. */
    public long getRecentFloorMicros() {
        return recent.getFloorMicros();
    }

    /** Returns the rank through which the feed is complete. */
    public long getHeadMicros() {
        return recent.getHeadMicros();
    }

    /** Converts ranks up to the head. The caller of {@link #addBlock} adds the samples. */
    public CompleteTimes getCompleteTimes() {
        return completeTimes;
    }

    /** See {@link FeedPeer#requestReport}. */
    public FeedPeer.Report createReport(long neededMicros) {
        writer.requestWrite(neededMicros);
        // The coverage must include what this has counted.
        long knownMicros = getDurableMicros();
        boolean hasEvent = recent.getHeadMicros() > 0;
        // A block moves from memory to disk, so this order cannot miss it.
        long floorMicros = recent.getFloorMicros();
        FeedStore store = writer.getStore();
        boolean isWriteFailing = writer.getFailure() != null;
        if (store == null) {
            // Its directory may have any range, so a peer must not conclude that this replica has counted other copies.
            return new FeedPeer.Report(ImmutableRangeSet.of(), 0, 0, isRefusingItself(), 0, true, isWriteFailing);
        }
        return new FeedPeer.Report(
                store.getSegmentMap().getCoverage(),
                floorMicros,
                knownMicros,
                isRefusingItself(),
                Math.max(store.getBounds().startMicros(), replicator.getOriginMicros()),
                !hasEvent
                        || (store.hasReadErrors() && !replicator.findGaps(store).isEmpty()),
                isWriteFailing,
                writer.getCapacities(),
                store.findUnconfirmedRanges());
    }

    /** Returns why the feed cannot be written, or null. */
    public @Nullable String getWriteFailure() {
        return writer.getFailure();
    }

    /**
     * @param retainedMicros how far the oldest cursor without a later gap lies behind the head
     * @param undurableMicros how far {@link #getDurableMicros} lies behind the head
     * @param gapCount at least 1 until the disk has all that the peers had at the start of this process
     */
    public record Statistics(
            long diskBytes, long maxDiskBytes, long retainedMicros, long undurableMicros, int gapCount) {}

    /**
     * Returns the rank through which this disk has every successful change that is retained and not known to be lost, or 0
     * while it has another gap, or lacks changes for which the log was given up. Does not block.
     */
    public long getCompleteThroughMicros() {
        FeedStore store = writer.getStore();
        if (store == null) {
            return 0;
        }
        HistoryBounds bounds = store.getBounds();
        RangeSet<Long> coverage = store.getSegmentMap().getCoverage();
        long throughMicros = coverage.isEmpty() ? 0 : coverage.span().upperEndpoint();
        // A range that is still in memory can precede a copied one.
        Range<Long> unwritten = coverage.complement()
                .subRangeSet(Range.greaterThan(Math.max(recent.getFloorMicros(), bounds.startMicros())))
                .span();
        long completeMicros = Math.min(throughMicros, unwritten.lowerEndpoint());
        return completeMicros >= releasedMicros && bounds.lostRanges().enclosesAll(replicator.findGaps(store))
                ? completeMicros
                : 0;
    }

    /** An empty disk has no gap until the replica learns what it lacks. */
    private boolean checkCaughtUp(@Nullable FeedStore store) {
        if (store != caughtUpStore
                && recent.getHeadMicros() > 0
                && getCompleteThroughMicros() >= Math.max(1, replicator.getFirstDurableMicros())) {
            caughtUpStore = store;
        }
        return store != null && store == caughtUpStore;
    }

    /** Whether a peer's snapshot waits for changes that neither this feed nor enough peers are known to have. */
    public boolean isDelayingSnapshot() {
        long neededMicros = replicator.getNeededMicros();
        return neededMicros > executedMicros && !canGiveUpLog(neededMicros);
    }

    public Statistics collectStatistics() {
        FeedStore store = writer.getStore();
        long headMicros = recent.getHeadMicros();
        RangeSet<Long> gaps = store == null ? ImmutableRangeSet.of() : replicator.findGaps(store);
        long oldestMicros = store == null
                ? recent.getFloorMicros()
                : gaps.isEmpty() ? store.getBounds().startMicros() : gaps.span().upperEndpoint();
        // The history of a new cluster starts at rank 0, which is no time.
        long firstMicros = firstHeadMicros;
        return new Statistics(
                store == null ? 0 : store.countBytes(),
                options.maxDiskBytes(),
                Math.max(0, headMicros - (oldestMicros > 0 ? oldestMicros : firstMicros)),
                Math.max(0, headMicros - Math.max(getDurableMicros(), firstMicros)),
                Math.max(gaps.asRanges().size(), checkCaughtUp(store) ? 0 : 1));
    }

    /** Writes what the replica has executed. Close the replica first. */
    @Override
    public void close() {
        prepareStop();
        if (isStarted.getAndSet(true)) {
            sequencer.stopThread();
            writer.stopThread();
        }
        replicator.stopThreads();
    }
}
