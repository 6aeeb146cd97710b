package io.seatlog.reader;

import static com.google.common.base.Preconditions.checkArgument;
import static io.seatlog.reader.BlockStream.SILENCE_TIMEOUT;

import com.google.common.cache.CacheBuilder;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.BlockingClientCall;
import io.seatlog.api.FeedBlock;
import io.seatlog.api.FeedReplicationGrpc;
import io.seatlog.api.ReadFeedBlocksRequest;
import io.seatlog.api.backup.BackupHeader;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.client.Endpoint;
import io.seatlog.config.ClusterConfig;
import io.seatlog.feed.ChangeBlock;
import io.seatlog.server.backup.BackupFile;
import io.seatlog.server.backup.BackupParts;
import io.seatlog.server.feed.StateReplayer;
import io.seatlog.server.memory.MemoryAccount;
import io.seatlog.server.metrics.MetricsExporter;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps an inventory current: it loads a backup, and then applies the feed of one source at a time, on one thread. */
final class FeedFollower {
    private static final Logger LOG = LoggerFactory.getLogger(FeedFollower.class);

    /** An age above this value that does not fall within this time ends the stream, if the source is the slower side. */
    private static final Duration MAX_LAG = Duration.ofSeconds(2);

    private static final Duration RESELECTION_INTERVAL = Duration.ofMillis(250);

    /** A voter can answer polls and yet fail to deliver a stream, as on a slow link. */
    private static final Duration FAILURE_PENALTY = Duration.ofMinutes(1);

    /** A voter sends one backup at a time, and a distant one sends it several times more slowly. */
    private static final Duration MAX_BUSY_WAIT = Duration.ofMinutes(2);

    private static final Duration UPSTREAM_RETRY_INTERVAL = Duration.ofSeconds(10);

    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(50);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(1);

    private final ClusterConfig config;
    private final Inventory inventory;
    private final VoterDirectory directory;
    private final ReaderClock clock;
    private final VoterPoller voters;
    private final CredentialSource credentials;
    private final Set<String> failedNames = new HashSet<>();
    private final Set<String> penalizedNames = Collections.newSetFromMap(CacheBuilder.newBuilder()
            .expireAfterWrite(FAILURE_PENALTY)
            .<String, Boolean>build()
            .asMap());
    private final @Nullable Endpoint upstreamReader;
    private final ChangeVerifier verifier;
    private final BackupCache backups;
    private final MemoryAccount memory;
    private final AtomicLong loadCount = new AtomicLong();
    private final AtomicLong failureCount = new AtomicLong();
    private volatile boolean isCorrupted;

    /** Null while a backup is needed. */
    private @Nullable StateReplayer replayer;

    /** Of the last backup. One that does not fit is not downloaded again. */
    private long backupCatalogSeats;

    private long backupBytes;

    /** The voters that were sending another backup, since the last load. */
    private final Set<String> busyNames = new HashSet<>();

    private long busyStartNanos;
    private long horizonMicros;
    private String sourceName = "";
    private @Nullable Connection betterVoter;
    private boolean hasUpstreamFailed;
    private Duration retryDelay = MIN_RETRY_DELAY;
    private @Nullable String lastProblem;

    FeedFollower(
            ClusterConfig config,
            Inventory inventory,
            VoterDirectory directory,
            ReaderClock clock,
            VoterPoller voters,
            CredentialSource credentials,
            @Nullable Endpoint upstreamReader,
            ChangeVerifier verifier,
            BackupCache backups,
            MemoryAccount memory) {
        this.config = config;
        this.inventory = inventory;
        this.directory = directory;
        this.clock = clock;
        this.voters = voters;
        this.credentials = credentials;
        this.upstreamReader = upstreamReader;
        this.verifier = verifier;
        this.backups = backups;
        this.memory = memory;
        inventory.setCorruptionHandler(_ -> {
            isCorrupted = true;
            clock.withdrawState();
        });
    }

    void registerMetrics(MetricsExporter metrics) {
        metrics.addMetric("reader_loads_total", "Backups that this reader has loaded", loadCount::get);
        metrics.addMetric(
                "reader_failures_total", "Failed attempts to load a backup or to follow a voter", failureCount::get);
        metrics.addMetric(
                "reader_paused_percent",
                "The share of the time in which stale reads pause, so that the reader can follow",
                clock::getPausedPercent);
    }

