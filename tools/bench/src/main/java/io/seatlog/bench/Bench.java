package io.seatlog.bench;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import io.seatlog.bench.load.CatalogLoader;
import io.seatlog.bench.report.BenchReport;
import io.seatlog.bench.workload.PlatformCatalog;
import io.seatlog.bench.workload.WorkloadProfile;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Runs open-loop load against a cluster, and checks the whole run. See docs/bench.md. */
public final class Bench {
    private static final int MAX_DELETE_ATTEMPTS = 50;

    private Bench() {}

    /**
     * Returns when the check has finished. Violations are part of the report, not exceptions.
     *
     * @throws IllegalArgumentException if an option, the trace or the fault schedule is invalid
     */
    public static BenchReport runBenchmark(BenchOptions options, BenchListener listener)
            throws IOException, InterruptedException {
        switch (options.cluster()) {
            case ClusterSource.Existing existing -> {
                try (LocalCluster cluster = LocalCluster.attach(existing.configFile())) {
                    return new BenchRun(options, cluster, listener).executeRun();
                }
            }
            case ClusterSource.Owned owned -> {
                Path directory = owned.dataDirectory();
                return directory == null
                        ? runInTemporaryDirectory(options, owned.options(), listener)
                        : runInDirectory(options, owned.options(), directory, listener);
            }
        }
    }

    /** Only loads the catalog of the platform workload, which the next run with {@code eventCount} events then uses. */
    public static void prepareCatalog(Path configFile, int eventCount, BenchListener listener)
            throws IOException, InterruptedException {
        try (LocalCluster cluster = LocalCluster.attach(configFile);
                CatalogLoader loader = BenchRun.openLoader(cluster, listener)) {
            loader.prepareCatalog(eventCount);
        }
    }

    private static BenchReport runInDirectory(
            BenchOptions options, LocalClusterOptions clusterOptions, Path directory, BenchListener listener)
            throws IOException, InterruptedException {
        listener.onPhase("Starting the cluster in " + directory);
        try (LocalCluster cluster = LocalCluster.open(directory, fitCatalog(clusterOptions, options.load()))) {
            listener.onClusterStarted(cluster.getConfig());
            return new BenchRun(options, cluster, listener).executeRun();
        }
    }

    private static LocalClusterOptions fitCatalog(LocalClusterOptions options, LoadSource source) {
        long neededSeats = source instanceof LoadSource.Generated load && load.profile() == WorkloadProfile.PLATFORM
                ? PlatformCatalog.computeNeededSeats(load.eventCount())
                : 0;
        return neededSeats > Setting.CATALOG_SEATS.getDefaultValue()
                ? options.withSetting(Setting.CATALOG_SEATS, neededSeats)
                : options;
    }

    /** Keeps the directory if its logs can explain a failure. */
    private static BenchReport runInTemporaryDirectory(
            BenchOptions options, LocalClusterOptions clusterOptions, BenchListener listener)
            throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory("seatlog-bench-");
        var signalHook = new Thread(() -> deleteDirectory(directory));
        Runtime.getRuntime().addShutdownHook(signalHook);
        try {
            BenchReport report = runInDirectory(options, clusterOptions, directory, listener);
            if (report.isClean()) {
                deleteDirectory(directory);
            } else {
                listener.onPhase("Keeping the logs and data of the replicas in " + directory);
            }
            return report;
        } catch (IllegalArgumentException invalidInput) {
            deleteDirectory(directory);
            throw invalidInput;
        } finally {
            try {
                Runtime.getRuntime().removeShutdownHook(signalHook);
            } catch (IllegalStateException _) {
                // A signal has arrived, and the hook is running.
            }
        }
    }

    /** Retries, because after a signal the replicas create files until another shutdown hook has stopped them. */
    private static void deleteDirectory(Path directory) {
        for (int attempt = 0; attempt < MAX_DELETE_ATTEMPTS && Files.exists(directory); attempt++) {
            try {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            } catch (IOException _) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
            }
        }
    }
}
