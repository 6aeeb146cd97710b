package io.seatlog.server.feed;

import static io.seatlog.server.feed.FeedFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteReader;
import io.seatlog.command.Epoch;
import io.seatlog.command.Results;
import io.seatlog.feed.BlockReader;
import io.seatlog.feed.ChangeBlock;
import io.seatlog.model.RandomCommands;
import io.seatlog.seats.SeatOperation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the segments of a random history with what the feed had in memory, across an upgrade to cluster version 2. */
@Timeout(60)
class PackedSegmentTest {
    /** The first byte of the content of a segment's first frame. */
    private static final int FORMAT_VERSION_OFFSET = 8;

    private long nowMicros = 10 * SECOND;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theDiskHasTheSameBytesAsTheMemory(long seed, @TempDir Path directory) throws Exception {
        var random = new Random(seed);
        var commands = new RandomCommands(random, 20_000);
        List<String> expectedChanges = new ArrayList<>();
        try (var replica = new FeedFixture(directory, 64 << 20)) {
            for (int round = 0; round < 4; round++) {
                replica.feed.onEpochStarted(Epoch.createFirst(0, 0, 0)
                        .withClusterVersion(round == 0 ? Epoch.FIRST_CLUSTER_VERSION : Epoch.SECOND_CLUSTER_VERSION));
                for (int count = 0; count < 500; count++) {
                    executeRandomBatch(replica, commands, random);
                }
                nowMicros += SECOND;
                replica.advanceWatermark(nowMicros);
                while (replica.feed.getDurableMicros() < nowMicros) {
                    Thread.sleep(5);
                }
            }
            assertThat(replica.feed.getRecentFloorMicros()).isZero();
            for (long cursorMicros = 0; cursorMicros < nowMicros; ) {
                cursorMicros =
                        describeChanges(replica.feed.readChanges(cursorMicros).block(), expectedChanges);
            }
        }
        List<Integer> formatVersions = new ArrayList<>();
        for (Path file : listFiles(directory, ".segment")) {
            formatVersions.add((int) Files.readAllBytes(file)[FORMAT_VERSION_OFFSET]);
        }

        assertThat(formatVersions).containsExactly(2, 3);
        assertThat(expectedChanges).hasSizeGreaterThan(1_000);
        // The first start rebuilds the index of the last segment, and the second reads it.
        assertThat(readStoredChanges(directory)).isEqualTo(expectedChanges);
        assertThat(listFiles(directory, ".index")).hasSize(2);
        assertThat(readStoredChanges(directory)).isEqualTo(expectedChanges);
    }

    /** The timestamps can decrease, which raises ranks. */
    private void executeRandomBatch(FeedFixture replica, RandomCommands commands, Random random) {
        nowMicros += 20_000;
        var batch = new BatchBuilder();
        List<CatalogCommand> drawnCommands = new ArrayList<>();
        for (int count = random.nextInt(8); count > 0; count--) {
            drawnCommands.add(commands.drawCommand(nowMicros / 1000));
            replica.addCommand(batch, drawnCommands.getLast());
        }
        replica.addCommand(
                batch, random.nextBoolean() ? SeatOperation.HOLD : SeatOperation.RELEASE, 1, random.nextInt(4));
        Results results = replica.executeBatch(nowMicros + random.nextLong(1, SECOND / 10), batch.build(), null);
        for (int index = 0; index < drawnCommands.size(); index++) {
            commands.recordResult(
                    drawnCommands.get(index), ResultCodec.readResult(results.readResult(index, new ByteReader())));
        }
    }

    private List<String> readStoredChanges(Path directory) throws Exception {
        List<String> changes = new ArrayList<>();
        try (var replica = new FeedFixture(directory, 0)) {
            replica.feed.startFeed();
            while (replica.feed.getDurableMicros() < nowMicros) {
                Thread.sleep(5);
            }
            for (long cursorMicros = 0; cursorMicros < nowMicros; ) {
                ChangeBlock block = replica.feed.getSegmentMap().readBlock(cursorMicros);
                assertThat(block).isNotNull();
                // The halves also test where a block is split.
                long middleMicros = (cursorMicros + block.throughMicros()) / 2;
                describeChanges(block.selectRange(0, middleMicros), changes);
                cursorMicros = describeChanges(block.selectRange(middleMicros, Long.MAX_VALUE), changes);
            }
        }
        return changes;
    }

    /** Adds the successful changes to {@code descriptions}, and returns the end of {@code block}. */
    private static long describeChanges(ChangeBlock block, List<String> descriptions) {
        int previousCount = descriptions.size();
        for (var change = new BlockReader(block); change.moveToNext(); ) {
            if (change.isSuccessful()) {
                descriptions.add("rank %d, timestamp %d, lag %d, request %x %x: %s %s"
                        .formatted(
                                change.getRankMicros(),
                                change.getTimestampMicros(),
                                change.getMaxLagMillis(),
                                change.getRequestIdHigh(),
                                change.getRequestIdLow(),
                                formatBytes(change.readPayload()),
                                formatBytes(change.readResult())));
            }
        }
        assertThat(descriptions).hasSize(previousCount + block.changeCount());
        return block.throughMicros();
    }

    private static String formatBytes(ByteReader input) {
        return HexFormat.of().formatHex(input.readBytes(input.getRemaining()));
    }

    private static List<Path> listFiles(Path directory, String suffix) throws IOException {
        try (var files = Files.list(directory.resolve("feed"))) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .sorted()
                    .toList();
        }
    }
}
