package io.seatlog.simulator;

import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.replica.pipeline.DurableStore;
import java.util.ArrayList;
import java.util.List;

/** Shows the checkers what a replica syncs, and applies the planted bugs that concern storage. */
final class ObservedStore implements DurableStore {
    private final Cluster cluster;
    private final int replica;
    private final DurableStore store;
    private final List<Envelope> unsyncedRecords = new ArrayList<>();

    ObservedStore(Cluster cluster, int replica, DurableStore store) {
        this.cluster = cluster;
        this.replica = replica;
        this.store = store;
    }

    @Override
    public void appendRecord(Output.LogRecord record, byte[] bytes) {
        cluster.context.trace().hashBytes(bytes);
        store.appendRecord(record, bytes);
        unsyncedRecords.add(record.envelope());
    }

    @Override
    public void syncLog() {
        if (!cluster.bugInjector.skipsSync(replica, unsyncedRecords)) {
            store.syncLog();
            unsyncedRecords.forEach(record -> cluster.onRecordSynced(replica, record));
            unsyncedRecords.clear();
        }
    }

    @Override
    public void truncateLog(long through) {
        store.truncateLog(through);
    }

    /** The position of a record whose sync was skipped would expose its loss as a rollback, which masks that bug. */
    @Override
    public void writeMarker(LogPosition position) {
        if (unsyncedRecords.isEmpty()) {
            store.writeMarker(position);
        }
    }

    /** Nothing can block in virtual time, so there is no throttle. */
    @Override
    public void saveSnapshot(Snapshot snapshot, Runnable throttle) {
        store.saveSnapshot(rewriteSnapshot(snapshot), () -> {});
    }

    @Override
    public void saveSnapshotUrgently(Snapshot snapshot) {
        store.saveSnapshotUrgently(rewriteSnapshot(snapshot));
    }

    private Snapshot rewriteSnapshot(Snapshot snapshot) {
        return ResultComparisonChecker.removeSumsSometimes(cluster.bugInjector.rewriteSnapshot(snapshot));
    }
}
