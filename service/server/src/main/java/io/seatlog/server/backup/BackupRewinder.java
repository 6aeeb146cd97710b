package io.seatlog.server.backup;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Range;
import io.seatlog.api.backup.BackupHeader;
import io.seatlog.applier.CommandApplier;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.FutureRequestId;
import io.seatlog.replica.Backup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** Moves a backup from the future to the present. A log cannot reuse timestamps, but a new cluster can. */
public final class BackupRewinder {
    /** A rewind that leaves a longer outage has missed its purpose. */
    private static final Duration MAX_INITIAL_OUTAGE = Duration.ofMinutes(1);

    private BackupRewinder() {}

    /** @param expiredRanges the times after the rewind whose request IDs the restored cluster answers with REQUEST_EXPIRED */
    public record RewoundBackup(BackupFile file, List<Range<Instant>> expiredRanges) {}

    /**
     * Writes a copy of {@code source} whose time is {@code now}. Each hold keeps its remaining duration.
     *
     * @param trustsClients whether no client will retry a request ID whose time is ahead of {@code now}
     */
    public static RewoundBackup rewindBackup(Path source, Path target, Instant now, boolean trustsClients)
            throws IOException {
        var parts = new BackupParts(source);
        BackupHeader header =
                parts.getFile().header().toBuilder().clearHorizonMicros().build();
        Instant backupTime = Instant.ofEpochMilli(header.getWatermarkMicros() / 1000);
        checkArgument(
                backupTime.isAfter(now),
                "%s has the time %s, which is not ahead of this machine's clock (%s)",
                source,
                backupTime,
                now);
        var inventory = new Inventory(header.getSeatCount(), BackupFile.getCatalogSeats(header));
        var applier = new CommandApplier(
                BackupFile.createStateMachine(inventory, BackupFile.getClusterVersion(header)),
                header.getRetryWindowMs() * 1000);
        applier.restoreSnapshot(parts);
        long nowMillis = now.toEpochMilli();
        List<Range<Instant>> expiredRanges = applier
                .resetWatermark(
                        trustsClients ? nowMillis + FutureRequestId.MAX_LEAD_MICROS / 1000 : Long.MAX_VALUE,
                        nowMillis + MAX_INITIAL_OUTAGE.toMillis())
                .stream()
                .filter(range -> range.endMillis() > nowMillis)
                .map(range -> Range.closedOpen(
                        Instant.ofEpochMilli(range.startMillis()), Instant.ofEpochMilli(range.endMillis())))
                .toList();
        for (Range<Instant> range : expiredRanges) {
            checkArgument(
                    !range.encloses(Range.closed(now, now.plus(MAX_INITIAL_OUTAGE))),
                    "requests with any time until %s may have executed before %s, so the restored cluster would execute"
                            + " none until then. If no client will retry a request ID from a fast clock, add --trust-clients",
                    range.upperEndpoint(),
                    source);
        }
        inventory.rewindExpiries(
                Duration.between(now.truncatedTo(ChronoUnit.MILLIS), backupTime).toMillis());
        return new RewoundBackup(
                BackupFile.writeFile(
                        target,
                        BackupFile.createChunks(header, new Backup(nowMillis * 1000, applier.captureSnapshot()))),
                expiredRanges);
    }
}
