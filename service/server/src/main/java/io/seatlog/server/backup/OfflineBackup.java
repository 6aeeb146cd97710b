package io.seatlog.server.backup;

import io.seatlog.config.ClusterConfig;
import io.seatlog.replica.Backup;
import io.seatlog.replica.SavedState;
import io.seatlog.seats.SeatInventory;
import io.seatlog.server.SeatServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A backup from the directories of stopped replicas; see {@link SavedState#replayLogs}. */
public final class OfflineBackup {
    private OfflineBackup() {}

    public static BackupFile writeFile(ClusterConfig config, List<Path> dataDirectories, Path target)
            throws IOException {
        return BackupFile.writeFile(target, BackupFile.createChunks(config, replayLogs(config, dataDirectories)));
    }

    static Backup replayLogs(ClusterConfig config, List<Path> dataDirectories) {
        return SavedState.replayLogs(
                SeatServer.createReplicaOptions(
                        config, config.getReplicaNames().getFirst(), dataDirectories.getFirst()),
                dataDirectories,
                new SeatInventory(config.getSeatCount()));
    }
}
