package io.seatlog.replica;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Uninterruptibles;
import io.seatlog.command.Batch;
import io.seatlog.command.ChangeResult;
import io.seatlog.command.CommandLog;
import io.seatlog.command.Epoch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.command.ResultsBuilder;
import io.seatlog.command.StateMachine;
import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.replica.pipeline.PhaseTimes;
import io.seatlog.replica.pipeline.Pipeline;
import io.seatlog.storage.CorruptedStorageException;
import io.seatlog.storage.FileDisk;
import io.seatlog.storage.StorageException;
import io.seatlog.transport.PeerCredentials;
import io.seatlog.transport.Transport;
import io.seatlog.transport.TransportOptions;
import io.seatlog.transport.Transports;
import io.seatlog.transport.relay.RelayTransport;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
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
    private static final int HEAP_RESERVE_BYTES = 4 << 20;
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(3);

    /** A running replica answers sooner. */
    private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(12);

    private final FileDisk disk;
    private final MarkerFile marker;
    private final ReplicaStorage storage;
    private final RelayTransport transport;
    private final ReplicaFaults faults = new ReplicaFaults();
    private final ThreadLocal<EnvelopeDecoder> decoder;
    private final List<Worker<?>> workers;
    private final Pipeline pipeline;
    private final PendingSubmissions pendingSubmissions = new PendingSubmissions();
    private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
    private final AtomicBoolean isClosed = new AtomicBoolean();

    /** Freed at a failure, so that it can be reported on a full heap. */
    private final AtomicReference<byte @Nullable []> heapReserve = new AtomicReference<>(new byte[HEAP_RESERVE_BYTES]);

    private Replica(
            FileDisk disk,
            MarkerFile marker,
            CoreConfig config,
            StateMachine stateMachine,
            RelayTransport transport,
            ExecutionListener listener) {
        this.disk = disk;
        this.marker = marker;
        this.transport = transport;
        storage = ReplicaStorage.open(
                new ThrottledDisk(disk, faults),
                marker,
                config,
                SEGMENT_BYTES,
                new SecureRandom().nextLong(),
                stateMachine,
                listener);
        storage.core().setConnectMicros(Timeouts.CONNECT);
        decoder = ThreadLocal.withInitial(() -> new EnvelopeDecoder(config.getReplicaCount()));
        var machine = new Machine(transport, faults::readWallClock, this::stopAfterFailure);
        pipeline = new Pipeline(
                machine, config, storage.core(), new DelayedStore(storage, faults), stateMachine, listener);
        workers = machine.getWorkers();
    }

    /**
     * Prepares the data directory of a member of a new cluster. Call it once per replica, and never to replace a lost
     * disk: a replica that starts on an empty directory rejoins safely from its peers.
     */
    public static void initializeDataDirectory(ReplicaOptions options) {
        try (var disk = new FileDisk(options.dataDirectory());
                var marker = MarkerFile.openMarker(options)) {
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
            marker.keepValueForNextOpen();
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
        return start(options, stateMachine, peerAddresses, credentials, new ExecutionListener() {});
    }

    /** Like {@link #start(ReplicaOptions, StateMachine, List, PeerCredentials)}, with an execution listener. */
    public static Replica start(
            ReplicaOptions options,
            StateMachine stateMachine,
            List<InetSocketAddress> peerAddresses,
            @Nullable PeerCredentials credentials,
            ExecutionListener listener) {
        checkArgument(
                peerAddresses.size() == options.thresholds().replicaCount(),
                "peerAddresses has %s entries, expected %s",
                peerAddresses.size(),
                options.thresholds().replicaCount());
        monitorClock();
        var transportOptions = new TransportOptions(
                options.clusterId(), options.computeFingerprint(), options.self(), peerAddresses, credentials);
        return start(options, stateMachine, Transports.create(transportOptions), listener);
    }

    /**
     * From now on, a large backward step of the system's monotonic clock makes the next start fail. Call it
     * before creating timers, which such a step would stall.
     */
    public static void monitorClock() {
        Machine.monitorClock();
    }

    /** Replays the data directory and starts. Takes ownership of {@code transport} and of an empty state machine. */
    public static Replica start(
            ReplicaOptions options, StateMachine stateMachine, Transport transport, ExecutionListener listener) {
        CoreConfig config;
        try {
            config = options.createCoreConfig(stateMachine, listener);
        } catch (RuntimeException exception) {
            transport.close();
            throw exception;
        }
        return start(options, config, stateMachine, transport, listener);
    }

    static Replica start(
            ReplicaOptions options,
            CoreConfig config,
            StateMachine stateMachine,
            Transport directTransport,
            ExecutionListener listener) {
        var disk = new FileDisk(options.dataDirectory());
        var marker = MarkerFile.openMarker(options);
        directTransport.setMaxQueuedBytes(config.heap().getMaxSendQueueBytes());
        var transport = new RelayTransport(directTransport, config.membership().memberId(), config.getReplicaCount());
        try {
            var replica = new Replica(disk, marker, config, stateMachine, transport, listener);
            transport.start(replica::receiveMessage);
            replica.workers.forEach(Worker::start);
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
        submitIfRunning(commands, listener, pipeline::submit);
    }

    @Override
    public void submitRetries(Batch commands, Consumer<Results> listener) {
        submitIfRunning(commands, listener, pipeline::submitRetries);
    }

    /**
     * Returns the first results of those commands that have executed here, or their conflicts, without proposing any. It finds none unless this replica
     * serves, and its executor answers within a second.
     */
    public CompletableFuture<Results> findResults(Batch commands) {
        Results noResults = new ResultsBuilder().buildResults();
        return getStatus().state().isServing()
                ? pipeline.findResults(commands).completeOnTimeout(noResults, 1, TimeUnit.SECONDS)
                : CompletableFuture.completedFuture(noResults);
    }

    private void submitIfRunning(
            Batch commands, Consumer<Results> listener, BiConsumer<Batch, Consumer<Results>> target) {
        if (isClosed.get() || termination.isDone()) {
            listener.accept(Results.createUniform(IntStream.range(0, commands.commandCount()), Outcome.NO_QUORUM));
        } else {
            target.accept(commands, pendingSubmissions.addSubmission(commands.commandCount(), listener));
        }
    }

    @Override
    public long getCredits() {
        return pipeline.getCredits();
    }

    @Override
    public void recordRefusals(long commandCount) {
        pipeline.recordRefusals(commandCount);
    }

    @Override
    public long getSubmissionSlackMicros() {
        return pipeline.getSubmissionSlackMicros();
    }

    @Override
    public boolean isHedgingAdvised() {
        return pipeline.isHedgingAdvised();
    }

    @Override
    public boolean refuseIfOverloaded(int commandCount, long requestMillis) {
        return pipeline.refuseIfOverloaded(commandCount, requestMillis);
    }

    /**
     * Submits one request, and retries it here after a refusal or an unknown outcome until {@code timeout} has passed or
     * the replica has stopped. The future completes on the common pool. It fails with an IllegalArgumentException for an ID from the future.
     *
     * @throws IllegalArgumentException if the request is larger than {@link Batch#MAX_COMMAND_BYTES}
     */
    public CompletableFuture<Reply> execute(Request request, Duration timeout) {
        return RetryingCall.startCall(this, pendingSubmissions, request, timeout);
    }

    /**
     * Returns, after about a second, a backup with every command that any replica acknowledged before this call. It
     * needs a quorum, and fails after {@code timeout}.
     */
    public CompletableFuture<Backup> captureBackup(Duration timeout) {
        return pinBackup(timeout).thenApply(Replica::readAndClose);
    }

    /** Like {@link #captureBackup}, for a state that the heap cannot hold twice. The caller must close the result. */
    public CompletableFuture<PinnedBackup> pinBackup(Duration timeout) {
        var future = new CompletableFuture<Checkpoint>().orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
        // A request ID from 1970 passes through the log, but never reaches the state machine.
        var barrier = new Request(new UUID(0, UUID.randomUUID().getLeastSignificantBits()), new long[0], new byte[0]);
        var _ = execute(barrier, timeout.dividedBy(2)).thenAccept(reply -> {
            if (reply.outcome() == Outcome.REQUEST_EXPIRED) {
                pipeline.requestBackup(future);
            } else {
                future.completeExceptionally(new TimeoutException("the barrier command ended with " + reply.outcome()));
            }
        });
        return createPinnedBackup(future);
    }

    /**
     * Returns what this replica has executed, for the loss of a quorum. It is consistent, but may lack acknowledged
     * commands above its watermark. It fails if the disk has lost records, or after {@code timeout} if there is no state.
     */
    public CompletableFuture<Backup> captureLocalBackup(Duration timeout) {
        return pinLocalBackup(timeout).thenApply(Replica::readAndClose);
    }

    /** Like {@link #captureLocalBackup} and {@link #pinBackup}. */
    public CompletableFuture<PinnedBackup> pinLocalBackup(Duration timeout) {
        if (getStatus().metrics().getOrDefault(Metric.DISK_LOST, 0L) != 0) {
            return CompletableFuture.failedFuture(new IllegalStateException("the replica's disk has lost records"));
        }
        var future = new CompletableFuture<Checkpoint>().orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
        pipeline.requestLocalBackup(future);
        return createPinnedBackup(future);
    }

    public PhaseTimes getPhaseTimes() {
        return pipeline.getPhaseTimes();
    }

    /** Returns this replica's epoch, which can lag behind the cluster's. A newcomer has the first until it hears of its own. */
    public Epoch getEpoch() {
        return pipeline.getEpoch();
    }

    /** Like {@link #getEpoch}, but a removed replica returns the epoch that has removed it. */
    public Epoch getLatestEpoch() {
        return pipeline.getLatestEpoch();
    }

    /**
     * Ends the current epoch about a second later, and continues with {@code successor}, which comes from {@link
     * Epoch#createSuccessor}. The future completes on the common pool.
     */
    public CompletableFuture<ChangeResult> changeEpoch(Epoch successor) {
        var result = new CompletableFuture<ChangeResult>()
                .completeOnTimeout(new ChangeResult.Unknown(), CHANGE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        pipeline.requestChange(successor, result::complete);
        return result.thenApplyAsync(Function.identity());
    }

    @Override
    public LogStatus getStatus() {
        return TransportStatus.extendStatus(pipeline.getStatus(), transport);
    }

    /** Returns the time from which timestamps are taken, which a wrong local clock does not affect. */
    public long readClusterMicros() {
        return pipeline.readClusterMicros();
    }

    /** Returns the time from which the age of this replica's state counts; see {@link Pipeline#readPresentMicros}. */
    public long readPresentMicros() {
        return pipeline.readPresentMicros();
    }

    /** Tells the peers that this process can serve at full speed; see {@link Metric#WARM_PEERS}. */
    public void announceWarm() {
        pipeline.announceWarm();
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
        pipeline.stopAdmission();
        long deadline = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
        while (!termination.isDone() && System.nanoTime() < deadline && !pipeline.isDrained()) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
        }
        workers.forEach(Worker::requestStop);
        storage.log().cancelReading();
        // The log thread may be blocked in a sync.
        pendingSubmissions.abortSubmissions();
        workers.forEach(Worker::awaitStop);
        try (disk;
                marker;
                var _ = storage.log()) {
            transport.close();
        } finally {
            termination.complete(true);
        }
    }

    private void receiveMessage(int peer, byte[] message) {
        pipeline.receiveEnvelope(peer, decoder.get().decode(message), message.length);
    }

    /** Stops like a failure on one of its own threads: for a corruption that another reader of the state has found. */
    public void stopAfterFailure(Throwable cause) {
        if (cause instanceof CancellationException && isClosed.get()) {
            return;
        }
        heapReserve.set(null);
        try {
            pipeline.stopAdmission();
            // A disk failure names the file and the reason, so its stack trace would only bury them.
            LOGGER.error(
                    "The replica has failed and stops: {}",
                    cause.getMessage(),
                    cause instanceof StorageException ? null : cause);
        } finally {
            stopWithCause(cause);
        }
    }

    /** Stops at once, without a log line. {@link #awaitTermination} throws with {@code cause}. */
    public void stopWithCause(Throwable cause) {
        workers.forEach(Worker::requestStop);
        termination.completeExceptionally(cause);
        pendingSubmissions.abortSubmissions();
        pipeline.failBackups(cause);
    }

    private CompletableFuture<PinnedBackup> createPinnedBackup(CompletableFuture<Checkpoint> future) {
        return future.thenApply(checkpoint -> new PinnedBackup(
                checkpoint,
                storage.checkpoints().getSharedReader(),
                pipeline::repairCheckpoint,
                () -> pipeline.releaseBackup(future)));
    }

    private static Backup readAndClose(PinnedBackup backup) {
        try (backup) {
            return backup.readBackup();
        }
    }
}
