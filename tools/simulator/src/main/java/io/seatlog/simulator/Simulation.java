package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.model.CatalogBug;
import io.seatlog.simulator.Violation.Property;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One run of a cluster, determined by its seed: faults under load, healing to a quorum, and healing of all replicas. */
final class Simulation {
    /** @param violation null if every check passed */
    record Result(
            long seed,
            Scenario scenario,
            long traceHash,
            long durationMicros,
            Coverage coverage,
            @Nullable Violation violation) {
        String describeOutcome() {
            String outcome = violation == null ? "passed" : violation.getProperty() + ": " + violation.getMessage();
            return "seed %d, n=%d, at %s s: %s"
                    .formatted(
                            seed,
                            scenario.getReplicaCount(),
                            Trace.formatSeconds(durationMicros),
                            Trace.shortenTimestamps(outcome));
        }
    }

    private static final long MAX_DIRECT_ROUND_TRIP = 250 * MILLISECOND;
    private static final long REJOIN_TIMEOUT = 30 * SECOND;

    /** A rejoin waits up to 5 s for the old limits to pass, and then the usual 5 s apply. */
    static final long UNAIDED_RESTART_TIMEOUT = 10 * SECOND;

    private final Context context;
    private final Scheduler scheduler;
    private final Cluster cluster;
    private final Clients clients;
    private final FaultInjector faults;
    private final int allMask;

    private Simulation(Context context, PlantedBug bug) {
        this.context = context;
        scheduler = context.scheduler();
        cluster = new Cluster(context, bug);
        clients = new Clients(cluster);
        faults = new FaultInjector(cluster);
        allMask = context.scenario().getAllMask();
    }

    /** @param printer receives one line per event, unless it is null */
    static Result runSeed(long seed, PlantedBug bug, @Nullable Consumer<String> printer) {
        Simulation simulation = drawSimulation(seed, bug, printer);
        return simulation.runChecked(seed, simulation::runPhases);
    }

    /** Like {@link #runSeed}, with mostly catalog commands. */
    static Result runCatalogSeed(long seed, CatalogBug bug, @Nullable Consumer<String> printer) {
        Simulation simulation = drawSimulation(seed, PlantedBug.NONE, printer);
        Checkers checkers = simulation.cluster.checkers;
        checkers.executions.setCatalog(new CatalogChecker(seed, bug, checkers.coverage));
        return simulation.runChecked(seed, simulation::runPhases);
    }

    /** Like {@link #runSeed}, with {@link SimulatedFeeds}. */
    static Result runFeedSeed(long seed, @Nullable Consumer<String> printer) {
        Simulation simulation = drawSimulation(seed, PlantedBug.NONE, printer);
        simulation.cluster.checkers.feeds.enableFeeds();
        return simulation.runChecked(seed, simulation::runPhases);
    }

    private static Simulation drawSimulation(long seed, PlantedBug bug, @Nullable Consumer<String> printer) {
        var random = new SeededRandom(seed);
        var scheduler = new Scheduler();
        var context = new Context(
                Scenario.drawScenario(random, Scenario.drawRelaying(seed)),
                random,
                scheduler,
                new Trace(scheduler, printer));
        return new Simulation(context, bug);
    }

    /** Runs {@code script} instead of the random load and faults. It must leave all replicas running. */
    static Result runScript(long seed, Context context, PlantedBug bug, Consumer<Cluster> script) {
        var simulation = new Simulation(context, bug);
        return simulation.runChecked(seed, () -> {
            script.accept(simulation.cluster);
            simulation.checkConvergence();
        });
    }

    private Result runChecked(long seed, Runnable phases) {
        Violation violation = null;
        try {
            phases.run();
        } catch (Violation exception) {
            violation = exception;
        } catch (RuntimeException exception) {
            violation = new Violation(exception);
        }
        cluster.hosts.forEach(Host::stopProcess);
        return new Result(
                seed,
                context.scenario(),
                context.trace().getHash(),
                scheduler.getTime(),
                cluster.checkers.coverage,
                violation);
    }

