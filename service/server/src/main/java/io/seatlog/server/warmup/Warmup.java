package io.seatlog.server.warmup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import io.seatlog.command.Batch;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Results;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.EmulationConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.SecurityConfig;
import io.seatlog.config.Setting;
import io.seatlog.server.SeatServer;
import io.seatlog.server.connection.SecurityFiles;
import io.seatlog.server.heap.HeapPreTouch;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JIT compile the command path by loading a disposable cluster in this process. A cold replica needs seconds to
 * reach the peak rate, and a sale opens at the peak. See journal/cold-start.md.
 *
 * <p>The real replica serves meanwhile. This class passes calls on to it, and adds {@link Metric#WARMING_UP}.
 */
public final class Warmup implements CommandLog {
    /** The threads of the disposable cluster inherit this group. */
    public static final String THREAD_GROUP_NAME = "warmup";

    private static final Logger LOGGER = LoggerFactory.getLogger(Warmup.class);

    /** With fewer cores the compiler cannot finish in time, and the peak rate is out of reach anyway. */
    private static final int MIN_CORE_COUNT = 4;

    /** Unequal, so that instances commit out of order as they do between regions. */
    private static final int[][] ROUND_TRIP_MILLIS = {{0, 4, 30}, {4, 0, 34}, {30, 34, 0}};

    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final int SEAT_COUNT = 200_000;
    private static final long RETRY_WINDOW_MILLIS = 1_000;
    private static final Duration SEND_INTERVAL = Duration.ofMillis(1);

    private static final Duration FIRST_CLUSTER_DURATION = Duration.ofSeconds(2);
    private static final Duration ROUND_DURATION = Duration.ofSeconds(1);

    /** The warm-up ends with the first round under load in which the compiler works for less than this. */
    private static final long IDLE_COMPILATION_MILLIS = 300;

    /** A round with this many commands counts as load: synthetic load is needless beside as much real load. */
    private static final long LOADED_COMMAND_COUNT = 10_000;

    private final CommandLog log;
    private final ClusterConfig realConfig;
    private final Path directory;
    private final Thread thread = Thread.ofPlatform()
            .group(new ThreadGroup(THREAD_GROUP_NAME))
            .name("warmup")
            .daemon()
            .unstarted(this::runWarmup);
    private volatile boolean isStopped;
    private boolean hasRealLoad;

    public Warmup(CommandLog log, ClusterConfig realConfig, Path directory) {
        this.log = log;
        this.realConfig = realConfig;
        this.directory = directory;
    }

    public void start() {
        if (realConfig.getSetting(Setting.WARMUP_MS) > 0
                && Runtime.getRuntime().availableProcessors() >= MIN_CORE_COUNT) {
            thread.start();
        }
    }

    public void stop() {
        isStopped = true;
        Uninterruptibles.joinUninterruptibly(thread);
    }

    @Override
    public void submit(Batch commands, Consumer<Results> listener) {
        log.submit(commands, listener);
    }

    @Override
    public void submitRetries(Batch commands, Consumer<Results> listener) {
        log.submitRetries(commands, listener);
    }

    @Override
    public long getCredits() {
        return log.getCredits();
    }

    @Override
    public boolean isHedgingAdvised() {
        return log.isHedgingAdvised();
    }

    @Override
    public boolean refuseIfOverloaded(int commandCount, long requestMillis) {
        return log.refuseIfOverloaded(commandCount, requestMillis);
    }

    @Override
    public LogStatus getStatus() {
        LogStatus status = log.getStatus();
        Map<Metric, Long> metrics = new EnumMap<>(Metric.class);
        metrics.putAll(status.metrics());
        metrics.put(Metric.WARMING_UP, thread.isAlive() ? 1L : 0L);
        return new LogStatus(status.state(), status.suspectedReplicas(), metrics, status.notices());
    }

    private void runWarmup() {
        try {
            deleteDirectory(directory);
            // A replica that restarts during a sale is warmed by the sale, and needs its cores to catch up.
            waitWhileStarting();
            if (!isStopped && !runRound(List.of())) {
                LOGGER.info("Warming up on a disposable cluster");
                long deadline =
                        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(realConfig.getSetting(Setting.WARMUP_MS));
                // Stopping a cluster deoptimizes much of the code, unless the compiler has seen one stop before.
                runClusterWithRetries(Math.min(deadline, System.nanoTime() + FIRST_CLUSTER_DURATION.toNanos()));
                runClusterWithRetries(deadline);
                HeapPreTouch.touchHeap(() -> isStopped || hasRealLoad || System.nanoTime() >= deadline);
                LOGGER.info("The warm-up has ended");
            }
            deleteDirectory(directory);
        } catch (IOException | RuntimeException exception) {
            LOGGER.warn("The warm-up failed, so the first seconds of load will be slow: {}", exception.toString());
        }
    }

    /** Another process can take a port between its reservation and its use. */
    private void runClusterWithRetries(long deadline) throws IOException {
        for (int attempt = 1; !isStopped && !hasRealLoad; attempt++) {
            try {
                runCluster(deadline);
                deleteDirectory(directory);
                return;
            } catch (IOException | RuntimeException exception) {
                deleteDirectory(directory);
                if (attempt == MAX_ATTEMPT_COUNT) {
                    throw exception;
                }
            }
        }
    }

    private void waitWhileStarting() {
        while (!isStopped && log.getStatus().state() != LogStatus.State.SERVING) {
            LockSupport.parkNanos(50 * SEND_INTERVAL.toNanos());
        }
    }

    /** Returns whether the real replica was under load. */
    private boolean runRound(List<WarmupClient> clients) {
        long executedBefore = countRealCommands();
        for (long end = System.nanoTime() + ROUND_DURATION.toNanos(); !isStopped && System.nanoTime() < end; ) {
            clients.forEach(WarmupClient::sendCommands);
            LockSupport.parkNanos(SEND_INTERVAL.toNanos());
        }
        hasRealLoad = countRealCommands() - executedBefore >= LOADED_COMMAND_COUNT;
        return hasRealLoad;
    }

    private long countRealCommands() {
        return log.getStatus().metrics().getOrDefault(Metric.EXECUTED_COMMANDS_TOTAL, 0L);
    }

    private void runRounds(List<WarmupClient> clients, long deadline) {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        boolean isDone = false;
        while (!isDone && !isStopped && System.nanoTime() < deadline) {
            long compiledBefore = compiler.getTotalCompilationTime();
            long answeredBefore = clients.getFirst().getAnsweredCount();
            isDone = runRound(clients)
                    || (compiler.getTotalCompilationTime() - compiledBefore < IDLE_COMPILATION_MILLIS
                            && clients.getFirst().getAnsweredCount() - answeredBefore >= LOADED_COMMAND_COUNT);
        }
    }

    private void runCluster(long deadline) throws IOException {
        ClusterConfig config = createConfig(directory, realConfig);
        List<SeatServer> servers = new ArrayList<>();
        List<WarmupClient> clients = new ArrayList<>();
        try {
            for (ReplicaConfig replica : config.replicas()) {
                SeatServer.initializeDataDirectory(config, replica.name(), directory.resolve(replica.name()));
                servers.add(SeatServer.start(config, replica.name(), directory.resolve(replica.name())));
                clients.add(new WarmupClient(config, replica));
            }
            runRounds(clients, deadline);
        } finally {
            clients.forEach(WarmupClient::close);
            // Together, since a replica that stops last would wait for commands that no quorum can decide.
            servers.parallelStream().forEach(SeatServer::close);
        }
    }

    /** A secure cluster also needs compiled TLS and datagram code: interpreted, they stall a link beyond suspicion. */
    static ClusterConfig createConfig(Path directory, ClusterConfig realConfig) throws IOException {
        ClusterConfig config = ClusterConfig.create(createReplicas())
                .withSetting(Setting.SEAT_COUNT, SEAT_COUNT)
                .withSetting(Setting.RETRY_WINDOW_MS, RETRY_WINDOW_MILLIS)
                .withSetting(Setting.LOOKAHEAD, realConfig.getSetting(Setting.LOOKAHEAD))
                .withEmulation(new EmulationConfig(ROUND_TRIP_MILLIS, 0, 0));
        long carrier = realConfig.getSetting(Setting.PEER_CARRIER);
        if (realConfig.security().isPresent()) {
            config = config.withSecurity(
                    new SecurityConfig(Files.createDirectories(directory).resolve("security")));
            SecurityFiles.generateFiles(config);
            // On loopback, auto would select TCP.
            carrier = carrier == Setting.PEER_CARRIER.parseChoice("auto")
                    ? Setting.PEER_CARRIER.parseChoice("udp")
                    : carrier;
        }
        return config.withSetting(Setting.PEER_CARRIER, carrier);
    }

    private static List<ReplicaConfig> createReplicas() throws IOException {
        List<ServerSocket> sockets = new ArrayList<>();
        try {
            List<ReplicaConfig> replicas = new ArrayList<>();
            for (int index = 0; index < ROUND_TRIP_MILLIS.length; index++) {
                replicas.add(new ReplicaConfig(
                        "warmup-" + index,
                        ReplicaConfig.DEFAULT_HOST,
                        reservePort(sockets),
                        reservePort(sockets),
                        reservePort(sockets)));
            }
            return replicas;
        } finally {
            for (ServerSocket socket : sockets) {
                socket.close();
            }
        }
    }

    private static int reservePort(List<ServerSocket> sockets) throws IOException {
        sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        return sockets.getLast().getLocalPort();
    }

    private static void deleteDirectory(Path directory) throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
