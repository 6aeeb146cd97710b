package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.model.Thresholds;
import io.seatlog.model.CatalogBug;
import io.seatlog.simulator.Violation.Property;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of a cluster whose members and version change under load and faults, determined by its seed. */
final class EpochSimulation {
    private static final long RECOVERY_TIMEOUT = 40 * SECOND;

    final EpochCluster cluster;
    final EpochOperator operator;
    final EpochFaults faults;

    private final Context context;
    private final SeededRandom random;
    private final BatchBuilder builder = new BatchBuilder();
    private final ByteWriter payload = new ByteWriter(16);
    private long requestCount;
    private boolean isLoadStopped;

    private EpochSimulation(Context context, EpochBug bug) {
        this.context = context;
        random = context.random();
        cluster = new EpochCluster(context, bug);
        operator = new EpochOperator(cluster);
        faults = new EpochFaults(cluster, operator);
    }

    /** @param printer receives one line per event, unless it is null */
    static Simulation.Result runSeed(long seed, EpochBug bug, boolean hasCatalog, @Nullable Consumer<String> printer) {
        var random = new SeededRandom(seed);
        Scenario scenario = drawScenario(random, random.chooseValue(1, 3, 3, 3, 3, 4, 5, 5));
        return runScript(seed, scenario, random, bug, printer, simulation -> {
            EpochObserver observer = simulation.cluster.observer;
            if (hasCatalog) {
                observer.executions.setCatalog(new CatalogChecker(seed, CatalogBug.NONE, observer.coverage));
            }
            simulation.runPhases();
        });
    }

    /** Runs {@code script}, which must leave all members running, and then checks that they converge. */
    static Simulation.Result runScript(
            long seed,
            Scenario scenario,
            SeededRandom random,
            EpochBug bug,
            @Nullable Consumer<String> printer,
            Consumer<EpochSimulation> script) {
        var scheduler = new Scheduler();
        var simulation =
                new EpochSimulation(new Context(scenario, random, scheduler, new Trace(scheduler, printer)), bug);
        Violation violation = null;
        try {
            script.accept(simulation);
            simulation.checkConvergence();
        } catch (Violation exception) {
            violation = exception;
        } catch (RuntimeException exception) {
            violation = new Violation(exception);
        }
        simulation.cluster.hosts.forEach(EpochHost::stopProcess);
        return new Simulation.Result(
                seed,
                scenario,
                simulation.context.trace().getHash(),
                scheduler.getTime(),
                simulation.cluster.observer.coverage,
                violation);
    }

    static Scenario drawScenario(SeededRandom random, int replicaCount) {
        return new Scenario(
                Thresholds.createDefault(replicaCount),
                random.chooseValue(1, 4, 30, 2000),
                random.chooseValue(1, 3, 8192),
                random.chooseValue(List.of(Lookahead.OFF), List.of(Lookahead.AUTO), List.of(Lookahead.values())),
                random.chooseValue(2 * SECOND, 60 * SECOND, 60 * SECOND),
                random.drawLogUniform(100 * MILLISECOND, 10 * SECOND),
                random.chooseValue(20_000L, 256L << 20),
                random.chooseValue(2048, 65_536),
                random.chooseValue(4, 10),
                random.drawLogUniform(20 * MILLISECOND, 200 * MILLISECOND),
                random.chooseValue(1, 2, 6),
                random.chooseValue(MILLISECOND, 20 * MILLISECOND, 125 * MILLISECOND),
                random.drawLogUniform(100, 20 * MILLISECOND),
                random.drawLogUniform(50, 20 * MILLISECOND),
                Set.of(),
                SECOND,
                random.drawLogUniform(4 * SECOND, 25 * SECOND),
                Scenario.ClockFaults.SKEW,
                false,
                false,
                false);
    }

    /** Submits random commands to all hosts, also the removed ones, and retries them until they have a final reply. */
    void startLoad() {
        if (!isLoadStopped) {
            Scenario scenario = context.scenario();
            submitWithRetries(Stream.generate(this::createRequest)
                    .limit(1 + random.drawIndex(scenario.maxSubmissionCommands()))
                    .toList());
            context.scheduler()
                    .schedule(random.drawUniform(0, 2 * scenario.meanSubmissionGapMicros()), this::startLoad);
        }
    }

    void submitRequests(EpochHost host, List<Request> requests, BiConsumer<Request, Reply> listener) {
        EpochProcess process = host.getProcess();
        if (process != null) {
            cluster.observer.history.submitRequests(host.index, process, requests, (request, reply) -> {
                cluster.observer.coverage.addCount(reply.outcome(), 1);
                listener.accept(request, reply);
            });
        }
    }

