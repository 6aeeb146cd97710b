package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.command.Epoch;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.Lookahead;
import io.seatlog.simulator.Network.Effect;
import io.seatlog.simulator.Network.Impairment;
import io.seatlog.storage.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Injects faults at random times and at the steps of a seal. No epoch gets more than its f members with lost records. */
final class EpochFaults {
    enum Kind {
        CRASH,
        REBOOT,
        DISK_ERROR,
        STALL,
        PARTITION,
        LOSSY_LINKS,
        WIPE,
        ROLLBACK,
        OLD_BINARY
    }

    private static final int ALL_HOSTS = (1 << EpochCluster.MAX_HOST_COUNT) - 1;

    private final EpochCluster cluster;
    private final EpochOperator operator;
    private final Context context;
    private final SeededRandom random;
    private final List<Kind> kinds = new ArrayList<>();
    private final Map<Integer, List<SimulatedDisk>> imagesByHost = new HashMap<>();
    private final double stepFaultProbability;
    private int startedCount;
    private boolean isHealed;

    EpochFaults(EpochCluster cluster, EpochOperator operator) {
        this.cluster = cluster;
        this.operator = operator;
        context = cluster.context;
        random = context.random();
        for (Kind kind : Kind.values()) {
            if (random.drawBoolean(0.45)) {
                kinds.add(kind);
            }
        }
        stepFaultProbability = random.chooseValue(0.03, 0.1, 0.3);
    }

    void startFaults() {
        cluster.observer.setStepListener(memberId -> {
            if (random.drawBoolean(stepFaultProbability)) {
                EpochHost target =
                        random.drawBoolean(0.6) ? cluster.hosts.get(memberId) : random.chooseElement(cluster.hosts);
                long delayMicros = random.drawBoolean(0.5) ? 0 : random.drawLogUniform(100, SECOND);
                context.scheduler().schedule(delayMicros, () -> injectFault(target));
            }
        });
        repeatFaults(random.chooseValue(4 * SECOND, 20 * SECOND, 60 * SECOND));
        repeatMaintenance();
    }

    /** Ends all faults, and starts every member with the newest binary. */
    void healAll() {
        isHealed = true;
        cluster.network.healLinks(new Topology(ALL_HOSTS));
        for (EpochHost host : cluster.hosts) {
            EpochProcess process = host.getProcess();
            if (process != null) {
                process.setStalled(-1, false);
            }
        }
    }

    /** Returns false, and changes nothing, if that would exceed the fault model. */
    boolean replaceDisk(EpochHost host, SimulatedDisk disk) {
        int newMask = cluster.observer.lostMask | 1 << host.index;
        int removedMask = cluster.getRemovedMask();
        List<Epoch> epochs = new ArrayList<>(cluster.epochs.listEpochs());
        epochs.addAll(operator.listPossibleSuccessors());
        Epoch latest = cluster.epochs.getConfirmedEpoch();
        epochs.addAll(epochs.stream()
                .filter(epoch -> epoch.number() >= latest.number())
                .map(Epoch::promoteLearners)
                .toList());
        boolean isTolerated = epochs.stream().allMatch(epoch -> {
            boolean isRetired = epoch.number() < latest.number();
            int exposedMask = newMask & EpochChecker.getMemberMask(epoch) & (isRetired ? removedMask : -1);
            return Integer.bitCount(exposedMask) <= epoch.maxFailures() || (isRetired && hasWitness(epoch, host));
        });

        if (!isTolerated) {
            return false;
        }
        cluster.observer.lostMask = newMask;
        cluster.observer.loggedEpochNumbers[host.index] = 0;
        host.stopProcess();
        host.disk = disk;
        host.disk.crash();
        if ((removedMask >> host.index & 1) == 0) {
            host.unlistedMask = removedMask;
            host.configuredEpochNumber = latest.number();
        } else {
            cluster.observer.coverage.addCount(EpochObserver.Event.REMOVED_MEMBER_RETURNED, 1);
        }
        return true;
    }

    /** A retired epoch cannot return while one of its members knows of a later one, from its disk or its configuration. */
    private boolean hasWitness(Epoch retired, EpochHost exceptedHost) {
        return retired.members().stream()
                .map(member -> cluster.hosts.get(member.id()))
                .filter(host -> host.index != exceptedHost.index)
                .anyMatch(host -> Math.max(host.configuredEpochNumber, cluster.observer.loggedEpochNumbers[host.index])
                        > retired.number());
    }

    private void repeatFaults(long maxGapMicros) {
        context.scheduler().schedule(random.drawUniform(0, maxGapMicros), () -> {
            if (!isHealed) {
                injectFault(random.chooseElement(cluster.hosts));
                repeatFaults(maxGapMicros);
            }
        });
    }

