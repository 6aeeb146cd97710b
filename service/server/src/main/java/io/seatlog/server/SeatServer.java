package io.seatlog.server;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.CommandLog;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Metric;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import io.seatlog.core.model.Lookahead;
import io.seatlog.replica.Backup;
import io.seatlog.replica.FirstClusterVersion;
import io.seatlog.replica.MarkerFile;
import io.seatlog.replica.Replica;
import io.seatlog.replica.ReplicaOptions;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Scope;
import io.seatlog.server.backup.BackupFile;
import io.seatlog.server.backup.BackupService;
import io.seatlog.server.catalog.RestoreThreads;
import io.seatlog.server.catalog.ThreadLaneRunner;
import io.seatlog.server.connection.ClientSecurity;
import io.seatlog.server.connection.FrontEndOptions;
import io.seatlog.server.grpc.GrpcService;
import io.seatlog.server.history.HistoryRecorder;
import io.seatlog.server.history.HistoryService;
import io.seatlog.server.http.Route;
import io.seatlog.server.membership.MemberDirectory;
import io.seatlog.server.membership.MembersService;
import io.seatlog.server.membership.ServerEpochSupport;
import io.seatlog.server.memory.AccountedLog;
import io.seatlog.server.memory.HeapShares;
import io.seatlog.server.memory.MemoryAccount;
import io.seatlog.server.memory.TableQuota;
import io.seatlog.server.metrics.TimingService;
import io.seatlog.server.warmup.Warmup;
import io.seatlog.storage.WrongOwnerException;
import io.seatlog.transport.NetworkEmulation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** One replica of the seat service: the inventory, the replicated log, the peer transport and the client APIs. */
public final class SeatServer implements AutoCloseable {
    private final Replica replica;
    private final FrontEnd frontEnd;
    private final ReadSide readSide;
    private final MemoryAccount memory;
    private final Warmup warmup;

    private SeatServer(
            Replica replica,
            MemberDirectory members,
            Warmup warmup,
            FrontEnd frontEnd,
            ReadSide readSide,
            MemoryAccount memory,
            CommandLog log) {
        this.memory = memory;
        this.warmup = warmup;
        this.replica = replica;
        this.frontEnd = frontEnd;
        this.readSide = readSide;
        readSide.registerMetrics(frontEnd.getMetrics());
        memory.registerMetrics(frontEnd.getMetrics());
        frontEnd.getMetrics().addCollector(() -> TimingService.collectMetrics(replica.getPhaseTimes()));
        readSide.startSampling(log, replica, members, frontEnd);
    }

    /**
     * Prepares the data directory of a member of a new cluster. Never call it to replace a lost disk: a replica that
     * starts on an empty directory rejoins from its peers, and this one would vote as if it had never voted.
     */
    public static void initializeDataDirectory(ClusterConfig config, String name, Path dataDirectory) {
        requireNewMember(config, name);
        if (config.backupChecksum().isPresent() && !config.isAddedLater(name)) {
            throw new IllegalArgumentException(
                    "backup_checksum = \"" + config.backupChecksum().get()
                            + "\": the cluster starts from a backup, so pass it to 'init --backup'");
        }
        Replica.initializeDataDirectory(createReplicaOptions(config, name, dataDirectory));
        new FixedKeysFile(config, name, dataDirectory).saveValues();
    }

    /** Like {@link #initializeDataDirectory}, for a new cluster that starts from {@code backupFile}. */
    public static void restoreDataDirectory(ClusterConfig config, String name, Path dataDirectory, Path backupFile)
            throws IOException {
        checkArgument(
                config.epoch().isEmpty(),
                "epoch = %s: only a new cluster starts from a backup, so omit --backup",
                config.getEpochNumber());
        Backup backup = BackupFile.loadBackup(backupFile, config);
        Replica.restoreDataDirectory(
                createReplicaOptions(config, name, dataDirectory).withFirstClusterVersion(backup.clusterVersion()),
                backup);
        new FixedKeysFile(config, name, dataDirectory).saveValues();
    }

    private static void requireNewMember(ClusterConfig config, String name) {
        checkArgument(
                config.epoch().isEmpty() || config.isAddedLater(name),
                "%s has been a member since before epoch %s, so it would forget its votes. Start it on the empty directory to rejoin",
                name,
                config.getEpochNumber());
    }

    /** See {@link Replica#trustDataDirectory}. */
    public static void trustDataDirectory(ClusterConfig config, String name, Path dataDirectory) {
        try {
            ReplicaOptions options = createReplicaOptions(config, name, dataDirectory);
            Replica.trustDataDirectory(options.withFirstClusterVersion(
                    FirstClusterVersion.readVersion(options).orElse(options.firstClusterVersion())));
        } catch (WrongOwnerException exception) {
            throw new FixedKeysFile(config, name, dataDirectory).createMismatchError(exception);
        }
    }

