package io.seatlog.peer;

import io.seatlog.bench.BenchListener;
import io.seatlog.bench.LoadSource;
import io.seatlog.bench.check.CheckReport;
import io.seatlog.bench.load.HeapReservation;
import io.seatlog.bench.report.BenchReport;
import io.seatlog.bench.report.LatencySummary;
import io.seatlog.bench.report.TextReport;
import io.seatlog.bench.report.TimelineSecond;
import io.seatlog.bench.workload.WorkloadProfile;
import io.seatlog.server.heap.SoftHeapLimit;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "compare-raft",
        sortOptions = false,
        showDefaultValues = true,
        description = {
            "Run seatlog and SOFAJRaft alternately, each time on a new five-region cluster, and print the ratios.",
            "A run passes if its p99 is under 1 s, it has no refusal and no unknown outcome, and its check is clean.",
            "Exits with 1 if a run has a violation, or if a latency run does not pass."
        })
@SuppressWarnings({"NullAway.Init", "UnusedVariable"}) // picocli sets the fields
public final class CompareCommand implements Callable<Integer> {
    private static final double MAX_P99_MILLIS = 1000;

    enum Phase {
        LATENCY,
        THROUGHPUT
    }

    @Spec
    private CommandSpec spec;

    @Option(names = "--seconds", paramLabel = "N", description = "The measured duration of each run.")
    private int durationSeconds = 60;

    @Option(names = "--warmup-seconds", paramLabel = "N", description = "Load before it, checked but not measured.")
    private int warmupSeconds = 10;

    @Option(names = "--runs", paramLabel = "N", description = "Runs per system and rate. The worst counts.")
    private int runCount = 3;

    @Option(names = "--latency-rate", paramLabel = "R", description = "Commands per second of the latency runs.")
    private int latencyRate = 400_000;

    @Option(names = "--first-rate", paramLabel = "R", description = "Where the search for the highest rate starts.")
    private int firstRate = 2_000_000;

    @Option(names = "--max-rate", paramLabel = "R", description = "The highest rate that the search tries.")
    private int maxRate = 8_000_000;

    @Option(names = "--precision-percent", paramLabel = "N", description = "The resolution of the search.")
    private int precisionPercent = 10;

    @Option(names = "--workload", paramLabel = "NAME", description = "As for 'seatlog bench'.")
    private String workloadName = "onsale";

    @Option(names = "--phases", split = ",", paramLabel = "NAME", description = "latency, throughput or both.")
    private Set<Phase> phases = EnumSet.allOf(Phase.class);

    @Option(names = "--systems", split = ",", paramLabel = "NAME", description = "seatlog, jraft or both.")
    private Set<BenchmarkedSystem> systems = EnumSet.allOf(BenchmarkedSystem.class);

    @Option(names = "--verbose", description = "Also print each run's timeline and report, on standard error.")
    private boolean isVerbose;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Print this help and exit.")
    private boolean isHelpRequested;

    private final List<String> summary = new ArrayList<>();
    private boolean hasFailed;