    /** Runs until the thread is interrupted, or the cluster version is too high. */
    void followVoters() throws InterruptedException {
        while (true) {
            directory.requireSupportedVersion();
            Context.CancellableContext calls = Context.current().withCancellation();
            Context previous = calls.attach();
            try {
                followNextSource();
            } catch (IOException | StatusException | RuntimeException exception) {
                if (Thread.interrupted()) {
                    throw new InterruptedException();
                }
                calls.close();
                clock.setSourceName("");
                failureCount.incrementAndGet();
                reportProblem("cannot follow " + sourceName + ": " + exception.getMessage());
                Thread.sleep(retryDelay);
                retryDelay = retryDelay.compareTo(MAX_RETRY_DELAY) < 0 ? retryDelay.multipliedBy(2) : retryDelay;
            } finally {
                calls.detachAndCancel(previous, null);
            }
        }
    }

    /** A reader that ran out of memory would drop its forwarded commands, and download a backup again after each restart. */
    private void checkBackupSize() throws IOException {
        memory.checkCapacity(backupCatalogSeats);
        memory.checkStateBytes("the backup has", backupBytes);
    }

    private void checkStateSize() throws IOException {
        memory.checkStateBytes("the state takes", inventory.getAllocatedBytes());
    }

    private void followNextSource() throws IOException, StatusException, InterruptedException {
        checkBackupSize();
        checkStateSize();
        if (upstreamReader != null && replayer != null && !hasUpstreamFailed) {
            hasUpstreamFailed = true;
            sourceName = upstreamReader.host() + ":" + upstreamReader.port();
            try (var reader = Connection.create(sourceName, upstreamReader, credentials.loadCredentials())) {
                followFeed(reader, () -> false, false);
            }
            return;
        }
        hasUpstreamFailed = false;
        sourceName = "the voters";
        Connection voter = betterVoter != null ? betterVoter : voters.awaitNearestVoter(failedNames);
        betterVoter = null;
        sourceName = voter.name();
        directory.requireSupportedVersion();
        if (!failedNames.add(sourceName)) {
            // All serving voters have failed, so another round starts.
            failedNames.retainAll(Set.of(sourceName));
        }
        if (replayer == null) {
            try {
                loadBackup(voter);
            } catch (StatusRuntimeException exception) {
                if (exception.getStatus().getCode() == Status.Code.RESOURCE_EXHAUSTED) {
                    recordBusyVoter(sourceName);
                }
                throw exception;
            }
            if (!busyNames.isEmpty()) {
                // They may be nearer, and can serve the feed.
                busyNames.add(sourceName);
                failedNames.removeAll(busyNames);
                busyNames.clear();
                return;
            }
            if (upstreamReader != null) {
                return;
            }
        }
        followVoter(voter);
    }

    private void followVoter(Connection voter) throws IOException, StatusException, InterruptedException {
        long startNanos = System.nanoTime();
        try {
            followFeed(
                    voter,
                    () -> upstreamReader == null
                            ? selectBetterVoter()
                            : System.nanoTime() - startNanos > UPSTREAM_RETRY_INTERVAL.toNanos(),
                    true);
        } catch (IOException | StatusException exception) {
            penalizedNames.add(voter.name());
            throw exception;
        }
        failedNames.remove(voter.name());
    }

    private boolean selectBetterVoter() {
        betterVoter = voters.findBetterVoter(sourceName, penalizedNames).orElse(null);
        return betterVoter != null;
    }

    /** Lets the next attempt use this voter again, unless another is about as near. */
    private void recordBusyVoter(String name) {
        busyStartNanos = busyNames.isEmpty() ? System.nanoTime() : busyStartNanos;
        busyNames.add(name);
        if (System.nanoTime() - busyStartNanos < MAX_BUSY_WAIT.toNanos() && !voters.hasNeighbor(name, failedNames)) {
            failedNames.remove(name);
        }
    }

    private void reportProblem(@Nullable String problem) {
        if (problem != null && !problem.equals(lastProblem)) {
            LOG.warn("The reader {}", problem);
        }
        lastProblem = problem;
        clock.setProblem(problem);
    }

    private void discardState() {
        clock.withdrawState();
        replayer = null;
    }

    private void loadBackup(Connection voter) throws IOException {
        BackupParts parts = backups.downloadBackup(voter.channel());
        BackupHeader header = parts.getFile().header();
        checkArgument(
                header.getClusterId().equals(config.clusterId().toString())
                        && header.getSeatCount() >= config.getSeatCount(),
                "its cluster_id and seat_count are %s and %s; expected %s and at least %s",
                header.getClusterId(),
                header.getSeatCount(),
                config.clusterId(),
                config.getSeatCount());
        backupCatalogSeats = BackupFile.getCatalogSeats(header);
        backupBytes = Files.size(parts.getFile().path());
        checkBackupSize();
        isCorrupted = false;
        inventory.getSeats().growSeats(header.getSeatCount());
        var loaded = new StateReplayer(inventory, header, parts);
        replayer = loaded;
        verifier.restartAfter(loaded.getCursorMicros());
        horizonMicros = header.getHorizonMicros();
        loadCount.incrementAndGet();
        LOG.info("Loaded a backup of {} parts from {}", parts.size(), voter.name());
    }

