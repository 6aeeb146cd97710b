package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.seatlog.applier.CommandApplier;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.command.StateMachine;
import io.seatlog.core.checkpoint.CheckpointStore;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.HeapBudget;
import io.seatlog.storage.FileDisk;
import io.seatlog.storage.SnapshotStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The log has 80 MB and the state 40 MB, so a start reads both on several threads. The request IDs are only in the log. */
@Tag("slow")
@Timeout(120)
class LargeStartTest {
    private static final int REQUEST_COUNT = 1_600;
    private static final int PAYLOAD_BYTES = 50_000;
    private static final int STATE_PART_COUNT = 40;
    private static final Duration TIMEOUT = Duration.ofSeconds(50);

    /** The result of a command is its position in the execution order. */
    private static final class Sequence implements StateMachine {
        private final List<byte[]> padding = IntStream.range(0, STATE_PART_COUNT)
                .mapToObj(seed -> {
                    byte[] part = new byte[1_000_000];
                    new Random(seed).nextBytes(part);
                    return part;
                })
                .toList();
        private long commandCount;

        @Override
        public void execute(Command command, long timestampMicros, ByteWriter result) {
            result.writeLong(++commandCount);
        }

        @Override
        public List<byte[]> captureSnapshot() {
            return Stream.concat(Stream.of(Longs.toByteArray(commandCount)), padding.stream())
                    .toList();
        }

        @Override
        public void restoreSnapshot(List<byte[]> parts) {
            commandCount = Longs.fromByteArray(parts.getFirst());
        }
    }

    private final List<Request> requests = new ArrayList<>();
    private ReplicaOptions options;
    private List<Reply> firstReplies;

    @BeforeEach
    void fillDirectory(@TempDir Path directory) throws InterruptedException {
        options = new ReplicaOptions(UUID.randomUUID(), 1, 0, directory);
        Replica.initializeDataDirectory(options);
        try (Replica replica = startReplica()) {
            IntStream.range(0, REQUEST_COUNT)
                    .forEach(key -> requests.add(Request.create(new byte[PAYLOAD_BYTES], key)));
            firstReplies = executeRequests(replica);
            long savedCount = replica.getStatus().metrics().get(Metric.SNAPSHOTS_SAVED_TOTAL);
            while (replica.getStatus().metrics().get(Metric.SNAPSHOTS_SAVED_TOTAL) < savedCount + 2) {
                replica.execute(Request.create(new byte[0], 0), TIMEOUT).join();
                Thread.sleep(50);
            }
        }
    }

    @Test
    void restartedReplicaRepeatsEveryFirstResult() {
        try (var disk = new FileDisk(options.dataDirectory())) {
            var store = new SnapshotStore(disk);
            assertThat(new CheckpointStore(store, store.readRoots())
                            .readSavedManifest()
                            .isSelfContained())
                    .isFalse();
        }

        try (Replica replica = startReplica()) {
            List<Reply> retries = executeRequests(replica);

            assertThat(retries).allMatch(reply -> reply.outcome() == Outcome.DUPLICATE);
            assertThat(retries.stream().map(reply -> Longs.fromByteArray(reply.result())))
                    .containsExactlyElementsOf(firstReplies.stream()
                            .map(reply -> Longs.fromByteArray(reply.result()))
                            .toList());
        }
    }

    @Test
    void offlineBackupHasEveryFirstResult() {
        var state = SavedState.replayLogs(options, List.of(options.dataDirectory()), new Sequence(), false);
        var applier = new CommandApplier(new Sequence(), options.retryWindow().toMillis() * 1000);
        applier.restoreSnapshot(state.backup().parts());

        for (Request request : requests) {
            assertThat(applier.applyBatch(request.encodeBatch(), state.backup().watermarkMicros() + 1, null)
                            .getOutcome(0))
                    .isEqualTo(Outcome.DUPLICATE);
        }
    }

    @Test
    void damagedChunkIsFoundBeforeTheStart() throws IOException {
        try (var file = new RandomAccessFile(
                options.dataDirectory().resolve("snapshot-data").toFile(), "rw")) {
            file.seek(20_000_000);
            file.write(new byte[10_000]);
        }

        startReplica().close();

        try (Stream<Path> files = Files.list(options.dataDirectory())) {
            assertThat(files.map(file -> file.getFileName().toString())).anyMatch(name -> name.startsWith("damaged-"));
        }
    }

    private List<Reply> executeRequests(Replica replica) {
        return requests.stream().map(request -> replica.execute(request, TIMEOUT)).toList().stream()
                .map(CompletableFuture::join)
                .toList();
    }

    private Replica startReplica() {
        CoreConfig defaults =
                options.createCoreConfig(new HeapBudget(0, 1 << 30, 1 << 30, 1 << 30, 8).withMaxSavedTableBytes(0));
        var config = new CoreConfig(
                defaults.thresholds(),
                0,
                defaults.identity(),
                defaults.retryWindowMicros(),
                defaults.maxBatchCommands(),
                defaults.lookahead(),
                /* snapshotIntervalMicros= */ 300_000,
                defaults.heap(),
                defaults.admissionHeadroom(),
                defaults.admissionStep(),
                defaults.earlyExecutionFilterBits());
        return Replica.start(
                options, config, new Sequence(), HungReplicaTest.createUnusedTransport(), new ExecutionListener() {});
    }
}
