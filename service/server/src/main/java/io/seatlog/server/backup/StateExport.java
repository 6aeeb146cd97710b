package io.seatlog.server.backup;

import io.seatlog.applier.CommandApplier;
import io.seatlog.catalog.state.Catalog;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.config.ClusterConfig;
import io.seatlog.feed.CompleteTimes;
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
import java.util.Map;
import java.util.function.Consumer;

/** Writes the state of a backup or a stopped replica as CSV, with the owners that the maps lack. */
public final class StateExport {
    public enum Content {
        /** The held and sold numbered seats. */
        SEATS,
        /** The events, and the held, sold and refunded carts. */
        CATALOG,
        /** The events and the sold carts, as {@code seatlog import} reads them. */
        IMPORT
    }

    private final Content content;
    private final Writer output;
    private final Consumer<String> printNotice;

    /** @param printNotice receives what the output lacks */
    public StateExport(Content content, Writer output, Consumer<String> printNotice) {
        this.content = content;
        this.output = output;
        this.printNotice = printNotice;
    }

    /** Writes nothing unless the whole file is intact. As in a seat map, a hold that expired by the watermark is free. */
    public void writeBackupCsv(Path backupFile) throws IOException {
        var parts = new BackupParts(backupFile);
        var header = parts.getFile().header();
        writeCsv(
                new Backup(header.getWatermarkMicros(), parts, Map.of(), BackupFile.getClusterVersion(header)),
                header.getSeatCount(),
                BackupFile.getCatalogSeats(header),
                header.getRetryWindowMs());
    }

    /**
     * Exports the snapshot and the log of a replica that is not running, and returns the time through which they are complete.
     *
     * @throws IOException also if only the snapshot is readable or commands are undetermined, after exporting the rest
     */
    public Instant writeSnapshotCsv(ClusterConfig config, Path dataDirectory) throws IOException {
        try {
            ReplayedState state = OfflineBackup.replayLogs(config, List.of(dataDirectory), false);
            Instant time = writeStateCsv(config, state.backup());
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
            Instant time = writeStateCsv(config, snapshot);
            throw new IOException("the export lacks the commands after " + time + ": " + damage.getMessage(), damage);
        }
    }

    private Instant writeStateCsv(ClusterConfig config, Backup state) throws IOException {
        ClusterConfig grown = config.withCapacity(state.capacity());
        writeCsv(
                state,
                grown.getSeatCount(),
                grown.getCatalogSeats(),
                config.getRetryWindow().toMillis());
        output.flush();
        return Instant.ofEpochMilli(CompleteTimes.toCompleteMillis(state.watermarkMicros()));
    }

    private void writeCsv(Backup state, int seatCount, long catalogSeats, long retryWindowMillis) throws IOException {
        var restored = new Inventory(seatCount, catalogSeats);
        new CommandApplier(BackupFile.createStateMachine(restored, state.clusterVersion()), retryWindowMillis * 1000)
                .restoreSnapshot(state.parts());
        long watermarkMillis = CompleteTimes.toCompleteMillis(state.watermarkMicros());
        if (content == Content.SEATS) {
            writeSeats(restored.getSeats(), watermarkMillis);
            if (restored.getCatalog().listEventIds().length > 0) {
                printNotice.accept("These are only the numbered seats; --content catalog prints the events and carts");
            }
            return;
        }
        writeCatalog(restored.getCatalog(), watermarkMillis);
    }

    /** Writes the events and carts as of {@code nowMs}. */
    public void writeCatalog(Catalog catalog, long nowMs) throws IOException {
        ImportAdapter adapter = content == Content.IMPORT ? new ImportAdapter(catalog.collectHiddenState()) : null;
        new CatalogExport(catalog, nowMs, adapter, output).writeCsv();
        if (adapter != null) {
            printNotice.accept(adapter.describeOmissions());
        }
    }

    private void writeSeats(SeatInventory inventory, long watermarkMillis) throws IOException {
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
