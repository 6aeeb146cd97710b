package io.seatlog.bench;

import io.seatlog.bench.client.ClientSetup;
import io.seatlog.bench.fault.FaultSource;
import io.seatlog.bench.read.ReaderSetup;
import io.seatlog.bench.workload.WorkloadProfile;
import io.seatlog.cluster.FaultSchedule;
import io.seatlog.cluster.LocalClusterOptions;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a run.
 *
 * @param faults offsets count from the end of the warm-up
 * @param warmup load that is checked but not measured: it precedes a generated workload, or is the start of a trace
 * @param seed determines the arrivals and commands of a generated workload, and random faults
 */
public record BenchOptions(
        LoadSource load,
        ClusterSource cluster,
        FaultSource faults,
        Duration warmup,
        long seed,
        ClientSetup clients,
        ReaderSetup readers) {
    public BenchOptions {
        if ((readers.readRate() > 0 || readers.hasFeedConsumer())
                && !(load instanceof LoadSource.Generated generated
                        && generated.profile() == WorkloadProfile.PLATFORM)) {
            throw new IllegalArgumentException(
                    (readers.readRate() > 0 ? "--read-rate" : "--feed") + " requires --workload platform");
        }
        if (warmup.isNegative() || warmup.compareTo(Duration.ofDays(1)) > 0) {
            throw new IllegalArgumentException("warmup is " + warmup.toMillis() + " ms; expected 0 to 24 h");
        }
    }

    /** Creates the options for a run without read replicas. */
    public BenchOptions(
            LoadSource load,
            ClusterSource cluster,
            FaultSource faults,
            Duration warmup,
            long seed,
            ClientSetup clients) {
        this(load, cluster, faults, warmup, seed, clients, ReaderSetup.NONE);
    }

    /** Creates the options for load through the client library. */
    public BenchOptions(
            LoadSource load, ClusterSource cluster, @Nullable FaultSchedule faults, Duration warmup, long seed) {
        this(
                load,
                cluster,
                faults == null ? FaultSource.Fixed.NONE : new FaultSource.Fixed(faults),
                warmup,
                seed,
                ClientSetup.LIBRARY);
    }

    /** Creates the options for {@code load} on a temporary five-region cluster, without faults or warm-up. */
    public BenchOptions(LoadSource load) {
        this(load, new ClusterSource.Owned(LocalClusterOptions.DEFAULTS, null), null, Duration.ZERO, 1);
    }

    public BenchOptions withCluster(ClusterSource newCluster) {
        return new BenchOptions(load, newCluster, faults, warmup, seed, clients, readers);
    }

    public BenchOptions withFaults(FaultSchedule newFaults) {
        return new BenchOptions(load, cluster, new FaultSource.Fixed(newFaults), warmup, seed, clients, readers);
    }
}
