package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.AcceptNop;
import io.seatlog.core.message.Message.AcceptNopOk;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.message.Message.Commit;
import io.seatlog.core.message.Message.CommitNop;
import io.seatlog.core.message.Message.PreAccept;
import io.seatlog.core.message.Message.Pull;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.message.Message.Vote;
import io.seatlog.simulator.Network.BandwidthLimit;
import io.seatlog.simulator.Network.Effect;
import io.seatlog.simulator.Network.Impairment;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Injects the scenario's faults at random times, into the replicas and links that have not been healed. */
final class FaultInjector {
    private static final List<Class<?>> MESSAGE_TYPES = Arrays.stream(Message.class.getPermittedSubclasses())
            .sorted(Comparator.comparing(Class::getName))
            .toList();

    private record LossRange(List<Class<?>> types, int minPercent, int maxPercent) {}

    /** Few replicas see each proposal, ballots end halfway, and decisions spread slowly. Heartbeats are not affected. */
    private static final List<LossRange> BURST_LOSSES = List.of(
            new LossRange(List.of(PreAccept.class), 30, 80),
            new LossRange(List.of(Vote.class), 0, 50),
            new LossRange(List.of(Recover.class), 10, 60),
            new LossRange(List.of(Accept.class, AcceptNop.class), 20, 90),
            new LossRange(List.of(AcceptOk.class, AcceptNopOk.class), 30, 100),
            new LossRange(List.of(Commit.class, CommitNop.class), 50, 100),
            new LossRange(List.of(Pull.class), 90, 100));

    private final Cluster cluster;
    private final Context context;
    private final Scenario scenario;
    private final SeededRandom random;
    private final List<FaultKind> kinds;
    private final MachineFaults machines;
    private final int allMask;
    private final ClockFaultInjector clocks;
    private int targetMask;
    private boolean isSuspended;

    FaultInjector(Cluster cluster) {
        this.cluster = cluster;
        this.context = cluster.context;
        this.scenario = context.scenario();
        this.random = context.random();
        kinds = List.copyOf(scenario.faultKinds());
        machines = new MachineFaults(cluster, () -> isSuspended ? 0 : targetMask);
        allMask = scenario.getAllMask();
        targetMask = allMask;
        clocks = new ClockFaultInjector(cluster);
    }

    void start() {
        if (kinds.contains(FaultKind.CLOCK_STEP)) {
            clocks.initializeClocks();
        }
        if (scenario.isRecoveryStress() || (kinds.contains(FaultKind.MESSAGE_TYPE_LOSS) && random.drawBoolean(0.5))) {
            repeatLossBursts();
        }
        if (scenario.isRecoveryStress()) {
            repeatRecoveries(random.drawLogUniform(3 * MILLISECOND, 50 * MILLISECOND));
        } else if (kinds.contains(FaultKind.SPURIOUS_RECOVERY)) {
            repeatRecoveries(random.drawLogUniform(10 * MILLISECOND, SECOND));
        }
        if (!kinds.isEmpty()) {
            repeatFaults();
        }
    }

    /** Ends all faults of the replicas and links of {@code topology}. An operator confirms the current disks. */
    void healReplicas(Topology topology, boolean hasOperator) {
        context.trace().printEvent(() -> "HEAL " + topology);
        cluster.network.healLinks(topology);
        int replicaMask = topology.getReplicaMask();
        for (Host host : cluster.listHosts(replicaMask & targetMask)) {
            host.extraSyncMicros = 0;
            host.disk.scheduleFailure(Integer.MAX_VALUE); // Replaces any scheduled crash.
            if (hasOperator) {
                host.trustDiskIfCurrent();
            }
            host.startProcess();
            Objects.requireNonNull(host.getProcess()).setPaused(false);
        }
        targetMask &= ~replicaMask;
        clocks.healClocks();
    }

    /** Keeps the replicas that have not been healed down until they are. */
    void stopUnhealedReplicas() {
        cluster.listHosts(targetMask).forEach(host -> host.stopProcess());
        isSuspended = true;
    }

