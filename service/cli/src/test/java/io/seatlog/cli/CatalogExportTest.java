package io.seatlog.cli;

import static io.seatlog.client.CatalogValues.createGeneralSection;
import static io.seatlog.client.CatalogValues.selectBest;
import static io.seatlog.client.CatalogValues.selectSeats;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.Status;
import io.seatlog.client.CartRef;
import io.seatlog.client.CatalogClient;
import io.seatlog.client.CatalogOutcome;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Exports one catalog that has events and carts in every state. */
@Timeout(120)
@Tag("slow")
class CatalogExportTest {
    private static final Duration TTL = Duration.ofHours(1);
    private static final String IMPORT_HEADER = "event,section,kind,capacity,row_length,row_lengths,state,opens_at,"
            + "limit_group,ticket_limit,cart,owner,first_seat,count";

    @TempDir
    static Path directory;

    private static Path backupFile;
    private static long expiresAtMs;

    @BeforeAll
    static void saveBackup() throws Exception {
        backupFile = directory.resolve("catalog.backup");
        try (var cluster = new InProcessCluster(directory, 10, 1, "sydney");
                var client =
                        new CatalogClient(cluster.createClientOptions().withRequestTimeout(InProcessCluster.TIMEOUT))) {
            runCommand(
                    "import",
                    "--config",
                    directory,
                    Files.writeString(directory.resolve("initial.csv"), IMPORT_HEADER + """

                    2,0,seated,,,2 3,,2131-03-01 10:00+01:00,30,6,,,,
                    1,0,seated,40,20,,,,30,6,,,,
                    1,1,general,50,,,,,,,,,,
                    3,0,general,5,,,,,,,,,,
                    4,0,seated,8,4,,,,,,,,,
                    1,0,,,,,,,,,11,43,20,2
                    2,0,,,,,,,,,11,43,0,1
                    1,1,,,,,,,,,12,42,,3
                    3,0,,,,,,,,,12,42,,1
                    1,0,,,,,,,,,13,42,5,1
                    """));
            requireSuccess(client.scanCart(new CartRef(12, 42, List.of(1L, 3L), 0), 1));
            requireSuccess(client.refundCart(new CartRef(12, 42, List.of(1L, 3L), 0)));
            requireSuccess(client.transferCart(new CartRef(13, 42, List.of(1L), 1), Long.MAX_VALUE));
            requireSuccess(client.cancelEvent(3, 0));
            requireSuccess(client.blockSeats(4, 0, "press", selectSeats(4, 0, 0, 2)));
            requireSuccess(client.createEvent(5, createGeneralSection(5)));
            requireSuccess(client.archiveEvent(5, 0));
            expiresAtMs = requireSuccess(client.holdCart(14, 42, TTL, selectBest(1, 0, 2)))
                    .response()
                    .getExpiresAtMs();
            requireSuccess(client.releaseCart(requireSuccess(client.holdCart(15, 45, TTL, selectBest(1, 0, 1)))
                    .getCart()));
            requireSuccess(client.holdCart(16, 44, Duration.ofMillis(1), selectBest(1, 0, 1)));
            cluster.waitForCurrentSeatMap(0);
            runCommand("backup", backupFile, "--config", directory);
        }
    }

