package io.seatlog.simulator;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.EnvelopeEncoder;
import io.seatlog.transport.Transport.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The hosts and the network. It shows the checkers everything that a replica makes durable or reveals. */
final class Cluster {
    final Context context;
    final List<Host> hosts = new ArrayList<>();
    final Network network;
    final Coverage coverage = new Coverage();
    final History history;
    final ConsensusChecker consensus;
    final ExecutionChecker executions;
    final ClusterTimeChecker times;
    final DiskLosses diskLosses;
    final BugInjector bugInjector;
    private final EnvelopeEncoder encoder = new EnvelopeEncoder();

    @Nullable
    Bottleneck bottleneck;

    private final List<RejoinChecker> rejoinCheckers = new ArrayList<>();

    Cluster(Context context, PlantedBug bug) {
        this.context = context;
        network = new Network(context, this::receivePacket);
        times = new ClusterTimeChecker(context);
        history = new History(context);
        consensus = new ConsensusChecker(context.scenario().thresholds());
        executions = new ExecutionChecker(context, history);
        diskLosses = new DiskLosses(context);
        bugInjector = new BugInjector(bug, context.scenario().getReplicaCount(), consensus, history);
        for (int index = 0; index < context.scenario().getReplicaCount(); index++) {
            hosts.add(new Host(this, index));
            rejoinCheckers.add(new RejoinChecker(index));
        }
    }

    List<Host> listHosts(int replicaMask) {
        return hosts.stream()
                .filter(host -> (replicaMask >> host.index & 1) != 0)
                .toList();
    }

    /** Whether each replica in {@code replicaMask} is running and satisfies {@code condition}. */
    boolean allProcessesMatch(int replicaMask, Predicate<ReplicaProcess> condition) {
        return listHosts(replicaMask).stream()
                .map(Host::getProcess)
                .allMatch(process -> process != null && condition.test(process));
    }

    int getServingMask() {
        return hosts.stream()
                .mapToInt(host -> 1 << host.index)
                .filter(mask ->
                        allProcessesMatch(mask, process -> process.getStatus().state() == LogStatus.State.SERVING))
                .sum();
    }

    /** Returns the median cluster time of the running replicas, or a wall clock if none runs. */
    long getClusterMicros() {
        long[] sorted = hosts.stream()
                .map(Host::getProcess)
                .filter(Objects::nonNull)
                .mapToLong(ReplicaProcess::getClusterMicros)
                .sorted()
                .toArray();
        return sorted.length == 0 ? hosts.getFirst().getWallMicros() : sorted[sorted.length / 2];
    }

    void onStarted(int replica) {
        rejoinCheckers.get(replica).onStarted();
    }

    void onRecordSynced(int replica, Envelope record) {
        context.trace().printMessages(() -> "R" + replica + " syncs #" + record.position(), record.messages());
        record.messages().forEach(message -> consensus.checkMessage(replica, message));
        rejoinCheckers.get(replica).checkRecord(record);
        coverage.countLeasedProposals(replica, record.messages());
        hosts.get(replica).onRecordSynced(record);
        diskLosses.onRecordSynced(replica, record);
        bugInjector.onRecordSynced(replica, record);
    }

    void onExecutorInput(int replica, ExecutorInput input) {
        consensus.checkExecutorInput(replica, input);
        bugInjector.onExecutorInput(replica, input);
    }

    void sendEnvelope(int sender, int receiver, boolean isBulk, Envelope envelope) {
        envelope.messages().forEach(message -> consensus.checkMessage(sender, message));
        rejoinCheckers.get(sender).checkSentEnvelope(envelope);
        diskLosses.onEnvelopeSent(sender, envelope);
        byte[] message = encoder.encode(bugInjector.rewriteEnvelope(sender, envelope));
        Objects.requireNonNull(hosts.get(sender).getProcess())
                .transport
                .sendMessage(receiver, isBulk ? Lane.BULK : Lane.CONSENSUS, message);
    }

    SimulatedTransport createTransport(int self, ReplicaProcess process) {
        var decoder = new EnvelopeDecoder(hosts.size());
        return new SimulatedTransport(
                context,
                self,
                (peer, lane, packet) -> network.sendPacket(self, peer, lane == Lane.BULK, packet),
                process::readMonotonicMicros,
                (peer, message) -> process.receiveEnvelope(peer, decoder.decode(message), message.length),
                route -> {
                    hosts.get(self).printEvent("selects the route " + route.replicas());
                    coverage.addCount(Coverage.Event.RELAYED_ROUTE, route.isDirect() ? 0 : 1);
                });
    }

    private void receivePacket(int sender, int receiver, byte[] packet) {
        ReplicaProcess process = hosts.get(receiver).getProcess();
        if (process != null) {
            process.transport.receiveBytes(sender, packet);
        } else {
            network.printPacket(sender, receiver, "lost", packet);
        }
    }

    String describeReplicas() {
        var text = new StringBuilder();
        for (Host host : hosts) {
            ReplicaProcess process = host.getProcess();
            text.append("\n  R").append(host.index).append(' ');
            if (process == null) {
                text.append("down");
            } else {
                LogStatus status = process.getStatus();
                text.append("%s, suspects %s, decided through %s, executed through %s %s"
                        .formatted(
                                status.state(),
                                status.suspectedReplicas(),
                                process.getMetric(Metric.DECIDED_WATERMARK_MICROS),
                                process.getMetric(Metric.EXECUTED_WATERMARK_MICROS),
                                status.notices()));
            }
        }
        return text.toString();
    }
}
