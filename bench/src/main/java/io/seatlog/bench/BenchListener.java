package io.seatlog.bench;

import io.seatlog.bench.report.TimelineSecond;

/** Receives the progress of a run, on the thread that called {@link Bench#runBenchmark}. */
public interface BenchListener {
    /** Reports the start of a phase, such as "Starting the cluster". */
    default void onPhase(String description) {}

    default void onSecond(TimelineSecond second) {}
}
