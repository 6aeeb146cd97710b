package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Outcome;
import io.seatlog.simulator.Violation.Property;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Submits random commands, and retries each under its request ID until it has a final reply. */
final class Clients {
    /** The promise: a connected quorum executes or refuses a command within this time. */
    static final long PROGRESS_TIMEOUT = 5 * SECOND;

    private static final int MAX_OPEN_REQUESTS = 200;
    private static final long PROBE_RETRY_DELAY = 50 * MILLISECOND;

    private final Cluster cluster;
    private final Context context;
    private final SeededRandom random;
    private final List<Request> openRequests = new ArrayList<>();
    private final BatchBuilder builder = new BatchBuilder();
    private final ByteWriter payload = new ByteWriter(16);
    private long requestCount;
    private boolean isLoadStopped;
    private boolean isProbing;
    private boolean hasQuorumStarted;
    private long probeTimeoutMicros;
    private int activeProbeCount;

    /** The replicas that must serve the requests. */
    private int targetMask;

    Clients(Cluster cluster) {
        this.cluster = cluster;
        this.context = cluster.context;
        this.random = context.random();
        targetMask = context.scenario().getAllMask();
    }

    void startLoad() {
        if (isLoadStopped) {
            return;
        }
        openRequests.removeIf(Request::isAcknowledged);
        List<Request> requests = new ArrayList<>();
        int count = 1 + random.drawIndex(context.scenario().maxSubmissionCommands());
        while (requests.size() < count && openRequests.size() < MAX_OPEN_REQUESTS) {
            requests.add(createRequest());
            openRequests.add(requests.getLast());
        }
        if (!requests.isEmpty()) {
            submitWithRetries(requests);
        }
        context.scheduler()
                .schedule(random.drawUniform(0, 2 * context.scenario().meanSubmissionGapMicros()), this::startLoad);
    }

    void stopLoad() {
        isLoadStopped = true;
    }

    /**
     * Starts one client per host that uses only that host. Each command must execute within {@code timeoutMicros}, and
     * within {@link #PROGRESS_TIMEOUT} of its first attempt that is not refused. As in the promise, the latter does not
     * count the time until a quorum of the hosts has started or rejoined.
     */
    void startProbes(List<Host> hosts, long timeoutMicros) {
        probeTimeoutMicros = timeoutMicros;
        isProbing = true;
        targetMask = hosts.stream().mapToInt(host -> 1 << host.index).sum();
        // A script that probes fewer hosts does not name its quorum, so its deadlines start at once.
        hasQuorumStarted = !context.scenario().thresholds().isQuorum(targetMask);
        activeProbeCount = hosts.size();
        hosts.forEach(this::startProbe);
    }

    /** Lets each probe client finish its current command. */
    void stopProbes() {
        isProbing = false;
    }

    boolean hasActiveProbes() {
        return activeProbeCount > 0;
    }

    private void startProbe(Host host) {
        if (!isProbing) {
            activeProbeCount--;
            return;
        }
        Request request = createRequest();
        var isAnswered = new AtomicBoolean();
        submitProbe(host, request, null, () -> {
            isAnswered.set(true);
            context.scheduler().schedule(Scenario.PROBE_GAP, () -> startProbe(host));
        });
        context.scheduler().schedule(probeTimeoutMicros, () -> {
            if (!isAnswered.get()) {
                throw new Violation(
                        Property.PROGRESS,
                        "R%d has not executed %s within %s s%s",
                        host.index,
                        request,
                        Trace.formatSeconds(probeTimeoutMicros),
                        cluster.describeReplicas());
            }
        });
    }

    /** Returns a flag that must be set within {@link #PROGRESS_TIMEOUT}, counted from when a quorum of the probed hosts is up. */
    private AtomicBoolean startOutcomeDeadline(Host host, Request request) {
        var hasOutcome = new AtomicBoolean();
        scheduleOutcomeCheck(host, request, hasOutcome);
        return hasOutcome;
    }

