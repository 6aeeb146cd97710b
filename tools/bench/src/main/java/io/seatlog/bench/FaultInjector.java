package io.seatlog.bench;

import io.seatlog.bench.client.ClientNetwork;
import io.seatlog.bench.load.RunClock;
import io.seatlog.cluster.Fault;
import io.seatlog.cluster.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** Applies a fault schedule during a run, and tracks the state in which it leaves each replica. */
final class FaultInjector {
    private final LocalCluster cluster;
    private final ClientNetwork clientNetwork;
    private final List<Fault> faults;
    private final BlockingQueue<String> appliedFaults = new LinkedBlockingQueue<>();
    private final Set<String> stoppedReplicas = new HashSet<>();
    private final Set<String> pausedReplicas = new HashSet<>();
    private final Set<String> restartedReplicas = new HashSet<>();
    private long firstKillUnixMillis;
    private long lastFaultUnixMillis;

    FaultInjector(LocalCluster cluster, ClientNetwork clientNetwork, List<Fault> faults) {
        this.cluster = cluster;
        this.clientNetwork = clientNetwork;
        this.faults = faults;
    }

    void applyFaults(RunClock clock, long startMicros) throws IOException, InterruptedException {
        for (Fault fault : faults) {
            clock.sleepUntil(startMicros + fault.offsetMs() * 1_000);
            appliedFaults.add(fault.toString());
            lastFaultUnixMillis = System.currentTimeMillis();
            if (firstKillUnixMillis == 0
                    && (fault.action() == Fault.Action.KILL || fault.action() == Fault.Action.POWER_LOSS)) {
                firstKillUnixMillis = lastFaultUnixMillis;
            }
            cluster.applyFault(fault);
            clientNetwork.updateLinks();
            trackFault(fault.action(), fault.targets());
        }
    }

    private void trackFault(Fault.Action action, List<String> targets) {
        switch (action) {
            case KILL, POWER_LOSS, WIPE, REMOVE_MEMBER -> stoppedReplicas.addAll(targets);
            case RESTART, ADD_MEMBER -> {
                targets.forEach(stoppedReplicas::remove);
                restartedReplicas.addAll(targets);
            }
            case PAUSE -> pausedReplicas.addAll(targets);
            case RESUME -> targets.forEach(pausedReplicas::remove);
            default -> {}
        }
    }

    /** Returns 0 if the schedule has killed no replica. */
    long getFirstKillUnixMillis() {
        return firstKillUnixMillis;
    }

    /** Returns when the last row of the schedule was applied, or 0. */
    long getLastFaultUnixMillis() {
        return lastFaultUnixMillis;
    }

    /** Returns the faults applied since the previous call. Thread-safe. */
    List<String> takeAppliedFaults() {
        List<String> descriptions = new ArrayList<>();
        appliedFaults.drainTo(descriptions);
        return descriptions;
    }

    /** Ends pauses, cuts, loss and bandwidth limits, so that every running replica can reach its final state. */
    void endFaults() throws IOException, InterruptedException {
        for (String name : pausedReplicas) {
            if (cluster.getReaders().listNames().contains(name) || cluster.isRunning(name)) {
                cluster.applyFault(Fault.of(Fault.Action.RESUME, name));
            }
        }
        for (Fault fault : faults) {
            switch (fault.action()) {
                case PARTITION, ISOLATE, CUT -> cluster.applyFault(Fault.of(Fault.Action.HEAL));
                case LOSS, BANDWIDTH -> cluster.applyFault(new Fault(0, fault.action(), fault.targets(), 0));
                default -> {}
            }
        }
    }

    /** Returns true if the schedule has killed the replica and not restarted it. */
    boolean isStopped(String name) {
        return stoppedReplicas.contains(name);
    }

    /** Returns true if the schedule has started the replica's current process. */
    boolean isRestarted(String name) {
        return restartedReplicas.contains(name) && !isStopped(name);
    }
}
