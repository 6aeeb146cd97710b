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
import io.seatlog.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;

/** A system under comparison. */
enum BenchmarkedSystem {
    SEATLOG,
    JRAFT;

    String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Runs the load on a new five-region cluster, and deletes its data. */
    BenchReport runBenchmark(LoadSource.Generated load, Duration warmup, long seed, BenchListener listener)
            throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory(getName());
        try {
            var cluster = new ClusterSource.Owned(createClusterOptions(), directory);
            return Bench.runBenchmark(new BenchOptions(load, cluster, null, warmup, seed), listener);
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** seatlog runs as deployed. JRaft gets TCP: it replicates on the BULK lane, which as a UDP stream yields to any queue and carries at most 50 MB/s. */
    private LocalClusterOptions createClusterOptions() {
        return this == SEATLOG
                ? LocalClusterOptions.DEFAULTS
                : LocalClusterOptions.DEFAULTS
                        .withSetting(Setting.PEER_CARRIER, Setting.PEER_CARRIER.parseChoice("tcp"))
                        .withProgram(RaftServer.PROGRAM);
    }
}
