package io.seatlog.bench;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.bench.check.CheckedRun;
import io.seatlog.bench.check.OnlineChecker;
import io.seatlog.bench.client.CatalogSender;
import io.seatlog.bench.client.ClientNetwork;
import io.seatlog.bench.client.ClientSetup;
import io.seatlog.bench.client.CommandSender;
import io.seatlog.bench.client.Connector;
import io.seatlog.bench.client.DirectSender;
import io.seatlog.bench.client.NonReadingClient;
import io.seatlog.bench.client.SeatSender;
import io.seatlog.bench.load.CatalogLoader;
import io.seatlog.bench.load.GeneratorWarmup;
import io.seatlog.bench.load.HeapReservation;
import io.seatlog.bench.load.RegionLoad;
import io.seatlog.bench.load.RunClock;
import io.seatlog.bench.read.FeedConsumer;
import io.seatlog.bench.read.ReadLoad;
import io.seatlog.bench.report.BenchReport;
import io.seatlog.bench.report.Breakdown;
import io.seatlog.bench.report.Disturbance;
import io.seatlog.bench.report.Measurement;
import io.seatlog.bench.report.ReadReport;
import io.seatlog.bench.workload.GeneratedWorkload;
import io.seatlog.bench.workload.PlatformCatalog;
import io.seatlog.bench.workload.PlatformTraffic;
import io.seatlog.bench.workload.PlatformWorkload;
import io.seatlog.bench.workload.RequestIds;
import io.seatlog.bench.workload.TraceWorkload;
import io.seatlog.bench.workload.Workload;
import io.seatlog.bench.workload.WorkloadProfile;
import io.seatlog.client.ClientCredentials;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.client.ResultHandler;
import io.seatlog.cluster.ClusterCredentials;
import io.seatlog.cluster.Fault;
import io.seatlog.cluster.FaultSchedule;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import io.seatlog.config.ThreadPriority;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run on a cluster that is up. */
final class BenchRun {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration READY_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration START_DELAY = Duration.ofMillis(100);

    /** Within this time after the load, the commands of the other generators have their answers. */
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration READER_RECOVERY_TIMEOUT = Duration.ofMinutes(2);

    private static final long SECOND_MICROS = 1_000_000;
    private static final long POLL_INTERVAL_MICROS = 50_000;
    private static final double TRACE_WARMUP_RATE = 200_000;

    private final BenchOptions options;
    private final LocalCluster cluster;
    private final ClusterConfig config;
    private final BenchListener listener;
    private final Workload workload;
    private final FaultSchedule faults;
    private final Breakdown breakdown;
    private final ClientNetwork clientNetwork;
    private final FaultInjector faultInjector;
    private final List<Connector> readers = new ArrayList<>();
    private final boolean ownsCluster;
    private final @Nullable RegionShare share;
    private final int historyCount;

    /** A replica serves few histories at once, so each of several generators checks only the replicas that it follows. */
    private final List<String> checkedReplicas;

    BenchRun(BenchOptions options, LocalCluster cluster, BenchListener listener)
            throws IOException, InterruptedException {
        this.options = options;
        this.cluster = cluster;
        this.listener = listener;
        config = cluster.getConfig();
        ownsCluster = options.cluster() instanceof ClusterSource.Owned;
        if (options.cluster() instanceof ClusterSource.Existing existing) {
            share = existing.share();
            historyCount = existing.historyCount();
        } else {
            share = null;
            historyCount = Integer.MAX_VALUE;
        }
        checkedReplicas = share == null
                ? config.getReplicaNames()
                : share.orderReplicas(config.getReplicaNames()).stream()
                        .limit(historyCount)
                        .toList();
        workload = createWorkload();
        startReaders();
        Duration loadDuration =
                Duration.of(workload.getDurationMicros(), ChronoUnit.MICROS).minus(options.warmup());
        faults = options.faults().createSchedule(config.getReplicaNames(), loadDuration, options.seed());
        cluster.checkSchedule(faults);
        breakdown = Breakdown.fromFaults(
                faults.getFaults().stream()
                        .filter(fault -> !cluster.getReaders().isReaderFault(fault))
                        .toList(),
                options.warmup().toNanos() / 1_000);
        clientNetwork = new ClientNetwork(
                cluster, faults.getFaults().stream().anyMatch(fault -> fault.action() == Fault.Action.ISOLATE));
        faultInjector = new FaultInjector(cluster, clientNetwork, faults.getFaults());
    }