    /**
     * Returns once the replica listens. It accepts commands later, when it has a quorum and has caught up.
     *
     * @throws IOException if the gRPC or HTTP address is unavailable
     */
    public static SeatServer start(ClusterConfig config, String name, Path dataDirectory) throws IOException {
        return start(config, name, dataDirectory, Release.getMaxClusterVersion());
    }

    /** Like {@link #start}, as a binary that supports the cluster versions up to {@code maxClusterVersion}. */
    public static SeatServer start(ClusterConfig config, String name, Path dataDirectory, int maxClusterVersion)
            throws IOException {
        return startWithWarmup(
                config.withSetting(Setting.WARMUP_MS, 0),
                name,
                config.getReplica(name).host(),
                dataDirectory,
                maxClusterVersion,
                Release.getMaxClusterVersion());
    }

    /** Implements {@link io.seatlog.server.warmup.ServerLauncher}. */
    public static Runnable startNewServer(ClusterConfig config, String name, Path dataDirectory) throws IOException {
        initializeDataDirectory(config, name, dataDirectory);
        SeatServer server = start(config, name, dataDirectory);
        MarkerFile.deleteMarker(createReplicaOptions(config, name, dataDirectory));
        return server::close;
    }

    /**
     * Like {@link #start}, and runs the {@link Warmup} in the background.
     *
     * @param listenHost selects the interfaces. Peers and clients still learn the host in {@code config}.
     * @param assumedVersion the first cluster version if the directory has none; see {@link EarlierClusterException}
     */
    public static SeatServer startWithWarmup(
            ClusterConfig config, String name, String listenHost, Path dataDirectory, int assumedVersion)
            throws IOException {
        return startWithWarmup(config, name, listenHost, dataDirectory, Release.getMaxClusterVersion(), assumedVersion);
    }

    private static SeatServer startWithWarmup(
            ClusterConfig config,
            String name,
            String listenHost,
            Path dataDirectory,
            int maxClusterVersion,
            int assumedVersion)
            throws IOException {
        Replica.monitorClock();
        ReplicaConfig listener = config.getReplica(name).withHost(listenHost);
        var replicas = new ArrayList<>(config.replicas());
        replicas.set(config.getReplicaIndex(name), listener);
        // Only the transport gets it, which binds to its own entry.
        ClusterConfig listenConfig = config.withReplicas(replicas);
        listenConfig.requireSecurityBeyondLoopback();
        ClientSecurity security = config.security().isPresent()
                ? new ClientSecurity(config.security().get(), name)
                : null;
        Optional<NetworkEmulation> network = config.emulation().map(PeerTransports::createNetworkEmulation);
        var inventory = new Inventory(config.getSeatCount(), config.getCatalogSeats());
        inventory.getCatalog().setLaneRunner(new ThreadLaneRunner());
        inventory.setRestoreRunner(RestoreThreads::runRestore);
        var history = new HistoryRecorder(
                inventory.getSeats(),
                config.emulation().isPresent() || config.getSetting(Setting.STARTUP_HISTORY) != 0);
        List<GrpcService> services = new ArrayList<>();
        services.add(GrpcService.create(new HistoryService(history), Access.allowScopes(Scope.ADMIN)));
        var readSide = new ReadSide(config, name, dataDirectory, inventory);
        services.addAll(readSide.listServices());
        var epochSupport = new ServerEpochSupport(
                config,
                maxClusterVersion,
                readSide::getCompleteFeedMicros,
                readSide::prepareRemoval,
                readSide::listReaders);
        var earlierVersion = new CompletableFuture<Integer>();
        Replica replica;
        try {
            ReplicaOptions options =
                    createReplicaOptions(config, name, dataDirectory).withEpochSupport(epochSupport);
            OptionalInt storedVersion = FirstClusterVersion.readVersion(options);
            int firstVersion = storedVersion.orElse(assumedVersion);
            replica = Replica.start(
                    options.withFirstClusterVersion(firstVersion),
                    Release.createStateMachine(inventory),
                    PeerTransports.createTransport(
                            listenConfig,
                            name,
                            network,
                            firstVersion,
                            storedVersion.isPresent() ? _ -> {} : earlierVersion::complete),
                    ExecutionListener.combineListeners(history, readSide.getListener()));
        } catch (IOException | RuntimeException exception) {
            readSide.close();
            if (exception instanceof WrongOwnerException wrongOwner) {
                throw new FixedKeysFile(config, name, dataDirectory).createMismatchError(wrongOwner);
            }
            throw exception;
        }
        inventory.setCorruptionHandler(replica::stopAfterFailure);
        var _ = earlierVersion.thenAccept(version -> {
            // A replica that has joined a cluster has had the right version.
            if (replica.getStatus().metrics().getOrDefault(Metric.DECIDED_WATERMARK_MICROS, 0L) == 0) {
                replica.stopWithCause(new EarlierClusterException(version));
            }
        });
        new FixedKeysFile(config, name, dataDirectory).saveValues();
        var memory = new MemoryAccount(
                inventory,
                () -> HeapShares.computeVoterShares(
                        inventory,
                        replica.getStatus(),
                        replica.getEpoch().members().size()));
        try {
            var members = new MemberDirectory(config, replica::getEpoch);
            var membersService = new MembersService(config, name, replica, members, epochSupport);
            services.add(membersService.createService());
            services.add(
                    GrpcService.create(new TimingService(replica.getPhaseTimes()), Access.allowScopes(Scope.METRICS)));
            List<Route> routes = new ArrayList<>(readSide.listRoutes());
            routes.add(membersService.createRoute());
            config.emulation()
                    .ifPresent(emulation -> services.add(GrpcService.create(
                            new FaultInjectionService(
                                    members.getNamesById(),
                                    emulation.lossRatio(),
                                    network.orElseThrow(),
                                    replica.getFaults()),
                            Access.allowScopes(Scope.ADMIN))));
            services.add(GrpcService.create(new BackupService(config, replica), Access.allowScopes(Scope.BACKUP))
                    .withMaxRequestBytes(BackupService.MAX_REQUEST_BYTES));
            var options = new FrontEndOptions(
                    name,
                    members.getNamesById(),
                    inventory.getSeats()::getSeatCount,
                    listener.getGrpcAddress(),
                    listener.getHttpAddress(),
                    services,
                    security,
                    config.clusterId());
            var warmup = new Warmup(replica, config, dataDirectory, SeatServer::startNewServer);
            var tableQuota = new TableQuota(
                    () -> replica.getStatus().metrics(),
                    inventory::getExcessBytes,
                    () -> replica.getEpoch().members().size(),
                    config.getRetryWindow(),
                    System::nanoTime);
            var log = new AccountedLog(
                    readSide.guardLog(warmup.getGatedLog()),
                    replica::findResults,
                    inventory.getCatalog(),
                    memory,
                    tableQuota);
            FrontEnd frontEnd = FrontEnd.start(log, options, routes);
            warmup.start(replica::announceWarm);
            return new SeatServer(replica, members, warmup, frontEnd, readSide, memory, log);
        } catch (IOException | RuntimeException exception) {
            memory.close();
            readSide.prepareStop();
            replica.close();
            readSide.close();
            throw exception;
        }
    }

