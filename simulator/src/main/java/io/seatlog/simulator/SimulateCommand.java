package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.SECOND;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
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
    @Option(names = "--first", paramLabel = "SEED", description = "The first seed of the range.")
    long firstSeed = 1;

    @Option(names = "--seeds", paramLabel = "COUNT", description = "The number of seeds.")
    long seedCount = 1000;

    @Option(names = "--threads", paramLabel = "COUNT", description = "The number of seeds that run at once.")
    int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--max-failures", paramLabel = "COUNT", description = "Stop once this many seeds have failed.")
    int maxFailureCount = 20;

    @Option(names = "--replay", paramLabel = "SEED", description = "Run one seed, and print every event.")
    @Nullable
    Long replaySeed;

    @Option(names = "--planted-bug", paramLabel = "BUG", description = "One of ${COMPLETION-CANDIDATES}.")
    PlantedBug bug = PlantedBug.NONE;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Print this help.")
    boolean isHelpRequested;

    private final CommandLine commandLine = new CommandLine(this).setCaseInsensitiveEnumValuesAllowed(true);

    public static void main(String[] arguments) {
        System.exit(new SimulateCommand().getCommandLine().execute(arguments));
    }

    CommandLine getCommandLine() {
        return commandLine;
    }

    @Override
    public Integer call() {
        checkPositive("--seeds", seedCount);
        checkPositive("--threads", threadCount);
        checkPositive("--max-failures", maxFailureCount);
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

    private boolean runSweep(PrintWriter output) {
        long startNanos = System.nanoTime();
        Sweep sweep = Sweep.runSeeds(firstSeed, seedCount, bug, threadCount, maxFailureCount);
        sweep.getCoverage()
                .getCounts()
                .forEach((event, count) -> output.printf(
                        "%-16s %-36s %d%n", event.getDeclaringClass().getSimpleName(), event, count));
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
        Simulation.Result result = Simulation.runSeed(seed, bug, line -> output.print(line + "\n"));
        output.println(result.scenario());
        Violation violation = result.violation();
        if (violation != null && violation.getCause() != null) {
            violation.getCause().printStackTrace(output);
        }
        output.printf("trace hash %016x%n%s%n", result.traceHash(), result.describeOutcome());
        return violation == null;
    }
}
