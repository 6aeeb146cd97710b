package io.seatlog.server.backup;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.api.backup.BackupHeader;
import io.seatlog.applier.CommandApplier;
import io.seatlog.command.FutureRequestId;
import io.seatlog.replica.Backup;
import io.seatlog.seats.SeatInventory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/** Moves a backup from the future to the present. A log cannot reuse timestamps, but a new cluster can. */
public final class BackupRewinder {
    private BackupRewinder() {}

    /** Writes a copy of {@code source} whose time is {@code now}. Each hold keeps its remaining duration. */
    public static BackupFile rewindBackup(Path source, Path target, Instant now) throws IOException {
        List<byte[]> parts = new ArrayList<>();
        BackupHeader header = BackupFile.readFile(
                        source, chunk -> parts.add(chunk.getPart().toByteArray()))
                .header();
        Instant backupTime = Instant.ofEpochMilli(header.getWatermarkMicros() / 1000);
        checkArgument(
                backupTime.isAfter(now),
                "%s has the time %s, which is not ahead of this machine's clock (%s)",
                source,
                backupTime,
                now);
        // The jump of cluster time has dropped the results of earlier requests, so their IDs must have expired.
        Instant retriesEndAt = Files.getLastModifiedTime(source)
                .toInstant()
                .plusMillis(header.getRetryWindowMs())
                .plus(FutureRequestId.MAX_LEAD_MICROS, ChronoUnit.MICROS);
        checkArgument(
                now.isAfter(retriesEndAt),
                "%s was written within the retry window, so a retried request could execute twice: repeat this command after %s",
                source,
                retriesEndAt);

        var inventory = new SeatInventory(header.getSeatCount());
        var applier = new CommandApplier(inventory, header.getRetryWindowMs() * 1000);
        applier.restoreSnapshot(parts);
        applier.resetWatermark();
        inventory.rewindExpiries(
                Duration.between(now.truncatedTo(ChronoUnit.MILLIS), backupTime).toMillis());
        return BackupFile.writeFile(
                target,
                BackupFile.createChunks(header, new Backup(now.toEpochMilli() * 1000, applier.captureSnapshot())));
    }
}
