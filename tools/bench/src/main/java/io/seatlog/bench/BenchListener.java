package io.seatlog.bench;

import io.seatlog.bench.report.TimelineSecond;
import io.seatlog.config.ClusterConfig;

/** Receives the progress of a run, on the thread that called {@link Bench#runBenchmark}. */
public interface BenchListener {
    /** Reports the start of a phase, such as "Starting the cluster". */
    default void onPhase(String description) {}

    /** Reports that the cluster which the run owns is ready. */
    default void onClusterStarted(ClusterConfig config) {}

    default void onSecond(TimelineSecond second) {}
}
