package io.seatlog.replica;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.core.execution.Snapshot;
import io.seatlog.storage.FileDisk;
import io.seatlog.storage.SnapshotStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads the state of a replica that is not running, such as one that has diverged and serves no backup. */
public final class SavedState {
    private SavedState() {}

    /**
     * Returns the last snapshot in {@code dataDirectory}, without the later commands in the log.
     *
     * @throws IllegalArgumentException if there is none
     */
    public static Backup loadSnapshot(Path dataDirectory) {
        checkArgument(Files.isDirectory(dataDirectory), "%s is not a directory", dataDirectory);
        try (var disk = new FileDisk(dataDirectory)) {
            List<byte[]> parts = new SnapshotStore(disk).load();
            checkArgument(parts != null, "%s holds no snapshot", dataDirectory);
            Snapshot snapshot = Snapshot.decodeParts(parts);
            return new Backup(snapshot.watermark(), snapshot.applierParts());
        }
    }
}
