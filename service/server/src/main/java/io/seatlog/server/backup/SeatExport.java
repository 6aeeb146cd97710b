package io.seatlog.server.backup;

import io.seatlog.applier.CommandApplier;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.config.ClusterConfig;
import io.seatlog.replica.Backup;
import io.seatlog.replica.SavedState;
import io.seatlog.replica.SavedState.ReplayedState;
import io.seatlog.seats.SeatInventory;
import io.seatlog.seats.SeatState;
import io.seatlog.seats.StoredSeat;
import io.seatlog.storage.CorruptedStorageException;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;

/** Lists the held and sold seats of a backup with their owners, which the seat map lacks. */
public final class SeatExport {
    private SeatExport() {}

    /** Writes nothing unless the whole file is intact. As in a seat map, a hold that expired by the watermark is free. */
    public static void writeCsv(Path backupFile, Writer output) throws IOException {
        var parts = new BackupParts(backupFile);
        var header = parts.getFile().header();
        writeCsv(
                new Backup(header.getWatermarkMicros(), parts),
                header.getSeatCount(),
                BackupFile.getCatalogSeats(header),
                header.getRetryWindowMs(),
                output);
    }

    /**
     * Exports the snapshot and the log of a replica that is not running, and returns the time through which they are complete.
     *
     * @throws IOException also if only the snapshot is readable or commands are undetermined, after exporting the rest
     */
    public static Instant writeSnapshotCsv(ClusterConfig config, Path dataDirectory, Writer output) throws IOException {
        try {
            ReplayedState state = OfflineBackup.replayLogs(config, List.of(dataDirectory), false);
            Instant time = writeStateCsv(config, state.backup(), output);
            if (!state.undeterminedCommands().isEmpty()) {
                throw new IOException(OfflineBackup.describeOmission("the export", state.undeterminedCommands()));
            }
            return time;
        } catch (CorruptedStorageException damage) {
            Backup snapshot;
            try {
                snapshot = SavedState.loadSnapshot(dataDirectory);
            } catch (IllegalArgumentException noSnapshot) {
                damage.addSuppressed(noSnapshot);
                throw damage;
            }
            Instant time = writeStateCsv(config, snapshot, output);
            throw new IOException("the export lacks the commands after " + time + ": " + damage.getMessage(), damage);
        }
    }

    private static Instant writeStateCsv(ClusterConfig config, Backup state, Writer output) throws IOException {
        writeCsv(
                state,
                config.getSeatCount(),
                config.getCatalogSeats(),
                config.getRetryWindow().toMillis(),
                output);
        output.flush();
        return Instant.ofEpochMilli(state.watermarkMicros() / 1000);
    }

    private static void writeCsv(Backup state, int seatCount, long catalogSeats, long retryWindowMillis, Writer output)
            throws IOException {
        var restored = new Inventory(seatCount, catalogSeats);
        new CommandApplier(restored, retryWindowMillis * 1000).restoreSnapshot(state.parts());
        SeatInventory inventory = restored.getSeats();
        long watermarkMillis = state.watermarkMicros() / 1000;

        output.write("seat,state,owner,expires_at_ms\n");
        for (int seat = 0; seat < inventory.getSeatCount(); seat++) {
            StoredSeat stored = inventory.getStoredSeat(seat);
            if (stored.state() == SeatState.SOLD) {
                output.write(seat + ",SOLD," + stored.owner() + ",\n");
            } else if (stored.state() == SeatState.HELD && stored.expiresAtMillis() > watermarkMillis) {
                output.write(seat + ",HELD," + stored.owner() + "," + stored.expiresAtMillis() + "\n");
            }
        }
    }
}
