package io.seatlog.replica;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Uninterruptibles;
import io.seatlog.command.Batch;
import io.seatlog.command.CommandLog;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.command.StateMachine;
import io.seatlog.core.execution.Executor;
import io.seatlog.core.execution.ExecutorOutput;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.protocol.Output;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.storage.CorruptedStorageException;
import io.seatlog.storage.FileDisk;
import io.seatlog.storage.StorageException;
import io.seatlog.transport.PeerCredentials;
import io.seatlog.transport.Transport;
import io.seatlog.transport.TransportOptions;
import io.seatlog.transport.Transports;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One running replica of a command log. Thread-safe.
 *
 * <p>Four threads each own one piece of state: the protocol, the write-ahead log, the state machine and the snapshot
 * files. An exception on any of them stops the replica, and {@link #awaitTermination} reports it.
 */
public final class Replica implements CommandLog, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);
    private static final int SEGMENT_BYTES = 32 << 20;
    private static final long STATUS_INTERVAL_MICROS = 20_000;
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(3);

    /** While more than this waits between the threads, commands are refused and messages are dropped like lost ones. */
    private static final long MAX_BACKLOG_BYTES = 256L << 20;

    private final FileDisk disk;
    private final MarkerFile marker;
    private final ReplicaStorage storage;
    private final ReplicaCore core;
    private final Transport transport;
    private final ReplicaFaults faults = new ReplicaFaults();
    private final ThreadLocal<EnvelopeDecoder> decoder;
    private final Worker<Runnable> protocolWorker;
    private final Worker<Snapshot> snapshotWorker;
    private final LogWriter logWriter;
    private final ExecutorRunner executorRunner;
    private final BackupCapture backupCapture =
            new BackupCapture(() -> getStatus().hasDiverged());
    private final IdleHeartbeats idleHeartbeats = new IdleHeartbeats();
    private final PendingSubmissions pendingSubmissions = new PendingSubmissions();
    private final AtomicLong inputBacklogBytes = new AtomicLong();
    private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private final AtomicLong uncountedRefusals = new AtomicLong();
    private volatile long overloadCutoffMillis = Long.MAX_VALUE;
    private volatile boolean isInstallingSnapshot;
    private volatile LogStatus status;
    private long statusPublishedAt;
    private long coreMonotonicMicros;

    private Replica(
            FileDisk disk,
            MarkerFile marker,
            CoreConfig config,
            StateMachine stateMachine,
            Transport transport,
            ExecutionListener listener) {
        this.disk = disk;
        this.marker = marker;
        this.transport = transport;
        storage = ReplicaStorage.open(disk, marker, config, SEGMENT_BYTES, new SecureRandom().nextLong());
        core = storage.core();
        status = core.getStatus();
        decoder = ThreadLocal.withInitial(() -> new EnvelopeDecoder(config.getReplicaCount()));
        protocolWorker = new Worker<>("protocol", this::runProtocolTurn, this::stopAfterFailure);
        snapshotWorker = new Worker<>("snapshot", this::saveSnapshots, this::stopAfterFailure);
        executorRunner = new ExecutorRunner(
                new Executor(
                        config, stateMachine, listener, this::onExecutorOutput, DeduplicationThread.createExecutor()),
                backupCapture,
                this::stopAfterFailure);
        logWriter =
                new LogWriter(storage.log(), marker, transport, faults, this::onOutputDurable, this::stopAfterFailure);
    }

    /**
     * Prepares the data directory of a member of a new cluster. Call it once per replica, and never to replace a lost
     * disk: a replica that starts on an empty directory rejoins safely from its peers.
     */
    public static void initializeDataDirectory(ReplicaOptions options) {
        try (var disk = new FileDisk(options.dataDirectory());
                var marker = MarkerFile.openMarker(options)) {
            ReplicaStorage.requireNoSnapshot(disk);
            marker.deleteOrphans();
            ReplicaStorage.initializeDisk(disk, marker, options.createCoreConfig(), SEGMENT_BYTES);
        }
    }

    /**
     * Like {@link #initializeDataDirectory}, with {@code backup} as the initial state. The cluster must have a new ID
     * and the backup's retry window, and all its replicas must start from the same backup.
     */
    public static void restoreDataDirectory(ReplicaOptions options, Backup backup) {
        try (var disk = new FileDisk(options.dataDirectory());
                var marker = MarkerFile.openMarker(options)) {
            ReplicaStorage.requireNoSnapshot(disk);
            ReplicaStorage.restoreDisk(disk, marker, options.createCoreConfig(), SEGMENT_BYTES, backup);
        }
    }

    /**
     * Records an operator's confirmation that the disk of a stopped replica was not rolled back, so that it votes after a
     * reboot without waiting for its peers. Never call it at every start: a wrong confirmation can lose commands.
     *
     * @throws IllegalArgumentException if the directory is known to have lost records
     */
    public static void trustDataDirectory(ReplicaOptions options) {
        try (var disk = new FileDisk(options.dataDirectory());
                var marker = MarkerFile.openMarker(options)) {
            checkArgument(
                    ReplicaStorage.trustDisk(disk, marker, options.createCoreConfig(), SEGMENT_BYTES),
                    "cannot trust the data directory %s: it is empty or has lost records, so it must rejoin from its peers",
                    options.dataDirectory());
        } catch (CorruptedStorageException exception) {
            throw new IllegalArgumentException(
                    "cannot trust a damaged data directory: " + exception.getMessage(), exception);
        }
    }

    /**
     * Starts with the standard transport and no execution listener.
     *
     * @param peerAddresses the address of every replica, by index
     * @param credentials null for plaintext, which requires loopback addresses
     */
    public static Replica start(
            ReplicaOptions options,
            StateMachine stateMachine,
            List<InetSocketAddress> peerAddresses,
            @Nullable PeerCredentials credentials) {
        checkArgument(
                peerAddresses.size() == options.thresholds().replicaCount(),
                "peerAddresses has %s entries, expected %s",
                peerAddresses.size(),
                options.thresholds().replicaCount());
        var transportOptions = new TransportOptions(
                options.clusterId(), options.computeFingerprint(), options.self(), peerAddresses, credentials);
        return start(options, stateMachine, Transports.create(transportOptions), new ExecutionListener() {});
    }

    /** Replays the data directory and starts. Takes ownership of {@code transport} and of an empty state machine. */
    public static Replica start(
            ReplicaOptions options, StateMachine stateMachine, Transport transport, ExecutionListener listener) {
        return start(options, options.createCoreConfig(), stateMachine, transport, listener);
    }

    static Replica start(
            ReplicaOptions options,
            CoreConfig config,
            StateMachine stateMachine,
            Transport transport,
            ExecutionListener listener) {
        var disk = new FileDisk(options.dataDirectory());
        var marker = MarkerFile.openMarker(options);
        try {
            var replica = new Replica(disk, marker, config, stateMachine, transport, listener);
            replica.advanceTime(ClockReading.readClocks());
            replica.core.start();
            transport.start(replica::receiveMessage);
            replica.listWorkers().forEach(Worker::start);
            return replica;
        } catch (RuntimeException exception) {
            transport.close();
            marker.close();
            disk.close();
            throw exception;
        }
    }

    @Override
    public void submit(Batch commands, Consumer<Results> listener) {
        if (isClosed.get() || termination.isDone()) {
            refuseCommands(commands, listener, Outcome.NO_QUORUM);
            return;
        }
        Consumer<Results> trackedListener = pendingSubmissions.addSubmission(commands.commandCount(), listener);
        if (!offerInput(commands.getByteCount(), () -> core.submit(commands, trackedListener))) {
            uncountedRefusals.addAndGet(commands.commandCount());
            refuseCommands(commands, trackedListener, Outcome.OVERLOADED);
        }
    }

    @Override
    public boolean refuseIfOverloaded(int commandCount, long requestMillis) {
        if (requestMillis < overloadCutoffMillis || isClosed.get() || termination.isDone()) {
            return false;
        }
        uncountedRefusals.addAndGet(commandCount);
        return true;
    }

    /**
     * Submits one request, and retries it here after a refusal or an unknown outcome until {@code timeout} has passed.
     * The future completes on the common pool. It fails with an IllegalArgumentException for an ID from the future.
     *
     * @throws IllegalArgumentException if the request is larger than {@link Batch#MAX_COMMAND_BYTES}
     */
    public CompletableFuture<Reply> execute(Request request, Duration timeout) {
        return RetryingCall.startCall(this, request, timeout);
    }

    /**
     * Returns, after about a second, a backup with every command that any replica acknowledged before this call. It
     * needs a quorum, and fails after {@code timeout}.
     */
    public CompletableFuture<Backup> captureBackup(Duration timeout) {
        var future = new CompletableFuture<Backup>().orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
        // A request ID from 1970 passes through the log, but never reaches the state machine.
        var barrier = new Request(new UUID(0, UUID.randomUUID().getLeastSignificantBits()), new long[0], new byte[0]);
        var _ = execute(barrier, timeout.dividedBy(2)).thenAccept(reply -> {
            if (reply.outcome() == Outcome.REQUEST_EXPIRED) {
                backupCapture.requestBackup(future);
            } else {
                future.completeExceptionally(new TimeoutException("the barrier command ended with " + reply.outcome()));
            }
        });
        return future;
    }

    /**
     * Returns what this replica has executed, for the loss of a quorum. It is consistent, but may lack acknowledged
     * commands above its watermark. It fails if the disk has lost records, or after {@code timeout} if there is no state.
     */
    public CompletableFuture<Backup> captureLocalBackup(Duration timeout) {
        if (getStatus().metrics().getOrDefault(Metric.DISK_LOST, 0L) != 0) {
            return CompletableFuture.failedFuture(new IllegalStateException("the replica's disk has lost records"));
        }
        var future = new CompletableFuture<Backup>().orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
        backupCapture.requestLocalBackup(future);
        executorRunner.requestTurn();
        return future;
    }

    @Override
    public LogStatus getStatus() {
        LogStatus current = status;
        return isClosed.get() || termination.isDone()
                ? new LogStatus(
                        LogStatus.State.STOPPING, current.suspectedReplicas(), current.metrics(), current.notices())
                : current;
    }

    public ReplicaFaults getFaults() {
        return faults;
    }

    /** Waits until the replica is closed, or throws with the cause if it has failed. */
    public void awaitTermination() throws InterruptedException, ExecutionException {
        termination.get();
    }

    /** Refuses new commands, waits until the admitted ones are answered, and stops. */
    @Override
    public void close() {
        if (isClosed.getAndSet(true)) {
            return;
        }
        var stopped = new AtomicBoolean();
        protocolWorker.add(() -> {
            core.stopAdmission();
            status = core.getStatus();
            stopped.set(true);
        });
        long deadline = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
        while (!termination.isDone()
                && System.nanoTime() < deadline
                && (!stopped.get() || status.metrics().getOrDefault(Metric.IN_FLIGHT_COMMANDS, 0L) > 0)) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
        }
        listWorkers().forEach(Worker::requestStop);
        // The log thread may be blocked in a sync.
        pendingSubmissions.abortSubmissions();
        listWorkers().forEach(Worker::awaitStop);
        transport.close();
        storage.log().close();
        marker.close();
        disk.close();
        termination.complete(true);
    }

    private List<Worker<?>> listWorkers() {
        return List.of(protocolWorker, logWriter.getWorker(), executorRunner.getWorker(), snapshotWorker);
    }

    private void receiveMessage(int peer, byte[] message) {
        Envelope envelope = decoder.get().decode(message);
        if (!idleHeartbeats.offerEnvelope(peer, envelope)) {
            offerInput(message.length, () -> core.receive(peer, envelope));
        }
    }

    private boolean offerInput(int byteCount, Runnable input) {
        if (inputBacklogBytes.get() + logWriter.getBacklogBytes() + executorRunner.getBacklogBytes()
                > MAX_BACKLOG_BYTES) {
            return false;
        }
        inputBacklogBytes.addAndGet(byteCount);
        protocolWorker.add(() -> {
            inputBacklogBytes.addAndGet(-byteCount);
            input.run();
        });
        return true;
    }

    private long runProtocolTurn(List<Runnable> inputs) {
        for (var entry = idleHeartbeats.pollEntry(); entry != null; entry = idleHeartbeats.pollEntry()) {
            advanceTime(entry.arrival());
            core.receive(entry.peer(), entry.envelope());
        }
        advanceTime(ClockReading.readClocks());
        inputs.forEach(Runnable::run);
        core.setLogStall(logWriter.getSyncMonitor().sampleStallMicros());
        core.runTimers();
        isInstallingSnapshot = core.isInstallingSnapshot();
        Output output = core.takeOutput();
        if (!output.isEmpty()) {
            logWriter.addOutput(output);
        }
        long now = ClockReading.readMonotonicMicros();
        overloadCutoffMillis = core.getOverloadCutoffMillis();
        idleHeartbeats.setIdle(core.isIdle());
        if (now - statusPublishedAt >= STATUS_INTERVAL_MICROS) {
            statusPublishedAt = now;
            publishStatus();
        }
        return (core.getNextDeadline() - now) * 1000;
    }

    private void publishStatus() {
        LogStatus previous = status;
        core.countRefusedCommands(uncountedRefusals.getAndSet(0));
        status = core.getStatus();
        // Under overload the state alternates many times a second.
        if (status.state() != previous.state()
                && status.state() != LogStatus.State.OVERLOADED
                && previous.state() != LogStatus.State.OVERLOADED) {
            LOGGER.info("State is {}", status.state());
        }
        if (!status.suspectedReplicas().equals(previous.suspectedReplicas())) {
            LOGGER.info("Suspected replicas: {}", status.suspectedReplicas());
        }
        status.notices().stream()
                .filter(notice -> !previous.notices().contains(notice))
                .forEach(LOGGER::warn);
    }

    /** Another thread's reading can precede the last turn's. */
    private void advanceTime(ClockReading reading) {
        if (reading.monotonicMicros() >= coreMonotonicMicros) {
            coreMonotonicMicros = reading.monotonicMicros();
            core.setTime(coreMonotonicMicros, reading.wallMicros() + faults.getClockOffsetMillis() * 1000);
        }
    }

    private void onOutputDurable(Output output) {
        executorRunner.addInputs(output.executorInputs());
        output.snapshots().forEach(snapshotWorker::add);
    }

    private void onExecutorOutput(ExecutorOutput output) {
        if (backupCapture.interceptOutput(output)) {
            return;
        }
        if (output instanceof ExecutorOutput.Progress) {
            protocolWorker.addWithoutWakeup(() -> core.onExecutorOutput(output));
        } else {
            protocolWorker.add(() -> core.onExecutorOutput(output));
        }
    }

    private long saveSnapshots(List<Snapshot> snapshots) {
        for (Snapshot snapshot : snapshots) {
            // Only a peer's snapshot is urgent. A congested disk also ends SERVING, and large steps would prolong that.
            if (isInstallingSnapshot) {
                storage.snapshotStore().saveUrgently(snapshot.encodeParts());
            } else {
                Runnable throttle = logWriter.getSyncMonitor().createSnapshotThrottle(this::canDelaySnapshot);
                storage.snapshotStore().save(snapshot.encodeParts(), throttle);
            }
            protocolWorker.add(() -> core.onSnapshotSaved(snapshot));
        }
        return Worker.NO_TIMEOUT;
    }

    private boolean canDelaySnapshot() {
        return !isInstallingSnapshot && !isClosed.get() && !termination.isDone();
    }

    private void stopAfterFailure(Throwable cause) {
        // A disk failure names the file and the reason, so its stack trace would only bury them.
        LOGGER.error(
                "The replica has failed and stops: {}",
                cause.getMessage(),
                cause instanceof StorageException ? null : cause);
        listWorkers().forEach(Worker::requestStop);
        termination.completeExceptionally(cause);
        pendingSubmissions.abortSubmissions();
    }

    private static void refuseCommands(Batch commands, Consumer<Results> listener, Outcome outcome) {
        listener.accept(Results.createUniform(IntStream.range(0, commands.commandCount()), outcome));
    }
}
