package io.seatlog.cli;

import com.google.common.net.HostAndPort;
import io.seatlog.bench.Bench;
import io.seatlog.bench.BenchListener;
import io.seatlog.bench.BenchOptions;
import io.seatlog.bench.ClusterSource;
import io.seatlog.bench.LoadSource;
import io.seatlog.bench.RegionShare;
import io.seatlog.bench.Scenario;
import io.seatlog.bench.client.ClientInterface;
import io.seatlog.bench.client.ClientSetup;
import io.seatlog.bench.fault.FaultKind;
import io.seatlog.bench.fault.FaultSource;
import io.seatlog.bench.fault.RandomFaults;
import io.seatlog.bench.load.HeapReservation;
import io.seatlog.bench.read.ReaderSetup;
import io.seatlog.bench.report.BenchReport;
import io.seatlog.bench.report.Requirement;
import io.seatlog.bench.report.RequirementResult;
import io.seatlog.bench.report.TextReport;
import io.seatlog.bench.report.TimelineSecond;
import io.seatlog.bench.workload.GeneratedWorkload;
import io.seatlog.bench.workload.PlatformTraffic;
import io.seatlog.bench.workload.PlatformWorkload;
import io.seatlog.bench.workload.WorkloadProfile;
import io.seatlog.cluster.ClusterOrigin;
import io.seatlog.cluster.FaultSchedule;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.config.Setting;
import io.seatlog.server.heap.SoftHeapLimit;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

