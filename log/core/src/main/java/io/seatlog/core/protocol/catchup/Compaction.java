package io.seatlog.core.protocol.catchup;

import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.checkpoint.CheckpointTask.Save.Condition;
import io.seatlog.core.message.Message.SnapshotSaved;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.results.ExecutorFeed;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.ArrayList;
import java.util.List;

/** Bounds memory and disk: drops executed instances, and saves the snapshots that let the log be truncated. */
public final class Compaction {
    /** An idle replica logs only limits. It takes a snapshot after this many records. */
    private static final long IDLE_RECORD_COUNT = 20_000;

    /** Above this rate the snapshot interval shrinks, which bounds the log and its replay. See journal/throughput.md. */
    private static final long MAX_INTERVAL_COMMANDS_PER_MILLI = 600;

    private static final long TRUNCATION_STEP = 20_000;

    private final CoreConfig config;
    private final InstanceStore store;
    private final ExecutorFeed feed;
    private final CheckpointTracker tracker;
    private final SnapshotSender snapshotSender;
    private final PullRetention pullRetention;
    private final ClusterClock clock;
    private final Outbox outbox;

    /** In the order of their saves, and of their watermarks. */
    private final List<Checkpoint> savingCheckpoints = new ArrayList<>();

    private boolean isCapturing;
    private boolean needsRepair;
    private long savedWatermark;
    private long savedDiscardedThrough;
    private long capturedAt;
    private long capturedCommandCount;
    private long capturedPosition;

    public Compaction(
            CoreConfig config,
            InstanceStore store,
            ExecutorFeed feed,
            CheckpointTracker tracker,
            SnapshotSender snapshotSender,
            FailureDetector detector,
            ClusterClock clock,
            Outbox outbox) {
        this.config = config;
        this.store = store;
        this.feed = feed;
        this.tracker = tracker;
        this.snapshotSender = snapshotSender;
        pullRetention = new PullRetention(detector, clock);
        this.clock = clock;
        this.outbox = outbox;
    }

    /**
     * Staggers the replicas, so that those that share a disk do not all write at once, and so that after a restart of all,
     * some replica replays the last seconds for the change feed.
     */
    public void start(long snapshotWatermark) {
        savedWatermark = snapshotWatermark;
        savedDiscardedThrough = store.getDiscardedThrough();
        capturedAt = clock.getMonotonicMicros()
                - config.snapshotIntervalMicros() * config.self() / (config.getReplicaCount() + 1);
    }

    public void runChecks() {
        truncateStore();
        tracker.writeExpiredChunks();
        long now = clock.getMonotonicMicros();
        long commandCount = feed.getProgress().executedCommandCount();
        long elapsedMicros = Math.max(
                now - capturedAt, (commandCount - capturedCommandCount) * 1000 / MAX_INTERVAL_COMMANDS_PER_MILLI);
        boolean isUrgent = needsRepair || isDiscardUnsaved();
        if (isCapturing
                || !savingCheckpoints.isEmpty()
                || (elapsedMicros < config.snapshotIntervalMicros() && !isUrgent)) {
            return;
        }
        // An idle interval also ends here. Otherwise the next command would make all replicas capture at once.
        capturedAt = now;
        if (isUrgent
                || commandCount > capturedCommandCount
                || outbox.getPosition() - capturedPosition > IDLE_RECORD_COUNT) {
            isCapturing = true;
            capturedCommandCount = commandCount;
            capturedPosition = outbox.getPosition();
            needsRepair = false;
            if (store.getDiscardedThrough() > 0) {
                tracker.requireWholeTable();
            }
            tracker.requestLocalCapture();
        }
    }

    /** Whether the log still has instances that the instance store has discarded. */
    public boolean isDiscardUnsaved() {
        return store.getDiscardedThrough() > savedDiscardedThrough;
    }

