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

    FaultState(List<String> names) {
        this.names = names;
        this.isBlocked = new boolean[names.size()][names.size()];
        names.forEach(_ -> faultsByReplica.add(Faults.newBuilder()));
    }

    /** Applies a fault that is not a process fault. */
    void applyFault(Fault fault) {
        List<String> targets = fault.resolveTargets(names);
        for (String target : targets) {
            int index = names.indexOf(target);
            Faults.Builder faults = faultsByReplica.get(index);
            switch (fault.action()) {
                case PARTITION ->
                    names.stream()
                            .filter(peer -> !targets.contains(peer))
                            .forEach(peer -> setLinkBlocked(index, names.indexOf(peer), true));
                case HEAL -> names.forEach(peer -> setLinkBlocked(index, names.indexOf(peer), false));
                case CUT -> isBlocked[names.indexOf(targets.get(0))][names.indexOf(targets.get(1))] = true;
                case LOSS -> faults.setLossRatio(fault.value());
                case BANDWIDTH -> faults.setBandwidthBytesPerSecond((long) fault.value());
                case DISK_DELAY -> faults.setDiskDelayMs((int) fault.value());
                case CLOCK_OFFSET -> faults.setClockOffsetMs((long) fault.value());
                default -> throw new IllegalArgumentException(fault.toString());
            }
        }
    }

    private void setLinkBlocked(int firstIndex, int secondIndex, boolean blocked) {
        isBlocked[firstIndex][secondIndex] = blocked;
        isBlocked[secondIndex][firstIndex] = blocked;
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
