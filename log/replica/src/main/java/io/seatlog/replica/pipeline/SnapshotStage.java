package io.seatlog.replica.pipeline;

import io.seatlog.command.chunk.ChunkStore.WritePace;
import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.checkpoint.CheckpointTask.Save.Condition;
import io.seatlog.core.protocol.runtime.SnapshotPriority;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and reads the chunks of checkpoints. Writes yield the disk to the log unless a replica waits for them. */
final class SnapshotStage implements Stage<CheckpointTask> {
    static final long PEER_CHECKPOINT_TIMEOUT_MICROS = 5_000_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotStage.class);
    private static final long DURABILITY_POLL_MICROS = 20_000;

    private record WaitingSave(CheckpointTask.Save save, long queuedMicros) {}

    private final DurableStore store;
    private final SnapshotPacer snapshotPacer;
    private final BackupCapture backups;
    private final Supplier<SnapshotPriority> priority;
    private final Predicate<CheckpointTask.Save> requestDurability;
    private final LongSupplier readMonotonicMicros;
    private final Consumer<CheckpointEvent> onEvent;
    private final Queue<WaitingSave> waitingSaves = new ArrayDeque<>();
    private List<Checkpoint> protocolPins = List.of();
    private Runnable throttle;

    /** @param requestDurability see {@link DurabilityGate#requestSave} */
    SnapshotStage(
            DurableStore store,
            SnapshotPacer snapshotPacer,
            BackupCapture backups,
            Supplier<SnapshotPriority> priority,
            Predicate<CheckpointTask.Save> requestDurability,
            LongSupplier readMonotonicMicros,
            Consumer<CheckpointEvent> onEvent) {
        this.store = store;
        this.snapshotPacer = snapshotPacer;
        this.backups = backups;
        this.priority = priority;
        this.requestDurability = requestDurability;
        this.readMonotonicMicros = readMonotonicMicros;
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
                waitingSaves.add(new WaitingSave(save, readMonotonicMicros.getAsLong()));
            } else if (task instanceof CheckpointTask.Pin(List<Checkpoint> checkpoints)) {
                protocolPins = checkpoints;
                updatePins();
            } else {
                runTask(task);
            }
        }
        while (!waitingSaves.isEmpty()
                && (waitingSaves.stream().anyMatch(waiting -> waiting.save.condition() == Condition.NONE)
                        || requestDurability.test(waitingSaves.element().save))) {
            runTask(waitingSaves.remove().save);
            throttle = createThrottle();
        }
        List.copyOf(waitingSaves).forEach(this::abandonIfOverdue);
        return waitingSaves.isEmpty() ? NO_TIMEOUT : DURABILITY_POLL_MICROS;
    }

    /** If the peers that have the history are lost, this replica's log is needed to compute it again. */
    private void abandonIfOverdue(WaitingSave waiting) {
        if (waiting.save.condition() == Condition.WAIT_WITH_TIMEOUT
                && readMonotonicMicros.getAsLong() - waiting.queuedMicros >= PEER_CHECKPOINT_TIMEOUT_MICROS) {
            LOGGER.warn("A peer's checkpoint is not installed yet, since too few replicas have its history");
            waitingSaves.remove(waiting);
            onEvent.accept(new CheckpointEvent.NotSaved(waiting.save.checkpoint()));
        }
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
