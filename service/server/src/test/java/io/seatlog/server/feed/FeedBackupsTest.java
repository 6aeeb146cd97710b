package io.seatlog.server.feed;

import static io.seatlog.server.feed.FeedFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.backup.BackupHeader;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.Section;
import io.seatlog.replica.Backup;
import io.seatlog.server.backup.BackupFile;
import java.nio.file.Path;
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
                source, directory.resolve("feed"), null, directory.resolve("advanced.backup"));

        assertThat(advanced.header().getCatalogSeats()).isEqualTo(100);
    }
}
