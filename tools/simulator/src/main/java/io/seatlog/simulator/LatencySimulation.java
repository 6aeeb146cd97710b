package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.api.Status;
import io.seatlog.client.ResultHandler;
import io.seatlog.client.Statuses;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.model.Thresholds;
import io.seatlog.simulator.FaultSchedule.Outage;
import io.seatlog.simulator.SaleWorkload.Command;
import io.seatlog.simulator.Scenario.ClockFaults;
import io.seatlog.simulator.Violation.Property;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One run of the five reference regions, each with a replica and a library client, under open-loop load. */
final class LatencySimulation {
    /**
     * @param rate commands per second, over all regions
     * @param bottleneck a disk becomes one in the first 5 s of the load, and another resource is one from the start
     * @param extraSyncMicros added to each sync of every replica, from {@link #SLOW_SYNC_START_MICROS}
     */
    record Options(
            FaultSchedule faults,
            int rate,
            PlantedBug bug,
            @Nullable Bottleneck bottleneck,
            long extraSyncMicros,
            @Nullable SlowMinority slowMinority) {
        Options(FaultSchedule faults, int rate, PlantedBug bug, @Nullable Bottleneck bottleneck, long extraSyncMicros) {
            this(faults, rate, bug, bottleneck, extraSyncMicros, null);
        }

        Options(FaultSchedule faults, int rate, PlantedBug bug, @Nullable Bottleneck bottleneck) {
            this(faults, rate, bug, bottleneck, 0);
        }

        Options(FaultSchedule faults, int rate, PlantedBug bug) {
            this(faults, rate, bug, null);
        }
    }

    /** From {@link #SLOW_MINORITY_START_MICROS}, the replicas in {@code replicaMask} have this bottleneck instead. */
    record SlowMinority(int replicaMask, Bottleneck bottleneck) {}

    /** Schedules further faults. It runs when the load starts. */
    interface FaultScript {
        void scheduleFaults(Cluster cluster, List<SimulatedServer> servers);
    }

    static final long LOAD_MICROS = 20 * SECOND;

    /** The suspicion timeouts are longer for 5 s after the message gaps of a start. */
    private static final long LOAD_START_MICROS = 7 * SECOND;

    private static final long SLOW_SYNC_START_MICROS = 2 * SECOND;

    private static final long SLOW_MINORITY_START_MICROS = LOAD_START_MICROS + 3 * SECOND;
    private static final long LOAD_END_MICROS = LOAD_START_MICROS + LOAD_MICROS;

    /** The real rates are this many times those of a run with a bottleneck. */
    private static final int BOTTLENECK_SCALE = 100;

    /** Above the request timeout of the client. */
    private static final long RESULT_TIMEOUT = 11 * SECOND;

    /** Lookahead is on, as at the peak of a sale. The random load and faults that the other values describe do not run. */
    static final Scenario SCENARIO = new Scenario(
            Thresholds.createDefault(Regions.COUNT),
            SaleWorkload.SEAT_COUNT,
            /* maxBatchCommands= */ 8192,
            List.of(Lookahead.ON),
            /* retryWindowMicros= */ 60 * SECOND,
            /* snapshotIntervalMicros= */ 10 * SECOND,
            /* retentionBytes= */ 256L << 20,
            /* segmentBytes= */ 1 << 20,
            /* filterBits= */ 16,
            /* meanSubmissionGapMicros= */ MILLISECOND,
            /* maxSubmissionCommands= */ 1,
            /* maxLatencyMicros= */ 125 * MILLISECOND,
            /* maxSyncMicros= */ 2 * MILLISECOND,
            /* maxExecutorMicros= */ MILLISECOND,
            Set.of(),
            /* meanFaultGapMicros= */ 0,
            /* faultPhaseMicros= */ 0,
            ClockFaults.SKEW,
            /* isRecoveryStress= */ false,
            /* hasSoak= */ false,
            /* isRelaying= */ true);