    /** Returns once {@code shouldChangeSource} is true. */
    private void followFeed(Connection source, BooleanSupplier shouldChangeSource, boolean isVoter)
            throws IOException, StatusException, InterruptedException {
        StateReplayer state = Objects.requireNonNull(replayer);
        long startNanos = System.nanoTime();
        BlockingClientCall<?, FeedBlock> call = FeedReplicationGrpc.newBlockingV2Stub(source.channel())
                .readFeedBlocks(ReadFeedBlocksRequest.newBuilder()
                        .setClusterId(config.clusterId().toString())
                        .setAfterMicros(state.getCursorMicros())
                        .setCompress(voters.isDistant(source.name()))
                        .setAcceptsParts(true)
                        .build());
        try (var blocks = new BlockStream(call, state)) {
            BlockStream.Item first = blocks.takeBlock();
            if (System.nanoTime() - startNanos < SILENCE_TIMEOUT.toNanos()) {
                clock.resetClusterTime(first.clusterMicros());
            }
            LOG.info("Following {}", source.name());
            clock.setSourceName(source.name());
            applyBlocks(state, first, blocks, shouldChangeSource);
        } catch (StatusException exception) {
            if (isVoter && exception.getStatus().getCode() == Status.Code.OUT_OF_RANGE) {
                discardState();
            }
            throw exception;
        }
    }

    private void applyBlocks(
            StateReplayer state, BlockStream.Item first, BlockStream blocks, BooleanSupplier shouldChangeSource)
            throws IOException, StatusException, InterruptedException {
        long checkNanos = System.nanoTime();
        long checkedAgeMillis = measureAgeMillis(state);
        long selectionNanos = checkNanos;
        for (BlockStream.Item item = first; ; item = blocks.takeBlock()) {
            clock.addClusterTime(item.clusterMicros());
            directory.requireSupportedVersion();
            inventory.getSeats().growSeats(directory.getSeatCount());
            checkStateSize();
            awaitConfirmation();
            long applyStartNanos = System.nanoTime();
            clock.getCompleteTimes().addSample(item.prepared().block().throughMicros(), item.completeMicros());
            applyBlock(state, item.prepared());
            clock.recordAppliedBlock(item.clusterMicros() - item.backlogMicros(), System.nanoTime() - applyStartNanos);
            long elapsedNanos = System.nanoTime() - checkNanos;
            if (elapsedNanos > MAX_LAG.toNanos()) {
                long ageMillis = measureAgeMillis(state);
                // A reader that is itself too slow would only lose more time by changing voters.
                boolean isSourceSlower = blocks.takeWaitedNanos() > elapsedNanos / 2;
                if (isSourceSlower && ageMillis > MAX_LAG.toMillis() && ageMillis >= checkedAgeMillis) {
                    throw new IOException("the state is " + ageMillis + " ms old and does not catch up");
                }
                checkNanos = System.nanoTime();
                checkedAgeMillis = ageMillis;
                failedNames.clear();
                retryDelay = MIN_RETRY_DELAY;
                reportProblem(null);
            }
            if (System.nanoTime() - selectionNanos > RESELECTION_INTERVAL.toNanos()) {
                if (shouldChangeSource.getAsBoolean()) {
                    return;
                }
                selectionNanos = System.nanoTime();
            }
        }
    }

    private long measureAgeMillis(StateReplayer state) {
        return clock.readCurrentMillis() - state.getCursorMicros() / 1000;
    }

    /** Waits while too many changes are unconfirmed, and fails if the state is known to be wrong. */
    private void awaitConfirmation() throws IOException, InterruptedException {
        while (true) {
            boolean hasCapacity = verifier.awaitCapacity(SILENCE_TIMEOUT);
            if (isCorrupted || verifier.needsReload()) {
                discardState();
                String cause = isCorrupted
                        ? "a read has found damaged memory"
                        : "no quorum confirms the changes that it has applied";
                LOG.error("The reader loads a new backup, since {}", cause);
                throw new IOException(cause);
            }
            if (hasCapacity) {
                return;
            }
            reportProblem("waits until a quorum of the voters confirms its changes");
        }
    }

    private void applyBlock(StateReplayer state, StateReplayer.PreparedBlock prepared) {
        ChangeBlock block = prepared.block();
        try {
            state.applyBlock(prepared);
        } catch (RuntimeException exception) {
            discardState();
            LOG.error("A change does not fit the state, so the reader loads a new backup", exception);
            throw exception;
        }
        verifier.addBlock(block);
        // Until its horizon, a backup has some later changes without the earlier ones.
        if (block.throughMicros() >= horizonMicros && !isCorrupted) {
            state.dropRequestIds();
            clock.publishState(block.throughMicros());
        }
    }
}
