package io.seatlog.replica.pipeline;

import io.seatlog.core.execution.Snapshot;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Writes snapshots, which yield the disk to the log unless they are urgent. */
final class SnapshotStage implements Stage<Snapshot> {
    private final DurableStore store;
    private final SnapshotPacer snapshotPacer;
    private final BooleanSupplier isUrgent;
    private final Consumer<Snapshot> onSaved;

    SnapshotStage(
            DurableStore store, SnapshotPacer snapshotPacer, BooleanSupplier isUrgent, Consumer<Snapshot> onSaved) {
        this.store = store;
        this.snapshotPacer = snapshotPacer;
        this.isUrgent = isUrgent;
        this.onSaved = onSaved;
    }

    @Override
    public Kind getKind() {
        return Kind.SNAPSHOT;
    }

    @Override
    public long countBytes(Snapshot snapshot) {
        return snapshot.countBytes();
    }

    @Override
    public long step(List<Snapshot> snapshots) {
        for (Snapshot snapshot : snapshots) {
            if (isUrgent.getAsBoolean()) {
                store.saveSnapshotUrgently(snapshot);
            } else {
                store.saveSnapshot(snapshot, snapshotPacer.createSnapshotThrottle(() -> !isUrgent.getAsBoolean()));
            }
            onSaved.accept(snapshot);
        }
        return NO_TIMEOUT;
    }
}