    private void runPhases() {
        faults.start();
        cluster.hosts.forEach(Host::startProcess);
        clients.startLoad();
        StateBoundsChecker.startSampling(cluster);
        scheduler.advanceTime(context.scenario().faultPhaseMicros());
        int currentMask = cluster.hosts.stream()
                        .mapToInt(host -> host.isUnverified() ? 0 : 1 << host.index)
                        .sum()
                & ~cluster.checkers.diskLosses.getLostMask();
        if (context.scenario().thresholds().isQuorum(currentMask)) {
            checkQuorumProgress(currentMask, false, this::drawTopology);
        } else if (context.random().drawBoolean(0.3)) {
            checkQuorumProgress(allMask & ~cluster.checkers.diskLosses.getLostMask(), true, this::drawTopology);
        } else {
            checkUnaidedRestart();
        }
        faults.healReplicas(new Topology(allMask), false);
        waitUntil(
                () -> cluster.allProcessesMatch(
                        allMask, process -> process.getStatus().state() == LogStatus.State.SERVING),
                REJOIN_TIMEOUT,
                Property.PROGRESS,
                "not every replica serves");
        if (context.scenario().hasSoak()) {
            StateBoundsChecker.checkBounds(cluster);
        }
        checkConvergence();
    }

    /** After more than f reboots and disk losses, all replicas together serve, unless two histories fit their disks. */
    private void checkUnaidedRestart() {
        cluster.checkers.coverage.addCount(Coverage.Event.UNAIDED_RESTART, 1);
        Topology topology = drawTopology(allMask);
        faults.healReplicas(topology, false);
        BooleanSupplier isQuorumServing = () -> context.scenario().thresholds().isQuorum(cluster.getServingMask());
        if (scheduler.runUntil(isQuorumServing, scaleTimeout(UNAIDED_RESTART_TIMEOUT, topology))) {
            checkQuorumProgress(cluster.getServingMask(), false, Topology::new);
            return;
        }
        if (!AmbiguityChecker.hasTwoHistories(cluster)) {
            throw new Violation(
                    Property.PROGRESS, "no quorum serves, although one history fits%s", cluster.describeReplicas());
        }
        cluster.checkers.coverage.addCount(Coverage.Event.AMBIGUOUS_HISTORY, 1);
        cluster.hosts.forEach(Host::trustDiskIfCurrent);
        cluster.hosts.forEach(Host::startProcess);
    }

    /** The replicas outside the quorum either stay down or continue to fail. */
    private void checkQuorumProgress(int candidateMask, boolean hasOperator, IntFunction<Topology> createTopology) {
        SeededRandom random = context.random();
        int quorumSize = context.scenario().thresholds().getQuorumSize();
        int size = random.drawBoolean(0.7) ? quorumSize : (int) random.drawUniform(quorumSize, cluster.hosts.size());
        int quorumMask = random.chooseBits(candidateMask, size);
        Topology topology = createTopology.apply(quorumMask);
        long timeoutMicros = scaleTimeout(Clients.PROGRESS_TIMEOUT, topology);
        faults.healReplicas(topology, hasOperator);
        if (random.drawBoolean(0.5)) {
            faults.stopUnhealedReplicas();
        }
        clients.startProbes(cluster.listHosts(quorumMask), timeoutMicros);
        long timestamp = cluster.checkers.consensus.getLastCommittedTimestamp();
        waitUntil(
                () -> cluster.allProcessesMatch(
                        quorumMask, process -> process.getMetric(Metric.EXECUTED_WATERMARK_MICROS) >= timestamp),
                timeoutMicros,
                Property.PROGRESS,
                "the quorum has not executed through " + timestamp);
        scheduler.advanceTime(random.drawLogUniform(10 * MILLISECOND, 6 * SECOND));
        clients.stopProbes();
        waitUntil(() -> !clients.hasActiveProbes(), 2 * timeoutMicros, Property.PROGRESS, "a probe is active");
    }