    public static void main(String[] arguments) {
        SoftHeapLimit.startAdjusting(HeapReservation.computeGarbageBytes(Double.POSITIVE_INFINITY));
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        return new CommandLine(new CompareCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler((exception, commandLine, _) -> {
                    if (!(exception instanceof IOException || exception instanceof IllegalArgumentException)) {
                        throw exception;
                    }
                    commandLine.getErr().println("compare-raft: " + exception.getMessage());
                    return 1;
                });
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkMinimum("--seconds", durationSeconds, 1);
        checkMinimum("--warmup-seconds", warmupSeconds, 0);
        checkMinimum("--runs", runCount, 1);
        checkMinimum("--latency-rate", latencyRate, 1);
        checkMinimum("--first-rate", firstRate, 1);
        checkMinimum("--max-rate", maxRate, firstRate);
        checkMinimum("--precision-percent", precisionPercent, 1);
        if (phases.contains(Phase.LATENCY)) {
            compareLatency();
        }
        if (phases.contains(Phase.THROUGHPUT)) {
            compareThroughput();
        }
        summary.forEach(spec.commandLine().getOut()::println);
        return hasFailed ? 1 : 0;
    }

    private void checkMinimum(String option, int value, int minimum) {
        if (value < minimum) {
            throw new ParameterException(
                    spec.commandLine(), option + " is " + value + "; expected at least " + minimum);
        }
    }

    private void compareLatency() throws IOException, InterruptedException {
        Map<BenchmarkedSystem, List<LatencySummary>> latencies = new EnumMap<>(BenchmarkedSystem.class);
        for (int run = 1; run <= runCount; run++) {
            for (BenchmarkedSystem system : systems) {
                BenchReport report = runBenchmark(system, latencyRate, run);
                hasFailed |= !isPassing(report);
                latencies.computeIfAbsent(system, _ -> new ArrayList<>()).add(report.latencyMs());
            }
        }
        summary.add("%nLatency at %,d commands/s, worst of %d runs of %d s:"
                .formatted(latencyRate, runCount, durationSeconds));
        addLatencyRow("mean (ms)", latencies, LatencySummary::mean);
        addLatencyRow("p50 (ms)", latencies, LatencySummary::p50);
        addLatencyRow("p99 (ms)", latencies, LatencySummary::p99);
        addLatencyRow("p99.9 (ms)", latencies, LatencySummary::p999);
    }

    private void addLatencyRow(
            String label,
            Map<BenchmarkedSystem, List<LatencySummary>> latencies,
            ToDoubleFunction<LatencySummary> statistic) {
        Map<BenchmarkedSystem, Double> values = new EnumMap<>(BenchmarkedSystem.class);
        latencies.forEach((system, runs) ->
                values.put(system, runs.stream().mapToDouble(statistic).max().orElseThrow()));
        summary.add(formatRow(label, "%,12.1f", values));
    }

    private void compareThroughput() throws IOException, InterruptedException {
        Map<BenchmarkedSystem, RateSearch> searches = new EnumMap<>(BenchmarkedSystem.class);
        systems.forEach(system -> searches.put(system, new RateSearch(firstRate, maxRate, precisionPercent / 100.0)));
        while (!searches.values().stream().allMatch(RateSearch::isFinished)) {
            advanceSearches(searches);
        }
        Map<BenchmarkedSystem, Double> rates = new EnumMap<>(BenchmarkedSystem.class);
        searches.forEach((system, search) -> rates.put(system, (double) search.getPassedRate()));
        summary.add("%nHighest rate that passed %d runs of %d s:".formatted(runCount, durationSeconds));
        summary.add(formatRow("commands/s", "%,12.0f", rates));
        searches.forEach((system, search) -> summary.add("  " + system.getName() + ": " + search.describeBound()));
    }

    /** Tries the next rate of each unfinished search, until a run fails or all have passed. */
    private void advanceSearches(Map<BenchmarkedSystem, RateSearch> searches) throws IOException, InterruptedException {
        Map<BenchmarkedSystem, RateSearch> undecided = new EnumMap<>(searches);
        undecided.values().removeIf(RateSearch::isFinished);
        for (int run = 1; run <= runCount; run++) {
            for (var entry : new EnumMap<>(undecided).entrySet()) {
                if (!isPassing(runBenchmark(entry.getKey(), entry.getValue().getNextRate(), run))) {
                    entry.getValue().recordOutcome(false);
                    undecided.remove(entry.getKey());
                }
            }
        }
        undecided.values().forEach(search -> search.recordOutcome(true));
    }

    static String formatRow(String label, String valueFormat, Map<BenchmarkedSystem, Double> values) {
        var row = new StringBuilder("  %-11s".formatted(label));
        values.forEach(
                (system, value) -> row.append("  ").append(system.getName()).append(valueFormat.formatted(value)));
        double peerValue = values.getOrDefault(BenchmarkedSystem.JRAFT, 0.0);
        Double ownValue = values.get(BenchmarkedSystem.SEATLOG);
        if (ownValue != null && peerValue > 0) {
            row.append("  seatlog/jraft %.2f".formatted(ownValue / peerValue));
        }
        return row.toString();
    }

    private static boolean isPassing(BenchReport report) {
        return report.isClean()
                && report.refused() == 0
                && report.unknown() == 0
                && report.latencyMs().p99() < MAX_P99_MILLIS;
    }

    /** Both systems get the same commands in run number {@code run}. */
    private BenchReport runBenchmark(BenchmarkedSystem system, long rate, int run)
            throws IOException, InterruptedException {
        PrintWriter output = spec.commandLine().getOut();
        PrintWriter details = isVerbose ? spec.commandLine().getErr() : new PrintWriter(PrintWriter.nullWriter());
        var load = new LoadSource.Generated(
                WorkloadProfile.parseName(workloadName), (double) rate, Duration.ofSeconds(durationSeconds));
        BenchReport report = system.runBenchmark(load, Duration.ofSeconds(warmupSeconds), run, new BenchListener() {
            @Override
            public void onSecond(TimelineSecond second) {
                details.println(TextReport.formatSecond(second));
            }
        });
        details.println(TextReport.formatReport(report));
        hasFailed |= report.check().verdict() == CheckReport.Verdict.VIOLATED;
        output.printf(
                "%-7s %,10d/s run %d: p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, %d refused, %d unknown, "
                        + "replicas %.1f cores, check %s: %s%n",
                system.getName(),
                rate,
                run,
                report.latencyMs().p50(),
                report.latencyMs().p99(),
                report.latencyMs().p999(),
                report.refused(),
                report.unknown(),
                report.replicaCpuSeconds() / report.durationSeconds(),
                report.check().verdict(),
                isPassing(report) ? "pass" : "FAIL");
        report.check().examples().forEach(example -> output.println("  violation: " + example));
        report.check().unchecked().forEach(subject -> output.println("  unchecked: " + subject));
        return report;
    }
}