    private void startReaders() throws IOException, InterruptedException {
        if (options.readers().readerCount() > 0) {
            listener.onPhase("Waiting for the read replicas");
        }
        for (ReplicaConfig reader : Iterables.concat(
                cluster.getReaders().startReaders(options.readers().readerCount()),
                options.readers().listRemoteReaders())) {
            readers.add(new Connector(
                    reader,
                    ClusterCredentials.loadCredentials(config),
                    config.security().orElse(null)));
        }
    }

    private @Nullable ReadLoad createReadLoad(RegionLoad.Plan plan, OnlineChecker checker) {
        return options.readers().readRate() > 0 && workload instanceof PlatformWorkload platform
                ? new ReadLoad(
                        platform.getCatalog(),
                        checker.startReadCheck(platform.getCatalog()),
                        readers,
                        options.readers().readRate(),
                        plan.warmupMicros(),
                        workload.getDurationMicros())
                : null;
    }

    private @Nullable FeedConsumer createFeedConsumer(OnlineChecker checker, ClientCredentials credentials)
            throws IOException, InterruptedException {
        return options.readers().hasFeedConsumer() && workload instanceof PlatformWorkload platform
                ? new FeedConsumer(
                        new ClientOptions(clientNetwork.createEndpoints(
                                        config.replicas().size() - 1))
                                .withCredentials(credentials),
                        checker.startFeedCheck(platform))
                : null;
    }

    /** Every reader that the faults have left running must become current unaided. */
    private void checkReaderRecovery(OnlineChecker checker) throws InterruptedException {
        for (String name : cluster.getReaders().listNames()) {
            try {
                if (!faultInjector.isStopped(name)) {
                    cluster.getReaders().awaitCurrent(name, READER_RECOVERY_TIMEOUT);
                }
            } catch (IOException exception) {
                checker.addUnchecked("the final state of a reader: " + exception.getMessage());
            }
        }
    }