    private Topology drawTopology(int replicaMask) {
        if (!context.scenario().isRelaying() || context.random().drawBoolean(0.5)) {
            return new Topology(replicaMask);
        }
        Topology topology = Topology.drawPartialPartition(context.random(), replicaMask);
        cluster.checkers.coverage.addCount(Coverage.Event.PARTIAL_PARTITION, topology.computeDiameter() > 1 ? 1 : 0);
        return topology;
    }

    /** Execution takes a number of round trips. The 5 s within which a probe executes or is refused are never scaled. */
    private long scaleTimeout(long timeoutMicros, Topology topology) {
        long roundTripMicros = 2 * context.scenario().maxLatencyMicros() * topology.computeDiameter();
        return Math.max(timeoutMicros, timeoutMicros * roundTripMicros / MAX_DIRECT_ROUND_TRIP);
    }

    private void checkConvergence() {
        clients.stopLoad();
        waitUntil(
                cluster.checkers.history::isEveryCommandReported,
                Clients.PROGRESS_TIMEOUT,
                Property.SINGLE_REPORT,
                "a command has no reply");
        // A retry that has joined another attempt is answered, but can still be proposed again (seed 1297664).
        waitUntil(
                () -> cluster.allProcessesMatch(allMask, process -> process.getMetric(Metric.IN_FLIGHT_COMMANDS) == 0),
                Clients.PROGRESS_TIMEOUT,
                Property.BOUNDED_STATE,
                "a command is still in flight");
        // A proposal can be answered as unknown before it is synced. It is known once the watermarks pass this time.
        long answeredAt = cluster.getClusterMicros();
        waitUntil(
                () -> haveAllExecutedThrough(answeredAt) && haveAllExecutedThrough(findLastProposalTimestamp()),
                Clients.PROGRESS_TIMEOUT,
                Property.CONVERGENCE,
                "not every replica has executed every proposal, and through " + answeredAt);
        int committedCount = cluster.checkers.consensus.countCommittedCommands();
        for (Host host : cluster.hosts) {
            ReplicaProcess process = Objects.requireNonNull(host.getProcess());
            int executedCount = process.getExecutionView().getExecutedCount();
            if (executedCount != committedCount) {
                throw new Violation(
                        Property.CONVERGENCE,
                        "R%d reflects %d commands, but %d are committed",
                        host.index,
                        executedCount,
                        committedCount);
            }
            if (process.getMetric(Metric.GRAPH_INSTANCES) != 0 || process.getMetric(Metric.IN_FLIGHT_COMMANDS) != 0) {
                throw new Violation(Property.BOUNDED_STATE, "R%d is idle, but has %s", host.index, process.getStatus());
            }
            cluster.checkers.executions.checkFinalState(host.index, process.inventory);
            CatalogChecker catalog = cluster.checkers.executions.getCatalog();
            if (catalog != null) {
                catalog.checkFinalState(process.wholeInventory, process.getMetric(Metric.EXECUTED_WATERMARK_MICROS));
            }
        }
    }

    private long findLastProposalTimestamp() {
        return cluster.checkers.consensus.getProposals().stream()
                .mapToLong(proposal -> proposal.id().timestamp())
                .max()
                .orElse(0);
    }

    private boolean haveAllExecutedThrough(long timestamp) {
        return cluster.allProcessesMatch(
                allMask, process -> process.getMetric(Metric.EXECUTED_WATERMARK_MICROS) >= timestamp);
    }

    private void waitUntil(BooleanSupplier condition, long timeoutMicros, Property property, String problem) {
        if (!scheduler.runUntil(condition, timeoutMicros)) {
            throw new Violation(
                    property, "%s after %d s%s", problem, timeoutMicros / SECOND, cluster.describeReplicas());
        }
    }
}
