package io.seatlog.simulator;

import io.seatlog.command.Epoch;
import io.seatlog.command.Metric;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The hosts of all epochs, their network and their checkers. */
final class EpochCluster {
    /** Member IDs are below this. */
    static final int MAX_HOST_COUNT = 16;

    final Context context;
    final List<EpochHost> hosts = new ArrayList<>();
    final Network network;
    final EpochObserver observer;
    final EpochChecker epochs;

    EpochCluster(Context context, EpochBug bug) {
        this.context = context;
        network = new Network(context, MAX_HOST_COUNT, this::receivePacket);
        observer = new EpochObserver(context, bug);
        epochs = observer.epochs;
        while (hosts.size() < context.scenario().getReplicaCount()) {
            addHost();
        }
    }

    /** Adds the initialized machine of the next member ID. */
    EpochHost addHost() {
        hosts.add(new EpochHost(context, hosts.size(), observer, network));
        return hosts.getLast();
    }

    List<EpochHost> listMembers() {
        return epochs.getLatestEpoch().members().stream()
                .map(member -> hosts.get(member.id()))
                .toList();
    }

    /** Returns the hosts whose removal the operator knows of. */
    int getRemovedMask() {
        Epoch epoch = epochs.getConfirmedEpoch();
        return ((1 << epoch.nextMemberId()) - 1) & ~EpochChecker.getMask(epoch.listReplicas());
    }

    /** Whether each member of the latest epoch runs in that epoch, and satisfies {@code condition}. */
    boolean allMembersMatch(Predicate<EpochProcess> condition) {
        return listMembers().stream()
                .map(EpochHost::getProcess)
                .allMatch(process -> process != null
                        && process.pipeline.getEpoch().equals(epochs.getLatestEpoch())
                        && condition.test(process));
    }

    String describeReplicas() {
        return hosts.stream()
                .map(host -> {
                    EpochProcess process = host.getProcess();
                    return "\n  R" + host.index + " "
                            + (process == null
                                    ? "down"
                                    : "epoch %d, %s, decided through %d, executed through %d %s"
                                            .formatted(
                                                    process.pipeline.getEpoch().number(),
                                                    process.getStatus().state(),
                                                    process.getMetric(Metric.DECIDED_WATERMARK_MICROS),
                                                    process.getMetric(Metric.EXECUTED_WATERMARK_MICROS),
                                                    process.getStatus().notices()));
                })
                .collect(Collectors.joining("", " in " + epochs.getLatestEpoch(), ""));
    }

    private void receivePacket(int senderId, int receiverId, byte[] packet) {
        EpochHost receiver = hosts.get(receiverId);
        EpochProcess process = receiver.getProcess();
        boolean isListed = (receiver.unlistedMask >> senderId & 1) == 0
                && (hosts.get(senderId).unlistedMask >> receiverId & 1) == 0;
        if (process != null && isListed) {
            process.receivePacket(senderId, packet);
        }
    }
}
