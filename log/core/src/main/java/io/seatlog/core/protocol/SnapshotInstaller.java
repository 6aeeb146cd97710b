package io.seatlog.core.protocol;

import io.seatlog.command.Metric;
import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.execution.CapturePlan;
import io.seatlog.core.execution.ExecutorOutput;
import io.seatlog.core.protocol.admission.Submissions;
import io.seatlog.core.protocol.catchup.BacklogLimit;
import io.seatlog.core.protocol.catchup.CheckpointTracker;
import io.seatlog.core.protocol.catchup.Compaction;
import io.seatlog.core.protocol.catchup.SnapshotFetcher;
import io.seatlog.core.protocol.catchup.SnapshotSender;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.commit.Proposer;
import io.seatlog.core.protocol.commit.TimestampAllocator;
import io.seatlog.core.protocol.rejoin.Rejoin;
import io.seatlog.core.protocol.results.ExecutorFeed;
import io.seatlog.core.protocol.results.ResultComparison;
import io.seatlog.core.protocol.runtime.Counters;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.runtime.SnapshotPriority;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Moves the protocol's state to a snapshot: the one loaded at the start, a captured one or a peer's. */
final class SnapshotInstaller {
    private final InstanceStore store;
    private final Rejoin rejoin;
    private final TimestampAllocator allocator;
    private final Proposer proposer;
    private final Submissions submissions;
    private final SnapshotFetcher snapshotFetcher;
    private final SnapshotSender snapshotSender;
    private final Compaction compaction;
    private final BacklogLimit backlogLimit;
    private final CheckpointTracker tracker;
    private final ExecutorFeed feed;
    private final ResultComparison comparison;
    private final ClusterClock clock;
    private final Outbox outbox;
    private final Counters counters;

    /** The checkpoint to restore at the start. */
    private CheckpointEvent.@Nullable Saved loadedCheckpoint;

    /** A peer's checkpoint that waits for the executor's last results, with which it must be compared. */
    private @Nullable Checkpoint fetchedCheckpoint;

    /** A peer's checkpoint that is being saved. */
    private @Nullable Checkpoint installingCheckpoint;

    /** The log continues no snapshot with a lower watermark. */
    private long requiredWatermark;

    SnapshotInstaller(
            InstanceStore store,
            Rejoin rejoin,
            TimestampAllocator allocator,
            Proposer proposer,
            Submissions submissions,
            SnapshotFetcher snapshotFetcher,
            SnapshotSender snapshotSender,
            Compaction compaction,
            BacklogLimit backlogLimit,
            CheckpointTracker tracker,
            ExecutorFeed feed,
            ResultComparison comparison,
            ClusterClock clock,
            Outbox outbox,
            Counters counters) {
        this.store = store;
        this.rejoin = rejoin;
        this.allocator = allocator;
        this.proposer = proposer;
        this.submissions = submissions;
        this.snapshotFetcher = snapshotFetcher;
        this.snapshotSender = snapshotSender;
        this.compaction = compaction;
        this.backlogLimit = backlogLimit;
        this.tracker = tracker;
        this.feed = feed;
        this.comparison = comparison;
        this.clock = clock;
        this.outbox = outbox;
        this.counters = counters;
    }

    void loadCheckpoint(CheckpointEvent.@Nullable Saved saved) {
        loadedCheckpoint = saved;
        if (saved != null) {
            store.adoptCheckpoint(getLoadedWatermark(), saved.checkpoint().discardedThrough());
            clock.setLastKnownMicros(getLoadedWatermark());
        }
    }

    void setRequiredWatermark(long watermark) {
        requiredWatermark = watermark;
    }

    boolean isLogComplete() {
        return requiredWatermark
                <= (loadedCheckpoint == null ? 0 : loadedCheckpoint.checkpoint().getLogWatermark());
    }

    void start() {
        compaction.start(getLoadedWatermark());
        if (loadedCheckpoint != null) {
            tracker.restoreCheckpoint(loadedCheckpoint);
            loadedCheckpoint = null;
        }
    }

    SnapshotPriority getPriority() {
        if (snapshotFetcher.isActive() || comparison.hasDiverged()) {
            return SnapshotPriority.URGENT;
        }
        return snapshotSender.isServing() ? SnapshotPriority.AWAITED : SnapshotPriority.BACKGROUND;
    }

