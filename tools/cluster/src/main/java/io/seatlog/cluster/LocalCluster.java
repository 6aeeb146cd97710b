package io.seatlog.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.seatlog.api.Faults;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.api.timing.PhaseTimesResponse;
import io.seatlog.client.ClientCredentials;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import io.seatlog.config.Setting;
import io.seatlog.replica.MarkerFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A cluster on this machine, with one OS process per replica, and the means to inject faults into it. Thread-safe. */
public final class LocalCluster implements AutoCloseable {
    public static final String CONFIG_FILE_NAME = ClusterDirectory.CONFIG_FILE_NAME;

    private static final Logger LOG = LoggerFactory.getLogger(LocalCluster.class);
    /** Long enough to replay a large log. A replica that exits is reported at once. */
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);

    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
    /** The TimeoutStopSec of the systemd unit. */
    private static final Duration GRACEFUL_STOP_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

    private record Member(String name, ReplicaProcess process, AdminConnection connection, FaultSender faultSender) {}

    private final ClusterDirectory directory;
    private final Path configFile;
    private final ClusterConfig config;
    private final ReplicaLauncher launcher;
    /** Null if attached. */
    private final @Nullable Closeable ownerLock;

    private final List<Member> members;
    private final LocalReaders readers;
    private final FaultState faultState;
    private final Thread sampler = Thread.ofPlatform().daemon().name("usage").unstarted(this::sampleUntilInterrupted);
    private final Thread shutdownHook = new Thread(this::close, "cluster-shutdown");
    private boolean isClosed;

    private LocalCluster(Path configFile, ClusterConfig config, LocalClusterOptions options, @Nullable Closeable lock)
            throws IOException {
        this.configFile = configFile.toAbsolutePath();
        this.directory = new ClusterDirectory(this.configFile.resolveSibling("."));
        this.config = config;
        this.launcher = new ReplicaLauncher(directory, options, lock != null);
        this.readers = new LocalReaders(config, this.configFile, directory, launcher);
        this.ownerLock = lock;
        this.faultState = new FaultState(config.getReplicaNames());
        ClientCredentials credentials = ClusterCredentials.loadCredentials(config);
        this.members = config.replicas().stream()
                .map(replica -> {
                    String name = replica.name();
                    var connection = new AdminConnection(replica, credentials);
                    var process = new ReplicaProcess(name, directory.getReplicaDirectory(name));
                    return new Member(name, process, connection, new FaultSender(name, connection));
                })
                .toList();
        sampler.start();
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /**
     * Creates the cluster in {@code dataDirectory}, or reopens the one that is there, and returns when every replica is
     * ready. The replicas stop on {@link #close}, or when this JVM exits.
     */
    public static LocalCluster open(Path dataDirectory, LocalClusterOptions options)
            throws IOException, InterruptedException {
        LocalCluster cluster = startProcesses(dataDirectory, options);
        try {
            cluster.awaitWarmup();
            return cluster;
        } catch (IOException | InterruptedException | RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /** Like {@link #open}, without {@link #awaitWarmup}. */
    public static LocalCluster startProcesses(Path dataDirectory, LocalClusterOptions options)
            throws IOException, InterruptedException {
        var directory = new ClusterDirectory(dataDirectory);
        var setup = new ClusterSetup(directory, options);
        setup.checkOptions();
        Closeable lock = directory.acquireLock();
        LocalCluster cluster = null;
        try {
            cluster = new LocalCluster(directory.getConfigFile(), setup.prepareDirectory(), options, lock);
            cluster.applyFault(new Fault(0, Fault.Action.RESTART, cluster.config.getReplicaNames(), 0));
            return cluster;
        } catch (IOException | InterruptedException | RuntimeException e) {
            if (cluster != null) {
                cluster.close();
            }
            lock.close();
            throw e;
        }
    }

    /**
     * Controls a cluster that another process runs, through the {@code NAME/pid} files beside {@code configFile}.
     * Closing the result ends its pauses and its network, disk and clock faults, and leaves the replicas running.
     */
    public static LocalCluster attach(Path configFile) throws IOException {
        return attach(configFile, LocalClusterOptions.DEFAULTS);
    }

    /** Like {@link #attach(Path)}, with the program and JVM options for restarts. */
    public static LocalCluster attach(Path configFile, LocalClusterOptions options) throws IOException {
        return new LocalCluster(configFile, ConfigFile.loadConfig(configFile), options, null);
    }

    /** Waits until every replica accepts commands and has warmed up. Fails like {@link #awaitReady}. */
    public void awaitWarmup() throws IOException, InterruptedException {
        List<String> names = config.getReplicaNames();
        awaitReady(names);
        if (fetchStatus(names.getFirst()).filter(AdminConnection::isWarmingUp).isPresent()) {
            LOG.info(
                    "The replicas accept commands; waiting up to {} s for their JIT warm-up",
                    config.getSetting(Setting.WARMUP_MS) / 1000);
        }
        awaitStatus(names, status -> status.getReady() && !AdminConnection.isWarmingUp(status));
    }

    /** Waits until each named replica accepts commands. Fails at once if one that this JVM started has exited. */
    public void awaitReady(List<String> names) throws IOException, InterruptedException {
        awaitStatus(names, ReplicaStatus::getReady);
    }

    private void awaitStatus(List<String> names, Predicate<ReplicaStatus> condition)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
        for (String name : names) {
            while (fetchStatus(name).filter(condition).isEmpty()) {
                checkChildrenAlive(names);
                if (System.nanoTime() - deadlineNanos > 0) {
                    String state =
                            fetchStatus(name).map(ReplicaStatus::getState).orElse("unreachable");
                    throw new IOException("replica %s is still %s after %d s; see %s"
                            .formatted(name, state, READY_TIMEOUT.toSeconds(), getLogFile(name)));
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    private synchronized void checkChildrenAlive(List<String> names) throws IOException {
        checkState(!isClosed, "the cluster was stopped");
        for (String name : names) {
            getMember(name).process().checkChildAlive();
        }
    }

    /** The readers that it starts end with {@link #close}. */
    public LocalReaders getReaders() {
        return readers;
    }

    public synchronized boolean isClosed() {
        return isClosed;
    }

    public ClusterConfig getConfig() {
        return config;
    }

    public Path getConfigFile() {
        return configFile;
    }

    public Path getLogFile(String name) {
        return directory.getLogFile(name);
    }

    /** Returns the replica's status, or nothing if it does not answer within 2 s. */
    public Optional<ReplicaStatus> fetchStatus(String name) {
        return getMember(name).connection().fetchStatus(STATUS_TIMEOUT);
    }

    public PhaseTimesResponse fetchPhaseTimes(String name) {
        return getMember(name).connection().fetchPhaseTimes(STATUS_TIMEOUT);
    }

    /** Returns whether the replica has a process, even a paused one. */
    public synchronized boolean isRunning(String name) {
        return getMember(name).process().findProcess().isPresent();
    }

    /** Returns the largest resident set size that any replica process has had; 0 if none is on this machine. */
    public long getPeakRssMib() {
        return members.stream().mapToLong(m -> getPeakRssMib(m.name())).max().orElseThrow();
    }

    public synchronized long getPeakRssMib(String name) {
        return getMember(name).process().sampleUsage().getPeakRssMib();
    }

    /** Returns the current resident set size, or 0 if the replica is not running. */
    public synchronized long getRssMib(String name) {
        return getMember(name).process().sampleUsage().getRssMib();
    }

    /** Returns the CPU time of all replicas, across restarts. */
    public double getCpuSeconds() {
        return members.stream().mapToDouble(m -> getCpuSeconds(m.name())).sum();
    }

    public synchronized double getCpuSeconds(String name) {
        return getMember(name).process().sampleUsage().getCpuSeconds();
    }

    /** Returns the total size of the files in the replica's directory. */
    public long getDiskBytes(String name) {
        return directory.measureDiskBytes(getMember(name).name());
    }

    /** Throws an {@link IllegalArgumentException} if any of the schedule's faults is impossible on this cluster. */
    public void checkSchedule(FaultSchedule schedule) {
        schedule.checkTargets(Stream.concat(config.getReplicaNames().stream(), readers.listNames().stream())
                .toList());
        schedule.getFaults().stream()
                .filter(fault -> !readers.isReaderFault(fault))
                .forEach(this::checkFault);
        if (schedule.getFaults().stream().anyMatch(fault -> fault.action() == Fault.Action.UPGRADE)) {
            try {
                launcher.prepareNextRelease();
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }

    private void checkFault(Fault fault) {
        for (String name : fault.resolveTargets(config.getReplicaNames())) {
            Path replicaDirectory =
                    directory.getReplicaDirectory(getMember(name).name());
            checkArgument(
                    !fault.action().isProcessFault() || ownerLock != null || Files.isDirectory(replicaDirectory),
                    "the fault \"%s\" needs a local cluster, but %s does not exist",
                    fault,
                    replicaDirectory);
        }
        checkArgument(
                fault.action().isProcessFault() || config.emulation().isPresent(),
                "the fault \"%s\" needs an [emulation] table in %s",
                fault,
                configFile);
    }

    /**
     * Applies {@code fault} now, whatever its offset. Only a rolling restart or an added member waits for the replicas to be ready, and no
     * network, disk or clock fault waits for their confirmation: see {@link #awaitReady} and
     * {@link #awaitFaultsDelivered}.
     */
    public void applyFault(Fault fault) throws IOException, InterruptedException {
        if (readers.isReaderFault(fault)) {
            readers.applyFault(fault);
            return;
        }
        checkFault(fault);
        switch (fault.action()) {
            case FINALIZE_UPGRADE -> new LocalMemberChanges(configFile, config).finalizeUpgrade();
            case ROLLING_RESTART, UPGRADE, DOWNGRADE -> {
                for (String name : fault.resolveTargets(config.getReplicaNames())) {
                    if (fault.action() != Fault.Action.ROLLING_RESTART) {
                        launcher.setUpgraded(name, fault.action() == Fault.Action.UPGRADE);
                    }
                    stopGracefully(name);
                    applyImmediateFault(Fault.of(Fault.Action.RESTART, name));
                    awaitReady(List.of(name));
                }
            }
            case REMOVE_MEMBER -> {
                new LocalMemberChanges(configFile, config).removeMembers(fault.targets());
                for (String name : fault.targets()) {
                    stopGracefully(name);
                }
            }
            case ADD_MEMBER -> {
                applyImmediateFault(new Fault(0, Fault.Action.WIPE, fault.targets(), 0));
                new LocalMemberChanges(configFile, config).addMembers(fault.targets());
                applyImmediateFault(new Fault(0, Fault.Action.RESTART, fault.targets(), 0));
                awaitReady(fault.targets());
            }
            default -> applyImmediateFault(fault);
        }
    }

    /** Waits without the lock, so that other threads keep sampling the cluster. */
    private void stopGracefully(String name) throws IOException, InterruptedException {
        synchronized (this) {
            getMember(name).process().requestStop();
        }
        long deadlineNanos = System.nanoTime() + GRACEFUL_STOP_TIMEOUT.toNanos();
        while (isRunning(name)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException("replica %s still runs %d s after SIGTERM; see %s"
                        .formatted(name, GRACEFUL_STOP_TIMEOUT.toSeconds(), getLogFile(name)));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private synchronized void applyImmediateFault(Fault fault) throws IOException, InterruptedException {
        checkState(!isClosed, "the cluster was stopped");
        if (fault.action().isProcessFault()) {
            applyProcessFault(fault);
        } else {
            faultState.applyFault(fault);
            members.forEach(member -> member.faultSender().setFaults(faultState.getFaults(member.name())));
        }
    }

    private void applyProcessFault(Fault fault) throws IOException, InterruptedException {
        List<Member> targets = fault.targets().stream().map(this::getMember).toList();
        for (Member target : targets) {
            switch (fault.action()) {
                case PAUSE -> target.process().pause();
                case RESUME -> target.process().resume();
                default -> target.process().kill();
            }
        }
        for (Member target : targets) {
            if (fault.action() == Fault.Action.WIPE) {
                target.process().killAndAwaitExit();
                directory.emptyReplicaDirectory(target.name());
            } else if (fault.action() == Fault.Action.POWER_LOSS) {
                target.process().killAndAwaitExit();
                MarkerFile.deleteMarker(directory.getReplicaDirectory(target.name()));
            } else if (fault.action() == Fault.Action.RESTART) {
                target.process().killAndAwaitExit();
                target.faultSender().resendFaults();
                target.process().start(launcher, configFile);
            }
        }
    }

    /** Returns whether an isolation separates a region's clients from a replica. The caller has to enforce that. */
    public synchronized boolean isClientLinkBlocked(int regionIndex, int replicaIndex) {
        return faultState.isClientLinkBlocked(regionIndex, replicaIndex);
    }

    /** Returns true once every running, unpaused replica has its current faults, or false after {@code timeout}. */
    public boolean awaitFaultsDelivered(Duration timeout) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (Member member : members) {
            while (!member.faultSender().isDelivered() && isResponsive(member)) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    return false;
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
        return true;
    }

    private synchronized boolean isResponsive(Member member) {
        return member.process().findProcess().isPresent() && !member.process().isPaused();
    }

    private Member getMember(String name) {
        return members.get(config.getReplicaIndex(name));
    }

    /** Keeps the usage of a replica that exits between two queries. */
    private void sampleUntilInterrupted() {
        try {
            while (true) {
                Thread.sleep(SAMPLE_INTERVAL);
                synchronized (this) {
                    members.forEach(member -> member.process().sampleUsage());
                }
            }
        } catch (InterruptedException _) {
            // Closed.
        }
    }

    /** Stops the replicas of an opened cluster, including any that another process has restarted. */
    @Override
    public synchronized void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        sampler.interrupt();
        readers.killReaders();
        boolean wasInterrupted = Thread.interrupted();
        try (ownerLock) {
            if (ownerLock == null) {
                clearFaults();
            } else {
                stopReplicas();
            }
        } catch (IOException | InterruptedException e) {
            wasInterrupted |= e instanceof InterruptedException;
            LOG.warn("Closing the cluster in {} failed: {}", directory.path(), e.toString());
        } finally {
            for (Member member : members) {
                if (ownerLock != null) {
                    member.process().kill();
                }
                member.faultSender().close();
                member.connection().close();
            }
            removeShutdownHook();
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void stopReplicas() throws IOException, InterruptedException {
        for (Member member : members) {
            member.process().requestStop();
        }
        long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
        for (Member member : members) {
            member.process().awaitStop(deadlineNanos);
            member.process().killAndAwaitExit();
        }
    }

    private void clearFaults() throws IOException, InterruptedException {
        for (Member member : members) {
            member.faultSender().setFaults(Faults.getDefaultInstance());
            if (member.process().isPaused()) {
                member.process().resume();
            }
        }
        if (!awaitFaultsDelivered(STOP_TIMEOUT)) {
            throw new IOException("not every replica confirmed the end of its faults");
        }
    }

    private void removeShutdownHook() {
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException _) {
            // The JVM is already shutting down.
        }
    }
}
