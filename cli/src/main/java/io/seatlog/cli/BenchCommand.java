package io.seatlog.cli;

import io.seatlog.bench.Bench;
import io.seatlog.bench.BenchListener;
import io.seatlog.bench.BenchOptions;
import io.seatlog.bench.ClusterSource;
import io.seatlog.bench.LoadSource;
import io.seatlog.bench.Scenario;
import io.seatlog.bench.report.BenchReport;
import io.seatlog.bench.report.TextReport;
import io.seatlog.bench.report.TimelineSecond;
import io.seatlog.bench.workload.WorkloadProfile;
import io.seatlog.cluster.FaultSchedule;
import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.config.Setting;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

@Command(
        name = "bench",
        description = {
            "Send open-loop load, measure its latency and check every result.",
            "Starts its own cluster unless --config is given. Exits with 1 on a violation or an incomplete check."
        })
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class BenchCommand implements Callable<Integer> {
    private static final LoadSource.Generated DEFAULT_LOAD =
            new LoadSource.Generated(WorkloadProfile.ONSALE, 400_000, Duration.ofSeconds(60));

    @Spec
    private CommandSpec spec;

    @Option(names = "--config", paramLabel = "F", description = "The cluster.toml of a running cluster.")
    private @Nullable Path configFile;

    @Option(names = "--rate", paramLabel = "R", description = "Commands per second in all regions. Default: 400000.")
    private @Nullable Double rate;

    @Option(names = "--duration", paramLabel = "T", converter = DurationConverter.class, description = "Default: 60s.")
    private @Nullable Duration duration;

    @Option(
            names = "--workload",
            paramLabel = "NAME",
            description = "onsale (the default), uniform, hot-1000, one-seat, chain, one-region, moving, step or wide.")
    private @Nullable String workloadName;

    @Option(
            names = "--trace",
            paramLabel = "F",
            description = "CSV: offset_us,region,request_id,operation,seats,owner,ttl_ms.")
    private @Nullable Path traceFile;

    @Option(names = "--faults", paramLabel = "F", description = "CSV: offset_ms,action,target,value.")
    private @Nullable Path faultFile;

    @Option(
            names = "--scenario",
            paramLabel = "NAME",
            description = "A workload with faults. Other options override it.")
    private @Nullable String scenarioName;

    @Option(names = "--list-scenarios", description = "Print the scenarios and exit.")
    private boolean isScenarioListRequested;

    @Option(
            names = "--warmup",
            paramLabel = "T",
            converter = DurationConverter.class,
            description = "First send load that is checked but not measured. Default: 0s.")
    private Duration warmup = Duration.ZERO;

    @Option(names = "--seed", paramLabel = "N", description = "Determines the generated commands. Default: 1.")
    private long seed = 1;

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean isJson;

    @Option(
            names = "--data-dir",
            paramLabel = "D",
            description = "Keep the cluster here. Default: a temporary directory.")
    private @Nullable Path dataDirectory;

    @Option(names = "--replicas", paramLabel = "N", description = "As for the cluster command.")
    private @Nullable Integer replicaCount;

    @Option(names = "--wan", paramLabel = "five-regions|none|FILE", description = "As for the cluster command.")
    private @Nullable String wan;

    @Option(names = "--loss", paramLabel = "RATIO", description = "As for the cluster command.")
    private @Nullable Double lossRatio;

    @Option(names = "--batch-limit", paramLabel = "N", description = "The most commands in one proposal.")
    private @Nullable Long batchLimit;

    @Option(names = "--lookahead", paramLabel = "auto|on|off", description = "off is plain EPaxos*. Default: auto.")
    private @Nullable String lookahead;

    /** Prints the phases of a run, and a line per second. */
    record ProgressPrinter(PrintWriter output) implements BenchListener {
        @Override
        public void onPhase(String description) {
            output.println(description);
        }

        @Override
        public void onSecond(TimelineSecond second) {
            output.println(TextReport.formatSecond(second));
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter output = spec.commandLine().getOut();
        if (isScenarioListRequested) {
            var table = new TextTable("SCENARIO", "SECONDS", "DESCRIPTION");
            for (Scenario scenario : Scenario.listScenarios()) {
                table.addRow(scenario.name(), scenario.load().duration().toMillis() / 1000.0, scenario.description());
            }
            output.println(table);
            return ExitCode.OK;
        }
        SoftHeapLimit.startAdjusting();
        BenchReport report = Bench.runBenchmark(
                createOptions(), new ProgressPrinter(spec.commandLine().getErr()));
        output.println(
                isJson ? report.formatJson() : TextReport.formatReport(report).stripTrailing());
        return report.isClean() ? ExitCode.OK : ExitCode.ERROR;
    }

    private BenchOptions createOptions() throws IOException {
        rejectCombination("--trace", "--workload", "--rate", "--duration", "--seed");
        rejectCombination("--config", "--data-dir", "--replicas", "--wan", "--loss", "--batch-limit", "--lookahead");
        Scenario scenario = scenarioName == null
                ? new Scenario("", DEFAULT_LOAD, null, null, "", "")
                : Scenario.findScenario(scenarioName);
        LoadSource load = traceFile != null
                ? new LoadSource.Trace(traceFile)
                : new LoadSource.Generated(
                        workloadName == null ? scenario.load().profile() : WorkloadProfile.parseName(workloadName),
                        Objects.requireNonNullElse(rate, scenario.load().rate()),
                        Objects.requireNonNullElse(duration, scenario.load().duration()));
        FaultSchedule faults = faultFile == null ? scenario.loadFaults() : FaultSchedule.load(faultFile);
        return new BenchOptions(load, selectCluster(scenario), faults, warmup, seed);
    }

    private ClusterSource selectCluster(Scenario scenario) {
        Long limit = batchLimit == null ? scenario.batchLimit() : batchLimit;
        String policy = lookahead == null ? scenario.lookahead() : lookahead;
        if (configFile != null) {
            if (limit != null || policy != null) {
                throw new ParameterException(
                        spec.commandLine(),
                        "the scenario " + scenario.name()
                                + " changes the cluster's settings, so it cannot use --config");
            }
            return new ClusterSource.Existing(configFile);
        }
        LocalClusterOptions options = LocalClusterOptions.DEFAULTS
                .withReplicaCount(replicaCount)
                .withWan(wan)
                .withLossRatio(lossRatio);
        if (policy != null) {
            options = options.withSetting(Setting.LOOKAHEAD, Setting.LOOKAHEAD.parseChoice(policy));
        }
        return new ClusterSource.Owned(
                limit == null ? options : options.withSetting(Setting.MAX_BATCH_COMMANDS, limit), dataDirectory);
    }

    private void rejectCombination(String option, String... excludedOptions) {
        ParseResult arguments = spec.commandLine().getParseResult();
        for (String excluded : excludedOptions) {
            if (arguments.hasMatchedOption(option) && arguments.hasMatchedOption(excluded)) {
                throw new ParameterException(spec.commandLine(), excluded + " cannot be combined with " + option);
            }
        }
    }
}
