package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.ChangeResult;
import io.seatlog.command.Command;
import io.seatlog.command.Epoch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Metric;
import io.seatlog.command.StateMachine;
import io.seatlog.core.model.HeapBudget;
import io.seatlog.transport.TransportOptions;
import io.seatlog.transport.Transports;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a power loss of three replicas, the log of the first exceeds its instance store, and its execution hangs. */
@Timeout(120)
@Tag("slow")
class LongLogStartTest {
    private static final int COMMAND_COUNT = 100;
    private static final int COMMAND_BYTES = 40_000;
    private static final long MAX_STORE_BYTES = 1 << 20;
    private static final Duration TIMEOUT = Duration.ofSeconds(40);

    /** Returns the number of commands so far. */
    private static final class CommandCounter implements StateMachine {
        private final CompletableFuture<Boolean> mayExecute;
        private long commandCount;

        CommandCounter(CompletableFuture<Boolean> mayExecute) {
            this.mayExecute = mayExecute;
        }

        @Override
        public void execute(Command command, long timestampMicros, ByteWriter result) {
            mayExecute.join();
            result.writeLong(++commandCount);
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

    @TempDir
    Path directory;

    private final UUID clusterId = UUID.randomUUID();
    private final List<InetSocketAddress> addresses = SlowLaggardTest.findFreeAddresses();
    private final List<Replica> replicas = new ArrayList<>();
    private final CompletableFuture<Boolean> mayExecute = new CompletableFuture<>();

    LongLogStartTest() throws IOException {}

    private void writeLogsAndCutPower(boolean changesEpoch) throws Exception {
        for (int index = 0; index < addresses.size(); index++) {
            Replica.initializeDataDirectory(createOptions(index));
            replicas.add(startReplica(index, 1 << 30, CompletableFuture.completedFuture(true)));
        }
        for (int count = 0; count < COMMAND_COUNT; count++) {
            executeCommand(replicas.getFirst(), COMMAND_BYTES);
            if (changesEpoch && count == COMMAND_COUNT / 2) {
                changeEpoch();
            }
        }
        waitForRetention();
        replicas.forEach(Replica::close);
        replicas.clear();
        for (int index = 0; index < addresses.size(); index++) {
            MarkerFile.deleteMarker(createOptions(index));
        }
    }

    private void changeEpoch() throws InterruptedException {
        waitForRetention();
        Replica proposer = replicas.getFirst();
        assertThat(proposer.changeEpoch(proposer.getEpoch().createSuccessor()).join())
                .isInstanceOf(ChangeResult.Committed.class);
        while (replicas.stream().anyMatch(replica -> replica.getEpoch().number() == Epoch.FIRST_NUMBER)) {
            Thread.sleep(50);
        }
    }

    /** A start keeps the last seconds of each epoch's log in memory. */
    private void waitForRetention() throws InterruptedException {
        long endMicros = replicas.getFirst().readClusterMicros() + 5_000_000;
        while (getMetric(replicas.getFirst(), Metric.DECIDED_WATERMARK_MICROS) < endMicros) {
            Thread.sleep(50);
        }
    }

    @AfterEach
    void stopCluster() {
        mayExecute.complete(true);
        replicas.forEach(Replica::close);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void peersServeBeforeTheLogHasExecuted(boolean changesEpoch) throws Exception {
        writeLogsAndCutPower(changesEpoch);
        Replica laggard = startLaggard();
        for (int index = 1; index < addresses.size(); index++) {
            replicas.add(startReplica(index, 1 << 30, CompletableFuture.completedFuture(true)));
        }

        byte[] result = executeCommand(replicas.getLast(), 0).result();
        assertThat(getMetric(laggard, Metric.RETAINED_BYTES)).isLessThan(MAX_STORE_BYTES);
        mayExecute.complete(true);

        assertThat(result).isEqualTo(encodeCount(COMMAND_COUNT + 1));
        assertThat(executeCommand(laggard, 0).result()).isEqualTo(encodeCount(COMMAND_COUNT + 2));
        assertThat(getMetric(laggard, Metric.SNAPSHOTS_INSTALLED_TOTAL)).isZero();
    }

    @Test
    void stopsWithoutFailureBeforeTheLogHasExecuted() throws Exception {
        writeLogsAndCutPower(/* changesEpoch= */ false);
        Replica laggard = startLaggard();
        while (mayExecute.getNumberOfDependents() == 0) {
            Thread.sleep(10);
        }

        Thread closer = Thread.ofPlatform().start(laggard::close);
        while (closer.getState() != Thread.State.WAITING) {
            Thread.sleep(10);
        }
        mayExecute.complete(true);

        laggard.awaitTermination();
    }

    private Replica startLaggard() throws Exception {
        replicas.add(CompletableFuture.supplyAsync(() -> startReplica(0, MAX_STORE_BYTES, mayExecute))
                .get(TIMEOUT.toSeconds(), TimeUnit.SECONDS));
        return replicas.getLast();
    }

    private Replica startReplica(int index, long maxStoreBytes, CompletableFuture<Boolean> gate) {
        ReplicaOptions options = createOptions(index);
        return Replica.start(
                options,
                options.createCoreConfig(new HeapBudget(maxStoreBytes / 4, maxStoreBytes, 64 << 20, 64 << 20, 8)),
                new CommandCounter(gate),
                Transports.create(new TransportOptions(clusterId, 0, index, addresses)),
                new ExecutionListener() {
                    // Prevents a checkpoint that would shorten the log.
                    @Override
                    public boolean requestDurability(long watermarkMicros) {
                        return index > 0 || mayExecute.isDone();
                    }
                });
    }

    private ReplicaOptions createOptions(int index) {
        return new ReplicaOptions(clusterId, addresses.size(), index, directory.resolve("replica-" + index));
    }

    private static Reply executeCommand(Replica replica, int byteCount) {
        return replica.execute(Request.create(new byte[byteCount], 1), TIMEOUT).join();
    }

    private static byte[] encodeCount(long count) {
        var writer = new ByteWriter(Long.BYTES);
        writer.writeLong(count);
        return writer.toByteArray();
    }

    private static long getMetric(Replica replica, Metric metric) {
        return replica.getStatus().metrics().get(metric);
    }
}