    private void scheduleOutcomeCheck(Host host, Request request, AtomicBoolean hasOutcome) {
        hasQuorumStarted =
                hasQuorumStarted || context.scenario().thresholds().isQuorum(cluster.getUpMask() & targetMask);
        if (!hasQuorumStarted) {
            context.scheduler().schedule(MILLISECOND, () -> {
                if (!hasOutcome.get()) {
                    scheduleOutcomeCheck(host, request, hasOutcome);
                }
            });
            return;
        }
        context.scheduler().schedule(PROGRESS_TIMEOUT, () -> {
            if (!hasOutcome.get()) {
                throw new Violation(
                        Property.PROGRESS,
                        "R%d has neither executed nor refused %s within %d s%s",
                        host.index,
                        request,
                        PROGRESS_TIMEOUT / SECOND,
                        cluster.describeReplicas());
            }
        });
    }

    /** @param openDeadline that of an earlier attempt with an unknown outcome, which a refusal of this one does not meet */
    private void submitProbe(Host host, Request request, @Nullable AtomicBoolean openDeadline, Runnable onAnswered) {
        AtomicBoolean hasOutcome = openDeadline == null ? startOutcomeDeadline(host, request) : openDeadline;
        submitRequests(host, List.of(request), (_, reply) -> {
            hasOutcome.set(reply.isFinal() || (reply.isRefusal() && openDeadline == null));
            // An ID that is rejected within its window is no progress, so a new one follows under the same deadline.
            boolean isRejected = (reply.outcome() == Outcome.REQUEST_EXPIRED
                            && context.getTime() - request.submittedAt
                                    < context.scenario().retryWindowMicros())
                    || reply.outcome() == Outcome.REQUEST_ID_IN_FUTURE;
            if (reply.isFinal() && !isRejected) {
                onAnswered.run();
            } else {
                context.scheduler()
                        .schedule(
                                PROBE_RETRY_DELAY,
                                () -> submitProbe(
                                        host,
                                        isRejected ? createRequest() : request,
                                        hasOutcome.get() ? null : hasOutcome,
                                        onAnswered));
            }
        });
    }

    /** The retry does not wait for the reply, so attempts overlap, and a lost reply repeats an executed command. */
    private void submitWithRetries(List<Request> requests) {
        submitRequests(random.chooseElement(cluster.hosts), requests, (_, _) -> {});
        context.scheduler().schedule(random.drawLogUniform(200 * MILLISECOND, 4 * SECOND), () -> {
            List<Request> retries = requests.stream()
                    .filter(request -> !request.isAcknowledged() || random.drawBoolean(0.05))
                    .toList();
            if (!retries.isEmpty() && !isLoadStopped) {
                submitWithRetries(retries);
            }
        });
    }

    private void submitRequests(Host host, List<Request> requests, BiConsumer<Request, Reply> listener) {
        ReplicaProcess process = host.getProcess();
        if (process != null) {
            cluster.checkers.history.submitRequests(host.index, process, requests, (request, reply) -> {
                cluster.checkers.coverage.addCount(reply.outcome(), 1);
                listener.accept(request, reply);
            });
        }
    }

    Request createRequest() {
        UUID id = !openRequests.isEmpty() && random.drawBoolean(0.02)
                ? openRequests.getLast().id
                : new UUID(
                        ((cluster.checkers.times.getClientMicros(cluster.getClusterMicros(), targetMask) / MILLISECOND)
                                        << 16)
                                + 0x7000,
                        ++requestCount);
        long[] keys = new RandomPayloads(context, payload).drawCommand(cluster.checkers.executions.getCatalog(), id);
        builder.addCommand(id.getMostSignificantBits(), id.getLeastSignificantBits(), keys, keys.length, payload);
        return cluster.checkers.history.addRequest(new Request(id, builder.build(), keys, context.getTime()));
    }
}
