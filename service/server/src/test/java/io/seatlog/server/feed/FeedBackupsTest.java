package io.seatlog.server.feed;

import static io.seatlog.server.feed.FeedFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.seatlog.api.backup.BackupHeader;
import io.seatlog.applier.CommandApplier;
import io.seatlog.applier.RequestTimeRange;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Outcome;
import io.seatlog.replica.Backup;
import io.seatlog.seats.SeatCommands;
import io.seatlog.seats.SeatOperation;
import io.seatlog.seats.SeatState;
import io.seatlog.server.backup.BackupFile;
import io.seatlog.server.backup.BackupParts;
import io.seatlog.server.backup.StateExport;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(30)
class FeedBackupsTest {
    @Test
    void backupFromBeforeAGrowthOfTheCatalogGetsTheCapacityThatItNeeds(@TempDir Path directory) throws Exception {
        Path source = directory.resolve("source.backup");
        try (var replica = new FeedFixture(directory, 0)) {
            BackupHeader header = BackupHeader.newBuilder()
                    .setSeatCount(1_000_000)
                    .setCatalogSeats(10)
                    .setRetryWindowMs(3_600_000)
                    .setClusterId(new UUID(1, 2).toString())
                    .setHorizonMicros(SECOND)
                    .build();
            BackupFile.writeFile(
                    source, BackupFile.createChunks(header, new Backup(SECOND, replica.applier.captureSnapshot())));
            replica.executeCommand(
                    2 * SECOND, new CatalogCommand.CreateEvent(7, List.of(Section.createSeated(100, 10))));
            replica.moveToDisk(2 * SECOND);
        }

        BackupFile advanced = FeedBackups.advanceBackup(
                        source, directory.resolve("feed"), null, directory.resolve("advanced.backup"))
                .file();

        assertThat(advanced.header().getCatalogSeats()).isEqualTo(100);
    }

    @Test
    void retryAfterARestoreGetsItsFirstResultOrIsExpired(@TempDir Path directory) throws Exception {
        Path source = directory.resolve("source.backup");
        Batch failedRefund;
        Batch purchase;
        try (var replica = new FeedFixture(directory, 0)) {
            replica.executeCommand(SECOND, SeatOperation.HOLD, 42, 1);
            BackupHeader header = BackupHeader.newBuilder()
                    .setSeatCount(1_000_000)
                    .setRetryWindowMs(3_600_000)
                    .setClusterId(new UUID(1, 2).toString())
                    .setHorizonMicros(SECOND)
                    .build();
            BackupFile.writeFile(
                    source, BackupFile.createChunks(header, new Backup(SECOND, replica.applier.captureSnapshot())));
            failedRefund = replica.addCommand(new BatchBuilder(), SeatOperation.REFUND, 42, 1)
                    .build();
            purchase = replica.addCommand(new BatchBuilder(), SeatOperation.PURCHASE, 42, 1)
                    .build();
            replica.executeBatch(2 * SECOND, failedRefund, null);
            replica.executeBatch(4 * SECOND, purchase, null);
            replica.moveToDisk(14 * SECOND);
        }
        // The first step must not expire the purchase for the second.
        Path feed = directory.resolve("feed");
        FeedBackups.advanceBackup(source, feed, Instant.ofEpochSecond(3), directory.resolve("first.backup"));
        FeedBackups.AdvancedBackup advanced = FeedBackups.advanceBackup(
                directory.resolve("first.backup"), feed, null, directory.resolve("second.backup"));

        Inventory inventory = FeedFixture.createInventory();
        var restored = new CommandApplier(inventory, 3600 * SECOND);
        restored.restoreSnapshot(new BackupParts(advanced.file().path()));
        // The rule also outlasts a restart.
        restored.restoreSnapshot(List.copyOf(restored.captureSnapshot()));

        assertThat(restored.applyBatch(failedRefund, 15 * SECOND, null).getOutcome(0))
                .isEqualTo(Outcome.REQUEST_EXPIRED);
        assertThat(restored.applyBatch(purchase, 15 * SECOND, null).getOutcome(0))
                .isEqualTo(Outcome.DUPLICATE);
        assertThat(inventory.getSeats().getStoredSeat(1).state()).isEqualTo(SeatState.SOLD);
        long endMillis = advanced.requestEnd().toEpochMilli();
        assertThat(endMillis).isBetween(24_000L, 24_500L);
        assertThat(restored.applyBatch(createRead(endMillis - 1), 25 * SECOND, null)
                        .getOutcome(0))
                .isEqualTo(Outcome.REQUEST_EXPIRED);
        assertThat(restored.applyBatch(createRead(endMillis), 25 * SECOND, null).getOutcome(0))
                .isEqualTo(Outcome.EXECUTED);
        assertThat(restored.resetWatermark(Long.MAX_VALUE, Long.MAX_VALUE))
                .containsExactly(new RequestTimeRange(0, endMillis));
    }