    private void repeatFaults() {
        context.scheduler().schedule(random.drawUniform(0, 2 * scenario.meanFaultGapMicros()), () -> {
            if (targetMask != 0 && !isSuspended) {
                FaultKind kind = random.chooseElement(kinds);
                if (injectFault(kind, random.chooseElement(cluster.listHosts(targetMask)))) {
                    cluster.checkers.coverage.addCount(kind, 1);
                }
                repeatFaults();
            }
        });
    }

    /** The pauses between bursts let execution catch up, without which the replicas would refuse all commands. */
    private void repeatLossBursts() {
        if (targetMask != allMask) {
            return;
        }
        long duration = random.drawUniform(500 * MILLISECOND, 2 * SECOND);
        for (LossRange loss : BURST_LOSSES) {
            double probability = random.drawUniform(loss.minPercent, loss.maxPercent) / 100.0;
            Effect effect = random.drawBoolean(0.8) ? Effect.DROP : Effect.DELAY;
            loss.types.forEach(type -> impairLinks(effect, allMask, allMask, type, probability, duration));
        }
        long pause = random.drawUniform(0, 100 * MILLISECOND + 6 * scenario.maxLatencyMicros());
        context.scheduler().schedule(duration + pause, this::repeatLossBursts);
    }

    private void repeatRecoveries(long meanGapMicros) {
        context.scheduler().schedule(random.drawUniform(0, 2 * meanGapMicros), () -> {
            if (targetMask == allMask) {
                startRecovery(random.chooseElement(cluster.hosts));
                repeatRecoveries(meanGapMicros);
            }
        });
    }

    /** Returns false if the fault does not apply in the current state. */
    private boolean injectFault(FaultKind kind, Host host) {
        long duration = random.drawLogUniform(20 * MILLISECOND, Math.max(6 * SECOND, scenario.faultPhaseMicros()));
        int hostMask = 1 << host.index;
        switch (kind) {
            case PACKET_LOSS -> impairRandomLinks(Effect.DROP, Message.class, duration);
            case MESSAGE_TYPE_LOSS ->
                impairRandomLinks(random.chooseValue(Effect.values()), random.chooseElement(MESSAGE_TYPES), duration);
            case DUPLICATION -> impairRandomLinks(Effect.DUPLICATE, Message.class, duration);
            case LATE_DELIVERY -> impairRandomLinks(Effect.DELAY, Message.class, duration);
            case PARTITION -> {
                int sideMask =
                        hostMask | random.chooseBits(allMask, random.drawIndex(scenario.getReplicaCount() / 2 + 1));
                impairLinks(Effect.DROP, sideMask, ~sideMask, Message.class, 1, duration);
                impairLinks(Effect.DROP, ~sideMask, sideMask, Message.class, 1, duration);
            }
            case ONE_WAY_CUT -> {
                boolean isOutbound = random.drawBoolean(0.5);
                int peerMask = drawMask();
                impairLinks(
                        Effect.DROP,
                        isOutbound ? hostMask : peerMask,
                        isOutbound ? peerMask : hostMask,
                        Message.class,
                        1,
                        duration);
            }
            case SLOW_LINK -> limitBandwidth(hostMask, duration);
            case PAUSE, THREAD_STALL -> {
                return stallThreads(host, kind == FaultKind.PAUSE, duration);
            }
            case SLOW_DISK -> delaySyncs(random.drawBoolean(0.3) ? targetMask : hostMask, duration);
            case CLOCK_STEP -> clocks.stepClocks(host, targetMask);
            case MACHINE_SUSPEND -> {
                return clocks.suspendMachine(host, duration);
            }
            case SPURIOUS_RECOVERY -> {
                return targetMask == allMask && startRecovery(host);
            }
            case CRASH, POWER_LOSS -> machines.crashHost(host, kind == FaultKind.POWER_LOSS, duration / 2);
            case DISK_OPERATION_CRASH -> host.disk.scheduleCrash((int) random.drawLogUniform(1, 40));
            case DISK_ERROR -> host.disk.scheduleFailure((int) random.drawLogUniform(1, 40));
            case CLUSTER_CRASH, CLUSTER_POWER_LOSS ->
                cluster.listHosts(targetMask)
                        .forEach(other -> machines.crashHost(
                                other, kind == FaultKind.CLUSTER_POWER_LOSS, random.drawUniform(0, duration / 4)));
            case WIPED_DISK -> {
                return machines.restartAfterLoss(host, cluster.checkers.diskLosses.wipeDisk(host), duration);
            }
            case BIT_FLIP -> {
                return machines.restartAfterLoss(host, cluster.checkers.diskLosses.flipBit(host), duration);
            }
            case ROLLBACK -> machines.scheduleRollback(host, duration);
        }
        return true;
    }