    void onCheckpointEvent(CheckpointEvent event) {
        if (event instanceof CheckpointEvent.Saved) {
            counters.add(Metric.SNAPSHOTS_SAVED_TOTAL, 1);
        }
        if (comparison.hasDiverged()) {
            continueFinalCapture(event);
            return;
        }
        switch (event) {
            case CheckpointEvent.Appended appended -> tracker.onPartAppended(appended);
            case CheckpointEvent.Sealed sealed -> {
                if (tracker.onSealed(sealed)) {
                    snapshotSender.onSealed(sealed.shared());
                    compaction.onSealed(sealed.checkpoint());
                }
            }
            case CheckpointEvent.Saved saved -> onSaved(saved);
            case CheckpointEvent.NotSaved(Checkpoint checkpoint) -> onNotSaved(checkpoint);
            case CheckpointEvent.PackRead read -> {
                if (snapshotSender.onPackRead(read)) {
                    compaction.onChunkDamaged();
                }
            }
            case CheckpointEvent.DownloadPlanned planned -> snapshotFetcher.onDownloadPlanned(planned);
            case CheckpointEvent.PackStored stored -> snapshotFetcher.onPackStored(stored);
        }
    }

    void onCheckpointFetched(Checkpoint checkpoint) {
        fetchedCheckpoint = checkpoint;
        feed.pauseExecution(this::saveFetchedCheckpoint);
    }

    private void saveFetchedCheckpoint(ExecutorOutput.Flushed flushed) {
        Checkpoint checkpoint = Objects.requireNonNull(fetchedCheckpoint);
        fetchedCheckpoint = null;
        if (comparison.checkSnapshot(checkpoint.header(), flushed.instanceSums())
                && compaction.saveCheckpoint(checkpoint, true)) {
            installingCheckpoint = checkpoint;
        } else {
            finishInstallation();
        }
    }

    private long getLoadedWatermark() {
        return loadedCheckpoint == null ? 0 : loadedCheckpoint.checkpoint().getWatermark();
    }

    private void onSaved(CheckpointEvent.Saved saved) {
        long watermark = saved.checkpoint().getWatermark();
        if (compaction.isDiscardUnsaved() && saved.checkpoint().discardedThrough() == store.getDiscardedThrough()) {
            backlogLimit.resetRecordCount();
        }
        compaction.onSaved();
        requiredWatermark = saved.checkpoint().getLogWatermark();
        store.logAnnouncements();
        rejoin.appendState();
        comparison.appendState();
        outbox.appendRecord(allocator.getState(), 0);
        if (saved.checkpoint() != installingCheckpoint) {
            return;
        }
        finishInstallation();
        if (watermark > store.getDecidedWatermark()) {
            counters.add(Metric.SNAPSHOTS_INSTALLED_TOTAL, 1);
            store.adoptSnapshot(watermark);
            proposer.removeRounds(watermark);
            submissions.expireFlights(Long.MAX_VALUE);
            tracker.restoreCheckpoint(saved);
        }
    }

    /** The next transfer fetches what a peer's checkpoint lacks. */
    private void onNotSaved(Checkpoint checkpoint) {
        compaction.onNotSaved(checkpoint);
        if (checkpoint == installingCheckpoint) {
            finishInstallation();
        } else {
            compaction.onChunkDamaged();
        }
    }

    private void finishInstallation() {
        installingCheckpoint = null;
        snapshotFetcher.finishInstallation();
        feed.resumeExecution();
    }

    /** Also replaces a peer's later checkpoint that is being saved, since a diverged replica does not truncate its log. */
    private void continueFinalCapture(CheckpointEvent event) {
        if (event instanceof CheckpointEvent.Appended appended) {
            tracker.onPartAppended(appended);
        } else if (event instanceof CheckpointEvent.Sealed(long captureId, Checkpoint checkpoint, var _)
                && captureId == CapturePlan.FINAL.captureId()
                && checkpoint.getWatermark() >= requiredWatermark) {
            outbox.addCheckpointTask(new CheckpointTask.Save(checkpoint, CheckpointTask.Save.Condition.NONE));
        }
    }
}
