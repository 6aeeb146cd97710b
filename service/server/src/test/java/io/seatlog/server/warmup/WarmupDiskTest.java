package io.seatlog.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.seatlog.command.Batch;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Results;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import io.seatlog.server.SeatServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The warm-up shares its disk, its heap and its data directory with the real replica. */
@Tag("slow")
class WarmupDiskTest {
    private static final long NEARLY_FULL_BYTES = 24 << 20;
    private static final ClusterConfig CONFIG = ClusterConfig.create(
                    List.of(new ReplicaConfig("only", ReplicaConfig.DEFAULT_HOST, 1, 2, 3)))
            .withSetting(Setting.WARMUP_MS, 1);

    @TempDir
    Path dataDirectory;

    private final AtomicInteger startedCount = new AtomicInteger();
    private LongSupplier lagMicros = () -> 0;
    private Supplier<LogStatus.State> state = () -> LogStatus.State.SERVING;
    private long warmupMillis = 1;
    private LongSupplier spareHeapBytes = () -> Long.MAX_VALUE;

    @Test
    void startsNoReplicaOnNearlyFullDisk() {
        runWarmup(() -> NEARLY_FULL_BYTES);

        assertThat(startedCount).hasValue(0);
    }

    @Test
    void endsAndDeletesItsFilesWhenDiskFillsUp() {
        runWarmup(() -> startedCount.get() == 0 ? Long.MAX_VALUE : NEARLY_FULL_BYTES);

        assertThat(startedCount).as("the replicas of only the first cluster").hasValue(3);
        assertThat(dataDirectory).isEmptyDirectory();
    }

    @Test
    void startsNoReplicaWithoutSpareHeap() {
        spareHeapBytes = () -> 100 << 20;

        runWarmup(() -> Long.MAX_VALUE);

        assertThat(startedCount).hasValue(0);
    }

    @Test
    void endsWhenTheRealReplicaNeedsItsHeap() {
        spareHeapBytes = () -> startedCount.get() == 0 ? Long.MAX_VALUE : 100 << 20;

        runWarmup(() -> Long.MAX_VALUE);

        assertThat(startedCount).as("the replicas of only the first cluster").hasValue(3);
    }

    @Test
    void endsWhenTheRealReplicaIsOverloadedAlthoughItExecutesLittle() {
        state = () -> startedCount.get() == 0 ? LogStatus.State.SERVING : LogStatus.State.OVERLOADED;
        warmupMillis = 60_000;

        runWarmup(() -> Long.MAX_VALUE);

        assertThat(startedCount).as("the replicas of only the first cluster").hasValue(3);
    }

    @Test
    void endsWhenRealCommandsBeginToWait() {
        lagMicros = () -> startedCount.get() == 0 ? 0 : 450_000;
        warmupMillis = 20_000;

        runWarmup(() -> Long.MAX_VALUE);

        assertThat(startedCount).as("the replicas of only the first cluster").hasValue(3);
    }

    @Test
    void deletesOnlyItsOwnDirectory() throws IOException {
        Path userFile = Files.createDirectory(dataDirectory.resolve("warmup")).resolve("notes.txt");
        Files.writeString(userFile, "content");
        Path abandonedDirectory = dataDirectory.resolve("warmup-" + CONFIG.clusterId());
        Files.createDirectories(abandonedDirectory.resolve("warmup-0"));

        runWarmup(() -> NEARLY_FULL_BYTES);

        assertThat(userFile).hasContent("content");
        assertThat(abandonedDirectory).doesNotExist();
    }

    private void runWarmup(LongSupplier freeDiskBytes) {
        assumeTrue(Warmup.isEnabled(CONFIG), "the warm-up needs 4 cores");
        ServerLauncher launcher = (config, name, directory) -> {
            startedCount.incrementAndGet();
            return SeatServer.startNewServer(config, name, directory);
        };
        var warmup = new Warmup(
                new IdleLog(),
                CONFIG.withSetting(Setting.WARMUP_MS, warmupMillis),
                dataDirectory,
                launcher,
                freeDiskBytes);
        var completion = new CompletableFuture<Boolean>();
        warmup.start(() -> completion.complete(true));
        try {
            assertThat(completion).succeedsWithin(Duration.ofMinutes(2));
        } finally {
            warmup.stop();
        }
    }

    private final class IdleLog implements CommandLog {
        @Override
        public void submit(Batch commands, Consumer<Results> listener) {
            throw new AssertionError("the warm-up submitted commands to the real replica");
        }

        @Override
        public LogStatus getStatus() {
            return new LogStatus(
                    state.get(),
                    List.of(),
                    Map.of(
                            Metric.SPARE_HEAP_BYTES,
                            spareHeapBytes.getAsLong(),
                            Metric.IN_FLIGHT_COMMANDS,
                            1L,
                            Metric.EXECUTION_LAG_MICROS,
                            lagMicros.getAsLong()));
        }
    }
}