    Request createRequest() {
        var id = new UUID((((Trace.EPOCH_MICROS + context.getTime()) / MILLISECOND) << 16) + 0x7000, ++requestCount);
        long[] keys = new RandomPayloads(context, payload).drawCommand(cluster.observer.executions.getCatalog(), id);
        builder.addCommand(id.getMostSignificantBits(), id.getLeastSignificantBits(), keys, keys.length, payload);
        return cluster.observer.history.addRequest(new Request(id, builder.build(), keys, context.getTime()));
    }

    boolean areAllMembersServing() {
        return cluster.allMembersMatch(process -> process.getStatus().state() == LogStatus.State.SERVING)
                && !cluster.epochs.isSealed()
                && cluster.epochs.getLatestEpoch().getLearners().isEmpty();
    }

    void waitUntil(BooleanSupplier condition, long timeoutMicros, Property property, String problem) {
        if (!context.scheduler().runUntil(condition, timeoutMicros)) {
            throw new Violation(
                    property, "%s after %d s%s", problem, timeoutMicros / SECOND, cluster.describeReplicas());
        }
    }

    private void runPhases() {
        faults.startFaults();
        operator.startChanges();
        startLoad();
        context.scheduler().advanceTime(context.scenario().faultPhaseMicros());
        operator.stopChanges();
        context.scheduler().advanceTime(faults.getRemainingSequenceMicros());
        faults.healAll();
        if (!context.scheduler().runUntil(this::areAllMembersServing, RECOVERY_TIMEOUT)) {
            trustCurrentDisks();
        }
    }

    /** After more than f reboots, two histories can fit the disks. An operator then confirms those that lost nothing. */
    private void trustCurrentDisks() {
        List<EpochHost> rebooted = cluster.listMembers().stream()
                .filter(host -> host.isUnverified() && (cluster.observer.lostMask >> host.index & 1) == 0)
                .toList();
        cluster.observer.coverage.addCount(Coverage.Event.TRUSTED_DISK, rebooted.size());
        rebooted.forEach(EpochHost::trustDisk);
    }

    private void submitWithRetries(List<Request> requests) {
        submitRequests(
                random.chooseElement(random.drawBoolean(0.8) ? cluster.listMembers() : cluster.hosts),
                requests,
                (_, _) -> {});
        context.scheduler().schedule(random.drawLogUniform(200 * MILLISECOND, 4 * SECOND), () -> {
            List<Request> retries = requests.stream()
                    .filter(request -> request.isAcknowledged() ? random.drawBoolean(0.1) : random.drawBoolean(0.8))
                    .toList();
            if (!retries.isEmpty() && !isLoadStopped) {
                submitWithRetries(retries);
            }
        });
    }

    private void checkConvergence() {
        waitUntil(this::areAllMembersServing, RECOVERY_TIMEOUT, Property.PROGRESS, "not every member serves");
        isLoadStopped = true;
        waitUntil(
                cluster.observer.history::isEveryCommandReported,
                Clients.PROGRESS_TIMEOUT,
                Property.SINGLE_REPORT,
                "a command has no reply");
        long answeredAt = Trace.EPOCH_MICROS + context.getTime() + Scenario.MAX_SKEW;
        waitUntil(
                () -> areAllMembersServing() && cluster.allMembersMatch(process -> isIdleAfter(process, answeredAt)),
                RECOVERY_TIMEOUT,
                Property.CONVERGENCE,
                "not every member has executed every proposal");
        cluster.epochs.checkSeals();
        operator.checkAnswers();
        int appliedCount = cluster.epochs.countAppliedCommands();
        for (EpochHost host : cluster.listMembers()) {
            EpochProcess process = Objects.requireNonNull(host.getProcess());
            if (process.getExecutedCount() != appliedCount) {
                throw new Violation(
                        Property.CONVERGENCE,
                        "R%d reflects %d commands, but %d apply",
                        host.index,
                        process.getExecutedCount(),
                        appliedCount);
            }
            cluster.observer.executions.checkFinalState(host.index, process.wholeInventory.getSeats());
            CatalogChecker catalog = cluster.observer.executions.getCatalog();
            if (catalog != null) {
                catalog.checkFinalState(process.wholeInventory, process.getMetric(Metric.EXECUTED_WATERMARK_MICROS));
            }
        }
    }

    private boolean isIdleAfter(EpochProcess process, long timestamp) {
        return process.getMetric(Metric.IN_FLIGHT_COMMANDS) == 0
                && process.getMetric(Metric.EXECUTED_WATERMARK_MICROS)
                        >= Math.max(timestamp, cluster.epochs.getLastProposalTimestamp());
    }
}