    @Test
    void backupAndStoppedReplicaGiveAllEventsAndCarts() {
        String expected = IMPORT_HEADER + """
                ,version,expires_at_ms,scanned,blocked,events
                1,0,SEATED,40,20,,OPEN,,30,6,,,,,2,,,,
                1,1,GENERAL,50,,,OPEN,,30,6,,,,,2,,,,
                2,0,SEATED,5,,2 3,CLOSED,2131-03-01T09:00:00Z,30,6,,,,,2,,,,
                3,0,GENERAL,5,,,CANCELLED,,,,,,,,3,,,,
                4,0,SEATED,8,4,,OPEN,,,,,,,,3,,,2,
                5,,,,,,ARCHIVED,,,,,,,,2,,,,
                1,1,,,,,SOLD,,,,12,42,,3,3,,true,,1 3
                3,0,,,,,REFUNDED,,,,12,42,,1,3,,false,,1 3
                1,0,,,,,HELD,,,,14,42,0,2,1,%d,false,,1
                1,0,,,,,SOLD,,,,11,43,20,2,1,,false,,1 2
                2,0,,,,,SOLD,,,,11,43,0,1,1,,false,,1 2
                1,0,,,,,SOLD,,,,13,9223372036854775807,5,1,2,,false,,1
                """.formatted(expiresAtMs);

        assertThat(runCommand("export-backup", backupFile, "--content", "catalog")
                        .output())
                .isEqualTo(expected);
        assertThat(runCommand(
                                "export-snapshot",
                                "--config",
                                directory,
                                "--data-dir",
                                directory.resolve("sydney"),
                                "--content=catalog")
                        .output())
                .isEqualTo(expected);
    }

    @Test
    void importLoadsTheSoldCartsIntoAnotherCluster(@TempDir Path target) throws Exception {
        CliResult export = runCommand("export-backup", backupFile, "--content", "import");
        assertThat(export.output()).isEqualTo(IMPORT_HEADER + """
                ,transferred
                1,0,SEATED,40,20,,OPEN,,30,6,,,,,
                1,1,GENERAL,50,,,OPEN,,30,6,,,,,
                2,0,SEATED,5,,2 3,OPEN,2131-03-01T09:00:00Z,30,6,,,,,
                3,0,GENERAL,5,,,CLOSED,,,,,,,,
                4,0,SEATED,8,4,,CLOSED,,,,,,,,
                1,1,,,,,,,,,12,42,,3,
                1,0,,,,,,,,,11,43,20,2,
                2,0,,,,,,,,,11,43,0,1,
                1,0,,,,,,,,,13,9223372036854775807,5,1,true
                """);
        assertThat(export.errors())
                .contains(
                        "held carts are omitted: 1.",
                        "unscanned: 1.",
                        "cancelled: 3.",
                        "blocked seats: 4.",
                        "buyers: group 30.");

        try (var _ = new InProcessCluster(target, 10, 1, "tokyo")) {
            runCommand("import", "--config", target, Files.writeString(target.resolve("all.csv"), export.output()));
            runCommand("backup", target.resolve("copy.backup"), "--config", target);
        }
        assertThat(runCommand("export-backup", target.resolve("copy.backup"), "--content", "import")
                        .output())
                .isEqualTo(export.output());
    }

    @Test
    void importRejectsTheFullListing() throws Exception {
        List<String> rows = runCommand("export-backup", backupFile, "--content", "catalog")
                .output()
                .lines()
                .filter(row -> row.startsWith("event,") || row.contains("HELD"))
                .toList();

        CliResult check = CliResult.runCommand("import", "--check", Files.write(directory.resolve("held.csv"), rows));

        assertThat(check.exitCode()).isEqualTo(2);
        assertThat(check.errors()).contains("state", "HELD");
    }

    @Test
    void exportOfSeatsSaysThatItOmitsTheCatalog() {
        CliResult export = runCommand("export-backup", backupFile);

        assertThat(export.output()).isEqualTo("seat,state,owner,expires_at_ms\n");
        assertThat(export.errors()).contains("--content catalog");
    }

    private static CliResult runCommand(Object... arguments) {
        CliResult result = CliResult.runCommand(arguments);
        assertThat(result.exitCode()).as(result.errors()).isZero();
        return result;
    }

    private static CatalogOutcome.Executed requireSuccess(CompletableFuture<CatalogOutcome> outcome) {
        var executed = (CatalogOutcome.Executed) outcome.join();
        assertThat(executed.response().getStatus()).isEqualTo(Status.OK);
        return executed;
    }
}
