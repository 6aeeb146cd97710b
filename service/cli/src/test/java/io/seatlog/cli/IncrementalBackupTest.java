package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("slow")
class IncrementalBackupTest {
    private static final int HELD_COUNT = 10_000;
    private static final Duration TTL = Duration.ofHours(1);

    @TempDir
    Path directory;

    @Test
    void backupUnderLoadDownloadsOnlyNewPartsAndIsCompleteAlone() throws Exception {
        try (var cluster = new InProcessCluster(directory, 2 * HELD_COUNT, 1, "sydney")) {
            IntStream.range(0, HELD_COUNT)
                    .mapToObj(seat -> cluster.client.hold(seat + 1, TTL, seat))
                    .toList()
                    .forEach(CompletableFuture::join);
            Path first = directory.resolve("first.backup");
            Path second = directory.resolve("second.backup");
            assertThat(CliResult.runCommand("backup", first, "--config", directory)
                            .exitCode())
                    .isZero();
            var nextSeat = new AtomicInteger(HELD_COUNT);
            var isRunning = new AtomicBoolean(true);
            cluster.client.purchase(1, 0).join();
            var load = CompletableFuture.runAsync(() -> {
                while (isRunning.get() && nextSeat.get() < HELD_COUNT * 21 / 20) {
                    cluster.client.hold(nextSeat.get() + 1, TTL, nextSeat.get()).join();
                    nextSeat.incrementAndGet();
                }
            });

            int acknowledgedCount = nextSeat.get();
            CliResult result = CliResult.runCommand("backup", second, "--base", first, "--config", directory, "--json");
            isRunning.set(false);
            load.join();

            assertThat(result.parseJson().required("downloadedBytes").asLong()).isLessThan(Files.size(second) / 4);
            Files.delete(first);
            List<String> rows = CliResult.runCommand("export-backup", second)
                    .output()
                    .lines()
                    .skip(1)
                    .toList();
            assertThat(rows.size()).isBetween(acknowledgedCount, nextSeat.get());
            assertThat(rows.getFirst()).isEqualTo("0,SOLD,1,");
            for (int seat = 1; seat < rows.size(); seat++) {
                assertThat(rows.get(seat)).startsWith(seat + ",HELD," + (seat + 1) + ",");
            }
        }
    }
}
