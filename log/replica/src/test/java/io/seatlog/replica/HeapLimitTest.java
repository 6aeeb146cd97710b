package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import io.seatlog.command.Batch;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.command.StateMachine;
import io.seatlog.command.chunk.ChunkStore.WritePace;
import io.seatlog.core.checkpoint.CheckpointStore;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.execution.Executor;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.HeapBudget;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.StoredLimits;
import io.seatlog.core.model.StoredTime;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.results.ReplayExecutor;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.storage.WriteAheadLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(30)
class HeapLimitTest {
    private static final long MAX_STORE_BYTES = 100_000;
    private static final long STEP_MICROS = 100_000;

    private static class CommandCounter implements StateMachine {
        long commandCount;

        @Override
        public void execute(Command command, long timestampMicros, ByteWriter result) {
            commandCount++;
        }

        @Override
        public List<byte[]> captureSnapshot() {
            return List.of(Longs.toByteArray(commandCount));
        }

        @Override
        public void restoreSnapshot(List<byte[]> parts) {
            commandCount = Longs.fromByteArray(parts.getFirst());
        }
    }

    private final StoredReplica stored = new StoredReplica(1, 0, 1).initializeDisk();
    private final CoreConfig config = new ReplicaOptions(new UUID(0, 1), 3, 0, Path.of("unused"))
            .createCoreConfig(new HeapBudget(0, MAX_STORE_BYTES, 0, 1 << 20, 0));
    private long timestamp;

    @Test
    void replaysLogOfManyTimesTheStoreLimitWithinThatLimit() {
        stored.startProcess();
        // The second round continues the log of the first.
        for (int round = 1; round <= 2; round++) {
            logCommands(500);

            var counter = new CommandCounter();
            stored.storage =
                    ReplicaStorage.open(stored.disk, stored.marker, config, StoredReplica.SEGMENT_BYTES, 1, counter);
            var core = stored.storage.core();
            core.setTime(1, timestamp + STEP_MICROS);
            core.start();

            assertThat(core.getStatus().metrics().get(Metric.RETAINED_BYTES)).isLessThan(MAX_STORE_BYTES);
            Output output = core.takeOutput();
            assertThat(StoredReplica.findState(output.records().getFirst().envelope())
                            .diskState())
                    .isEqualTo(DiskState.CURRENT);
            var executor = new Executor(config, counter, new ExecutionListener() {}, _ -> {});
            output.executorInputs().forEach(executor::addInput);
            executor.executeReadyInstances();
            assertThat(counter.commandCount).isEqualTo(500L * round);
        }
    }

    @Test
    void longLogIsKeptForTheListenerOfALaterStart() {
        stored.startProcess();
        logCommands(500);
        var counter = new CommandCounter();

        ReplicaStorage.open(stored.disk, stored.marker, config, StoredReplica.SEGMENT_BYTES, 1, counter)
                .log()
                .close();

        assertThat(counter.commandCount).isZero();
        var reportedCount = new AtomicInteger();
        var listener = new ExecutionListener() {
            @Override
            public void onExecuted(int coordinator, long timestampMicros, Batch batch, Results results) {
                reportedCount.incrementAndGet();
            }
        };
        ReplicaStorage storage = ReplicaStorage.open(
                stored.disk, stored.marker, config, StoredReplica.SEGMENT_BYTES, 1, new CommandCounter(), listener);
        storage.core().setTime(1, timestamp + STEP_MICROS);
        storage.core().start();
        var executor = new Executor(config, new CommandCounter(), listener, _ -> {});
        storage.core().takeOutput().executorInputs().forEach(executor::addInput);
        executor.executeReadyInstances();
        assertThat(reportedCount).hasValue(500);
    }

