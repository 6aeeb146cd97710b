package io.seatlog.replica;

import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.EnvelopeEncoder;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.replica.pipeline.DurableStore;
import io.seatlog.storage.CorruptedStorageException;
import io.seatlog.storage.Disk;
import io.seatlog.storage.Quarantine;
import io.seatlog.storage.SnapshotStore;
import io.seatlog.storage.WriteAheadLog;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's files, and the protocol state recovered from them. Has no threads, so the simulator uses it too. */
public record ReplicaStorage(ReplicaCore core, WriteAheadLog log, SnapshotStore snapshotStore, PositionMarker marker)
        implements DurableStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStorage.class);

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
                        new Snapshot(watermark, new TreeMap<>(), backup.parts()),
                        List.of(proposerState, new Message.SnapshotSaved(watermark)));
    }

    /** Lets the next start vote without a rejoin. Returns false, and changes nothing, if records are known to be missing. */
    public static boolean trustDisk(Disk disk, PositionMarker marker, CoreConfig config, int segmentBytes) {
        ReplicaStorage storage = replayFiles(disk, marker, config, 0, marker.readAllPositions());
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
        ReplicaStorage storage;
        try {
            storage = replayFiles(disk, marker, config, seed, List.of());
        } catch (CorruptedStorageException exception) {
            String prefix = Quarantine.moveFilesAside(disk);
            LOGGER.error(
                    "Storage in {} is damaged: {}. Moved the files to {}*; rejoining from peers.",
                    disk,
                    exception.getMessage(),
                    prefix);
            storage = replayFiles(disk, marker, config, seed, List.of());
        }
        storage.startWriting(segmentBytes);
        return storage;
    }

    /**
     * Changes no file, so that a rejected directory stays as it was.
     *
     * @param requiredPositions further positions without which the log counts as lost
     */
    private static ReplicaStorage replayFiles(
            Disk disk, PositionMarker marker, CoreConfig config, long seed, List<LogPosition> requiredPositions) {
        DiskInitializer.checkNotInterrupted(disk);
        var snapshotStore = new SnapshotStore(disk, config.identity());
        List<byte[]> parts = snapshotStore.read();
        var core = new ReplicaCore(config, parts == null ? null : Snapshot.decodeParts(parts), seed);
        var replay = new LogReplay(core, config.getReplicaCount());
        var log = WriteAheadLog.read(disk, config.identity(), replay::replayRecord);
        replay.checkComplete(parts != null);
        PositionMarker.Value value = marker.readValue();
        // A log without the marked segment continues another history, so reaching the position proves nothing.
        core.checkMarker(
                value != null
                                && (log.hasSegment(value.segmentId())
                                        || replay.getEnd().isBefore(value.position()))
                        ? value.position()
                        : null);
        requiredPositions.stream().filter(replay.getEnd()::isBefore).forEach(core::checkMarker);
        return new ReplicaStorage(core, log, snapshotStore, marker);
    }

    private void startWriting(int segmentBytes) {
        snapshotStore.startWriting();
        log.startWriting(segmentBytes);
    }

    @Override
    public void appendRecord(Output.LogRecord record, byte[] bytes) {
        log.append(bytes, record.retainUntil());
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
    public void saveSnapshot(Snapshot snapshot, Runnable throttle) {
        snapshotStore.save(snapshot.encodeParts(), throttle);
    }

    @Override
    public void saveSnapshotUrgently(Snapshot snapshot) {
        snapshotStore.saveUrgently(snapshot.encodeParts());
    }
}
