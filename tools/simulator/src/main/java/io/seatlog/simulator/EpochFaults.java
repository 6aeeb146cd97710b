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
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
        SLOW_RESTORE,
        OLD_BINARY
    }

    /** Faults of several hosts that need a particular step of a change, and that independent faults would hardly ever combine. */
    enum Sequence {
        /** All but the first member of an epoch crash before they start it. That one loses its disk while they restore. */
        CRASH_DURING_CHANGE,
        /** One member stays down from now on. After f has risen, the others return to their present disks, and are cut off with it. */
        ROLLBACK_AFTER_GROWTH
    }

    private static final int ALL_HOSTS = (1 << EpochCluster.MAX_HOST_COUNT) - 1;

    private static final long MAX_RESTORE_MICROS = 12 * SECOND;
    private static final long ISOLATION_MICROS = 12 * SECOND;

    private final EpochCluster cluster;
    private final EpochOperator operator;
    private final Context context;
    private final SeededRandom random;
    private final List<Kind> kinds = new ArrayList<>();
    private final Map<Integer, List<SimulatedDisk>> imagesByHost = new HashMap<>();
    private final double stepFaultProbability;
    private final Set<Sequence> sequences = EnumSet.noneOf(Sequence.class);
    private long latestStartedNumber = Epoch.FIRST_NUMBER;
    private long sequenceEndMicros;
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
        for (Sequence sequence : Sequence.values()) {
            if (random.drawBoolean(0.3)) {
                sequences.add(sequence);
            }
        }
    }

    void startFaults() {
        cluster.observer.setStepListener((memberId, step) -> {
            if (step == EpochObserver.Event.START_SYNCED
                    && cluster.epochs.getLatestEpoch().number() > latestStartedNumber) {
                latestStartedNumber = cluster.epochs.getLatestEpoch().number();
                context.scheduler().schedule(0, () -> startSequences(cluster.hosts.get(memberId)));
            }
            if (random.drawBoolean(stepFaultProbability)) {
                EpochHost target =
                        random.drawBoolean(0.6) ? cluster.hosts.get(memberId) : random.chooseElement(cluster.hosts);
                long delayMicros = random.drawBoolean(0.5) ? 0 : random.drawLogUniform(100, SECOND);
                context.scheduler().schedule(delayMicros, () -> injectFault(target));
            }
        });
        repeatFaults(random.chooseValue(4 * SECOND, 20 * SECOND, 60 * SECOND));
        repeatMaintenance();
        if (sequences.contains(Sequence.ROLLBACK_AFTER_GROWTH)) {
            operator.preferGrowth();
            if (random.drawBoolean(0.3)) {
                context.scheduler().schedule(random.drawUniform(0, 2 * SECOND), this::prepareRollback);
            }
        }
    }

    /** Returns for how long the faults must go on, so that a retired epoch would have the time to serve. */
    long getRemainingSequenceMicros() {
        return Math.max(0, sequenceEndMicros - context.getTime());
    }

    /** Ends all faults, and starts every member with the newest binary. */
    void healAll() {
        isHealed = true;
        cluster.network.healLinks(new Topology(ALL_HOSTS));
        for (EpochHost host : cluster.hosts) {
            host.restoreMicros = 0;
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
        epochs.removeIf(epoch -> Integer.bitCount(newMask & EpochChecker.getMemberMask(epoch)) <= epoch.maxFailures());
        boolean isRemoved = (removedMask >> host.index & 1) != 0;
        // No protocol can tell an epoch without any intact current member from one that has lost power.
        boolean needsConfiguration = epochs.stream()
                .anyMatch(epoch -> (EpochChecker.getMemberMask(epoch) & ~newMask & ~removedMask) == 0
                        && (EpochChecker.getMemberMask(epoch) >> host.index & 1) != 0
                        && !hasWitness(epoch, host));
        if (epochs.stream().anyMatch(epoch -> epoch.number() >= latest.number()) || (needsConfiguration && isRemoved)) {
            return false;
        }
        cluster.observer.lostMask = newMask;
        cluster.observer.loggedEpochNumbers[host.index] = 0;
        host.stopProcess();
        host.disk = disk;
        host.disk.crash();
        if (isRemoved) {
            cluster.observer.coverage.addCount(EpochObserver.Event.REMOVED_MEMBER_RETURNED, 1);
        } else if (needsConfiguration || random.drawBoolean(0.2)) {
            host.unlistedMask = removedMask;
            host.configuredEpochNumber = latest.number();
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

    private void startSequences(EpochHost firstHost) {
        if (isHealed) {
            return;
        }
        if (sequences.contains(Sequence.CRASH_DURING_CHANGE) && random.drawBoolean(0.4)) {
            crashDuringChange(firstHost);
        } else if (sequences.contains(Sequence.ROLLBACK_AFTER_GROWTH)
                && !cluster.epochs.getLatestEpoch().getLearners().isEmpty()) {
            context.scheduler().schedule(random.drawUniform(0, SECOND), this::prepareRollback);
        }
    }

    private void crashDuringChange(EpochHost firstHost) {
        cluster.observer.coverage.addCount(Sequence.CRASH_DURING_CHANGE, 1);
        for (EpochHost host : cluster.hosts) {
            if (host.index != firstHost.index && host.getProcess() != null) {
                host.stopProcess();
                host.restoreMicros = random.drawUniform(0, MAX_RESTORE_MICROS);
                context.scheduler().schedule(random.drawUniform(0, SECOND), host::startProcess);
            }
        }
        context.scheduler().schedule(random.drawUniform(0, 4 * SECOND), () -> {
            if (!isHealed) {
                injectFault(firstHost, random.chooseValue(Kind.WIPE, Kind.ROLLBACK));
            }
        });
    }

    private void prepareRollback() {
        Epoch epoch = cluster.epochs.getLatestEpoch();
        List<EpochHost> hosts = cluster.listMembers();
        Map<EpochHost, SimulatedDisk> images = new LinkedHashMap<>();
        hosts.forEach(host -> images.put(host, host.disk.copy()));
        for (int count = 0; count < epoch.maxFailures() && !isHealed; count++) {
            EpochHost staleHost = random.chooseElement(hosts);
            staleHost.stopProcess();
            images.remove(staleHost);
        }
        rollBackAfterGrowth(epoch, images, context.getTime() + 15 * SECOND);
    }

    private void rollBackAfterGrowth(Epoch epoch, Map<EpochHost, SimulatedDisk> images, long deadline) {
        if (isHealed) {
            return;
        }
        if (cluster.epochs.getConfirmedEpoch().maxFailures() > epoch.maxFailures()) {
            cluster.observer.coverage.addCount(Sequence.ROLLBACK_AFTER_GROWTH, 1);
            sequenceEndMicros = context.getTime() + ISOLATION_MICROS;
            int memberMask = EpochChecker.getMemberMask(epoch);
            addImpairment(Effect.DROP, memberMask, ~memberMask, Message.class, 1, ISOLATION_MICROS);
            addImpairment(Effect.DROP, ~memberMask, memberMask, Message.class, 1, ISOLATION_MICROS);
            images.forEach((host, image) -> {
                if (replaceDisk(host, random.drawBoolean(0.8) ? image : new SimulatedDisk(random.drawLong()))) {
                    host.cutPower();
                }
            });
        } else if (context.getTime() < deadline) {
            context.scheduler().schedule(SECOND, () -> rollBackAfterGrowth(epoch, images, deadline));
            return;
        }
        // A notice that is still in transit would end the sequence.
        epoch.members()
                .forEach(member -> context.scheduler().schedule(SECOND, cluster.hosts.get(member.id())::startProcess));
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
            if (!isHealed && random.drawBoolean(0.2)) {
                imagesByHost.computeIfAbsent(host.index, _ -> new ArrayList<>()).add(host.disk.copy());
            }
        }
        context.scheduler().schedule(random.drawUniform(0, 600 * MILLISECOND), this::repeatMaintenance);
    }

    private void injectFault(EpochHost host) {
        if (!isHealed && !kinds.isEmpty()) {
            injectFault(host, random.chooseElement(kinds));
        }
    }

    private void injectFault(EpochHost host, Kind kind) {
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
            case SLOW_RESTORE -> {
                host.stopProcess();
                host.restoreMicros = random.drawUniform(0, MAX_RESTORE_MICROS);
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
