package io.seatlog.replica.pipeline;

import io.seatlog.core.execution.Snapshot;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Writes snapshots, which yield the disk to the log unless they are urgent. */
final class SnapshotStage implements Stage<Snapshot> {
    private static final long DURABILITY_POLL_MICROS = 50_000;

    private final DurableStore store;
    private final Consumer<Snapshot> verifySnapshot;
    private final SnapshotPacer snapshotPacer;
    private final BooleanSupplier isUrgent;
    private final Predicate<Snapshot> canReplacePredecessor;
    private final Consumer<Snapshot> onSaved;
    private final Queue<Snapshot> waitingSnapshots = new ArrayDeque<>();

    SnapshotStage(
            DurableStore store,
            Consumer<Snapshot> verifySnapshot,
            SnapshotPacer snapshotPacer,
            BooleanSupplier isUrgent,
            Predicate<Snapshot> canReplacePredecessor,
            Consumer<Snapshot> onSaved) {
        this.store = store;
        this.verifySnapshot = verifySnapshot;
        this.snapshotPacer = snapshotPacer;
        this.isUrgent = isUrgent;
        this.canReplacePredecessor = canReplacePredecessor;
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
        waitingSnapshots.addAll(snapshots);
        while (!waitingSnapshots.isEmpty() && canReplacePredecessor.test(waitingSnapshots.element())) {
            Snapshot snapshot = waitingSnapshots.remove();
            verifySnapshot.accept(snapshot);
            if (isUrgent.getAsBoolean()) {
                store.saveSnapshotUrgently(snapshot);
            } else {
                store.saveSnapshot(snapshot, snapshotPacer.createSnapshotThrottle(() -> !isUrgent.getAsBoolean()));
            }
            onSaved.accept(snapshot);
        }
        return waitingSnapshots.isEmpty() ? NO_TIMEOUT : DURABILITY_POLL_MICROS;
    }
}
