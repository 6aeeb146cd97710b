package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import java.util.List;
import java.util.function.IntSupplier;

/** Ends and restarts processes, with or without a reboot, and rolls their disks back. */
final class MachineFaults {
    private final Cluster cluster;
    private final Scenario scenario;
    private final SeededRandom random;
    private final IntSupplier getTargetMask;

    /** Without an operator, a cluster with frequent reboots would hardly ever serve during the faults. */
    private final double trustProbability;

    /** @param getTargetMask the replicas that may fail now */
    MachineFaults(Cluster cluster, IntSupplier getTargetMask) {
        this.cluster = cluster;
        this.scenario = cluster.context.scenario();
        this.random = cluster.context.random();
        this.getTargetMask = getTargetMask;
        trustProbability = random.chooseValue(0.0, 0.5, 0.95);
    }

    void crashHost(Host host, boolean isPowerLoss, long downtimeMicros) {
        if (isPowerLoss) {
            host.cutPower();
        } else {
            host.stopProcess();
        }
        if (scenario.faultKinds().contains(FaultKind.DISK_OPERATION_CRASH) && random.drawBoolean(0.2)) {
            host.disk.scheduleCrash(1 + random.drawIndex(12));
        }
        host.scheduleAction(downtimeMicros, () -> {
            if (random.drawBoolean(trustProbability)) {
                host.trustDiskIfCurrent();
            }
            host.startProcess();
        });
    }

    boolean restartAfterLoss(Host host, boolean isLost, long durationMicros) {
        if (isLost) {
            crashHost(host, random.drawBoolean(0.5), durationMicros / 4);
        }
        return isLost;
    }

    /** Copies up to f disks, and restores them together later. A power loss of all replicas often erases the witnesses. */
    void scheduleRollback(Host first, long durationMicros) {
        int otherCount = random.drawIndex(Math.max(1, scenario.thresholds().maxFailures()));
        List<Host> hosts = cluster.listHosts(1 << first.index | random.chooseBits(scenario.getAllMask(), otherCount));
        List<DiskLosses.Image> images =
                hosts.stream().map(cluster.checkers.diskLosses::captureImage).toList();
        // A second restore of one image can also move a disk forward, into a history that was abandoned.
        for (int count = random.chooseValue(1, 1, 2); count > 0; count--) {
            cluster.context
                    .scheduler()
                    .schedule(
                            random.drawLogUniform(MILLISECOND, 10 * SECOND),
                            () -> restoreImages(hosts, images, durationMicros));
        }
    }

    private void restoreImages(List<Host> hosts, List<DiskLosses.Image> images, long durationMicros) {
        List<Host> targets = cluster.listHosts(getTargetMask.getAsInt());
        boolean isRolledBack = false;
        for (int index = 0; index < hosts.size(); index++) {
            Host host = hosts.get(index);
            isRolledBack |= targets.contains(host)
                    && restartAfterLoss(
                            host, cluster.checkers.diskLosses.rollBackDisk(host, images.get(index)), durationMicros);
        }
        if (isRolledBack && random.drawBoolean(0.5)) {
            targets.forEach(host -> crashHost(host, true, random.drawUniform(0, durationMicros / 4)));
        }
    }
}
