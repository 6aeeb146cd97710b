package io.seatlog.simulator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Runs a range of seeds in parallel, and sums their coverage. */
final class Sweep {
    private final Coverage coverage = new Coverage();
    private final List<Simulation.Result> failures = new ArrayList<>();
    private final AtomicLong startedCount = new AtomicLong();
    private long finishedCount;
    private long simulatedMicros;

    private Sweep() {}

    /** Starts no further seed once {@code maxFailureCount} have failed. */
    static Sweep runSeeds(long firstSeed, long seedCount, PlantedBug bug, int threadCount, int maxFailureCount) {
        return runSeeds(
                firstSeed, seedCount, seed -> Simulation.runSeed(seed, bug, null), threadCount, maxFailureCount);
    }

    static Sweep runSeeds(
            long firstSeed,
            long seedCount,
            LongFunction<Simulation.Result> runSeed,
            int threadCount,
            int maxFailureCount) {
        var sweep = new Sweep();
        Runnable worker = () -> {
            long offset = sweep.startedCount.getAndIncrement();
            while (offset < seedCount && sweep.addResult(runSeed.apply(firstSeed + offset)) < maxFailureCount) {
                offset = sweep.startedCount.getAndIncrement();
            }
        };
        try (var executor = Executors.newFixedThreadPool(threadCount)) {
            Stream.generate(() -> CompletableFuture.runAsync(worker, executor))
                    .limit(threadCount)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        sweep.failures.sort(Comparator.comparingLong(Simulation.Result::seed));
        return sweep;
    }

    Coverage getCoverage() {
        return coverage;
    }

    List<Simulation.Result> getFailures() {
        return failures;
    }

    synchronized long getFinishedCount() {
        return finishedCount;
    }

    synchronized long getSimulatedMicros() {
        return simulatedMicros;
    }

    /** Returns the number of failures so far. */
    private synchronized int addResult(Simulation.Result result) {
        finishedCount++;
        simulatedMicros += result.durationMicros();
        result.coverage().getCounts().forEach(coverage::addCount);
        if (result.violation() != null) {
            failures.add(result);
        }
        return failures.size();
    }
}
