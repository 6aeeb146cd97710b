package io.seatlog.replica.pipeline;

import io.seatlog.command.chunk.ChunkStore.WritePace;
import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.protocol.runtime.SnapshotPriority;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Writes and reads the chunks of checkpoints. Writes yield the disk to the log unless a replica waits for them. */
final class SnapshotStage implements Stage<CheckpointTask> {
    private static final long DURABILITY_POLL_MICROS = 50_000;

    private final DurableStore store;
    private final SnapshotPacer snapshotPacer;
    private final BackupCapture backups;
    private final Supplier<SnapshotPriority> priority;
    private final Predicate<Snapshot> canReplacePredecessor;
    private final Consumer<CheckpointEvent> onEvent;
    private final Queue<CheckpointTask.Save> waitingSaves = new ArrayDeque<>();
    private List<Checkpoint> protocolPins = List.of();
    private Runnable throttle;

    /** @param canReplacePredecessor receives the header of an own checkpoint; a forced save after it overrides the answer */
    SnapshotStage(
            DurableStore store,
            SnapshotPacer snapshotPacer,
            BackupCapture backups,
            Supplier<SnapshotPriority> priority,
            Predicate<Snapshot> canReplacePredecessor,
            Consumer<CheckpointEvent> onEvent) {
        this.store = store;
        this.snapshotPacer = snapshotPacer;
        this.backups = backups;
        this.priority = priority;
        this.canReplacePredecessor = canReplacePredecessor;
        this.onEvent = onEvent;
        throttle = createThrottle();
    }

    @Override
    public Kind getKind() {
        return Kind.SNAPSHOT;
    }

    @Override
    public long countBytes(CheckpointTask task) {
        return task.countBytes();
    }

    @Override
    public long step(List<CheckpointTask> tasks) {
        for (CheckpointTask task : tasks) {
            if (task instanceof CheckpointTask.Save save) {
                waitingSaves.add(save);
            } else if (task instanceof CheckpointTask.Pin(List<Checkpoint> checkpoints)) {
                protocolPins = checkpoints;
                updatePins();
            } else {
                runTask(task);
            }
        }
        while (!waitingSaves.isEmpty()
                && (waitingSaves.stream().anyMatch(CheckpointTask.Save::isForced)
                        || canReplacePredecessor.test(
                                waitingSaves.element().checkpoint().header()))) {
            runTask(waitingSaves.remove());
            throttle = createThrottle();
        }
        return waitingSaves.isEmpty() ? NO_TIMEOUT : DURABILITY_POLL_MICROS;
    }

    private void runTask(CheckpointTask task) {
        CheckpointEvent event = store.runCheckpointTask(
                task, priority.get() == SnapshotPriority.URGENT ? WritePace.URGENT : new WritePace(false, throttle));
        if (event instanceof CheckpointEvent.Sealed sealed && backups.hasDueBackup()) {
            backups.onSealed(sealed);
            updatePins();
        }
        if (event != null) {
            onEvent.accept(event);
        }
    }

    private void updatePins() {
        runTask(new CheckpointTask.Pin(Stream.concat(protocolPins.stream(), backups.listPinnedCheckpoints().stream())
                .toList()));
    }

    private Runnable createThrottle() {
        return snapshotPacer.createSnapshotThrottle(
                () -> priority.get() == SnapshotPriority.BACKGROUND && !backups.hasDueBackup());
    }
}
