package io.seatlog.peer;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.seatlog.bench.Bench;
import io.seatlog.bench.BenchListener;
import io.seatlog.bench.BenchOptions;
import io.seatlog.bench.ClusterSource;
import io.seatlog.bench.LoadSource;
import io.seatlog.bench.report.BenchReport;
import io.seatlog.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** A system under comparison. */
enum BenchmarkedSystem {
    SEATLOG,
    JRAFT;

    private static final long BASE_HEAP_MIB = 3072;
    private static final long HEAP_BYTES_PER_RESULT = 64;
    private static final long RETRY_WINDOW_SECONDS = 60;

    String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Runs the load on a new five-region cluster, and deletes its data. */
    BenchReport runBenchmark(LoadSource.Generated load, Duration warmup, long seed, BenchListener listener)
            throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory(getName());
        try {
            var cluster = new ClusterSource.Owned(createClusterOptions(load, warmup), directory);
            return Bench.runBenchmark(new BenchOptions(load, cluster, null, warmup, seed), listener);
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private LocalClusterOptions createClusterOptions(LoadSource.Generated load, Duration warmup) {
        if (this == SEATLOG) {
            return LocalClusterOptions.DEFAULTS;
        }
        // seatlog adjusts this limit as its deduplication table grows. The peer has room for the whole table at once.
        double resultCount = load.rate()
                * Math.min(RETRY_WINDOW_SECONDS, load.duration().plus(warmup).toSeconds());
        long heapMib = Math.min(
                BASE_HEAP_MIB + (Math.round(resultCount * HEAP_BYTES_PER_RESULT) >> 20),
                Runtime.getRuntime().maxMemory() >> 20);
        return LocalClusterOptions.DEFAULTS
                .withProgram(RaftServer.PROGRAM)
                .withJvmOptions(List.of("-XX:SoftMaxHeapSize=" + heapMib + "m"));
    }
}