    /** Returns the options with the first cluster version of a new cluster. */
    public static ReplicaOptions createReplicaOptions(ClusterConfig config, String name, Path dataDirectory) {
        // The replica rejects a data directory with another ID. With the fingerprint in the ID, it also rejects a
        // changed seat count, under which replaying the log would give other results.
        UUID clusterId = config.clusterId();
        var storedId = new UUID(
                clusterId.getMostSignificantBits() ^ config.computeFingerprint(), clusterId.getLeastSignificantBits());
        return new ReplicaOptions(
                storedId,
                config.getFirstThresholds(),
                config.getMemberId(name),
                dataDirectory,
                config.getRetryWindow(),
                config.getMaxBatchCommands(),
                Lookahead.valueOf(config.getLookahead().toUpperCase(Locale.ROOT)),
                new ServerEpochSupport(config, Release.getMaxClusterVersion(), () -> 0, () -> {}, List::of),
                Release.getMaxClusterVersion());
    }

    /**
     * Waits until the replica has stopped. Call {@link #close} afterwards in either case.
     *
     * @throws ExecutionException with the cause, such as a failed fsync or a full disk, if the replica has failed
     */
    public void awaitTermination() throws InterruptedException, ExecutionException {
        replica.awaitTermination();
    }

    /** Whether the replica has caught up with a quorum. Clients can still be held back by the warm-up. */
    public boolean isServing() {
        return replica.getStatus().state().isServing();
    }

    public long getStoredCommandBytes() {
        return replica.getStatus().metrics().getOrDefault(Metric.STORED_COMMAND_BYTES_TOTAL, 0L);
    }

    List<Route> listRoutes() {
        return frontEnd.listRoutes();
    }

    /** Refuses new commands, answers the admitted ones, and stops. A concurrent call waits for the first. */
    @Override
    public synchronized void close() {
        readSide.prepareStop();
        try {
            replica.close();
        } finally {
            warmup.stop();
            memory.close();
            readSide.close();
            frontEnd.close();
        }
    }
}
