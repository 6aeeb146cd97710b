package io.seatlog.server.warmup;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.Setting;
import io.seatlog.config.ThreadPriority;
import io.seatlog.server.heap.HeapPreTouch;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JIT compile the command path by loading a disposable cluster in this process. A cold replica needs seconds to
 * reach the peak rate, and a sale opens at the peak. See journal/cold-start.md.
 *
 * <p>The real replica votes meanwhile, and its {@link ReadinessGate} decides whether it serves clients.
 */
public final class Warmup {
    /** The threads of the disposable cluster inherit this group. */
    public static final String THREAD_GROUP_NAME = "warmup";

    private static final Logger LOGGER = LoggerFactory.getLogger(Warmup.class);

    /** With fewer cores the compiler cannot finish in time, and the peak rate is out of reach anyway. */
    private static final int MIN_CORE_COUNT = 4;

    /** Left for the real replica, which stops on a full disk. A round writes a small fraction of this. */
    private static final long MIN_FREE_DISK_BYTES = 1L << 30;

    private static final int STEPS_PER_CHECK = 20;
    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final Duration SEND_INTERVAL = Duration.ofMillis(1);

    private static final Duration FIRST_CLUSTER_DURATION = Duration.ofSeconds(2);
    private static final Duration ROUND_DURATION = Duration.ofSeconds(1);

    /** The warm-up ends with the first round under load in which the compiler works for less than this. */
    private static final long IDLE_COMPILATION_MILLIS = 150;

    /** A round with this many commands counts as load: synthetic load is needless beside as much real load. */
    private static final long LOADED_COMMAND_COUNT = 10_000;

    /** A busy machine can need the whole warm-up time, during which the clients pay for a more distant replica. */
    private static final Duration MAX_READINESS_DELAY = Duration.ofSeconds(10);

    /** A replica that needed this long to restore its state or to catch up is not held back any longer. */
    private static final Duration MAX_STARTING_DURATION = Duration.ofSeconds(20);

    /** Twice the lag of a replica that has caught up, at round trips of 250 ms. */
    private static final long CAUGHT_UP_LAG_MICROS = 500_000;

    /** Beyond this lag, real commands get the cores. On saturated ones, the disposable cluster takes seconds to stop. */
    private static final long MAX_SHARED_LAG_MICROS = 400_000;

    private final ReadinessGate gate;
    private final ServerLauncher launcher;
    private final ClusterConfig realConfig;
    private final Path directory;
    private final LongSupplier freeDiskBytes;
    private final Thread thread = Thread.ofPlatform()
            .group(new ThreadGroup(THREAD_GROUP_NAME))
            .name("warmup")
            .daemon()
            .unstarted(this::runWarmup);
    private Runnable onFinished = () -> {};
    private volatile boolean isStopped;
    private boolean hasRealLoad;
    private boolean hasDelayedClients;
    private long checkedCommandCount = Long.MAX_VALUE;
    private boolean hasResources = true;
    private long readinessDeadline;

    public Warmup(CommandLog log, ClusterConfig realConfig, Path dataDirectory, ServerLauncher launcher) {
        this(log, realConfig, dataDirectory, launcher, dataDirectory.toFile()::getUsableSpace);
    }

    Warmup(
            CommandLog log,
            ClusterConfig realConfig,
            Path dataDirectory,
            ServerLauncher launcher,
            LongSupplier freeDiskBytes) {
        this.realConfig = realConfig;
        // It is deleted recursively, so its name must not be one that a user would choose.
        this.directory = dataDirectory.resolve("warmup-" + realConfig.clusterId());
        this.freeDiskBytes = freeDiskBytes;
        this.launcher = launcher;
        gate = new ReadinessGate(log, isEnabled(realConfig));
    }

    static boolean isEnabled(ClusterConfig config) {
        return config.getSetting(Setting.WARMUP_MS) > 0 && Runtime.getRuntime().availableProcessors() >= MIN_CORE_COUNT;
    }

    /** Returns the log as the clients should see it. */
    public CommandLog getGatedLog() {
        return gate;
    }

    /** @param listener runs at the end, or at once if the warm-up is off */
    public void start(Runnable listener) {
        if (isEnabled(realConfig)) {
            onFinished = listener;
            thread.start();
        } else {
            listener.run();
        }
    }

