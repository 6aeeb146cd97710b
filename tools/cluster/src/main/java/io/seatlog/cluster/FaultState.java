package io.seatlog.cluster;

import io.seatlog.api.Faults;
import java.util.ArrayList;
import java.util.List;

/** The current network, disk and clock faults of a cluster. Not thread-safe. */
final class FaultState {
    private final List<String> names;
    private final List<Faults.Builder> faultsByReplica = new ArrayList<>();
    /** Indexed by sender, then receiver. */
    private final boolean[][] isBlocked;
    /** Indexed by the client's region, then the replica. Symmetric. */
    private final boolean[][] isClientBlocked;

    FaultState(List<String> names) {
        this.names = names;
        this.isBlocked = new boolean[names.size()][names.size()];
        this.isClientBlocked = new boolean[names.size()][names.size()];
        names.forEach(_ -> faultsByReplica.add(Faults.newBuilder()));
    }

    /** Applies a fault that is not a process fault. */
    void applyFault(Fault fault) {
        List<String> targets = fault.resolveTargets(names);
        for (String target : targets) {
            int index = names.indexOf(target);
            Faults.Builder faults = faultsByReplica.get(index);
            switch (fault.action()) {
                case PARTITION, ISOLATE ->
                    names.stream()
                            .filter(peer -> !targets.contains(peer))
                            .forEach(peer -> updateLink(index, names.indexOf(peer), fault.action()));
                case HEAL -> names.forEach(peer -> updateLink(index, names.indexOf(peer), fault.action()));
                case CUT -> isBlocked[names.indexOf(targets.get(0))][names.indexOf(targets.get(1))] = true;
                case LOSS -> faults.setLossRatio(fault.value());
                case BANDWIDTH -> faults.setBandwidthBytesPerSecond((long) fault.value());
                case DISK_DELAY -> faults.setDiskDelayMs((int) fault.value());
                case DISK_BANDWIDTH -> faults.setDiskBytesPerSecond((long) fault.value());
                case CLOCK_OFFSET -> faults.setClockOffsetMs((long) fault.value());
                default -> throw new IllegalArgumentException(fault.toString());
            }
        }
    }

    private void updateLink(int firstIndex, int secondIndex, Fault.Action action) {
        boolean blocked = action != Fault.Action.HEAL;
        isBlocked[firstIndex][secondIndex] = blocked;
        isBlocked[secondIndex][firstIndex] = blocked;
        if (action != Fault.Action.PARTITION) {
            isClientBlocked[firstIndex][secondIndex] = blocked;
            isClientBlocked[secondIndex][firstIndex] = blocked;
        }
    }

    boolean isClientLinkBlocked(int regionIndex, int replicaIndex) {
        return isClientBlocked[regionIndex][replicaIndex];
    }

    Faults getFaults(String name) {
        int receiver = names.indexOf(name);
        Faults.Builder faults = faultsByReplica.get(receiver).clearBlockedSenders();
        for (int sender = 0; sender < names.size(); sender++) {
            if (isBlocked[sender][receiver]) {
                faults.addBlockedSenders(names.get(sender));
            }
        }
        return faults.build();
    }
}
