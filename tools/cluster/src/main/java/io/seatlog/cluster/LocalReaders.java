package io.seatlog.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.seatlog.api.ReplicaStatus;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The read replicas of a local cluster, one process each, named reader-1 and so on. Thread-safe. */
public final class LocalReaders {
    private static final int MAX_READER_COUNT = 32;

    /** From the first voter's HTTP port to the first reader's. */
    private static final int PORT_OFFSET = 50;

    private static final Set<Fault.Action> ACTIONS = EnumSet.of(
            Fault.Action.KILL,
            Fault.Action.RESTART,
            Fault.Action.WIPE,
            Fault.Action.PAUSE,
            Fault.Action.RESUME,
            Fault.Action.UPGRADE,
            Fault.Action.DOWNGRADE);
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** @param isOwned false if it was running already, and so outlives this object */
    private record Reader(ReplicaConfig address, ReplicaProcess process, boolean isOwned) {}

    private final ClusterConfig config;
    private final Path configFile;
    private final ClusterDirectory directory;
    private final ReplicaLauncher launcher;
    private final Map<String, Reader> readers = new LinkedHashMap<>();

    LocalReaders(ClusterConfig config, Path configFile, ClusterDirectory directory, ReplicaLauncher launcher) {
        this.config = config;
        this.configFile = configFile;
        this.directory = directory;
        this.launcher = launcher;
    }

    public static void checkCount(int readerCount) {
        checkArgument(
                readerCount >= 0 && readerCount <= MAX_READER_COUNT,
                "--readers is %s; expected 0 to %s",
                readerCount,
                MAX_READER_COUNT);
    }

    /** Starts those that are not running, and returns the names and addresses once all are current. */
    public List<ReplicaConfig> startReaders(int count) throws IOException, InterruptedException {
        checkCount(count);
        synchronized (this) {
            checkState(readers.isEmpty(), "the readers were started already");
            int firstPort = config.replicas().getFirst().httpPort() + PORT_OFFSET;
            for (int index = 0; index < count; index++) {
                String name = "reader-" + (index + 1);
                var process = new ReplicaProcess(name, directory.getReplicaDirectory(name));
                var reader = new Reader(
                        PortLayout.createReplica(name, ReplicaConfig.DEFAULT_HOST, firstPort + index),
                        process,
                        process.findProcess().isEmpty());
                readers.put(name, reader);
                if (reader.isOwned) {
                    PortLayout.checkPortsFree(List.of(reader.address));
                    startProcess(reader);
                }
            }
        }
        for (String name : listNames()) {
            awaitCurrent(name, READY_TIMEOUT);
        }
        return listNames().stream().map(name -> getReader(name).address).toList();
    }

    private void startProcess(Reader reader) throws IOException {
        List<String> arguments = List.of(
                "reader", "--http-port=" + reader.address.httpPort(), "--grpc-port=" + reader.address.grpcPort());
        reader.process.adoptChild(launcher.startChild(reader.address.name(), arguments, configFile));
    }

    public synchronized List<String> listNames() {
        return new ArrayList<>(readers.keySet());
    }

    private synchronized Reader getReader(String name) {
        return Objects.requireNonNull(readers.get(name), name);
    }

    /** Waits until the reader is ready, and has every change through the time of this call. */
    public void awaitCurrent(String name, Duration timeout) throws IOException, InterruptedException {
        long startMicros = System.currentTimeMillis() * 1000;
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Reader reader = getReader(name);
        try (var connection = new AdminConnection(reader.address, ClusterCredentials.loadCredentials(config))) {
            while (connection
                    .fetchStatus(STATUS_TIMEOUT)
                    .filter(ReplicaStatus::getReady)
                    .filter(status -> status.getMetricsOrDefault("executed_watermark_micros", 0) >= startMicros)
                    .isEmpty()) {
                synchronized (this) {
                    reader.process.checkChildAlive();
                }
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new IOException("%s is not current after %d s; see %s"
                            .formatted(name, timeout.toSeconds(), directory.getLogFile(name)));
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    /** Returns whether {@code fault} is one for {@link #applyFault}, and fails if it names a reader but is impossible. */
    public synchronized boolean isReaderFault(Fault fault) {
        if (fault.targets().stream().noneMatch(readers::containsKey)) {
            return false;
        }
        checkArgument(
                ACTIONS.contains(fault.action()) && readers.keySet().containsAll(fault.targets()),
                "the fault \"%s\" names a reader; expected only readers, and one of the actions %s",
                fault,
                ACTIONS);
        return true;
    }

    synchronized void applyFault(Fault fault) throws IOException, InterruptedException {
        for (String name : fault.targets()) {
            Reader reader = getReader(name);
            switch (fault.action()) {
                case PAUSE -> reader.process.pause();
                case RESUME -> reader.process.resume();
                default -> reader.process.killAndAwaitExit();
            }
            if (fault.action() == Fault.Action.WIPE) {
                directory.emptyReplicaDirectory(name);
            } else if (fault.action() == Fault.Action.UPGRADE || fault.action() == Fault.Action.DOWNGRADE) {
                launcher.setUpgraded(name, fault.action() == Fault.Action.UPGRADE);
                startProcess(reader);
            } else if (fault.action() == Fault.Action.RESTART) {
                startProcess(reader);
            }
        }
    }

    /** A reader has nothing to save. */
    synchronized void killReaders() {
        readers.values().stream().filter(Reader::isOwned).forEach(reader -> reader.process.kill());
    }
}
