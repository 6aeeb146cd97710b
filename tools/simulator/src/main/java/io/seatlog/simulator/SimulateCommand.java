package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.model.CatalogBug;
import java.io.PrintWriter;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/simulate}. */
@Command(
        name = "simulate",
        description = "Runs a range of simulator seeds in parallel, or replays one. Exits with 1 if a seed fails.",
        showDefaultValues = true,
        sortOptions = false)
public final class SimulateCommand implements Callable<Integer> {
    /** The checkers keep every command in memory. */
    private static final int MAX_RATE = 50_000;

    @Option(names = "--first", paramLabel = "SEED", description = "The first seed of the range.")
    long firstSeed = 1;

    @Option(
            names = "--seeds",
            paramLabel = "COUNT",
            description = "The number of seeds. Default: 1000, or 10 with --latency.")
    @Nullable
    Long seedCount;

    @Option(names = "--threads", paramLabel = "COUNT", description = "The number of seeds that run at once.")
    int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--max-failures", paramLabel = "COUNT", description = "Stop once this many seeds have failed.")
    int maxFailureCount = 20;

    @Option(names = "--replay", paramLabel = "SEED", description = "Run one seed, and print every event.")
    @Nullable
    Long replaySeed;

    @Option(
            names = "--latency",
            paramLabel = "NAME",
            description =
                    "Measure the latency of library clients in five regions, under one of the fault schedules ${COMPLETION-CANDIDATES}.")
    @Nullable
    FaultSchedule faultSchedule;

    @Option(
            names = "--rate",
            paramLabel = "RATE",
            description = "With --latency, the commands per second of all regions, at most " + MAX_RATE + ".")
    int rate = 1000;

    @Option(
            names = "--bottleneck",
            paramLabel = "RESOURCE",
            description = "With --latency, limits the executor, disk or link of every replica to --capacity.")
    Bottleneck.@Nullable Resource bottleneck;

    @Option(names = "--capacity", paramLabel = "RATE", description = "The commands per second of --bottleneck.")
    int capacity = 1000;

    @Option(names = "--catalog", description = "Send commands on events and carts, and check their key access.")
    boolean hasCatalog;

    @Option(
            names = "--epochs",
            arity = "0..1",
            fallbackValue = "NONE",
            paramLabel = "BUG",
            description =
                    "Change members and the cluster version under faults; BUG is one of ${COMPLETION-CANDIDATES}.")
    @Nullable
    EpochBug epochBug;

    @Option(names = "--planted-bug", paramLabel = "BUG", description = "One of ${COMPLETION-CANDIDATES}.")
    PlantedBug bug = PlantedBug.NONE;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Print this help.")
    boolean isHelpRequested;

    private final LatencyReport latencyReport = new LatencyReport();
    private final CommandLine commandLine = new CommandLine(this).setCaseInsensitiveEnumValuesAllowed(true);

    public static void main(String[] arguments) {
        System.exit(new SimulateCommand().getCommandLine().execute(arguments));
    }

    CommandLine getCommandLine() {
        return commandLine;
    }

    @Override
    public Integer call() {
        checkPositive("--seeds", getSeedCount());
        checkPositive("--threads", threadCount);
        checkPositive("--max-failures", maxFailureCount);
        checkRate();
        if (hasCatalog && (faultSchedule != null || bug != PlantedBug.NONE)) {
            throw new CommandLine.ParameterException(
                    commandLine, "--catalog cannot be combined with --latency or --planted-bug");
        }
        PrintWriter output = commandLine.getOut();
        boolean hasPassed = replaySeed == null ? runSweep(output) : printReplay(replaySeed, output);
        output.flush();
        return hasPassed ? 0 : 1;
    }

    private void checkPositive(String option, long value) {
        if (value <= 0) {
            throw new CommandLine.ParameterException(commandLine, option + " must be positive, but is " + value);
        }
    }

    private void checkRate() {
        checkPositive("--rate", rate);
        if (rate > MAX_RATE) {
            throw new CommandLine.ParameterException(
                    commandLine, "--rate must be at most " + MAX_RATE + ", but is " + rate);
        }
        checkPositive("--capacity", capacity);
        checkRequiredOption("--rate", "--latency");
        checkRequiredOption("--bottleneck", "--latency");
        checkRequiredOption("--capacity", "--bottleneck");
    }

    private void checkRequiredOption(String option, String requiredOption) {
        CommandLine.ParseResult result = commandLine.getParseResult();
        if (result.hasMatchedOption(option) && !result.hasMatchedOption(requiredOption)) {
            String value = result.matchedOption(option).stringValues().getLast();
            throw new CommandLine.ParameterException(commandLine, option + " " + value + " requires " + requiredOption);
        }
    }

    private long getSeedCount() {
        return Objects.requireNonNullElse(seedCount, faultSchedule == null ? 1000L : 10L);
    }

    private Simulation.Result runSeed(long seed, @Nullable Consumer<String> printer) {

        if (epochBug != null) {
            return EpochSimulation.runSeed(seed, epochBug, hasCatalog, printer);
        }
        if (hasCatalog) {
            return Simulation.runCatalogSeed(seed, CatalogBug.NONE, printer);
        }
        return faultSchedule == null
                ? Simulation.runSeed(seed, bug, printer)
                : LatencySimulation.runSeed(
                        seed,
                        new LatencySimulation.Options(
                                faultSchedule,
                                rate,
                                bug,
                                bottleneck == null ? null : new Bottleneck(bottleneck, capacity)),
                        latencyReport,
                        printer);
    }

    private boolean runSweep(PrintWriter output) {
        long startNanos = System.nanoTime();
        Sweep sweep =
                Sweep.runSeeds(firstSeed, getSeedCount(), seed -> runSeed(seed, null), threadCount, maxFailureCount);
        if (faultSchedule != null) {
            output.print(latencyReport.formatText());
        } else {
            sweep.getCoverage()
                    .getCounts()
                    .forEach((event, count) -> output.printf(
                            "%-16s %-36s %d%n", event.getDeclaringClass().getSimpleName(), event, count));
        }
        sweep.getFailures().forEach(result -> output.println(result.describeOutcome()));
        output.printf(
                "%d of %d seeds failed; %d s simulated in %.1f s%n",
                sweep.getFailures().size(),
                sweep.getFinishedCount(),
                sweep.getSimulatedMicros() / SECOND,
                (System.nanoTime() - startNanos) / 1e9);
        return sweep.getFailures().isEmpty();
    }

    private boolean printReplay(long seed, PrintWriter output) {
        Simulation.Result result = runSeed(seed, line -> output.print(line + "\n"));
        output.println(result.scenario());
        if (faultSchedule != null) {
            output.print(latencyReport.formatText());
        }
        Violation violation = result.violation();
        if (violation != null && violation.getCause() != null) {
            violation.getCause().printStackTrace(output);
        }
        output.printf("trace hash %016x%n%s%n", result.traceHash(), result.describeOutcome());
        return violation == null;
    }
}
