package io.seatlog.core.protocol;

import io.seatlog.command.Metric;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.protocol.admission.Submissions;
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
    private final ExecutorFeed feed;
    private final ResultComparison comparison;
    private final ClusterClock clock;
    private final Outbox outbox;
    private final Counters counters;

    /** The snapshot to restore at the start, or a peer's snapshot that is being saved. */
    private @Nullable Snapshot pendingSnapshot;

    /** A peer's snapshot that waits for the executor's last results, with which it must be compared. */
    private @Nullable Snapshot fetchedSnapshot;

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
        this.feed = feed;
        this.comparison = comparison;
        this.clock = clock;
        this.outbox = outbox;
        this.counters = counters;
    }

    void loadSnapshot(@Nullable Snapshot snapshot) {
        pendingSnapshot = snapshot;
        if (snapshot != null) {
            store.adoptSnapshot(snapshot.watermark());
            clock.setLastKnownMicros(snapshot.watermark());
        }
    }

    void setRequiredWatermark(long watermark) {
        requiredWatermark = watermark;
    }

    boolean isLogComplete() {
        return requiredWatermark <= (pendingSnapshot == null ? 0 : pendingSnapshot.watermark());
    }

    void start() {
        compaction.start(pendingSnapshot == null ? 0 : pendingSnapshot.watermark());
        if (pendingSnapshot != null) {
            feed.restoreSnapshot(pendingSnapshot);
            pendingSnapshot = null;
        }
    }

    boolean isSnapshotUrgent() {
        return pendingSnapshot != null || comparison.hasDiverged();
    }

    void onSnapshotCaptured(Snapshot snapshot) {
        if (comparison.hasDiverged()) {
            saveFinalSnapshot(snapshot);
            return;
        }
        snapshotSender.onSnapshotCaptured(snapshot, feed.getProgress().deduplicationBytes());
        compaction.onSnapshotCaptured(snapshot);
    }

    void onSnapshotSaved(Snapshot snapshot) {
        counters.add(Metric.SNAPSHOTS_SAVED_TOTAL, 1);
        if (comparison.hasDiverged()) {
            return;
        }
        compaction.onSnapshotSaved(snapshot);
        requiredWatermark = snapshot.watermark();
        store.logAnnouncements();
        rejoin.appendState();
        comparison.appendState();
        outbox.appendRecord(allocator.getState(), 0);
        if (snapshot != pendingSnapshot) {
            return;
        }
        pendingSnapshot = null;
        finishInstallation();
        if (snapshot.watermark() > store.getDecidedWatermark()) {
            counters.add(Metric.SNAPSHOTS_INSTALLED_TOTAL, 1);
            store.adoptSnapshot(snapshot.watermark());
            proposer.removeRounds(snapshot.watermark());
            submissions.expireFlights(Long.MAX_VALUE);
            feed.restoreSnapshot(snapshot);
        }
    }

    void onSnapshotFetched(Snapshot snapshot) {
        fetchedSnapshot = snapshot;
        feed.pauseExecution();
    }

    void saveFetchedSnapshot() {
        Snapshot snapshot = Objects.requireNonNull(fetchedSnapshot);
        fetchedSnapshot = null;
        if (comparison.checkSnapshot(snapshot) && compaction.saveSnapshot(snapshot)) {
            pendingSnapshot = snapshot;
        } else {
            finishInstallation();
        }
    }

    private void finishInstallation() {
        snapshotFetcher.finishInstallation();
        feed.resumeExecution();
    }

    /** Also replaces a peer's later snapshot that is being saved, since a diverged replica does not truncate its log. */
    private void saveFinalSnapshot(Snapshot snapshot) {
        if (snapshot.watermark() >= requiredWatermark) {
            outbox.saveSnapshot(snapshot);
        }
    }
}
