package io.seatlog.replica;

import com.google.common.base.Stopwatch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.StateMachine;
import io.seatlog.command.chunk.Chunk;
import io.seatlog.command.chunk.ChunkStore.Roots;
import io.seatlog.command.chunk.ChunkStore.WritePace;
import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.checkpoint.CheckpointStore;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.EnvelopeEncoder;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.protocol.results.ReplayExecutor;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.replica.pipeline.DurableStore;
import io.seatlog.storage.CorruptedStorageException;
import io.seatlog.storage.Disk;
import io.seatlog.storage.Quarantine;
import io.seatlog.storage.SnapshotStore;
import io.seatlog.storage.WriteAheadLog;
import io.seatlog.storage.WrongOwnerException;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's files, and the protocol state recovered from them. Has no threads, so the simulator uses it too. */
public record ReplicaStorage(
        ReplicaCore core,
        WriteAheadLog log,
        SnapshotStore snapshotStore,
        CheckpointStore checkpoints,
        PositionMarker marker)
        implements DurableStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStorage.class);

    /** @param needsExecution whether the log must be executed before the start, see {@link LogReplay} */
    private record Replayed(
            ReplicaStorage storage,
            CheckpointEvent.@Nullable Saved saved,
            boolean needsExecution,
            long executableMicros) {}

    /** Makes {@code disk} that of a founding member of a cluster. */
    public static void initializeDisk(Disk disk, PositionMarker marker, CoreConfig config, int segmentBytes) {
        new DiskInitializer(disk, marker, config, segmentBytes).writeInitialState(null, List.of());
    }

    /** Makes {@code disk} look like that of a founding member whose commands so far are all in a snapshot. */
    static void restoreDisk(Disk disk, PositionMarker marker, CoreConfig config, int segmentBytes, Backup backup) {
        long watermark = backup.watermarkMicros();
        // Without a previous instance, every replica would announce that it has never used a timestamp. The protocol
        // cannot otherwise reach a state in which that is true and a snapshot has content.
        var proposerState = new Message.ProposerState(
                watermark - Proposal.STALENESS_BOUND_MICROS,
                TimestampVector.createZero(config.getReplicaCount()),
                watermark);
        new DiskInitializer(disk, marker, config, segmentBytes)
                .writeInitialState(
                        new Snapshot(watermark, new TreeMap<>(), backup.parts())
                                .withFirstClusterVersion(config.getEpoch().clusterVersion()),
                        List.of(proposerState, new Message.SnapshotSaved(watermark)));
    }

    /** Lets the next start vote without a rejoin. Returns false, and changes nothing, if records are known to be missing. */
    public static boolean trustDisk(Disk disk, PositionMarker marker, CoreConfig config, int segmentBytes) {
        ReplicaStorage storage = replayFiles(
                        disk,
                        marker,
                        config,
                        0,
                        marker.readAllPositions(),
                        config.heap().maxStoreBytes())
                .storage;
        if (!storage.core.trustDisk()) {
            return false;
        }
        // The incarnation stays the same, so an earlier marker would still validate a copy from its time.
        marker.deleteOtherMarkers();
        storage.startWriting(segmentBytes);
        try (WriteAheadLog log = storage.log) {
            Output output = storage.core.takeOutput();
            output.records()
                    .forEach(record ->
                            log.append(new EnvelopeEncoder().encode(record.envelope()), record.retainUntil()));
            log.sync();
            storage.writeMarker(Objects.requireNonNull(output.marker()));
            return true;
        }
    }

    /** Replays the files. Damaged files are moved aside, and the replica then rejoins as if its disk were empty. */
    public static ReplicaStorage open(
            Disk disk, PositionMarker marker, CoreConfig config, int segmentBytes, long seed) {
        return openFiles(disk, marker, config, segmentBytes, seed, Long.MAX_VALUE).storage;
    }

    /**
     * Like {@link #open(Disk, PositionMarker, CoreConfig, int, long)}, also for a log that spans two epochs. That
     * is first executed on {@code stateMachine}, and the start then restores the resulting snapshot.
     */
    public static ReplicaStorage open(
            Disk disk,
            PositionMarker marker,
            CoreConfig config,
            int segmentBytes,
            long seed,
            StateMachine stateMachine) {
        return open(disk, marker, config, segmentBytes, seed, stateMachine, new ExecutionListener() {});
    }

    /** @param replayListener observes the execution of a log that spans two epochs */
    public static ReplicaStorage open(
            Disk disk,
            PositionMarker marker,
            CoreConfig config,
            int segmentBytes,
            long seed,
            StateMachine stateMachine,
            ExecutionListener replayListener) {
        ReplicaStorage storage =
                openOrAdvanceSnapshot(disk, marker, config, segmentBytes, seed, stateMachine, replayListener);
        // What could not execute was all in memory at once before the restart.
        return storage != null ? storage : open(disk, marker, config, segmentBytes, seed);
    }

    /** Returns null if the log had to be executed. */
    private static @Nullable ReplicaStorage openOrAdvanceSnapshot(
            Disk disk,
            PositionMarker marker,
            CoreConfig config,
            int segmentBytes,
            long seed,
            StateMachine stateMachine,
            ExecutionListener replayListener) {
        long maxStoreBytes = config.heap().maxStoreBytes();
        var stopwatch = Stopwatch.createStarted();
        Replayed replayed = openFiles(disk, marker, config, segmentBytes, seed, maxStoreBytes);
        if (stopwatch.elapsed().toSeconds() > 0) {
            LOGGER.info("Read the checkpoint and the log in {}", stopwatch);
        }
        if (!replayed.needsExecution) {
            return replayed.storage;
        }
        LOGGER.info("The log spans two epochs; executing it before the start");
        replayed.storage.log.close();
        // Any later use of replayed would keep its core's instances and its restored table on the heap.
        CheckpointStore checkpoints = replayed.storage.checkpoints;
        long executableMicros = replayed.executableMicros;
        var executor = new ReplayExecutor(config, stateMachine, replayListener, checkpoints, replayed.saved);
        var decoder = new EnvelopeDecoder(config.getReplicaCount());
        var pacer = new ReplayPacer(replayListener);
        WriteAheadLog.read(disk, config.identity(), record -> {
            executor.replayRecord(decoder.decode(record), executableMicros);
            pacer.onRecordReplayed(record.length, executor.getWatermark());
        });
        Checkpoint checkpoint = executor.sealCheckpoint();
        if (checkpoint != null) {
            pacer.waitUntilDurable(checkpoint.getWatermark());
            checkpoints.runTask(
                    new CheckpointTask.Save(checkpoint, CheckpointTask.Save.Condition.NONE), WritePace.URGENT);
        }
        return null;
    }

    private static Replayed openFiles(
            Disk disk, PositionMarker marker, CoreConfig config, int segmentBytes, long seed, long maxStoreBytes) {
        Replayed replayed;
        try {
            replayed = replayFiles(disk, marker, config, seed, List.of(), maxStoreBytes);
        } catch (CorruptedStorageException exception) {
            String prefix = Quarantine.moveFilesAside(disk);
            LOGGER.error(
                    "Storage in {} is damaged: {}. Moved the files to {}*; rejoining from peers.",
                    disk,
                    exception.getMessage(),
                    prefix);
            replayed = replayFiles(disk, marker, config, seed, List.of(), maxStoreBytes);
            replayed.storage.startWriting(segmentBytes);
            var damagedStore = new SnapshotStore(Quarantine.viewDamagedFiles(disk, prefix), config.identity());
            replayed.storage.checkpoints.salvageChunks(damagedStore.listSalvageableChunks(), damagedStore);
            return replayed;
        } catch (WrongOwnerException exception) {
            if (!UnusedStorage.deleteIfUnused(disk, config.getReplicaCount())) {
                throw exception;
            }
            LOGGER.warn("Deleted the empty log in {}, which a start with another configuration had created", disk);
            replayed = replayFiles(disk, marker, config, seed, List.of(), maxStoreBytes);
        }
        replayed.storage.startWriting(segmentBytes);
        return replayed;
    }

    /**
     * Changes no file, so that a rejected directory stays as it was.
     *
     * @param requiredPositions further positions without which the log counts as lost
     */
    private static Replayed replayFiles(
            Disk disk,
            PositionMarker marker,
            CoreConfig config,
            long seed,
            List<LogPosition> requiredPositions,
            long maxStoreBytes) {
        DiskInitializer.checkNotInterrupted(disk);
        var snapshotStore = new SnapshotStore(disk, config.identity());
        return snapshotStore.readRoots(
                roots -> replayLog(disk, marker, config, snapshotStore, roots, seed, requiredPositions, maxStoreBytes));
    }

    private static Replayed replayLog(
            Disk disk,
            PositionMarker marker,
            CoreConfig config,
            SnapshotStore snapshotStore,
            Roots roots,
            long seed,
            List<LogPosition> requiredPositions,
            long maxStoreBytes) {
        var checkpoints = new CheckpointStore(snapshotStore, roots);
        var replay = new LogReplay(config, checkpoints, maxStoreBytes, seed);
        CheckpointEvent.Saved saved = replay.getSaved();
        if (saved != null) {
            config.heap()
                    .storedLimits()
                    .checkSnapshot(Chunk.sumBytes(saved.checkpoint().parts()));
        }
        var log = WriteAheadLog.read(disk, config.identity(), record -> {
            replay.replayRecord(record);
            config.heap().storedLimits().checkTable(replay.getRestoredTableBytes());
        });
        replay.checkComplete();
        if (replay.finishReplay(log)) {
            LOGGER.info(
                    "The log needs more than its {} MiB of the heap; the executor will read it from the disk",
                    config.heap().maxStoreBytes() >> 20);
        }
        ReplicaCore core = replay.getCore();
        PositionMarker.Value value = marker.readValue();
        // A log without the marked segment continues another history, so reaching the position proves nothing.
        // A marker of format 1 names no segment, and may be left from before a move of the directory.
        core.checkMarker(
                value != null
                                && ((value.segmentId() != WriteAheadLog.FORMAT_1_SEGMENT_ID
                                                && log.hasSegment(value.segmentId()))
                                        || replay.getEnd().isBefore(value.position()))
                        ? value.position()
                        : null);
        requiredPositions.stream().filter(replay.getEnd()::isBefore).forEach(core::checkMarker);
        return new Replayed(
                new ReplicaStorage(core, log, snapshotStore, checkpoints, marker),
                saved,
                replay.needsEarlierEpoch(),
                replay.getExecutableMicros());
    }

    private void startWriting(int segmentBytes) {
        snapshotStore.startWriting();
        log.startWriting(segmentBytes);
    }

    @Override
    public void appendRecord(Output.LogRecord record, byte[] bytes, int length) {
        log.append(bytes, length, record.retainUntil());
    }

    @Override
    public void syncLog() {
        log.sync();
    }

    @Override
    public void truncateLog(long through) {
        log.truncateThrough(through);
    }

    @Override
    public void writeMarker(LogPosition position) {
        marker.writeValue(new PositionMarker.Value(position, log.getSegmentId()));
    }

    @Override
    public @Nullable CheckpointEvent runCheckpointTask(CheckpointTask task, WritePace pace) {
        return checkpoints.runTask(task, pace);
    }
}