    private final long seed;
    private final Options options;
    private final LatencyReport report;
    private final Cluster cluster;
    private final Scheduler scheduler;
    private final SaleWorkload workload;
    private final List<Outage> outages;
    private final Isolation isolation;
    private final List<SimulatedServer> servers;
    private final List<SimulatedClient> clients;
    private final BitSet completedIndexes = new BitSet();
    private final List<Request> refusedRequests = new ArrayList<>();
    private long executedCount;

    private LatencySimulation(long seed, Options options, LatencyReport report, Cluster cluster) {
        this.seed = seed;
        this.options = options;
        this.report = report;
        this.cluster = cluster;
        scheduler = cluster.context.scheduler();
        // A separate generator keeps the faults and the load of a seed equal between two versions of the protocol.
        var inputRandom = new SeededRandom(~seed);
        outages = options.faults.drawOutages(inputRandom, LOAD_START_MICROS, LOAD_END_MICROS);
        isolation = options.faults == FaultSchedule.ISOLATED_REGIONS
                ? Isolation.drawIsolation(inputRandom, LOAD_START_MICROS)
                : Isolation.NONE;
        Bottleneck bottleneck = options.bottleneck;
        if (bottleneck != null) {
            cluster.hosts.forEach(host -> host.admissionStep /= BOTTLENECK_SCALE);
            long delayMicros =
                    bottleneck.resource() == Bottleneck.Resource.DISK ? inputRandom.drawUniform(0, 5 * SECOND) : 0;
            scheduler.schedule(LOAD_START_MICROS + delayMicros, () -> startBottleneck(bottleneck));
        }
        SlowMinority minority = options.slowMinority;
        if (minority != null) {
            scheduler.schedule(
                    SLOW_MINORITY_START_MICROS,
                    () -> cluster.listHosts(minority.replicaMask)
                            .forEach(host -> host.bottleneck = minority.bottleneck));
        }
        workload = new SaleWorkload(cluster, inputRandom);
        servers = cluster.hosts.stream()
                .map(host -> new SimulatedServer(cluster, host))
                .toList();
        // A separate event, because the client catches the exceptions of its handler, violations included.
        ResultHandler handler = (tag, status, _, attemptCount) ->
                scheduler.schedule(0, () -> recordResult((int) tag, status, attemptCount));
        clients = IntStream.range(0, Regions.COUNT)
                .mapToObj(region -> new SimulatedClient(cluster.context, region, servers, isolation, handler))
                .toList();
    }

    /**
     * Adds every request of one seed to {@code report}.
     *
     * @param printer receives one line per event, unless it is null
     */
    static Simulation.Result runSeed(
            long seed, Options options, LatencyReport report, @Nullable Consumer<String> printer) {
        return runSeed(seed, options, (_, _) -> {}, report, printer);
    }

    static Simulation.Result runSeed(
            long seed, Options options, FaultScript script, LatencyReport report, @Nullable Consumer<String> printer) {
        var scheduler = new Scheduler();
        var context = new Context(SCENARIO, new SeededRandom(seed), scheduler, new Trace(scheduler, printer));
        return Simulation.runScript(
                seed,
                context,
                options.bug,
                cluster -> new LatencySimulation(seed, options, report, cluster).runLoad(script));
    }

