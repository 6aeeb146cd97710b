package io.seatlog.replica;

import static com.google.common.base.Preconditions.checkState;

import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EnvelopeEncoder;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.storage.CorruptedStorageException;
import io.seatlog.storage.Disk;
import io.seatlog.storage.Quarantine;
import io.seatlog.storage.SnapshotStore;
import io.seatlog.storage.StorageFiles;
import io.seatlog.storage.WriteAheadLog;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the first state of a founding member, completely or not at all, unless there is evidence that it has run. */
record DiskInitializer(Disk disk, PositionMarker marker, CoreConfig config, int segmentBytes) {
    /** While this file exists no replica starts, so the other files hold no vote and may be replaced. */
    private static final String FLAG_FILE = "init-in-progress";

    static void checkNotInterrupted(Disk disk) {
        checkState(
                !disk.listFiles().contains(FLAG_FILE),
                "'init' did not complete in %s: run it again, or empty the directory if this replica has ever run",
                disk);
    }

    void writeInitialState(@Nullable Snapshot snapshot, List<Message> extraMessages) {
        Output.LogRecord record = ReplicaCore.createInitialRecord(config);
        Envelope initial = record.envelope();
        var position = new LogPosition(initial.incarnation(), initial.position());
        checkState(!hasUsedFiles(), "cannot create a replica in %s: it already holds a log or a snapshot", disk);
        checkState(
                marker.readAllPositions().stream().noneMatch(position::isBefore),
                "cannot create a replica in %s: its position marker shows that this member has already run, so it would"
                        + " forget its votes. Start it on the empty directory to rejoin, or give a new cluster a new ID",
                disk);
        // Of two directories that were initialized for one member, only one may vote without a rejoin.
        marker.deleteOtherMarkers();

        disk.create(FLAG_FILE);
        disk.syncDirectory();
        StorageFiles.listStorageFiles(disk).forEach(disk::delete);
        disk.syncDirectory();
        var snapshotStore = new SnapshotStore(disk, config.identity());
        snapshotStore.startWriting();
        if (snapshot != null) {
            snapshotStore.save(snapshot.encodeParts());
        }
        List<Message> messages = Stream.concat(initial.messages().stream(), extraMessages.stream())
                .toList();
        try (var log = WriteAheadLog.read(disk, config.identity(), _ -> {})) {
            log.startWriting(segmentBytes);
            log.append(
                    new EnvelopeEncoder().encode(new Envelope(initial.incarnation(), initial.position(), messages)),
                    record.retainUntil());
            log.sync();
            marker.writeValue(new PositionMarker.Value(position, log.getSegmentId()));
        }
        disk.delete(FLAG_FILE);
        disk.syncDirectory();
    }

    private boolean hasUsedFiles() {
        if (Quarantine.hasDamagedFiles(disk)) {
            return true;
        }
        if (!disk.listFiles().contains(FLAG_FILE)) {
            return !StorageFiles.listStorageFiles(disk).isEmpty();
        }
        // The flag file may have been copied into a used directory.
        var recordCount = new AtomicInteger();
        try {
            WriteAheadLog.read(disk, _ -> recordCount.incrementAndGet());
        } catch (CorruptedStorageException _) {
            // An interrupted deletion leaves an incomplete log.
        }
        return recordCount.get() > 1;
    }
}