    public void onSealed(Checkpoint checkpoint) {
        if (isCapturing) {
            isCapturing = false;
            // The request IDs of a result log are below the discarded instances, so the log would have to keep all.
            if (store.getDiscardedThrough() == 0 || checkpoint.isSelfContained()) {
                saveCheckpoint(checkpoint.withDiscardedThrough(store.getDiscardedThrough()), false);
            }
        }
        pinCheckpoints();
    }

    /** Returns false for a checkpoint that the log or the instance store no longer reaches back to. */
    public boolean saveCheckpoint(Checkpoint checkpoint, boolean isFromPeer) {
        if (checkpoint.getWatermark()
                        < (savingCheckpoints.isEmpty()
                                ? savedWatermark
                                : savingCheckpoints.getLast().getWatermark())
                || (store.getDiscardedThrough() > 0
                        && checkpoint.getLogWatermark() - Proposal.STALENESS_BOUND_MICROS
                                < store.getDiscardedThrough())) {
            return false;
        }
        savingCheckpoints.add(checkpoint);
        pinCheckpoints();
        outbox.addCheckpointTask(
                new CheckpointTask.Save(checkpoint, isFromPeer ? Condition.WAIT_WITH_TIMEOUT : Condition.WAIT));
        return true;
    }

    public void onSaved() {
        Checkpoint saved = savingCheckpoints.removeFirst();
        savedWatermark = saved.getWatermark();
        savedDiscardedThrough = saved.discardedThrough();
        outbox.appendRecord(new SnapshotSaved(saved.getLogWatermark()), 0);
        outbox.truncateLog(saved.computeTruncationLimit());
    }

    public void onNotSaved(Checkpoint checkpoint) {
        savingCheckpoints.remove(checkpoint);
    }

    /** The chunk may belong to the saved checkpoint, which the next start could then not read. */
    public void onChunkDamaged() {
        tracker.onChunkDamaged();
        needsRepair = true;
    }

    private void pinCheckpoints() {
        List<Checkpoint> checkpoints = new ArrayList<>(savingCheckpoints);
        checkpoints.addAll(snapshotSender.listCheckpoints());
        tracker.pinCheckpoints(checkpoints);
    }

    private void truncateStore() {
        // An installed snapshot can reflect an instance whose decision never arrives here. It must not pin the prefix.
        long executedThrough = feed.getProgress().watermark() - Proposal.STALENESS_BOUND_MICROS;
        if (store.getDecidedWatermark() < executedThrough) {
            store.truncate(executedThrough);
        }
        long watermark = Math.min(feed.getProgress().watermark(), store.getDecidedWatermark());
        store.dropCachedKeys(watermark - Proposal.STALENESS_BOUND_MICROS);
        // Every undecided instance covers all up to here, so no vote or validation needs them.
        long limit = watermark - Proposal.STALENESS_BOUND_MICROS;
        long pinnedLimit = snapshotSender.findPinnedWatermark(limit) - Proposal.STALENESS_BOUND_MICROS;
        long pullLimit = pullRetention.updateLimit(limit, store.getTruncatedThrough());
        long unpinnedLimit = Math.min(pullLimit, pinnedLimit);
        long laggardLimit = pullRetention.findLaggardLimit(limit, store.getTruncatedThrough());
        truncateOldest(Math.min(unpinnedLimit, laggardLimit), config.heap().retentionBytes(), 0);
        truncateOldest(unpinnedLimit, config.heap().getLaggardRetentionBytes(), watermark - Timeouts.RETENTION);
        // A peer that needs more than this must start again with a newer snapshot.
        truncateOldest(limit, config.heap().maxStoreBytes(), 0);
    }

    /** Drops instances up to {@code limit} while the instance store exceeds {@code maxBytes} or has any below {@code minTimestamp}. */
    private void truncateOldest(long limit, long maxBytes, long minTimestamp) {
        long oldest = store.findOldestTimestamp();
        while (oldest <= limit && (store.getRetainedBytes() > maxBytes || oldest < minTimestamp)) {
            store.truncate(Math.min(limit, oldest + TRUNCATION_STEP));
            oldest = store.findOldestTimestamp();
        }
    }
}
