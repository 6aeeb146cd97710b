package io.seatlog.replica;

import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EnvelopeDecoder;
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
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's files, and the protocol state recovered from them. Has no threads, so the simulator uses it too. */
public record ReplicaStorage(ReplicaCore core, WriteAheadLog log, SnapshotStore snapshotStore, PositionMarker marker)
        implements DurableStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStorage.class);

    /** Makes {@code disk} that of a founding member of a cluster. */
    public static void initializeDisk(Disk disk, PositionMarker marker, CoreConfig config, int segmentBytes) {
        try (var log = openEmptyLog(disk, segmentBytes)) {
            writeInitialRecord(log, marker, config, List.of());
        }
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
        try (var log = openEmptyLog(disk, segmentBytes)) {
            new SnapshotStore(disk).save(new Snapshot(watermark, new TreeMap<>(), backup.parts()).encodeParts());
            writeInitialRecord(log, marker, config, List.of(proposerState, new Message.SnapshotSaved(watermark)));
        }
    }

    /** An interrupted restore leaves a snapshot and an empty log. */
    static void requireNoSnapshot(Disk disk) {
        if (new SnapshotStore(disk).load() != null) {
            throw createNotEmptyError(disk);
        }
    }

    private static WriteAheadLog openEmptyLog(Disk disk, int segmentBytes) {
        return WriteAheadLog.open(disk, segmentBytes, _ -> {
            throw createNotEmptyError(disk);
        });
    }

    private static IllegalStateException createNotEmptyError(Disk disk) {
        return new IllegalStateException(
                "cannot create a replica in " + disk + ": it already holds a log or a snapshot");
    }

    private static void writeInitialRecord(
            WriteAheadLog log, PositionMarker marker, CoreConfig config, List<Message> extraMessages) {
        Output.LogRecord record = ReplicaCore.createInitialRecord(config);
        Envelope initial = record.envelope();
        List<Message> messages = Stream.concat(initial.messages().stream(), extraMessages.stream())
                .toList();
        log.append(
                new EnvelopeEncoder().encode(new Envelope(initial.incarnation(), initial.position(), messages)),
                record.retainUntil());
        log.sync();
        marker.writePosition(new LogPosition(initial.incarnation(), initial.position()));
    }

    /** Lets the next start vote without a rejoin. Returns false, and changes nothing, if records are known to be missing. */
    public static boolean trustDisk(Disk disk, PositionMarker marker, CoreConfig config, int segmentBytes) {
        ReplicaStorage storage = replayFiles(disk, marker, config, segmentBytes, 0);
        try (WriteAheadLog log = storage.log) {
            if (!storage.core.trustDisk()) {
                return false;
            }
            Output output = storage.core.takeOutput();
            output.records()
                    .forEach(record ->
                            log.append(new EnvelopeEncoder().encode(record.envelope()), record.retainUntil()));
            log.sync();
            marker.writePosition(Objects.requireNonNull(output.marker()));
            return true;
        }
    }

    /** Replays the files. Damaged files are moved aside, and the replica then rejoins as if its disk were empty. */
    public static ReplicaStorage open(
            Disk disk, PositionMarker marker, CoreConfig config, int segmentBytes, long seed) {
        try {
            return replayFiles(disk, marker, config, segmentBytes, seed);
        } catch (CorruptedStorageException exception) {
            String prefix = Quarantine.moveFilesAside(disk);
            LOGGER.error(
                    "Storage in {} is damaged: {}. Moved the files to {}*; rejoining from peers.",
                    disk,
                    exception.getMessage(),
                    prefix);
            return replayFiles(disk, marker, config, segmentBytes, seed);
        }
    }

    private static ReplicaStorage replayFiles(
            Disk disk, PositionMarker marker, CoreConfig config, int segmentBytes, long seed) {
        var snapshotStore = new SnapshotStore(disk);
        List<byte[]> parts = snapshotStore.load();
        var core = new ReplicaCore(config, parts == null ? null : Snapshot.decodeParts(parts), seed);
        var decoder = new EnvelopeDecoder(config.getReplicaCount());
        var log = WriteAheadLog.open(disk, segmentBytes, record -> core.replayRecord(decoder.decode(record)));
        if (!core.isLogComplete()) {
            log.close();
            throw new CorruptedStorageException("the log is truncated beyond the snapshot, which is missing or old");
        }
        core.checkMarker(marker.readPosition());
        return new ReplicaStorage(core, log, snapshotStore, marker);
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
        marker.writePosition(position);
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