    private int drawMask() {
        return random.drawIndex(allMask + 1);
    }

    private void delaySyncs(int replicaMask, long duration) {
        long delayMicros = random.drawLogUniform(10 * MILLISECOND, 1_500 * MILLISECOND);
        for (Host host : cluster.listHosts(replicaMask)) {
            cluster.checkers.contactTimeout.recordSyncFault(duration);
            host.extraSyncMicros = delayMicros;
            host.printEvent("needs " + delayMicros + " us more per sync");
            context.scheduler().schedule(duration, () -> host.extraSyncMicros = 0);
        }
    }

    private void limitBandwidth(int hostMask, long duration) {
        if (random.drawBoolean(0.25)) {
            // From less than the heartbeats need to more than the load does.
            cluster.network.addBandwidthLimit(
                    new BandwidthLimit(allMask, allMask, false, random.drawLogUniform(3_000, 300_000)),
                    random.drawUniform(3 * SECOND, 30 * SECOND));
            return;
        }
        long bytesPerSecond = random.drawLogUniform(100, 100_000);
        if (random.drawBoolean(0.5)) {
            cluster.network.addBandwidthLimit(
                    new BandwidthLimit(drawMask(), drawMask(), false, bytesPerSecond), duration);
            return;
        }
        // Only a transfer that lasts many seconds can fill an instance store.
        impairLinks(Effect.DROP, allMask, hostMask, Message.class, 1, random.drawUniform(SECOND, 3 * SECOND));
        cluster.network.addBandwidthLimit(
                new BandwidthLimit(allMask, hostMask, random.drawBoolean(0.7), bytesPerSecond),
                random.drawUniform(3 * SECOND, 30 * SECOND));
    }

    private void impairRandomLinks(Effect effect, Class<?> type, long duration) {
        impairLinks(
                effect,
                random.drawBoolean(0.5) ? allMask : drawMask(),
                random.drawBoolean(0.5) ? allMask : drawMask(),
                type,
                type == Message.class ? random.chooseValue(0.02, 0.1, 0.3, 0.6) : random.chooseValue(0.5, 0.9, 1.0),
                duration);
    }

    private void impairLinks(
            Effect effect, int senderMask, int receiverMask, Class<?> type, double probability, long duration) {
        long maxDelay = random.drawLogUniform(5 * MILLISECOND, 8 * SECOND);
        cluster.network.addImpairment(
                new Impairment(effect, senderMask & allMask, receiverMask & allMask, type, probability, maxDelay),
                duration);
    }

    private boolean stallThreads(Host host, boolean isPause, long duration) {
        ReplicaProcess process = host.getProcess();
        if (process == null) {
            return false;
        }
        int index = random.drawIndex(process.listThreads().size());
        host.printEvent((isPause ? "pauses" : "stalls thread " + index) + " for " + Trace.formatSeconds(duration));
        cluster.checkers.contactTimeout.recordSyncFault(duration);
        if (isPause) {
            process.setPaused(true);
        } else {
            process.listThreads().get(index).setStalled(true);
        }
        host.scheduleAction(duration, () -> process.setPaused(false));
        return true;
    }

    private boolean startRecovery(Host host) {
        ReplicaProcess process = host.getProcess();
        if (process != null) {
            int coordinator = random.drawIndex(scenario.getReplicaCount());
            long lead = random.drawBoolean(scenario.isRecoveryStress() ? 0.005 : 0.2)
                    ? random.drawUniform(0, SECOND)
                    : -random.drawLogUniform(MILLISECOND, 500 * MILLISECOND);
            long through = cluster.getClusterMicros() + lead;
            host.printEvent("is told to recover R" + coordinator + " through " + through);
            process.startRecovery(coordinator, through);
        }
        return process != null;
    }
}
