package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Batch;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Results;
import io.seatlog.command.StateMachine;
import io.seatlog.core.model.HeapBudget;
import io.seatlog.transport.NetworkEmulation;
import io.seatlog.transport.TransportOptions;
import io.seatlog.transport.Transports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three replicas with the limits of a 32 MiB heap, under 2 MB/s of commands. */
@Timeout(120)
@Tag("slow")
class SlowLaggardTest {
    private static final long HEAP_BYTES = 32 << 20;
    private static final int PART_COUNT = 400;
    private static final int PART_BYTES = 64 << 10;
    private static final int COMMAND_BYTES = 40_000;
    private static final Duration COMMAND_INTERVAL = Duration.ofMillis(20);

    /** A quarter of the heap, and what one turn can add before the limit is applied. */
    private static final long MAX_RETAINED_BYTES = HEAP_BYTES / 4 + (2 << 20);

    /** No command changes it. A transfer omits the parts that the laggard has, so that one starts with none. */
    private static final class ConstantState implements StateMachine {
        private List<byte[]> parts;

        ConstantState(int partCount) {
            parts = IntStream.range(0, partCount)
                    .mapToObj(index ->
                            ByteBuffer.allocate(PART_BYTES).putInt(index).array())
                    .toList();
        }

        @Override
        public void execute(Command command, long timestampMicros, ByteWriter result) {}

        @Override
        public List<byte[]> captureSnapshot() {
            return parts;
        }

        @Override
        public void restoreSnapshot(List<byte[]> restoredParts) {
            assertThat(restoredParts.size()).isEqualTo(PART_COUNT);
            parts = List.copyOf(restoredParts);
        }
    }

    @TempDir
    Path directory;

    private final UUID clusterId = UUID.randomUUID();
    private final List<Replica> replicas = new ArrayList<>();
    private long submittedBytes;

    @AfterEach
    void stopCluster() {
        replicas.forEach(Replica::close);
    }

    @Test
    void boundsMemoryWhileLinkIsSlowAndCatchesUpAfterwards() throws Exception {
        List<InetSocketAddress> addresses = findFreeAddresses();
        startReplica(addresses, 0);
        startReplica(addresses, 0);
        runLoadUntil(() -> getMetric(0, Metric.EXECUTED_COMMANDS_TOTAL) * COMMAND_BYTES > HEAP_BYTES / 5);

        NetworkEmulation laggardLink = startReplica(addresses, 2_400_000);
        runLoadUntil(() -> replicas.get(2).getStatus().notices().stream().anyMatch(text -> text.contains("too slow")));
        long endBytes = submittedBytes + HEAP_BYTES / 3;
        runLoadUntil(() -> submittedBytes > endBytes);
        assertThat(getMetric(2, Metric.SNAPSHOTS_INSTALLED_TOTAL)).isZero();

        laggardLink.setBytesPerSecond(0);
        runLoadUntil(() -> replicas.get(2).getStatus().state() == LogStatus.State.SERVING);
        // It serves from a lag of 2.5 s, and its peers retain only 2 s.
        runLoadUntil(() -> replicas.get(2).getStatus().notices().isEmpty());
        assertThat(getMetric(2, Metric.SNAPSHOT_RECEIVED_BYTES_TOTAL)).isGreaterThan((long) PART_COUNT * PART_BYTES);
    }

    @Test
    void replicaWhoseExecutorIsFarBehindKeepsStoringProposalsUpToTheLimitOfItsInstanceStore() throws Exception {
        var isReleased = new CompletableFuture<Boolean>();
        var blockingListener = new ExecutionListener() {
            @Override
            public void onExecuted(int coordinator, long timestampMicros, Batch batch, Results results) {
                isReleased.join();
            }
        };
        List<InetSocketAddress> addresses = findFreeAddresses();
        startReplica(addresses, 0);
        startReplica(addresses, 0);
        startReplica(addresses, 0, 1 << 20, blockingListener);
        try {
            runLoadUntil(() -> getMetric(0, Metric.EXECUTED_COMMANDS_TOTAL) * COMMAND_BYTES > HEAP_BYTES / 2);
            assertThat(getMetric(2, Metric.RETAINED_BYTES)).isGreaterThan(HEAP_BYTES / 5);
        } finally {
            isReleased.complete(true);
        }
        runLoadUntil(() -> replicas.get(2).getStatus().state() == LogStatus.State.SERVING);
    }

    private NetworkEmulation startReplica(List<InetSocketAddress> addresses, long bytesPerSecond) {
        return startReplica(addresses, bytesPerSecond, 256L << 20, new ExecutionListener() {});
    }

    private NetworkEmulation startReplica(
            List<InetSocketAddress> addresses, long bytesPerSecond, long maxQueuedBytes, ExecutionListener listener) {
        int index = replicas.size();
        var options = new ReplicaOptions(clusterId, addresses.size(), index, directory.resolve("replica-" + index));
        var emulation = new NetworkEmulation(new int[addresses.size()][addresses.size()]);
        emulation.setBytesPerSecond(bytesPerSecond);
        Replica.initializeDataDirectory(options);
        replicas.add(Replica.start(
                options,
                options.createCoreConfig(
                        new HeapBudget(HEAP_BYTES / 8, HEAP_BYTES / 4, maxQueuedBytes, HEAP_BYTES / 2, 0)),
                new ConstantState(bytesPerSecond == 0 ? PART_COUNT : 0),
                Transports.createEmulated(new TransportOptions(clusterId, 0, index, addresses), emulation),
                listener));
        return emulation;
    }

    private void runLoadUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            replicas.getFirst()
                    .submit(Request.create(new byte[COMMAND_BYTES], 1).encodeBatch(), _ -> {});
            submittedBytes += COMMAND_BYTES;
            Thread.sleep(COMMAND_INTERVAL);
            for (int index = 0; index < replicas.size(); index++) {
                assertThat(getMetric(index, Metric.RETAINED_BYTES)).isLessThan(MAX_RETAINED_BYTES);
            }
        }
    }

    private long getMetric(int index, Metric metric) {
        return replicas.get(index).getStatus().metrics().get(metric);
    }

    static List<InetSocketAddress> findFreeAddresses() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (var first = new ServerSocket(0, 1, loopback);
                var second = new ServerSocket(0, 1, loopback);
                var third = new ServerSocket(0, 1, loopback)) {
            return Stream.of(first, second, third)
                    .map(socket -> new InetSocketAddress(loopback, socket.getLocalPort()))
                    .toList();
        }
    }
}