    public void stop() {
        isStopped = true;
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private void runWarmup() {
        try {
            deleteDirectory(directory);
            long startNanos = System.nanoTime();
            waitUntil(() -> gate.getLogStatus().state().isServing());
            long servingNanos = System.nanoTime();
            readinessDeadline = servingNanos
                    + Math.min(
                            MAX_READINESS_DELAY.toNanos(),
                            MAX_STARTING_DURATION.toNanos() - (servingNanos - startNanos));
            if (!gate.isOpen() && !isStopped) {
                LOGGER.info("Clients see STARTING during the warm-up, for up to {} s", MAX_READINESS_DELAY.toSeconds());
            }
            // A replica that restarts during a sale needs its cores to catch up.
            waitUntil(() -> getMetric(Metric.EXECUTION_LAG_MICROS) < CAUGHT_UP_LAG_MICROS || isReadinessDue());
            runRound(_ -> {});
            if (!isCancelled()) {
                LOGGER.info("Warming up on a disposable cluster");
                long deadline =
                        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(realConfig.getSetting(Setting.WARMUP_MS));
                // Stopping a cluster deoptimizes much of the code, unless the compiler has seen one stop before.
                if (!hasRealLoad) {
                    runClusterWithRetries(Math.min(deadline, System.nanoTime() + FIRST_CLUSTER_DURATION.toNanos()));
                }
                runClusterWithRetries(deadline);
                HeapPreTouch.touchHeap(() -> {
                    openGateIfDue();
                    return isStopped || hasRealLoad;
                });
                // A warm-up that real load has shortened leaves the command path to be compiled.
                if (!hasRealLoad && hasResources && !isStopped) {
                    ThreadPriority.lowerCompilerThreads();
                }
                LOGGER.info("The warm-up has ended");
            }
            deleteDirectory(directory);
        } catch (IOException | RuntimeException exception) {
            LOGGER.warn("The warm-up failed, so the first seconds of load will be slow: {}", exception.toString());
        } finally {
            gate.finishWarmup();
            onFinished.run();
        }
    }

    /** Another process can take a port between its reservation and its use. */
    private void runClusterWithRetries(long deadline) throws IOException {
        for (int attempt = 1; !isCancelled() && checkResources(); attempt++) {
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

    /** The load of the peers does not compile the client interfaces, so only a replica that serves can rely on real load. */
    private boolean isCancelled() {
        return isStopped || isDelayingClients() || (hasRealLoad && (gate.isOpen() || isReadinessDue()));
    }

    /** Real load that gets too little CPU time executes few commands, but its commands wait. Once true, it stays so. */
    private boolean isDelayingClients() {
        if (!hasDelayedClients && gate.isOpen()) {
            long commandCount = getMetric(Metric.EXECUTED_COMMANDS_TOTAL) + getMetric(Metric.REFUSED_COMMANDS_TOTAL);
            boolean hasClients = getMetric(Metric.IN_FLIGHT_COMMANDS) > 0 || commandCount > checkedCommandCount;
            checkedCommandCount = commandCount;
            hasDelayedClients = hasClients
                    && (gate.getLogStatus().state() == LogStatus.State.OVERLOADED
                            || getMetric(Metric.EXECUTION_LAG_MICROS) > MAX_SHARED_LAG_MICROS);
            hasRealLoad |= hasDelayedClients;
        }
        return hasDelayedClients;
    }

    /** Returns false from the first time that the disk or the heap has too little space. */
    private boolean checkResources() {
        long spareHeapBytes = gate.getLogStatus().metrics().getOrDefault(Metric.SPARE_HEAP_BYTES, Long.MAX_VALUE);
        hasResources = hasResources
                && checkSpace("disk", freeDiskBytes.getAsLong(), MIN_FREE_DISK_BYTES)
                && checkSpace("heap", spareHeapBytes, WarmupConfig.HEAP_BYTES);
        return hasResources;
    }

    private static boolean checkSpace(String resource, long freeBytes, long minBytes) {
        if (freeBytes < minBytes) {
            LOGGER.warn(
                    "The warm-up ends early, so the first seconds of load will be slow: the {} has {} MiB free, expected {} MiB",
                    resource,
                    freeBytes >> 20,
                    minBytes >> 20);
        }
        return freeBytes >= minBytes;
    }

    private void openGateIfDue() {
        if (isReadinessDue()) {
            gate.openGate();
        }
    }

    private boolean isReadinessDue() {
        return System.nanoTime() - readinessDeadline >= 0;
    }

    private void waitUntil(BooleanSupplier condition) {
        while (!isStopped && !condition.getAsBoolean()) {
            LockSupport.parkNanos(50 * SEND_INTERVAL.toNanos());
        }
    }

    /** @param step receives the time since the start of the round */
    private void runRound(Consumer<Duration> step) {
        long executedBefore = getMetric(Metric.EXECUTED_COMMANDS_TOTAL);
        int stepCount = 0;
        for (var stopwatch = Stopwatch.createStarted();
                !isStopped && stopwatch.elapsed().compareTo(ROUND_DURATION) < 0; ) {
            if (++stepCount % STEPS_PER_CHECK == 0 && isDelayingClients()) {
                break;
            }
            step.accept(stopwatch.elapsed());
            LockSupport.parkNanos(SEND_INTERVAL.toNanos());
        }
        hasRealLoad =
                hasDelayedClients || getMetric(Metric.EXECUTED_COMMANDS_TOTAL) - executedBefore >= LOADED_COMMAND_COUNT;
    }

    private long getMetric(Metric metric) {
        return gate.getLogStatus().metrics().getOrDefault(metric, 0L);
    }

    private void runCluster(long deadline) throws IOException {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        try (var cluster = new WarmupCluster(WarmupConfig.createConfig(directory, realConfig), directory, launcher)) {
            boolean isCompiled = false;
            while (!isCompiled && !isCancelled() && System.nanoTime() < deadline && checkResources()) {
                openGateIfDue();
                long compiledBefore = compiler.getTotalCompilationTime();
                long answeredBefore = cluster.getAnsweredCount();
                cluster.startRound(hasRealLoad);
                runRound(cluster::runStep);
                // Beside real load the compiler stays busy, and each round keeps a region on a distant replica.
                isCompiled = cluster.hasRunEveryFault()
                        && (hasRealLoad
                                || compiler.getTotalCompilationTime() - compiledBefore < IDLE_COMPILATION_MILLIS)
                        && cluster.getAnsweredCount() - answeredBefore >= LOADED_COMMAND_COUNT;
            }
        }
    }

    private static void deleteDirectory(Path directory) throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