    @Test
    void timeSelectsChangesByTimestampTogetherWithTheirPredecessors(@TempDir Path directory) throws Exception {
        Path source = directory.resolve("source.backup");
        Path feed = directory.resolve("feed");
        Instant time = Instant.ofEpochSecond(3);
        try (var replica = new FeedFixture(directory, 0)) {
            replica.executeCommand(SECOND, SeatOperation.HOLD, 42, 1, 2, 3, 4);
            BackupHeader header = BackupHeader.newBuilder()
                    .setSeatCount(1_000_000)
                    .setRetryWindowMs(3_600_000)
                    .setClusterId(new UUID(1, 2).toString())
                    .setHorizonMicros(SECOND)
                    .build();
            BackupFile.writeFile(
                    source, BackupFile.createChunks(header, new Backup(SECOND, replica.applier.captureSnapshot())));
            long laterMicros = 3 * SECOND + 50_000;
            // A failed command raises the rank of the purchase of seat 1.
            assertThat(replica.executeCommand(laterMicros, SeatOperation.HOLD, 43, 1))
                    .isFalse();
            replica.executeCommand(3 * SECOND, SeatOperation.PURCHASE, 42, 1);
            // The hold of seat 2 needs its later release.
            replica.executeCommand(laterMicros + 1, SeatOperation.RELEASE, 42, 2);
            replica.executeCommand(3 * SECOND + 1, SeatOperation.HOLD, 43, 2);
            replica.executeCommand(laterMicros + 2, SeatOperation.PURCHASE, 43, 2);
            replica.executeCommand(3 * SECOND + 1_000, SeatOperation.PURCHASE, 42, 3);
            replica.moveToDisk(14 * SECOND);
        }

        BackupFile advanced = FeedBackups.advanceBackup(source, feed, time, directory.resolve("cut.backup"))
                .file();
        BackupFile whole = FeedBackups.advanceBackup(advanced.path(), feed, null, directory.resolve("whole.backup"))
                .file();

        assertThat(advanced.getCompleteTime()).isEqualTo(time);
        assertThat(BackupFile.getClusterVersion(advanced.header())).isEqualTo(2);
        assertThat(exportSeats(advanced)).containsExactly("1,SOLD,42", "2,HELD,43", "3,HELD,42", "4,HELD,42");
        assertThat(exportSeats(whole)).containsExactly("1,SOLD,42", "2,SOLD,43", "3,SOLD,42", "4,HELD,42");
        Instant endTime = whole.getCompleteTime();
        FeedBackups.advanceBackup(source, feed, endTime, directory.resolve("end.backup"));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> FeedBackups.advanceBackup(
                        source, feed, endTime.plusMillis(1), directory.resolve("late.backup")))
                .withMessageContaining("lacks the changes after " + endTime);
    }

    @Test
    void backupHasAReorderedChangeWhoseRequestIdHasExpiredInIt(@TempDir Path directory) throws Exception {
        Path source = directory.resolve("source.backup");
        long windowMicros = FeedFixture.RETRY_WINDOW_MILLIS * 1000;
        long watermarkMicros = windowMicros + 300_000;
        long rankMicros = windowMicros + 400_000;
        try (var replica = new FeedFixture(directory, 0)) {
            // The fixture's request IDs have the time 0. The refund fails first, and raises the rank of the hold.
            replica.executeBatch(rankMicros, createCommand(SeatOperation.REFUND, 42, rankMicros / 1000), null);
            assertThat(replica.executeCommand(windowMicros, SeatOperation.HOLD, 42, 1))
                    .isTrue();
            replica.applier.expireResults(watermarkMicros);
            BackupHeader header = BackupHeader.newBuilder()
                    .setSeatCount(1_000_000)
                    .setRetryWindowMs(FeedFixture.RETRY_WINDOW_MILLIS)
                    .setClusterId(new UUID(1, 2).toString())
                    .setHorizonMicros(rankMicros)
                    .build();
            BackupFile.writeFile(
                    source,
                    BackupFile.createChunks(header, new Backup(watermarkMicros, replica.applier.captureSnapshot())));
            replica.moveToDisk(windowMicros + SECOND);
        }

        BackupFile advanced = FeedBackups.advanceBackup(
                        source, directory.resolve("feed"), null, directory.resolve("advanced.backup"))
                .file();

        assertThat(exportSeats(advanced)).containsExactly("1,HELD,42");
    }

    private static List<String> exportSeats(BackupFile backup) throws IOException {
        var csv = new StringWriter();
        new StateExport(StateExport.Content.SEATS, csv, _ -> {}).writeBackupCsv(backup.path());
        return csv.toString()
                .lines()
                .skip(1)
                .map(row -> row.substring(0, row.lastIndexOf(',')))
                .toList();
    }

    private static Batch createRead(long requestMillis) {
        return createCommand(SeatOperation.READ, 0, requestMillis);
    }

    private static Batch createCommand(SeatOperation operation, long owner, long requestMillis) {
        var payload = new ByteWriter(16);
        SeatCommands.writePayload(payload, operation, owner, 0);
        return new BatchBuilder()
                .addCommand(requestMillis << 16 | 0x7000, 1, new long[] {1}, 1, payload)
                .build();
    }
}
