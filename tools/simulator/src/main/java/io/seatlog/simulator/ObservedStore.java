package io.seatlog.simulator;

import io.seatlog.command.chunk.ChunkStore.WritePace;
import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.checkpoint.ChunkPacks;
import io.seatlog.core.checkpoint.RecordLog;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.replica.pipeline.DurableStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Shows the checkers what a replica syncs, and applies the planted bugs that concern storage. */
final class ObservedStore implements DurableStore {
    private final Checkers checkers;
    private final Machine machine;
    private final DurableStore store;
    private final List<Envelope> unsyncedRecords = new ArrayList<>();

    ObservedStore(Checkers checkers, Machine machine, DurableStore store) {
        this.checkers = checkers;
        this.machine = machine;
        this.store = store;
    }

    @Override
    public void appendRecord(Output.LogRecord record, byte[] bytes, int length) {
        machine.context.trace().hashBytes(Arrays.copyOf(bytes, length));
        store.appendRecord(record, bytes, length);
        unsyncedRecords.add(record.envelope());
    }

    @Override
    public void syncLog() {
        if (!checkers.bugInjector.skipsSync(machine.index, unsyncedRecords)) {
            store.syncLog();
            unsyncedRecords.forEach(record -> checkers.onRecordSynced(machine.index, record));
            unsyncedRecords.forEach(machine::onRecordSynced);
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
    public @Nullable CheckpointEvent runCheckpointTask(CheckpointTask task, WritePace pace) {
        var unthrottled = new WritePace(pace.isUrgent(), () -> {});
        if (!(task instanceof CheckpointTask.Save(Checkpoint checkpoint, CheckpointTask.Save.Condition condition))) {
            CheckpointEvent event = store.runCheckpointTask(task, unthrottled);
            if (task instanceof CheckpointTask.PlanDownload plan
                    && event instanceof CheckpointEvent.DownloadPlanned planned
                    && !planned.plan()
                            .records()
                            .equals(ChunkPacks.joinManifest(plan.manifestPieces())
                                    .records())) {
                checkers.coverage.addCount(Coverage.Event.MIXED_CHECKPOINT, 1);
            }
            return event;
        }
        checkers.feeds.checkSave(machine.index, checkpoint.getWatermark());
        RecordLog records = checkers.bugInjector.rewriteRecords(checkpoint.records());
        checkers.coverage.addCount(
                Coverage.Event.INCREMENTAL_CHECKPOINT, records.deltas().size() > 1 ? 1 : 0);
        checkers.coverage.addCount(Coverage.Event.RESULT_LOG, checkpoint.isSelfContained() ? 0 : 1);

        var rewritten = new CheckpointTask.Save(
                new Checkpoint(
                        rewriteSnapshot(checkpoint.header()),
                        records,
                        checkpoint.parts(),
                        checkpoint.results(),
                        checkpoint.discardedThrough()),
                condition);
        return store.runCheckpointTask(rewritten, unthrottled) instanceof CheckpointEvent.Saved saved
                ? new CheckpointEvent.Saved(
                        checkpoint,
                        checkpoint.header().withParts(saved.snapshot().applierParts()))
                : new CheckpointEvent.NotSaved(checkpoint);
    }

    private Snapshot rewriteSnapshot(Snapshot snapshot) {
        return ResultComparisonChecker.removeSumsSometimes(checkers.bugInjector.rewriteSnapshot(snapshot));
    }
}