    /** After slow syncs, limits allow ballots up to 43 s ahead. The watermark of a snapshot becomes the stored time. */
    @Test
    void replayExecutesNothingAfterTheStoredTime() {
        stored.startProcess();
        logCommands(500);
        long storedMicros = timestamp;
        var zero = TimestampVector.createZero(3);
        var limits = TimestampVector.create(3, _ -> storedMicros + 43_000_000);
        stored.syncRecord(new Message.MembershipState(
                config.identity(),
                DiskState.CURRENT,
                0,
                zero,
                limits,
                zero,
                zero,
                0,
                new StoredTime(storedMicros, storedMicros)));
        for (int coordinator = 0; coordinator < 3; coordinator++) {
            stored.syncRecord(
                    new Message.CommitNop(coordinator, List.of(new Interval(storedMicros, limits.getMaximum()))));
        }

        ReplicaStorage storage = ReplicaStorage.open(
                stored.disk, stored.marker, config, StoredReplica.SEGMENT_BYTES, 1, new CommandCounter());

        assertThat(StoredReplica.findState(StoredReplica.startCore(storage))
                        .storedTime()
                        .clusterMicros())
                .isEqualTo(storedMicros);
        assertThat(storage.core().getStatus().metrics().get(Metric.RETAINED_BYTES))
                .isLessThan(MAX_STORE_BYTES);
    }

    @Test
    void refusesSnapshotThatDoesNotFitAndOpensItWithALargerHeap() {
        stored.startProcess();
        logCommands(500);
        CheckpointStore checkpoints = stored.storage.checkpoints();
        var executor = new ReplayExecutor(config, new CommandCounter(), new ExecutionListener() {}, checkpoints, null);
        WriteAheadLog.read(
                stored.disk, record -> executor.replayRecord(new EnvelopeDecoder(3).decode(record), timestamp));
        checkpoints.runTask(
                new CheckpointTask.Save(executor.sealCheckpoint(), CheckpointTask.Save.Condition.NONE),
                WritePace.URGENT);

        assertOnlyLargerHeapOpens("the snapshot in the data directory");
    }

    @Test
    void refusesLongLogWhoseTableDoesNotFitAndOpensItWithALargerHeap() {
        stored.startProcess();
        logCommands(500);

        assertOnlyLargerHeapOpens("the deduplication table in the data directory");
    }

    @Test
    void stopsReplayOfShortLogWhoseTableDoesNotFit(@TempDir Path directory) {
        var options = new ReplicaOptions(UUID.randomUUID(), 1, 0, directory);
        List<Request> requests = IntStream.range(0, 1000)
                .mapToObj(key -> Request.create(new byte[0], key))
                .toList();
        Replica.initializeDataDirectory(options);
        try (Replica replica = startReplica(options, 1 << 30)) {
            requests.stream()
                    .map(request -> replica.execute(request, Duration.ofSeconds(25)))
                    .toList()
                    .forEach(CompletableFuture::join);
        }

        try (Replica replica = startReplica(options, 1000)) {
            assertThatThrownBy(replica::awaitTermination)
                    .cause()
                    .hasMessageContainingAll("deduplication table", "-Xmx");
        }

        try (Replica replica = startReplica(options, 1 << 30)) {
            assertThat(replica.execute(requests.getLast(), Duration.ofSeconds(25))
                            .join()
                            .outcome())
                    .isEqualTo(Outcome.DUPLICATE);
        }
    }

    /** A state whose snapshots share its pages can run with most of the heap. */
    @Test
    void acceptsAnySnapshotWithinTheHeapIfTheStateSizeIsNotDeclared() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        StoredLimits limits = new ReplicaOptions(new UUID(0, 1), 3, 0, Path.of("unused"))
                .createCoreConfig(new CommandCounter(), new ExecutionListener() {})
                .heap()
                .storedLimits();