    BenchReport executeRun() throws IOException, InterruptedException {
        ClientCredentials credentials = ClusterCredentials.loadCredentials(config);
        warmUpGenerator();
        // Otherwise this process's compiler would have a higher priority than those of the warm replicas beside it.
        if (ownsCluster && config.getSetting(Setting.WARMUP_MS) > 0) {
            ThreadPriority.lowerCompilerThreads();
        }
        var requestIds =
                share == null ? new RequestIds(new SecureRandom().nextLong()) : share.createRequestIds(options.seed());
        var checkedRun = new CheckedRun(
                workload,
                requestIds,
                checkedReplicas,
                config.getSeatCount(),
                config.getRetryWindow(),
                ownsCluster,
                ownsCluster
                        && faults.getFaults().stream().noneMatch(fault -> fault.action() == Fault.Action.CLOCK_OFFSET),
                this::isSentElsewhere);
        List<RegionLoad> loads = new ArrayList<>();
        ExecutorService threads = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
                .setNameFormat("load-%d")
                .setDaemon(true)
                .build());
        try (clientNetwork;
                var checker = new OnlineChecker(
                        checkedRun,
                        streamReplicas(checkedReplicas)
                                .map(ReplicaConfig::getGrpcAddress)
                                .toList(),
                        credentials,
                        historyCount)) {
            var plan = new RegionLoad.Plan(
                    workload,
                    requestIds,
                    checker.getLedger(),
                    options.warmup().toNanos() / 1_000,
                    breakdown.listWindows());
            for (int region = 0; region < config.replicas().size(); region++) {
                if (isOwnRegion(region)) {
                    loads.add(new RegionLoad(plan, region, createSenderFactory(region, credentials)));
                }
            }
            if (options.load() instanceof LoadSource.Generated generated) {
                HeapReservation.reserveHeap(
                        checker,
                        workload,
                        generated.rate() * generated.traffic().peakFactor());
            }
            checker.loadInitialState(awaitReadyReplicas(loads));
            try (ReadLoad reads = createReadLoad(plan, checker);
                    FeedConsumer feed = createFeedConsumer(checker, credentials)) {
                return runLoad(plan, loads, reads, feed, checker, threads);
            }
        } finally {
            threads.shutdownNow();
            threads.close();
            loads.forEach(RegionLoad::close);
        }
    }

    private boolean isSentElsewhere(long index) {
        return switch (workload) {
            case GeneratedWorkload generated -> !isOwnRegion(generated.getRegion(index));
            case PlatformWorkload platform -> !isOwnRegion(platform.getRegion(index));
            default -> false;
        };
    }

    private boolean isOwnRegion(int region) {
        return share == null || config.replicas().get(region).name().equals(share.region());
    }

    private Stream<ReplicaConfig> streamReplicas(List<String> names) {
        return names.stream()
                .map(name -> config.replicas().get(config.getReplicaNames().indexOf(name)));
    }

    static CatalogLoader openLoader(LocalCluster cluster, BenchListener listener) throws IOException {
        try (var network = new ClientNetwork(cluster, false)) {
            return new CatalogLoader(
                    new ClientOptions(network.createEndpoints(0))
                            .withCredentials(ClusterCredentials.loadCredentials(cluster.getConfig())),
                    listener::onPhase);
        }
    }

    private PlatformWorkload loadPlatform(LoadSource.Generated load) throws IOException, InterruptedException {
        try (CatalogLoader loader = openLoader(cluster, listener)) {
            PlatformCatalog catalog = share == null
                    ? loader.loadCatalog(load.eventCount())
                    : loader.loadSharedCatalog(
                            load.eventCount(),
                            share.startUnixMillis(),
                            config.getReplicaNames().indexOf(share.region()));
            return new PlatformWorkload(
                    catalog,
                    load.traffic(),
                    options.seed(),
                    load.rate(),
                    options.warmup(),
                    load.duration().plus(load.recoveryDuration()),
                    config.replicas().size());
        }
    }

    private Workload createWorkload() throws IOException, InterruptedException {
        return switch (options.load()) {
            case LoadSource.Generated load when load.profile() == WorkloadProfile.PLATFORM -> loadPlatform(load);
            case LoadSource.Generated(
                    WorkloadProfile profile,
                    double rate,
                    Duration duration,
                    Duration recoveryDuration,
                    int _,
                    PlatformTraffic _) -> {
                var workload = new GeneratedWorkload(
                        profile,
                        options.seed(),
                        rate,
                        options.warmup(),
                        duration,
                        recoveryDuration,
                        config.replicas().size(),
                        config.getSeatCount());
                HeapReservation.checkHeapSize(
                        workload.streamBlockIndexes().count() << Workload.BLOCK_BITS,
                        rate,
                        Runtime.getRuntime().maxMemory());
                yield workload;
            }
            case LoadSource.Trace(Path file) -> {
                listener.onPhase("Reading " + file);
                var workload = TraceWorkload.load(file, config.getReplicaNames(), config.getSeatCount());
                if (options.warmup().toNanos() / 1_000 >= workload.getDurationMicros()) {
                    throw new IllegalArgumentException("warmup is %d ms, but the trace ends after %d ms"
                            .formatted(options.warmup().toMillis(), workload.getDurationMicros() / 1_000));
                }
                yield workload;
            }
        };
    }

    private void warmUpGenerator() throws IOException, InterruptedException {
        if (workload instanceof PlatformWorkload) {
            return; // Its warm-up load compiles the generator, and the replicas' catalog too.
        }
        listener.onPhase("Warming up the load generator");
        if (options.load() instanceof LoadSource.Generated load) {
            GeneratorWarmup.warmUpGenerator(load.profile(), load.rate(), options.clients());
        } else {
            GeneratorWarmup.warmUpGenerator(WorkloadProfile.ONSALE, TRACE_WARMUP_RATE, options.clients());
        }
    }

    private Function<ResultHandler, CommandSender> createSenderFactory(int region, ClientCredentials credentials)
            throws IOException {
        ClientSetup clients = options.clients();
        int connectionCount = clients.countConnections(region, config.replicas().size());
        if (connectionCount > 0) {
            Connector connector =
                    readers.isEmpty() ? new Connector(config, region) : readers.get(region % readers.size());
            return handler -> new DirectSender(connector, clients.listInterfaces(region), connectionCount, handler);
        }
        List<Endpoint> endpoints = share == null
                ? clientNetwork.createEndpoints(region)
                : streamReplicas(share.orderReplicas(config.getReplicaNames()))
                        .map(replica -> new Endpoint(replica.host(), replica.grpcPort()))
                        .toList();
        ClientOptions clientOptions = new ClientOptions(endpoints)
                .withCredentials(credentials)
                .withEagerRetries(clients.stress() == ClientSetup.Stress.EAGER_RETRIES);
        return handler -> workload instanceof PlatformWorkload
                ? new CatalogSender(clientOptions, handler)
                : new SeatSender(clientOptions, handler);
    }

    private List<String> awaitReadyReplicas(List<RegionLoad> loads) throws IOException, InterruptedException {
        boolean isConnected = true;
        for (RegionLoad load : loads) {
            isConnected = isConnected && load.awaitConnected(CONNECT_TIMEOUT);
        }
        // A replica accepts connections before it is ready, and is briefly not ready after a pause.
        long deadlineNanos = System.nanoTime() + CONNECT_TIMEOUT.toNanos();
        while (isConnected && System.nanoTime() - deadlineNanos < 0) {
            List<String> readyReplicas = checkedReplicas.stream()
                    .filter(name -> cluster.fetchStatus(name)
                            .filter(ReplicaStatus::getReady)
                            .isPresent())
                    .toList();
            if (!readyReplicas.isEmpty()) {
                return readyReplicas;
            }
            Thread.sleep(READY_POLL_INTERVAL);
        }
        throw new IOException(
                "no replica of %s is ready after %d s".formatted(cluster.getConfigFile(), CONNECT_TIMEOUT.toSeconds()));
    }

    private BenchReport runLoad(
            RegionLoad.Plan plan,
            List<RegionLoad> loads,
            @Nullable ReadLoad reads,
            @Nullable FeedConsumer feed,
            OnlineChecker checker,
            ExecutorService threads)
            throws IOException, InterruptedException {
        listener.onPhase(
                plan.warmupMicros() > 0 ? "Sending the warm-up load, then the measured load" : "Sending the load");
        RunClock clock = RunClock.startAfter(share == null ? START_DELAY : share.computeStartDelay());
        checker.setStartUnixMillis(clock.startUnixMillis());
        List<Future<?>> tasks = new ArrayList<>();
        for (RegionLoad load : loads) {
            tasks.add(threads.submit(() -> {
                load.runLoad(clock);
                return null;
            }));
        }
        if (reads != null) {
            tasks.add(threads.submit(() -> {
                reads.runLoad(clock, options.seed());
                return null;
            }));
        }
        tasks.add(threads.submit(() -> {
            faultInjector.applyFaults(clock, plan.warmupMicros());
            return null;
        }));
        clock.sleepUntil(plan.warmupMicros() - START_DELAY.toNanos() / 1_000);
        try (var measurement = new Measurement(cluster, loads, breakdown);
                NonReadingClient nonReader = options.clients().stress() == ClientSetup.Stress.NON_READING
                        ? new NonReadingClient(new Connector(config, 0))
                        : null) {
            boolean isDone = false;
            for (long endMicros = plan.warmupMicros() + SECOND_MICROS; !isDone; endMicros += SECOND_MICROS) {
                while (!isDone && clock.getOffsetMicros() < endMicros) {
                    clock.sleepUntil(Math.min(endMicros, clock.getOffsetMicros() + POLL_INTERVAL_MICROS));
                    isDone = areTasksDone(tasks);
                }
                listener.onSecond(measurement.recordSecond(
                        checker.countCheckedCommands(), checker.countViolations(), faultInjector.takeAppliedFaults()));
            }
            measurement.finishMeasurement(describeDisturbance(clock, plan));
            if (nonReader != null) {
                // Counting releases the commands that the replica has not read, which must not add to the measured
                // memory.
                measurement.setDisconnectedReaderCount(nonReader.countDisconnections());
                nonReader.close();
            }
            listener.onPhase("Checking the final state and the replies");
            faultInjector.endFaults();
            checkReaderRecovery(checker);
            ReadReport readReport = reads == null ? null : reads.finishLoad();
            if (readReport != null && readReport.answered() == 0) {
                checker.addUnchecked("the readers, which answered no read after the warm-up");
            }
            if (share != null) {
                clock.sleepUntil(workload.getDurationMicros() + ANSWER_TIMEOUT.toNanos() / 1_000);
            }
            String workloadName = switch (options.load()) {
                case LoadSource.Generated generated -> generated.profile().getName();
                case LoadSource.Trace trace -> trace.file().toString();
            };
            return measurement.createReport(
                    workloadName,
                    options.seed(),
                    options.faults().dependsOnSeed() ? faults.formatCsv() : null,
                    plan,
                    readReport,
                    feed == null ? null : feed.finishConsumption(checker.computeEndMicros()),
                    checker.finishCheck(listLiveReplicas(checker)));
        }
    }

    private Disturbance describeDisturbance(RunClock clock, RegionLoad.Plan plan) {
        long startUnixMillis = clock.startUnixMillis() + plan.warmupMicros() / 1_000;
        long overloadMillis = options.load() instanceof LoadSource.Generated load
                        && load.recoveryDuration().isPositive()
                ? load.duration().toMillis()
                : 0;
        return new Disturbance(
                startUnixMillis,
                faultInjector.getFirstKillUnixMillis(),
                Math.max(faultInjector.getLastFaultUnixMillis(), startUnixMillis + overloadMillis));
    }

    /** Throws the exception of a task that has failed. */
    private static boolean areTasksDone(List<Future<?>> tasks) throws IOException, InterruptedException {
        List<Future<?>> doneTasks = tasks.stream().filter(Future::isDone).toList();
        for (Future<?> task : doneTasks) {
            try {
                task.get();
            } catch (ExecutionException failure) {
                if (failure.getCause() instanceof IOException cause) {
                    throw cause;
                }
                throw new IllegalStateException("the run failed: " + failure.getCause(), failure);
            }
        }
        return doneTasks.size() == tasks.size();
    }

    /** Returns the replicas whose final state can be checked, and tells {@code checker} about the others. */
    private List<String> listLiveReplicas(OnlineChecker checker) {
        List<String> liveReplicas = new ArrayList<>();
        for (String name : checkedReplicas) {
            if (cluster.isRunning(name) || cluster.fetchStatus(name).isPresent()) {
                liveReplicas.add(name);
            } else if (faultInjector.isRestarted(name) || (ownsCluster && !faultInjector.isStopped(name))) {
                checker.addUnchecked("the final state of %s, which exited by itself; see %s"
                        .formatted(name, cluster.getLogFile(name)));
            } else {
                checker.addNote(name + " was down at the end, so its final state was not compared");
            }
        }
        return liveReplicas;
    }
}