@Command(
        name = "bench",
        description = {
            "Send open-loop load, measure its latency and check every result.",
            "Starts its own cluster unless --config is given. Exits with 1 on a violation, an incomplete check or a"
                    + " missed requirement of the scenario."
        })
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class BenchCommand implements Callable<Integer> {
    private static final int DEFAULT_CONNECTION_COUNT = 10;
    private static final LoadSource.Generated DEFAULT_LOAD =
            new LoadSource.Generated(WorkloadProfile.ONSALE, GeneratedWorkload.REFERENCE_RATE, Duration.ofSeconds(60));

    private static final Duration PLATFORM_WARMUP = Duration.ofSeconds(10);

    @Spec
    private CommandSpec spec;

    private @Nullable Path configFile;

    @Option(
            names = "--config",
            paramLabel = "F",
            description = "The cluster.toml of a running cluster, or its directory.")
    void setConfigFile(Path path) {
        configFile = ConnectionOptions.resolveConfigFile(path);
    }

    @Option(
            names = "--allow-inventory-changes",
            description = "Hold and buy seats on a cluster that 'cluster', 'demo' or 'bench' did not create.")
    private boolean allowsInventoryChanges;

    @Option(
            names = "--histories",
            paramLabel = "N",
            description =
                    "With --config: check the order of only the first N replicas, to save bandwidth. Default: all, or 1 with --region.")
    private @Nullable Integer historyCount;

    @Option(
            names = "--region",
            paramLabel = "NAME",
            description = "With --config and --start-at: send only this region's share of the load.")
    private @Nullable String region;

    @Option(
            names = "--start-at",
            paramLabel = "UNIX_MS",
            description = "For --region: when all generators start their warm-up and load.")
    private long startUnixMillis;

    @Option(
            names = "--fallbacks",
            paramLabel = "NAME",
            split = ",",
            description = "For --region: the replicas to fail over to first. Default: the order of --config.")
    private @Nullable List<String> fallbacks;

    @Option(names = "--rate", paramLabel = "R", description = "Commands per second in all regions. Default: 400000.")
    private @Nullable Double rate;

    @Option(names = "--duration", paramLabel = "T", converter = DurationConverter.class, description = "Default: 60s.")
    private @Nullable Duration duration;

    @Option(
            names = "--workload",
            paramLabel = "NAME",
            description =
                    "onsale (the default), uniform, hot-1000, one-seat, chain, one-region, moving, step,"
                            + " narrow, wide, or platform: events and carts, by default at 600000/s after 10s at a tenth of that.")
    private @Nullable String workloadName;

    @Option(
            names = "--events",
            paramLabel = "N",
            description =
                    "For platform: first load N events of about 2000 seats, 45%% sold. Default: 250000, or 2500 in a scenario.")
    private @Nullable Integer eventCount;

    @Option(
            names = "--load-only",
            description = "For platform, with --config: load the events and exit. The next run uses them.")
    private boolean isLoadOnly;

    @Option(names = "--even", description = "For platform: spread the commands evenly over all events.")
    private boolean isEven;

    @Option(
            names = "--baseline",
            paramLabel = "F",
            description =
                    "The --json report of a run with faults. Require a p99 within 10%% of it in the regions without a fault.")
    private @Nullable Path baselineFile;

    @Option(
            names = "--trace",
            paramLabel = "F",
            description = "CSV: offset_us,region,request_id,operation,seats,owner,ttl_ms.")
    private @Nullable Path traceFile;

    @Option(names = "--faults", paramLabel = "F", description = "CSV: offset_ms,action,target,value.")
    private @Nullable Path faultFile;

    @Option(names = "--random-faults", paramLabel = "N", description = "Draw N faults, which can overlap, from --seed.")
    private @Nullable Integer randomFaultCount;

    @Option(
            names = "--fault-kinds",
            paramLabel = "KIND",
            split = ",",
            description = "For --random-faults: ${COMPLETION-CANDIDATES}. Default: all but wipe and isolate.")
    private @Nullable List<FaultKind> faultKinds;

    @Option(
            names = "--fault-duration",
            paramLabel = "T",
            converter = DurationConverter.class,
            description = "For --random-faults: the duration of each. Default: random, from 100ms to 10s.")
    private @Nullable Duration faultDuration;

    @Option(
            names = "--max-faulty",
            paramLabel = "N",
            description = "For --random-faults: the most replicas that are faulty at once. Default: a minority.")
    private @Nullable Integer maxFaultyCount;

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
    private @Nullable Duration warmup;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Determines the generated commands and random faults. Default: 1.")
    private long seed = 1;

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean isJson;

    @Option(
            names = "--data-dir",
            paramLabel = "D",
            description = "Keep the cluster here. Default: a temporary directory.")
    private @Nullable Path dataDirectory;

    @Mixin
    private ClusterOptions clusterOptions;

    @Option(names = "--interface", paramLabel = "stream|unary|http", description = "Default: stream.")
    private ClientInterface clientInterface = ClientInterface.STREAM;

    @Option(
            names = "--connections",
            paramLabel = "N",
            description =
                    "Send on N connections in all, without retries. Default: the client library for stream, else 10.")
    private @Nullable Integer connectionCount;

    @Option(
            names = "--readers",
            paramLabel = "N",
            description =
                    "Use the local read replicas reader-1 to reader-N, and start them if necessary. Faults can name them, and"
                            + " --connections go to them. Default: 1 with --read-rate, else 0.")
    private @Nullable Integer readerCount;

    @Option(
            names = "--reader-addresses",
            paramLabel = "HOST[:PORT]",
            split = ",",
            description =
                    "With --config: like --readers, for running readers on any machines. Default HTTP port: 7050.")
    private List<String> readerAddresses = new ArrayList<>();

    @Option(
            names = "--read-rate",
            paramLabel = "R",
            description = "For platform: HTTP reads of section maps per second, at all readers together.")
    private double readRate;

    @Option(names = "--feed", description = "For platform: follow the change feed, and check it against the history.")
    private boolean hasFeedConsumer;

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
                table.addRow(
                        scenario.name(),
                        scenario.load()
                                        .duration()
                                        .plus(scenario.load().recoveryDuration())
                                        .toMillis()
                                / 1000.0,
                        scenario.description());
            }
            output.println(table);
            return ExitCode.OK;
        }
        Scenario scenario = scenarioName == null
                ? new Scenario("", DEFAULT_LOAD, null, null, null, ClientSetup.Stress.NONE, "", "")
                : Scenario.findScenario(scenarioName);
        BenchOptions options = createOptions(scenario);
        Stream<Requirement> baseline =
                Stream.ofNullable(baselineFile == null ? null : Requirement.loadBaseline(baselineFile));
        if (!allowsInventoryChanges) {
            requireTestCluster();
        }
        if (isLoadOnly) {
            if (!(options.load() instanceof LoadSource.Generated load && load.profile() == WorkloadProfile.PLATFORM)) {
                throw new ParameterException(spec.commandLine(), "--load-only requires --workload platform");
            }
            Bench.prepareCatalog(
                    Objects.requireNonNull(configFile),
                    load.eventCount(),
                    new ProgressPrinter(spec.commandLine().getErr()));
            return ExitCode.OK;
        }
        SoftHeapLimit.startAdjusting(
                options.load() instanceof LoadSource.Generated load
                        ? HeapReservation.computeGarbageBytes(
                                load.rate() * load.traffic().peakFactor())
                        : 0);

        BenchReport report = Bench.runBenchmark(
                options, new ProgressPrinter(spec.commandLine().getErr()));
        List<RequirementResult> results = Stream.concat(
                        selectRequirements(
                                scenario, options.faults(), report.regions().size())
                                .stream(),
                        baseline)
                .map(requirement -> requirement.evaluateReport(report))
                .toList();
        output.println(
                isJson
                        ? report.formatJson(results)
                        : (TextReport.formatReport(report) + TextReport.formatRequirements(results)).stripTrailing());
        return report.isClean() && results.stream().allMatch(RequirementResult::passed) ? ExitCode.OK : ExitCode.ERROR;
    }

    private List<Requirement> selectRequirements(Scenario scenario, FaultSource faults, int replicaCount)
            throws IOException {
        if (faults instanceof RandomFaults random) {
            return random.keepsMajorityReachable(replicaCount) ? Requirement.ANSWER_PROMISE : List.of();
        }
        // The requirements describe the scenario's own faults.
        return faultFile == null ? scenario.loadRequirements() : List.of();
    }

    private FaultSource selectFaults(Scenario scenario) throws IOException {
        FaultSource.Fixed fileFaults =
                faultFile == null ? FaultSource.Fixed.NONE : new FaultSource.Fixed(FaultSchedule.load(faultFile));
        if (randomFaultCount != null) {
            return new RandomFaults(
                    randomFaultCount,
                    Objects.requireNonNullElse(faultKinds, RandomFaults.DEFAULT_KINDS),
                    faultDuration,
                    maxFaultyCount,
                    fileFaults.schedule());
        }
        requireOption("--random-faults", "--fault-kinds", "--fault-duration", "--max-faulty");
        return faultFile == null ? scenario.loadFaults() : fileFaults;
    }

    private void requireTestCluster() throws IOException {
        Path file = configFile;
        if (dataDirectory != null && Files.exists(dataDirectory.resolve(LocalCluster.CONFIG_FILE_NAME))) {
            file = dataDirectory.resolve(LocalCluster.CONFIG_FILE_NAME);
        }
        if (file != null && !ClusterOrigin.isLocalTestCluster(file)) {
            throw new ParameterException(
                    spec.commandLine(),
                    file + " was not created by 'seatlog cluster', so its inventory may be real. The benchmark buys"
                            + " seats and does not refund them: pass --allow-inventory-changes to accept that");
        }
    }

    private BenchOptions createOptions(Scenario scenario) throws IOException {
        rejectCombination("--trace", "--workload", "--rate", "--duration", "--region");
        requireOption("--config", "--histories", "--region", "--reader-addresses", "--load-only");
        requireOption("--start-at", "--region");
        requireOption("--region", "--start-at", "--fallbacks");
        rejectCombination("--region", "--scenario", "--faults", "--random-faults");
        FaultSource faults = selectFaults(scenario);
        if (!faults.dependsOnSeed()) {
            rejectCombination("--trace", "--seed");
        }
        rejectCombination(
                "--config",
                "--data-dir",
                "--replicas",
                "--wan",
                "--loss",
                "--loss-burst-length",
                "--peer-carrier",
                "--batch-limit",
                "--lookahead");
        WorkloadProfile profile =
                workloadName == null ? scenario.load().profile() : WorkloadProfile.parseName(workloadName);
        boolean isPlatform = profile == WorkloadProfile.PLATFORM && traceFile == null;
        if ((eventCount != null || isEven) && !isPlatform) {
            throw new ParameterException(
                    spec.commandLine(), (isEven ? "--even" : "--events") + " requires --workload platform");
        }
        double defaultRate = isPlatform && scenarioName == null
                ? PlatformWorkload.REFERENCE_RATE
                : scenario.load().rate();
        LoadSource load = traceFile != null
                ? new LoadSource.Trace(traceFile)
                : new LoadSource.Generated(
                        profile,
                        Objects.requireNonNullElse(rate, defaultRate),
                        Objects.requireNonNullElse(duration, scenario.load().duration()),
                        scenario.load().recoveryDuration(),
                        Objects.requireNonNullElse(eventCount, scenario.load().eventCount()),
                        isPlatform ? scenario.load().traffic().withEvenSpread(isEven) : PlatformTraffic.STEADY);
        int defaultCount = clientInterface == ClientInterface.STREAM ? 0 : DEFAULT_CONNECTION_COUNT;
        var clients = new ClientSetup(
                clientInterface, Objects.requireNonNullElse(connectionCount, defaultCount), scenario.stress());
        return new BenchOptions(
                load,
                selectCluster(scenario),
                faults,
                Objects.requireNonNullElse(warmup, isPlatform ? PLATFORM_WARMUP : Duration.ZERO),
                seed,
                clients,
                new ReaderSetup(
                        Objects.requireNonNullElse(readerCount, readRate > 0 && readerAddresses.isEmpty() ? 1 : 0),
                        readerAddresses.stream().map(HostAndPort::fromString).toList(),
                        readRate,
                        hasFeedConsumer));
    }

    private ClusterSource selectCluster(Scenario scenario) {
        LocalClusterOptions options = LocalClusterOptions.DEFAULTS;
        if (scenario.lookahead() != null) {
            options = options.withSetting(Setting.LOOKAHEAD, Setting.LOOKAHEAD.parseChoice(scenario.lookahead()));
        }
        if (scenario.batchLimit() != null) {
            options = options.withSetting(Setting.MAX_BATCH_COMMANDS, scenario.batchLimit());
        }
        if (scenario.heapMib() != null) {
            options = options.withJvmOptions(List.of("-Xmx" + scenario.heapMib() + "m"));
        }
        if (configFile == null) {
            return new ClusterSource.Owned(clusterOptions.applyOptions(options), dataDirectory);
        }
        if (!options.settings().isEmpty()) {
            throw new ParameterException(
                    spec.commandLine(),
                    "the scenario " + scenario.name() + " changes the cluster's settings, so it cannot use --config");
        }
        if (region != null) {
            var share = new RegionShare(region, Objects.requireNonNullElse(fallbacks, List.of()), startUnixMillis);
            return new ClusterSource.Existing(configFile, Objects.requireNonNullElse(historyCount, 1), share);
        }
        return new ClusterSource.Existing(configFile, Objects.requireNonNullElse(historyCount, Integer.MAX_VALUE));
    }

    private void requireOption(String requiredOption, String... dependentOptions) {
        ParseResult arguments = spec.commandLine().getParseResult();
        for (String option : dependentOptions) {
            if (arguments.hasMatchedOption(option) && !arguments.hasMatchedOption(requiredOption)) {
                throw new ParameterException(spec.commandLine(), option + " requires " + requiredOption);
            }
        }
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
