package io.seatlog.feed;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.seatlog.command.Batch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Results;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The change feed of one replica. It sequences what the replica executes, keeps the latest commands in memory and the
 * successful ones on disk, and fills its gaps from peers. Thread-safe.
 *
 * <p>A replica has each command that it executed either in its log or in its feed: it gives up the log only once the feed
 * is {@linkplain #getDurableMicros durable}, here or on f+1 peers.
 */
public final class ChangeFeed implements ExecutionListener, AutoCloseable {
    /** The indexes of the segment that is written and of one that is copied. */
    private static final long INDEX_BYTES = 12 << 20;

    /** @param hasFailedCommands whether {@code block} also has the failed commands of its range */
    public record Changes(ChangeBlock block, boolean hasFailedCommands) {}

    private final FeedOptions options;
    private final RecentChanges recent;
    private final SequencerThread sequencer;
    private final CompleteTimes completeTimes;
    private final FeedWriter writer;
    private final FeedReplicator replicator;
    private final AtomicBoolean isStarted = new AtomicBoolean();
    private final AtomicLong durableMicros = new AtomicLong();
    private volatile Runnable headListener = () -> {};
    private volatile boolean hasFailedCommands = true;
    private volatile boolean isBacklogFull;
    private volatile boolean isSequencerFull;
    private volatile long firstHeadMicros;
    private volatile long executedMicros;
    private volatile long borrowedBytes;

    /** Touches no file before {@link #startFeed} or the first event, which show that the replica owns the directory. */
    public ChangeFeed(FeedOptions options) {
        this.options = options;
        recent = new RecentChanges(options.memoryBytes());
        var changeSequencer = new ChangeSequencer(options.schemas().get(), this::addSequencedBlock);
        completeTimes = changeSequencer.getCompleteTimes();
        sequencer = new SequencerThread(changeSequencer, this::checkBacklog);
        writer = new FeedWriter(options, recent);
        replicator = new FeedReplicator(recent, writer);
    }

    /** Idempotent. */
    public void startFeed() {
        if (!isStarted.get() && isStarted.compareAndSet(false, true)) {
            sequencer.startThread();
            writer.startThread();
        }
    }

    /**
     * Sets or replaces the replicas from which gaps are filled.
     *
     * @param copyCount f+1: a range that this many peers have durably need not wait for this replica's disk
     */
    public void setPeers(List<FeedPeer> peers, int copyCount) {
        replicator.setPeers(peers, copyCount);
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
        replicator.raiseNeededRank(watermarkMicros);
        sequencer.onSnapshotRestored(watermarkMicros, horizonMicros);
    }

    @Override
    public byte[] captureState() {
        startFeed();
        return sequencer.captureState();
    }

    @Override
    public void restoreState(long watermarkMicros, byte[] state) {
        startFeed();
        sequencer.restoreState(watermarkMicros, state);
    }

    /** For a peer's snapshot, it copies the changes that fewer than f+1 peers have. */
    @Override
    public boolean requestDurability(long watermarkMicros) {
        if (getDurableMicros() >= watermarkMicros) {
            return true;
        }
        startFeed();
        writer.requestWrite(watermarkMicros);
        if (watermarkMicros > executedMicros) {
            replicator.raiseNeededRank(watermarkMicros);
            replicator.requestRound();
        }
        return false;
    }

    /** Adds successful changes that another feed has sequenced, in a process that executes nothing. Use one thread. */
    public void addBlock(ChangeBlock block) {
        hasFailedCommands = false;
        recent.setOtherBytes(borrowedBytes);
        addSequencedBlock(block);
    }

    private void addSequencedBlock(ChangeBlock block) {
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
    public long getDurableMicros() {
        RangeSet<Long> safeRanges = TreeRangeSet.create(replicator.getReplicatedRanges());
        FeedStore store = writer.getStore();
        if (store != null) {
            safeRanges.addAll(store.getSegmentMap().getCoverage());
            safeRanges.add(Range.atMost(store.getFloorMicros()));
        }
        long knownMicros = Math.max(durableMicros.get(), recent.getStartMicros());
        Range<Long> next = safeRanges.rangeContaining(knownMicros + 1);
        return durableMicros.accumulateAndGet(next == null ? knownMicros : next.upperEndpoint(), Math::max);
    }

    private void checkBacklog(long pendingBytes) {
        recent.setOtherBytes(pendingBytes + borrowedBytes);
        // A snapshot copies them, and at the end of a stall they all join the backlog.
        isSequencerFull = pendingBytes > recent.getCapacityBytes() / 4;
        long floorMicros = recent.getFloorMicros();
        long limitBytes = recent.getCapacityBytes() / 2;
        long knownMicros = durableMicros.get();
        if (knownMicros < floorMicros || recent.countBytesAfter(knownMicros) > limitBytes) {
            knownMicros = getDurableMicros();
        }
        isBacklogFull = knownMicros < floorMicros || recent.countBytesAfter(knownMicros) > limitBytes;
    }

    /** Whether the commands above a stalled watermark fill their memory, so that the replica must refuse new ones. */
    public boolean isSequencerFull() {
        return isSequencerFull;
    }

    /**
     * Whether the replica must refuse new commands, because it or a peer is about to evict changes that are neither on its
     * own disk nor on those of f+1 others.
     */
    public boolean isRefusing() {
        return isBacklogFull || replicator.getReports().hasRefusingPeer();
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
        if (rankMicros <= store.getFloorMicros()) {
            return new MissingChangesException(
                    false, "this replica retains the changes after " + formatTime(store.getFloorMicros()));
        }
        Range<Long> gap = replicator.findGaps(store).rangeContaining(rankMicros);
        if (gap == null || replicator.getReports().findObtainableRanges().contains(rankMicros)) {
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
        long floorMicros = getStore().getFloorMicros();
        // Until its first event, a replica may yet restore a snapshot.
        if (recent.getHeadMicros() == 0 || replicator.findGaps(getStore()).contains(floorMicros + 1)) {
            throw new MissingChangesException(true, "this replica has yet to copy the oldest changes from its peers");
        }
        return floorMicros;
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
        // A block moves from memory to disk, so this order cannot miss it.
        long floorMicros = recent.getFloorMicros();
        FeedStore store = writer.getStore();
        // A directory that has not been read may have any range, so a peer must not conclude that this replica lacks
        // it.
        return store == null
                ? new FeedPeer.Report(
                        ImmutableRangeSet.of(), 0, writer.getFailure() == null ? 0 : knownMicros, isBacklogFull)
                : new FeedPeer.Report(store.getSegmentMap().getCoverage(), floorMicros, knownMicros, isBacklogFull);
    }

    /** Returns why the feed cannot be written, or null. */
    public @Nullable String getWriteFailure() {
        return writer.getFailure();
    }

    /**
     * @param retainedMicros how far the oldest cursor without a later gap lies behind the head
     * @param undurableMicros how far {@link #getDurableMicros} lies behind the head
     */
    public record Statistics(
            long diskBytes, long maxDiskBytes, long retainedMicros, long undurableMicros, int gapCount) {}

    /**
     * Returns the rank through which this disk has every successful change that is retained and that a peer offers. Returns 0
     * while it copies such a gap, or while too few peers answer to rule one out. Does not block.
     */
    public long getCompleteThroughMicros() {
        FeedStore store = writer.getStore();
        if (store == null) {
            return 0;
        }
        RangeSet<Long> coverage = store.getSegmentMap().getCoverage();
        long throughMicros = coverage.isEmpty() ? 0 : coverage.span().upperEndpoint();
        RangeSet<Long> gaps = replicator.findGaps(store);
        // A range that is still in memory can precede a copied one.
        Range<Long> unwritten = coverage.complement()
                .subRangeSet(Range.greaterThan(recent.getFloorMicros()))
                .span();
        RangeSet<Long> offeredRanges = replicator.getReports().findOfferedRanges();
        return gaps.isEmpty()
                        || (replicator.hasEnoughReports()
                                && gaps.asRanges().stream().noneMatch(offeredRanges::intersects))
                ? Math.min(throughMicros, unwritten.lowerEndpoint())
                : 0;
    }

    /** Whether a peer's snapshot waits for changes that neither this feed nor enough peers are known to have. */
    public boolean isDelayingSnapshot() {
        long neededMicros = replicator.getNeededMicros();
        return neededMicros > executedMicros && neededMicros > getDurableMicros();
    }

    public Statistics collectStatistics() {
        FeedStore store = writer.getStore();
        long headMicros = recent.getHeadMicros();
        RangeSet<Long> gaps = store == null ? ImmutableRangeSet.of() : replicator.findGaps(store);
        long oldestMicros = store == null
                ? recent.getFloorMicros()
                : gaps.isEmpty() ? store.getFloorMicros() : gaps.span().upperEndpoint();
        // The history of a new cluster starts at rank 0, which is no time.
        long firstMicros = firstHeadMicros;
        return new Statistics(
                store == null ? 0 : store.countBytes(),
                options.maxDiskBytes(),
                Math.max(0, headMicros - (oldestMicros > 0 ? oldestMicros : firstMicros)),
                Math.max(0, headMicros - Math.max(getDurableMicros(), firstMicros)),
                gaps.asRanges().size());
    }

    /** Writes what the replica has executed. Close the replica first. */
    @Override
    public void close() {
        if (isStarted.getAndSet(true)) {
            sequencer.stopThread();
            writer.stopThread();
        }
        replicator.stopThreads();
    }
}