        limits.checkSnapshot(heapBytes * 4 / 5);
        assertThatThrownBy(() -> limits.checkSnapshot(heapBytes + 1)).hasMessageContaining("-Xmx");
    }

    @Test
    void terminatesAlthoughLoggingTheFailureRunsOutOfMemory(@TempDir Path directory) {
        var options = new ReplicaOptions(UUID.randomUUID(), 1, 0, directory);
        var stateMachine = new CommandCounter() {
            @Override
            public void execute(Command command, long timestampMicros, ByteWriter result) {
                Thread failedThread = Thread.currentThread();
                throw new IllegalStateException() {
                    @Override
                    public String getMessage() {
                        if (Thread.currentThread().equals(failedThread)) {
                            throw new OutOfMemoryError("simulated");
                        }
                        return "simulated";
                    }
                };
            }
        };
        Replica.initializeDataDirectory(options);
        try (Replica replica = Replica.start(
                options, stateMachine, HungReplicaTest.createUnusedTransport(), new ExecutionListener() {})) {
            var _ = replica.execute(Request.create(new byte[0], 1), Duration.ofSeconds(25));

            assertThatThrownBy(replica::awaitTermination)
                    .isInstanceOf(ExecutionException.class)
                    .hasCauseInstanceOf(IllegalStateException.class);
        }
    }

    private void assertOnlyLargerHeapOpens(String expectedMessage) {
        CoreConfig smallConfig = new ReplicaOptions(new UUID(0, 1), 3, 0, Path.of("unused"))
                .createCoreConfig(
                        new HeapBudget(0, MAX_STORE_BYTES, 0, 1000, 0).withStoredLimits(new StoredLimits(3000, 3000)));
        assertThatThrownBy(() -> openAndExecute(smallConfig))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContainingAll(expectedMessage, "-Xmx");

        var core = ReplicaStorage.open(
                        stored.disk, stored.marker, config, StoredReplica.SEGMENT_BYTES, 1, new CommandCounter())
                .core();
        assertThat(core.getStatus().metrics())
                .containsEntry(Metric.DECIDED_WATERMARK_MICROS, timestamp)
                .containsEntry(Metric.DISK_LOST, 0L);
    }

    private void openAndExecute(CoreConfig startConfig) {
        var counter = new CommandCounter();
        var core = ReplicaStorage.open(stored.disk, stored.marker, startConfig, StoredReplica.SEGMENT_BYTES, 1, counter)
                .core();
        core.setTime(1, timestamp + STEP_MICROS);
        core.start();
        var executor = new Executor(startConfig, counter, new ExecutionListener() {}, _ -> {});
        executor.setStoredThrough(timestamp);
        core.takeOutput().executorInputs().forEach(executor::addInput);
    }

    private static Replica startReplica(ReplicaOptions options, long maxTableBytes) {
        return Replica.start(
                options,
                options.createCoreConfig(new HeapBudget(0, 1 << 30, 1 << 30, maxTableBytes, 0)
                        .withStoredLimits(new StoredLimits(3 * maxTableBytes, 1 << 30))),
                new CommandCounter(),
                HungReplicaTest.createUnusedTransport(),
                new ExecutionListener() {});
    }

    private void logCommands(int commandCount) {
        for (int index = 0; index < commandCount; index++) {
            long previousTimestamp = timestamp;
            timestamp = Math.max(timestamp, 100 * STEP_MICROS) + STEP_MICROS;
            var id = new InstanceId(1, timestamp);
            var deps = TimestampVector.create(3, _ -> timestamp);
            var request = new Request(new UUID((timestamp / 1000) << 16, index), new long[] {1}, new byte[1000]);
            List<Interval> unused = List.of(new Interval(previousTimestamp, timestamp));
            stored.syncRecord(
                    new Message.Payload(new Proposal(id, previousTimestamp, deps, request.encodeBatch())),
                    new Message.Commit(id, deps),
                    new Message.CommitNop(0, unused),
                    new Message.CommitNop(2, unused));
        }
        // Without peers, a command executes only if the log shows that a majority has reached its time.
        stored.syncRecord(stored.createCurrentState(new StoredTime(timestamp, timestamp)));
        stored.writeMarker();
    }
}