    private void runLoad(FaultScript script) {
        cluster.network.setLatencies(Regions::getOneWayMicros);
        servers.forEach(SimulatedServer::startProcess);
        StateBoundsChecker.startSampling(cluster);
        if (options.extraSyncMicros > 0) {
            scheduler.schedule(
                    SLOW_SYNC_START_MICROS,
                    () -> cluster.hosts.forEach(host -> host.extraSyncMicros = options.extraSyncMicros));
        }
        options.faults.scheduleCuts(
                new LinkCuts(scheduler, cluster.network, new SeededRandom(~seed), LOAD_START_MICROS));
        if (options.faults == FaultSchedule.ISOLATED_REGIONS) {
            isolation.scheduleCuts(scheduler, cluster.network);
        }
        for (Outage outage : outages) {
            SimulatedServer server = servers.get(outage.replica());
            scheduler.schedule(outage.startMicros(), () -> options.faults.setFailed(server, true));
            scheduler.schedule(outage.endMicros(), () -> options.faults.setFailed(server, false));
        }
        scheduler.schedule(LOAD_START_MICROS, () -> script.scheduleFaults(cluster, servers));
        for (double dueMicros = LOAD_START_MICROS;
                dueMicros < LOAD_END_MICROS;
                dueMicros += workload.drawGapMicros(options.rate)) {
            scheduler.advanceTime((long) dueMicros - scheduler.getTime());
            int index = workload.addCommand();
            Command command = workload.commands.get(index);
            clients.get(command.region()).submitCommand(index, command);
        }
        scheduler.advanceTime(LOAD_END_MICROS - scheduler.getTime());
        if (!scheduler.runUntil(() -> completedIndexes.cardinality() == workload.commands.size(), RESULT_TIMEOUT)) {
            throw new Violation(
                    Property.SINGLE_REPORT, "request %d has no final status", completedIndexes.nextClearBit(0));
        }
        refusedRequests.forEach(LatencySimulation::checkRefusal);
        // A replica that has been down needs spare capacity to converge, and may be in a long step.
        cluster.hosts.forEach(host -> host.bottleneck = null);
        scheduler.runUntil(
                () -> options.bottleneck == null || cluster.getServingMask() == SCENARIO.getAllMask(), RESULT_TIMEOUT);
    }

    private void startBottleneck(Bottleneck bottleneck) {
        cluster.hosts.forEach(host -> host.bottleneck = bottleneck);
        long durationMicros = LOAD_END_MICROS - scheduler.getTime();
        long earlierCount = executedCount;
        scheduler.schedule(
                durationMicros,
                () -> report.addUtilization(
                        (double) bottleneck.computeMicros(executedCount - earlierCount) / durationMicros));
    }

    private void recordResult(int index, Status status, int attemptCount) {
        Command command = workload.commands.get(index);
        Request request = command.request();
        boolean isOtherRegion = findFailedReplica(request.submittedAt) != command.region()
                && findFailedReplica(scheduler.getTime()) != command.region()
                && !isolation.containsRegion(command.region())
                && (options.slowMinority == null || (options.slowMinority.replicaMask >> command.region() & 1) == 0);
        var sample = new LatencyReport.Sample(
                seed,
                index,
                command.region(),
                isOtherRegion,
                request.submittedAt,
                scheduler.getTime() - request.submittedAt,
                status,
                attemptCount);
        cluster.context.trace().printEvent(() -> "CLIENT " + sample);
        if (completedIndexes.get(index)) {
            throw new Violation(Property.SINGLE_REPORT, "the client reports %s twice, now as %s", request, status);
        }
        if (Statuses.isExecuted(status) && !request.isAcknowledged()) {
            throw new Violation(
                    Property.ACKNOWLEDGMENT, "the client reports %s as %s, but no replica has", request, status);
        }
        if (Statuses.isRefused(status)) {
            refusedRequests.add(request);
        }
        executedCount += Statuses.isExecuted(status) ? 1 : 0;
        completedIndexes.set(index);
        // No bound holds for a client that is cut off, so only the requests after the heal count.
        if (request.submittedAt >= isolation.endMicros()) {
            report.addSample(sample);
        }
    }

    /** Returns the replica of the last outage that began by {@code timeMicros}, so that its recovery counts too, or -1. */
    private int findFailedReplica(long timeMicros) {
        for (Outage outage : outages.reversed()) {
            if (outage.startMicros() <= timeMicros) {
                return outage.replica();
            }
        }
        return -1;
    }

    private static void checkRefusal(Request request) {
        for (int replica = 0; replica < Regions.COUNT; replica++) {
            if (request.getAttempts(replica).unrefusedCount > 0) {
                throw new Violation(
                        Property.REFUSAL,
                        "the client reports %s as refused, but R%d has admitted it",
                        request,
                        replica);
            }
        }
    }
}
