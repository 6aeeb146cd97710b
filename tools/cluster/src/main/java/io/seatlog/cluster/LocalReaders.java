package io.seatlog.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.seatlog.api.ReplicaStatus;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/** The read replicas of a local cluster, one process each. Thread-safe. */
public final class LocalReaders {
    private static final int MAX_READER_COUNT = 32;

    /** From the first voter's HTTP port to the first reader's. */
    private static final int PORT_OFFSET = 50;

    private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final List<ReplicaLauncher.Child> children = new CopyOnWriteArrayList<>();

    LocalReaders() {}

    public static void checkCount(int readerCount) {
        checkArgument(
                readerCount >= 0 && readerCount <= MAX_READER_COUNT,
                "--readers is %s; expected 0 to %s",
                readerCount,
                MAX_READER_COUNT);
    }

    /** Returns the readers' names and addresses once all are ready. */
    List<ReplicaConfig> startReaders(ClusterConfig config, Path configFile, ReplicaLauncher launcher, int count)
            throws IOException, InterruptedException {
        checkCount(count);
        checkState(children.isEmpty(), "the readers were started already");
        int firstPort = config.replicas().getFirst().httpPort() + PORT_OFFSET;
        List<ReplicaConfig> readers = IntStream.range(0, count)
                .mapToObj(index -> PortLayout.createReplica(
                        "reader-" + (index + 1), ReplicaConfig.DEFAULT_HOST, firstPort + index))
                .toList();
        PortLayout.checkPortsFree(readers);
        for (ReplicaConfig reader : readers) {
            List<String> arguments =
                    List.of("reader", "--http-port=" + reader.httpPort(), "--grpc-port=" + reader.grpcPort());
            children.add(launcher.startChild(reader.name(), arguments, configFile));
        }
        for (int index = 0; index < count; index++) {
            awaitReady(config, readers.get(index), children.get(index));
        }
        return readers;
    }

    /** A reader has nothing to save. */
    void killReaders() {
        children.forEach(child -> child.process().destroyForcibly());
    }

    private static void awaitReady(ClusterConfig config, ReplicaConfig reader, ReplicaLauncher.Child child)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
        try (var connection = new AdminConnection(reader, ClusterCredentials.loadCredentials(config))) {
            while (connection
                    .fetchStatus(STATUS_TIMEOUT)
                    .filter(ReplicaStatus::getReady)
                    .isEmpty()) {
                if (!child.process().isAlive()) {
                    throw new IOException(child.createExitError("start-up").getMessage());
                }
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new IOException("%s is not ready after %d s; see %s"
                            .formatted(reader.name(), READY_TIMEOUT.toSeconds(), child.logFile()));
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }
}
