package io.seatlog.cli;

import com.sun.management.OperatingSystemMXBean;
import io.seatlog.bench.Bench;
import io.seatlog.bench.BenchListener;
import io.seatlog.bench.BenchOptions;
import io.seatlog.bench.ClusterSource;
import io.seatlog.bench.LoadSource;
import io.seatlog.bench.report.BenchReport;
import io.seatlog.bench.report.TextReport;
import io.seatlog.bench.report.TimelineSecond;
import io.seatlog.bench.workload.PlatformCatalog;
import io.seatlog.bench.workload.WorkloadProfile;
import io.seatlog.cluster.FaultSchedule;
import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import io.seatlog.server.heap.HeapPreTouch;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "demo", description = "Sell a tour on five replicas, crash and restart one, and check the history.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class DemoCommand implements Callable<Integer> {
    private static final Duration WARMUP = Duration.ofSeconds(4);
    private static final Duration DURATION = Duration.ofSeconds(20);
    /** The platform workload gives this many events one ticket limit. */
    private static final int EVENT_COUNT = 20;

    private static final String CRASHED_REPLICA = "virginia";
    private static final String FAULTS =
            "offset_ms,action,target,value\n6000,kill," + CRASHED_REPLICA + "\n11000,restart," + CRASHED_REPLICA;

    private static final long REFERENCE_RATE = 400_000;
    private static final long MIN_RATE = 1_000;
    private static final long RATE_PER_SQUARED_CORE = 50;
    private static final long RATE_PER_GIB = 20_000;
    /** Five replicas then use at most about a third of the memory. */
    private static final int MEMORY_PER_SOFT_HEAP = 16;

    private static final int MIN_CORES_FOR_OPTIMIZING_COMPILER = 8;
    /** The warm-up load, which has a tenth of the rate, suffices for this rate, which saves a wait of up to 30 s. */
    private static final long MAX_RATE_WITHOUT_JIT_WARMUP = 10_000;

    private static final int BAR_WIDTH = 20;

    @Spec
    private CommandSpec spec;

    @Option(names = "--rate", paramLabel = "R", description = "Commands per second. Default: sized to this machine.")
    private @Nullable Long rate;

    @Override
    public Integer call() throws IOException, InterruptedException {
        int coreCount = Runtime.getRuntime().availableProcessors();
        long memoryMib =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        long offeredRate = rate == null ? chooseRate(coreCount, memoryMib) : rate;
        var options = new BenchOptions(
                new LoadSource.Generated(
                        WorkloadProfile.PLATFORM, (double) offeredRate, DURATION, Duration.ZERO, EVENT_COUNT),
                new ClusterSource.Owned(chooseClusterOptions(offeredRate, coreCount, memoryMib), null),
                FaultSchedule.parse(FAULTS),
                WARMUP,
                1);

        PrintWriter output = spec.commandLine().getOut();
        output.printf(Locale.ROOT, """
                A tour of %d shows is on sale, with one ticket limit per fan. Half of the commands go to its stadium show.
                Fans hold the best seats or standing room, and purchase, exchange, transfer and refund their carts.
                Five replicas run on this machine, 90 to 250 ms apart on an emulated network, without a leader.
                The load is %,d commands per second for %d s; this machine has %d cores. Midway, %s crashes.

                """, EVENT_COUNT, offeredRate, DURATION.toSeconds(), coreCount, CRASHED_REPLICA);
        BenchReport report = Bench.runBenchmark(options, new ProgressPrinter(output, offeredRate));
        output.println();
        output.println(TextReport.formatReport(report));
        output.println(Ansi.AUTO.string(
                report.isClean()
                        ? "@|bold,green PASSED|@: no seat was sold twice, and no acknowledged command was lost."
                        : "@|bold,red FAILED|@: the check above did not confirm the history."));
        if (report.executed() < report.offered()) {
            output.printf(
                    Locale.ROOT,
                    "%,d of %,d commands were refused or ended unknown. On a busy machine, try a lower --rate.%n",
                    report.offered() - report.executed(),
                    report.offered());
        }
        return report.isClean() ? ExitCode.OK : ExitCode.ERROR;
    }

    /** Quadratic, because on few cores the fixed cost of six JVMs takes most of the machine. */
    private static long chooseRate(int coreCount, long memoryMib) {
        long memoryLimit = RATE_PER_GIB * Math.ceilDiv(memoryMib, 1024);
        return Math.clamp(
                Math.min(memoryLimit, RATE_PER_SQUARED_CORE * coreCount * coreCount), MIN_RATE, REFERENCE_RATE);
    }

    private static LocalClusterOptions chooseClusterOptions(long rate, int coreCount, long memoryMib) {
        LocalClusterOptions options =
                LocalClusterOptions.DEFAULTS.withJvmOptions(chooseJvmOptions(rate, coreCount, memoryMib));
        return rate <= MAX_RATE_WITHOUT_JIT_WARMUP ? options.withSetting(Setting.WARMUP_MS, 0) : options;
    }

    private static List<String> chooseJvmOptions(long rate, int coreCount, long memoryMib) {
        List<String> options = new ArrayList<>();
        // Without a JIT warm-up, the optimizing compilers of five replicas would saturate the cores during the sale.
        if (coreCount < MIN_CORES_FOR_OPTIMIZING_COMPILER || rate <= MAX_RATE_WITHOUT_JIT_WARMUP) {
            options.add("-XX:TieredStopAtLevel=1");
        }
        long softHeapMib = memoryMib / MEMORY_PER_SOFT_HEAP;
        if (softHeapMib < HeapPreTouch.WORKING_HEAP_BYTES >> 20) {
            options.add("-XX:SoftMaxHeapSize=" + softHeapMib + "m");
        }
        return options;
    }

    /** Prints a line per second, with a bar that is full at the offered rate. */
    private record ProgressPrinter(PrintWriter output, long offeredRate) implements BenchListener {
        @Override
        public void onPhase(String description) {
            output.println(description);
        }

        @Override
        public void onClusterStarted(ClusterConfig config) {
            ReplicaConfig replica = config.replicas().getFirst();
            long stadiumEvent = new PlatformCatalog(EVENT_COUNT, /* runNumber= */ 1).getEventId(0);
            output.println(
                    "Watch it live at http://" + replica.host() + ":" + replica.httpPort() + "/?event=" + stadiumEvent);
        }

        @Override
        public void onSecond(TimelineSecond second) {
            for (String fault : second.faults()) {
                String event = fault.startsWith("kill")
                        ? "is killed with SIGKILL; its fans retry in other regions"
                        : "restarts from its disk and catches up";
                output.println(Ansi.AUTO.string("      @|bold,yellow " + CRASHED_REPLICA + " " + event + "|@"));
            }
            int barLength = Math.clamp(Math.round((double) BAR_WIDTH * second.executed() / offeredRate), 0, BAR_WIDTH);
            long unservedCount = second.refused() + second.unknown();
            output.printf(
                    Locale.ROOT,
                    "%3d s [%s%s] %,8d executed   p50 %4.0f ms   p99 %4.0f ms%s%n",
                    second.second(),
                    "#".repeat(barLength),
                    " ".repeat(BAR_WIDTH - barLength),
                    second.executed(),
                    second.p50Ms(),
                    second.p99Ms(),
                    unservedCount == 0 ? "" : "   " + unservedCount + " refused or unknown");
        }
    }
}
