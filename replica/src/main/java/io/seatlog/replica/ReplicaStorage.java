package io.seatlog.replica;

import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.EnvelopeEncoder;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.protocol.Output;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.storage.CorruptedStorageException;
import io.seatlog.storage.Disk;
import io.seatlog.storage.Quarantine;
import io.seatlog.storage.SnapshotStore;
import io.seatlog.storage.WriteAheadLog;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's files, and the protocol state recovered from them. Has no threads, so the simulator uses it too. */
public record ReplicaStorage(ReplicaCore core, WriteAheadLog log, SnapshotStore snapshotStore) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStorage.class);

    /** Makes {@code disk} that of a founding member of a cluster. */
    public static void initializeDisk(Disk disk, CoreConfig config, int segmentBytes) {
        try (var log = WriteAheadLog.open(disk, segmentBytes, _ -> {
            throw new IllegalStateException("cannot create a replica in " + disk + ": it already holds a log");
        })) {
            Output.LogRecord record = ReplicaCore.createInitialRecord(config);
            log.append(new EnvelopeEncoder().encode(record.envelope()), record.retainUntil());
            log.sync();
        }
    }

    /** Replays the files. Damaged files are moved aside, and the replica then rejoins as if its disk were empty. */
    public static ReplicaStorage open(Disk disk, CoreConfig config, int segmentBytes, long seed) {
        try {
            return replayFiles(disk, config, segmentBytes, seed);
        } catch (CorruptedStorageException exception) {
            String prefix = Quarantine.moveFilesAside(disk);
            LOGGER.error(
                    "Storage in {} is damaged: {}. Moved the files to {}*; rejoining from peers.",
                    disk,
                    exception.getMessage(),
                    prefix);
            return replayFiles(disk, config, segmentBytes, seed);
        }
    }

    private static ReplicaStorage replayFiles(Disk disk, CoreConfig config, int segmentBytes, long seed) {
        var snapshotStore = new SnapshotStore(disk);
        List<byte[]> parts = snapshotStore.load();
        var core = new ReplicaCore(config, parts == null ? null : Snapshot.decodeParts(parts), seed);
        var decoder = new EnvelopeDecoder(config.getReplicaCount());
        var log = WriteAheadLog.open(disk, segmentBytes, record -> core.replayRecord(decoder.decode(record)));
        if (!core.isLogComplete()) {
            log.close();
            throw new CorruptedStorageException("the log is truncated beyond the snapshot, which is missing or old");
        }
        return new ReplicaStorage(core, log, snapshotStore);
    }
}
