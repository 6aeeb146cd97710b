package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message;
import io.seatlog.simulator.Network.BandwidthLimit;
import io.seatlog.simulator.Network.Effect;
import io.seatlog.simulator.Network.Impairment;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * The five reference regions under open-loop load, with all checkers. Large commands give the byte rates of a sale at a
 * command rate that replays quickly.
 */
final class LoadedCluster {
    static final int ALL = 0b11111;
    static final long FOREVER = 1_000_000 * SECOND;
    private static final long RETRY_DELAY = 250 * MILLISECOND;

    /** A request, and when it was first refused with no other attempt open. */
    private static final class Sample {
        final Request request;
        long refusedAt = Request.NEVER;

        Sample(Request request) {
            this.request = request;
        }
    }

    /** The reply to one attempt, and the time since that attempt's submission. */
    record Answer(int replica, Outcome outcome, long latencyMicros) {}

    final List<Answer> answers = new ArrayList<>();
    final Scheduler scheduler;
    final Cluster cluster;
    private final List<Sample> samples = new ArrayList<>();
    private final BatchBuilder builder = new BatchBuilder();
    private boolean isRetrying = true;
    private int seatCount = SaleWorkload.SEAT_COUNT;

    private LoadedCluster(Cluster cluster) {
        this.cluster = cluster;
        scheduler = cluster.context.scheduler();
        cluster.network.setLatencies(Regions::getOneWayMicros);
        cluster.hosts.forEach(Host::startProcess);
        scheduler.advanceTime(7 * SECOND);
    }

    /** Runs {@code script}, ends its faults, and requires that all replicas converge. */
    static void runScript(Consumer<LoadedCluster> script) {
        var scheduler = new Scheduler();
        var context =
                new Context(LatencySimulation.SCENARIO, new SeededRandom(1), scheduler, new Trace(scheduler, null));
        Simulation.Result result = Simulation.runScript(1, context, PlantedBug.NONE, cluster -> {
            var loaded = new LoadedCluster(cluster);
            script.accept(loaded);
            loaded.isRetrying = false;
            cluster.network.healLinks(new Topology(ALL));
            loaded.setSyncDelay(ALL, 0);
            cluster.hosts.forEach(Host::startProcess);
            scheduler.advanceTime(2 * SECOND);
        });
        assertThat(result.violation()).isNull();
    }

    void limitLinks(long bytesPerSecond) {
        cluster.network.addBandwidthLimit(new BandwidthLimit(ALL, ALL, false, bytesPerSecond), FOREVER);
    }

    void cutLinks(int senderMask, int receiverMask, long durationMicros) {
        cluster.network.addImpairment(
                new Impairment(Effect.DROP, senderMask, receiverMask, Message.class, 1, 0), durationMicros);
    }

    /** From now on, the commands use only the first {@code count} seats. */
    void setSeatCount(int count) {
        seatCount = count;
    }

    void setSyncDelay(int replicaMask, long delayMicros) {
        cluster.listHosts(replicaMask).forEach(host -> host.extraSyncMicros = delayMicros);
    }

    /** From now on, a client does not repeat a request that was refused or has an unknown outcome. */
    void stopRetries() {
        isRetrying = false;
    }

    /** Advances the time by {@code durationMicros}, and sends the commands to the replicas of {@code replicaMask} in turn. */
    void runLoad(int replicaMask, int commandsPerSecond, int commandBytes, long durationMicros) {
        List<Host> hosts = cluster.listHosts(replicaMask);
        long startMicros = scheduler.getTime();
        for (long index = 0; index < commandsPerSecond * durationMicros / SECOND; index++) {
            var sample = new Sample(createRequest(commandBytes));
            samples.add(sample);
            submitSample(hosts.get((int) (index % hosts.size())), sample);
            scheduler.advanceTime(startMicros + (index + 1) * SECOND / commandsPerSecond - scheduler.getTime());
        }
    }

    /** Returns the longest time to an execution or a refusal, among the requests submitted from {@code startMicros}. */
    long findSlowestAnswerMicros(long startMicros) {
        return listSamples(startMicros, FOREVER).stream()
                .mapToLong(sample ->
                        Math.min(sample.refusedAt, sample.request.acknowledgedAt) - sample.request.submittedAt)
                .max()
                .orElseThrow();
    }

    /** Returns the share of the requests submitted in the interval that were acknowledged within {@code timeoutMicros}. */
    double computeExecutedRatio(long startMicros, long endMicros, long timeoutMicros) {
        return listSamples(startMicros, endMicros).stream()
                .mapToInt(sample -> sample.request.acknowledgedAt - sample.request.submittedAt <= timeoutMicros ? 1 : 0)
                .average()
                .orElseThrow();
    }

    /** Returns the number of requests that were first acknowledged in the interval. */
    long countAcknowledged(long startMicros, long endMicros) {
        return samples.stream()
                .filter(sample ->
                        sample.request.acknowledgedAt >= startMicros && sample.request.acknowledgedAt < endMicros)
                .count();
    }

    private List<Sample> listSamples(long startMicros, long endMicros) {
        return samples.stream()
                .filter(sample -> sample.request.submittedAt >= startMicros && sample.request.submittedAt < endMicros)
                .toList();
    }

    private void submitSample(Host host, Sample sample) {
        ReplicaProcess process = host.getProcess();
        if (process == null) {
            return;
        }
        long startMicros = scheduler.getTime();
        cluster.checkers.history.submitRequests(host.index, process, List.of(sample.request), (request, reply) -> {
            answers.add(new Answer(host.index, reply.outcome(), scheduler.getTime() - startMicros));
            if (reply.isRefusal() && request.getAttempts(host.index).unrefusedCount == 0) {
                sample.refusedAt = Math.min(sample.refusedAt, scheduler.getTime());
            }
            if (!reply.isFinal() && isRetrying) {
                scheduler.schedule(RETRY_DELAY, () -> submitSample(host, sample));
            }
        });
    }

    /** The inventory answers a payload of zeros as invalid, which takes the same path through the log. */
    private Request createRequest(int commandBytes) {
        var id = new UUID(((cluster.getClusterMicros() / MILLISECOND) << 16) | 0x7000, samples.size());
        long[] seats = {samples.size() % seatCount};
        var payload = new ByteWriter(commandBytes);
        payload.writeBytes(new byte[commandBytes], 0, commandBytes);
        builder.addCommand(id.getMostSignificantBits(), id.getLeastSignificantBits(), seats, 1, payload);
        return cluster.checkers.history.addRequest(new Request(id, builder.build(), seats, scheduler.getTime()));
    }
}