    /** Takes disk images, starts newcomers and too old binaries, and stops removed members. It goes on after the healing. */
    private void repeatMaintenance() {
        for (EpochHost host : cluster.hosts) {
            boolean isRemoved = (cluster.getRemovedMask() >> host.index & 1) != 0;
            if (host.index >= startedCount && (isHealed || random.drawBoolean(0.5))) {
                startedCount = host.index + 1;
                if (host.index >= context.scenario().getReplicaCount()
                        && host.getProcess() == null
                        && !cluster.epochs.getLatestEpoch().hasReplica(host.index)
                        && random.drawBoolean(0.5)) {
                    // A newcomer needs no initialization.
                    host.disk = new SimulatedDisk(random.drawLong());
                    host.cutPower();
                }
                host.maxClusterVersion = random.drawBoolean(0.8) ? Integer.MAX_VALUE : Epoch.FIRST_CLUSTER_VERSION;
                host.clockOffsetMicros = random.drawUniform(-Scenario.MAX_SKEW / 2, Scenario.MAX_SKEW / 2);
                host.startProcess();
            } else if (host.isTooOld) {
                host.maxClusterVersion = Integer.MAX_VALUE;
                host.startProcess();
            } else if (isRemoved && random.drawBoolean(0.2)) {
                host.stopProcess();
            } else if (isHealed && !isRemoved) {
                host.startProcess();
            }
            if (!isHealed && kinds.contains(Kind.ROLLBACK) && random.drawBoolean(0.2)) {
                imagesByHost.computeIfAbsent(host.index, _ -> new ArrayList<>()).add(host.disk.copy());
            }
        }
        context.scheduler().schedule(random.drawUniform(0, 600 * MILLISECOND), this::repeatMaintenance);
    }

    private void injectFault(EpochHost host) {
        if (isHealed || kinds.isEmpty()) {
            return;
        }
        Kind kind = random.chooseElement(kinds);
        long durationMicros = random.drawLogUniform(5 * MILLISECOND, 4 * SECOND);
        host.printEvent("gets " + kind);
        cluster.observer.coverage.addCount(kind, 1);
        switch (kind) {
            case CRASH ->
                (random.drawBoolean(0.1) ? cluster.listMembers() : List.of(host)).forEach(target -> {
                    target.stopProcess();
                    context.scheduler().schedule(durationMicros, target::startProcess);
                });
            case REBOOT -> host.cutPower();
            case DISK_ERROR -> host.disk.scheduleCrash(1 + random.drawIndex(4));
            case STALL -> stallThreads(host, durationMicros);
            case PARTITION -> cutLinks(host, durationMicros);
            case LOSSY_LINKS -> impairLinks(durationMicros);
            case WIPE -> {
                if (replaceDisk(host, new SimulatedDisk(random.drawLong()))) {
                    cluster.observer.bugs.onDiskWiped(host, host.createConfig(Lookahead.AUTO));
                }
            }
            case ROLLBACK -> {
                List<SimulatedDisk> images = imagesByHost.getOrDefault(host.index, List.of());
                if (!images.isEmpty()
                        && replaceDisk(host, random.chooseElement(images).copy())
                        && random.drawBoolean(0.5)) {
                    host.cutPower();
                }
            }
            case OLD_BINARY -> {
                host.stopProcess();
                host.maxClusterVersion = random.drawBoolean(0.5)
                        ? cluster.epochs.getLatestEpoch().clusterVersion()
                        : Epoch.FIRST_CLUSTER_VERSION;
            }
        }
        context.scheduler().schedule(durationMicros, host::startProcess);
    }

    private void stallThreads(EpochHost host, long durationMicros) {
        EpochProcess process = host.getProcess();
        if (process != null) {
            int threadMask = random.drawBoolean(0.5) ? -1 : 1 << random.drawIndex(4);
            process.setStalled(threadMask, true);
            context.scheduler().schedule(2 * durationMicros, () -> process.setStalled(threadMask, false));
        }
    }

    private void cutLinks(EpochHost host, long durationMicros) {
        int sideMask = 1 << host.index | (random.drawBoolean(0.5) ? 0 : (int) random.drawLong() & ALL_HOSTS);
        int direction = random.drawIndex(4);
        if (direction != 0) {
            addImpairment(Effect.DROP, sideMask, ~sideMask, Message.class, 1, durationMicros);
        }
        if (direction != 1) {
            addImpairment(Effect.DROP, ~sideMask, sideMask, Message.class, 1, durationMicros);
        }
    }

    private void impairLinks(long durationMicros) {
        Class<?> type = random.<Class<?>>chooseValue(
                Message.class,
                Message.class,
                Message.SealReached.class,
                Message.EpochNotice.class,
                Message.Commit.class,
                Message.AcceptOk.class,
                Message.Vote.class);
        int receiverMask = random.drawBoolean(0.5) ? ALL_HOSTS : (int) random.drawLong() & ALL_HOSTS;
        addImpairment(
                random.chooseValue(Effect.values()),
                ALL_HOSTS,
                receiverMask,
                type,
                random.chooseValue(0.1, 0.5, 1.0),
                durationMicros);
    }

    private void addImpairment(
            Effect effect, int senderMask, int receiverMask, Class<?> type, double probability, long durationMicros) {
        cluster.network.addImpairment(
                new Impairment(effect, senderMask, receiverMask, type, probability, 3 * SECOND), durationMicros);
    }
}
