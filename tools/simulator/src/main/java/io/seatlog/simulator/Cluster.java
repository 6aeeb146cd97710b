package io.seatlog.simulator;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** The hosts, their network and their checkers. */
final class Cluster {
    final Context context;
    final List<Host> hosts = new ArrayList<>();
    final Network network;
    final Checkers checkers;

    Cluster(Context context, PlantedBug bug) {
        this.context = context;
        network = new Network(context, this::receivePacket);
        checkers = new Checkers(context, bug);
        for (int index = 0; index < context.scenario().getReplicaCount(); index++) {
            hosts.add(new Host(context, index, checkers, network));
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
        return getStateMask(state -> state == LogStatus.State.SERVING);
    }

    /** Returns the replicas that run, and are neither starting nor rejoining. */
    int getUpMask() {
        return getStateMask(state -> state != LogStatus.State.STARTING && state != LogStatus.State.REJOINING);
    }

    private int getStateMask(Predicate<LogStatus.State> condition) {
        return hosts.stream()
                .mapToInt(host -> 1 << host.index)
                .filter(mask -> allProcessesMatch(
                        mask, process -> condition.test(process.getStatus().state())))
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
