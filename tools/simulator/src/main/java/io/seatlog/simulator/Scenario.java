package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.command.EpochSupport;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.HeapBudget;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.model.Membership;
import io.seatlog.core.model.Thresholds;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The parameters that a seed determines before the simulation starts.
 *
 * @param lookaheads the settings from which each replica draws one at each start
 * @param meanSubmissionGapMicros the mean time between two submissions to the cluster
 * @param maxLatencyMicros the longest one-way delay of a healthy link
 * @param maxSyncMicros the longest log sync of a healthy disk
 * @param faultKinds few kinds at a time reach states that all kinds together would mask
 * @param isRecoveryStress whether all parameters favor recoveries that compete over conflicting, undecided instances
 * @param hasSoak whether the run ends with a long period of load that checks the bounds on memory and log size
 * @param isRelaying whether messages go around cut links, as in production; without that, cuts test the protocol harder
 */
record Scenario(
        Thresholds thresholds,
        int seatCount,
        int maxBatchCommands,
        List<Lookahead> lookaheads,
        long retryWindowMicros,
        long snapshotIntervalMicros,
        long retentionBytes,
        int segmentBytes,
        int filterBits,
        long meanSubmissionGapMicros,
        int maxSubmissionCommands,
        long maxLatencyMicros,
        long maxSyncMicros,
        long maxExecutorMicros,
        Set<FaultKind> faultKinds,
        long meanFaultGapMicros,
        long faultPhaseMicros,
        ClockFaults clockFaults,
        boolean isRecoveryStress,
        boolean hasSoak,
        boolean isRelaying) {

    enum ClockFaults {
        /** Every clock is within 100 ms of the true time. */
        SKEW,
        /** Fewer than half of the clocks are off by up to a year. */
        WRONG_MINORITY,
        /** Any clock is off by up to a year. */
        WRONG_MAJORITY
    }

    static final long PROBE_GAP = 100 * MILLISECOND;
    static final long MAX_SKEW = 100 * MILLISECOND;

    private static final int ADMISSION_HEADROOM = Integer.getInteger("head", 10_000);
    private static final int INSTANCE_BYTES = 500;

    /** With this value, the regression seeds that were found without relaying run without it. */
    private static final long RELAYING_SALT = 347L << 32;

    private static final List<List<Lookahead>> LOOKAHEAD_MIXES = List.of(
            List.of(Lookahead.OFF),
            List.of(Lookahead.ON),
            List.of(Lookahead.AUTO),
            List.of(Lookahead.AUTO, Lookahead.ON),
            List.of(Lookahead.ON, Lookahead.ON, Lookahead.ON, Lookahead.OFF),
            List.of(Lookahead.AUTO, Lookahead.ON, Lookahead.OFF));

    /** Uses a generator of its own, so that a seed has the same parameters with relaying on and off. */
    static boolean drawRelaying(long seed) {
        return new SeededRandom(seed ^ RELAYING_SALT).drawBoolean(0.5);
    }

    static Scenario drawScenario(SeededRandom random, boolean isRelaying) {
        boolean isRecoveryStress = random.drawBoolean(0.3);
        Thresholds thresholds = drawThresholds(random);
        var faultKinds = EnumSet.noneOf(FaultKind.class);
        double kindProbability = random.chooseValue(0.15, 0.3, 0.6);
        for (FaultKind kind : FaultKind.values()) {
            if (random.drawBoolean(kind.isFrequent ? 0.6 : kindProbability)) {
                faultKinds.add(kind);
            }
        }
        if (isRecoveryStress) {
            faultKinds.retainAll(
                    EnumSet.of(FaultKind.CRASH, FaultKind.DUPLICATION, FaultKind.WIPED_DISK, FaultKind.ROLLBACK));
        }
        ClockFaults clockFaults = random.chooseValue(ClockFaults.values());
        if (clockFaults == ClockFaults.WRONG_MINORITY && thresholds.replicaCount() < 3) {
            clockFaults = ClockFaults.WRONG_MAJORITY;
        }
        return new Scenario(
                thresholds,
                isRecoveryStress ? random.chooseValue(1, 1, 4) : random.chooseValue(1, 2, 4, 8, 30, 200, 2000),
                random.chooseValue(1, 1, 3, 8192),
                isRecoveryStress ? List.of(Lookahead.OFF) : random.chooseElement(LOOKAHEAD_MIXES),
                random.chooseValue(2 * SECOND, 60 * SECOND, 60 * SECOND),
                random.drawLogUniform(100 * MILLISECOND, 10 * SECOND),
                random.chooseValue(0L, 0L, 20_000L, 256L << 20),
                random.chooseValue(2048, 8192, 65_536),
                random.chooseValue(1, 4, 10),
                random.drawLogUniform(5 * MILLISECOND, 200 * MILLISECOND),
                random.chooseValue(1, 1, 2, 6),
                random.chooseValue(MILLISECOND, 20 * MILLISECOND, 125 * MILLISECOND, 125 * MILLISECOND),
                random.drawLogUniform(100, 20 * MILLISECOND),
                random.drawLogUniform(50, 20 * MILLISECOND),
                faultKinds,
                isRecoveryStress ? SECOND : random.drawLogUniform(50 * MILLISECOND, SECOND),
                // Some outages outlast the retention of executed instances.
                random.drawBoolean(0.02) ? 50 * SECOND : random.drawLogUniform(2 * SECOND, 15 * SECOND),
                clockFaults,
                isRecoveryStress,
                random.drawBoolean(0.02),
                isRelaying);
    }

    private static Thresholds drawThresholds(SeededRandom random) {
        int count = random.drawBoolean(0.85) ? random.chooseValue(3, 3, 5, 5, 5, 7) : random.chooseValue(1, 2, 4, 8, 8);
        if (random.drawBoolean(0.8)) {
            return Thresholds.createDefault(count);
        }
        Thresholds largest = Thresholds.createDefault(count, random.drawIndex((count + 1) / 2));
        return new Thresholds(count, largest.maxFailures(), random.drawIndex(largest.maxFastPathFailures() + 1));
    }

    int getReplicaCount() {
        return thresholds.replicaCount();
    }

    int getAllMask() {
        return thresholds.getAllMask();
    }

    /** Returns the longest one-way delay between two replicas over healthy links. */
    long getMaxRouteMicros() {
        return maxLatencyMicros * (isRelaying ? getReplicaCount() - 1 : 1);
    }

    /** Just enough for the load, probes included, during a snapshot transfer over healthy links. */
    long getMaxStoreBytes() {
        double instancesPerSubmission = Math.ceil((1 + maxSubmissionCommands) / 2.0 / maxBatchCommands);
        double instancesPerMicro = instancesPerSubmission / meanSubmissionGapMicros
                + getReplicaCount() / (PROBE_GAP + 2.0 * maxLatencyMicros);
        return retentionBytes + Math.round(INSTANCE_BYTES * instancesPerMicro * (2 * SECOND + 20 * maxLatencyMicros));
    }

    /** A third of the seeds leave the request IDs in the log. A soak ends before the log could be truncated then. */
    private long getMaxSavedTableBytes() {
        return filterBits == 4 && !hasSoak ? 0 : Long.MAX_VALUE;
    }

    /** @param replica a member ID, which is at least n for a newcomer */
    CoreConfig createConfig(int replica, Lookahead lookahead, int admissionStep) {
        return new CoreConfig(
                thresholds,
                replica < getReplicaCount() ? replica : 0,
                1000 + replica,
                retryWindowMicros,
                maxBatchCommands,
                lookahead,
                snapshotIntervalMicros,
                new HeapBudget(retentionBytes, getMaxStoreBytes(), 256L << 20, 1L << 40, 0)
                        .withMaxSavedTableBytes(getMaxSavedTableBytes()),
                ADMISSION_HEADROOM,
                admissionStep,
                filterBits,
                Membership.createFirst(replica, thresholds, EpochSupport.DEFAULT));
    }
}
