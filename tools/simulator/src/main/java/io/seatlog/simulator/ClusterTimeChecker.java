package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.message.Message.ClockSample;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.simulator.Violation.Property;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Checks that cluster time, limits and executed timestamps stay near the true time. A fault that docs/promises.md excuses
 * widens the bounds, and they narrow again to the error that remains.
 */
final class ClusterTimeChecker {
    private static final long LIMIT_LEAD = 3 * SECOND;
    private static final long MAX_EXECUTION_LEAD = 100 * MILLISECOND;
    private static final long MAX_UNCONFIRMED_LEAD = 1800 * MILLISECOND;
    private static final long MAX_SAMPLE_ROUND_TRIP = 1200 * MILLISECOND;
    private static final long MAX_SAMPLE_AGE = 600 * MILLISECOND;
    private static final long UNBOUNDED = Long.MAX_VALUE / 2;

    private static final List<FaultKind> DELAY_FAULTS = List.of(
            FaultKind.MESSAGE_TYPE_LOSS,
            FaultKind.DUPLICATION,
            FaultKind.LATE_DELIVERY,
            FaultKind.PAUSE,
            FaultKind.THREAD_STALL,
            FaultKind.SLOW_DISK,
            FaultKind.SLOW_LINK,
            FaultKind.MACHINE_SUSPEND);

    private final Context context;
    private final int majoritySize;
    private final long maxRoundTripMicros;

    /** Per replica, until when a peer can hold a sample in which its time is not established. */
    private final long[] startingUntil;

    /** Per replica, until when a peer can hold a sample of a wrong wall clock. */
    private final long[] wrongUntil;

    /** The same for a wall clock that is behind. */
    private final long[] slowUntil;

    /** The same for a time that a jump of the monotonic clock has advanced. */
    private final long[] jumpedUntil;

    /** Per replica, the lowest lag of its established time since its last start or suspension. */
    private final long[] minLagByReplica;

    /** The bound of both errors while no fault excuses more. */
    private final long baseErrorMicros;

    private int runningMask;

    /** The processes whose wall clock has changed while, or so that, a majority was wrong. */
    private int steppedMask;

    private long maxLeadMicros;
    private long maxLagMicros;
    private long slewedAt;

    /** A stored time and a limit outlast the bound under which they were valid. */
    private long maxStoredMicros;

    private long maxLimitMicros;

    /** The longest extra delay of a recent sync, and until when it can extend a limit. */
    private long slowSyncMicros;

    private long slowSyncUntil;

    private long windowStartedAt;
    private long windowLeadMicros;
    private long windowLagMicros;
    private int windowReporterMask;

    ClusterTimeChecker(Context context) {
        this.context = context;
        Scenario scenario = context.scenario();
        majoritySize = scenario.getReplicaCount() / 2 + 1;
        maxRoundTripMicros = Collections.disjoint(scenario.faultKinds(), DELAY_FAULTS)
                ? 2 * scenario.getMaxRouteMicros() + 4 * scenario.maxSyncMicros() + MILLISECOND
                : MAX_SAMPLE_ROUND_TRIP;
        // A sample cannot tell a clock error from a message delay, and clocks within 20 ms count as equal.
        baseErrorMicros = Scenario.MAX_SKEW + maxRoundTripMicros + 20 * MILLISECOND;
        maxLeadMicros = baseErrorMicros;
        maxLagMicros = baseErrorMicros;
        startingUntil = new long[scenario.getReplicaCount()];
        wrongUntil = new long[scenario.getReplicaCount()];
        slowUntil = new long[scenario.getReplicaCount()];
        jumpedUntil = new long[scenario.getReplicaCount()];
        minLagByReplica = new long[scenario.getReplicaCount()];
        Arrays.fill(minLagByReplica, UNBOUNDED);
    }

    void onStarted(int replica) {
        runningMask |= 1 << replica;
        steppedMask &= ~(1 << replica);
        minLagByReplica[replica] = UNBOUNDED;
    }

    void onStopped(int replica) {
        runningMask &= ~(1 << replica);
        updateExpiry(startingUntil, replica, false);
        updateExpiry(jumpedUntil, replica, false);
    }

    void onWallOffset(int replica, long offsetMicros) {
        applySlew();
        boolean hadWrongMajority = hasWrongMajority();
        updateExpiry(wrongUntil, replica, Math.abs(offsetMicros) > Scenario.MAX_SKEW);
        updateExpiry(slowUntil, replica, offsetMicros < -Scenario.MAX_SKEW);
        steppedMask |= hadWrongMajority || hasWrongMajority() ? 1 << replica : 0;
        widenBoundsOfSingleReplica(offsetMicros);
    }

    void onMonotonicJump(int replica, long jumpMicros) {
        applySlew();
        maxLeadMicros += majoritySize == 1 ? jumpMicros : 0;
        jumpedUntil[replica] = UNBOUNDED;
        minLagByReplica[replica] = UNBOUNDED;
    }

    /** A limit must outlast its renewal, which takes four syncs. */
    void onSyncDelay(long delayMicros) {
        if (delayMicros >= slowSyncMicros || context.getTime() > slowSyncUntil) {
            slowSyncMicros = delayMicros;
            slowSyncUntil = context.getTime() + 4 * delayMicros + SECOND;
        }
    }

    /** Cluster time loses the suspension if no replica in contact has measured it. */
    void onSuspension(int replica, long durationMicros) {
        maxLagMicros += durationMicros;
        minLagByReplica[replica] = UNBOUNDED;
        startWindow();
    }

    /**
     * Returns the time for the request IDs of a client of the replicas in {@code replicaMask}. It follows {@code
     * clusterMicros} only as far from the true time as a fault excuses now.
     */
    long getClientMicros(long clusterMicros, int replicaMask) {
        long errorMicros = clusterMicros - getTrueMicros();
        // Without a majority of correct clocks, a provisional time can be as early as the slowest one.
        int doubtfulMask = (findMask(slowUntil) | steppedMask) & replicaMask;
        boolean isAmbiguous = doubtfulMask != 0
                && Integer.bitCount(replicaMask & ~doubtfulMask) < majoritySize
                && (findMask(startingUntil) & replicaMask) != 0;
        long minErrorMicros = isAmbiguous ? -UNBOUNDED : baseErrorMicros - maxLagMicros;
        return getTrueMicros() + Math.clamp(errorMicros, minErrorMicros, maxLeadMicros - baseErrorMicros);
    }

    /** Must be called in the turn that created {@code output}. */
    void checkOutput(int replica, Output output) {
        output.transmissions().stream()
                .flatMap(transmission -> transmission.envelope().messages().stream())
                .filter(Heartbeat.class::isInstance)
                .findFirst()
                .ifPresent(heartbeat -> checkHeartbeat(replica, (Heartbeat) heartbeat));
        for (ExecutorInput input : output.executorInputs()) {
            if (input instanceof ExecutorInput.Proposed proposed) {
                checkExecution(replica, proposed.proposal().id().timestamp());
            }
        }
    }

    /** A command that executes before its timestamp sees holds expire early. No clock of this replica excuses that. */
    void checkExecution(int replica, long timestamp) {
        applySlew();
        requireAtMost(
                replica,
                "executed timestamp is ahead",
                timestamp - getTrueMicros(),
                maxLeadMicros + MAX_EXECUTION_LEAD);
    }

    void checkHeartbeat(int replica, Heartbeat heartbeat) {
        ClockSample sample = heartbeat.clock();
        long errorMicros = sample.clusterMicros() - getTrueMicros();
        updateExpiry(startingUntil, replica, !sample.isEstablished());
        widenBounds(replica, sample);
        applySlew();
        if (errorMicros <= Scenario.MAX_SKEW) {
            updateExpiry(jumpedUntil, replica, false);
        }
        // After its monotonic clock has jumped, a replica is ahead until it hears its peers.
        boolean hasJumped = jumpedUntil[replica] > context.getTime();
        maxLimitMicros = Math.max(
                maxLimitMicros,
                getTrueMicros()
                        + maxLeadMicros
                        + LIMIT_LEAD
                        + 4 * slowSyncMicros
                        + (hasJumped ? MAX_UNCONFIRMED_LEAD : 0));
        requireAtMost(
                replica,
                "limit is ahead",
                heartbeat.requestedLimit() - getTrueMicros(),
                maxLimitMicros - getTrueMicros());
        if (!hasJumped && (sample.isEstablished() || heartbeat.announcement() != null)) {
            requireAtMost(replica, "cluster time is ahead", errorMicros, maxLeadMicros);
        }
        if (sample.isEstablished()) {
            requireAtMost(replica, "cluster time is behind", -errorMicros, maxLagMicros);
            checkNoTimeLost(replica, Math.max(0, -errorMicros));
        }
        maxStoredMicros = Math.max(maxStoredMicros, sample.storedTime().clusterMicros());
        narrowBounds(replica, sample.isEstablished(), errorMicros);
    }

    /** A peer's suspension excuses no loss of time here, unless a slow wall clock confirms it. */
    private void checkNoTimeLost(int replica, long lagMicros) {
        if (findMask(slowUntil) != 0 || findMask(jumpedUntil) != 0) {
            minLagByReplica[replica] = UNBOUNDED;
            return;
        }
        minLagByReplica[replica] = Math.min(minLagByReplica[replica], lagMicros);
        requireAtMost(replica, "cluster time has fallen behind", lagMicros, baseErrorMicros + minLagByReplica[replica]);
    }

    /** A start under a wrong majority can set any time. The bounds then move to that time, and apply again from there. */
    private void widenBounds(int replica, ClockSample sample) {
        if (!hasWrongMajority()) {
            return;
        }
        long errorMicros = sample.clusterMicros() - getTrueMicros();
        // A jump that wrong wall clocks confirm looks like a suspension of the other machines.
        if (jumpedUntil[replica] > context.getTime()) {
            maxLeadMicros = Math.max(maxLeadMicros, baseErrorMicros + errorMicros);
        }
        int startingCount = Integer.bitCount(findMask(startingUntil));
        if (startingCount == 0) {
            return;
        }
        // A peer can take either clock of this heartbeat.
        long wallErrorMicros = sample.wallMicros() - getTrueMicros();
        maxLagMicros = Math.max(maxLagMicros, baseErrorMicros - Math.min(errorMicros, wallErrorMicros));
        if (startingCount >= majoritySize || findMask(jumpedUntil) != 0) {
            maxLeadMicros = Math.max(maxLeadMicros, baseErrorMicros + Math.max(errorMicros, wallErrorMicros));
        }
        startWindow();
    }

    /** A single replica is its own majority, and sends no heartbeats that would show which time it has taken. */
    private void widenBoundsOfSingleReplica(long errorMicros) {
        if (majoritySize == 1 && Math.abs(errorMicros) > Scenario.MAX_SKEW) {
            maxLeadMicros = Math.max(maxLeadMicros, baseErrorMicros + errorMicros);
            maxLagMicros = Math.max(maxLagMicros, baseErrorMicros - errorMicros);
        }
    }

    /** Once every running replica has reported established times for a whole window, none may leave their range. */
    private void narrowBounds(int replica, boolean isEstablished, long errorMicros) {
        if (!isEstablished) {
            startWindow();
            return;
        }
        windowLeadMicros = Math.max(windowLeadMicros, errorMicros);
        windowLagMicros = Math.max(windowLagMicros, -errorMicros);
        windowReporterMask |= 1 << replica;
        if (context.getTime() - windowStartedAt > MAX_SAMPLE_ROUND_TRIP + MAX_SAMPLE_AGE
                && (runningMask & ~windowReporterMask) == 0) {
            // A stopped replica can bring its stored time back.
            long leadMicros = Math.max(windowLeadMicros, maxStoredMicros - getTrueMicros());
            maxLeadMicros = Math.min(maxLeadMicros, baseErrorMicros + leadMicros);
            maxLagMicros = Math.min(maxLagMicros, baseErrorMicros + windowLagMicros);
            startWindow();
        }
    }

    private void startWindow() {
        windowStartedAt = context.getTime();
        windowLeadMicros = 0;
        windowLagMicros = 0;
        windowReporterMask = 0;
    }

    /** Only a wrong majority may move cluster time, by 1 ms/s. */
    private void applySlew() {
        long elapsedSeconds = Math.ceilDiv(context.getTime(), SECOND) - Math.ceilDiv(slewedAt, SECOND);
        slewedAt = context.getTime();
        if (hasWrongMajority()) {
            maxLeadMicros += elapsedSeconds * MILLISECOND;
            maxLagMicros += elapsedSeconds * MILLISECOND;
        }
    }

    private boolean hasWrongMajority() {
        return 2 * Integer.bitCount(findMask(wrongUntil) | findMask(jumpedUntil)) >= wrongUntil.length;
    }

    /** A condition that ends remains visible to the peers until their samples have expired. */
    private void updateExpiry(long[] expiries, int replica, boolean isActive) {
        expiries[replica] = isActive
                ? UNBOUNDED
                : Math.min(expiries[replica], context.getTime() + maxRoundTripMicros + MAX_SAMPLE_AGE);
    }

    private int findMask(long[] expiries) {
        int mask = 0;
        for (int replica = 0; replica < expiries.length; replica++) {
            mask |= expiries[replica] > context.getTime() ? 1 << replica : 0;
        }
        return mask;
    }

    private static void requireAtMost(int replica, String problem, long errorMicros, long maxErrorMicros) {
        if (errorMicros > maxErrorMicros) {
            throw new Violation(
                    Property.CLUSTER_TIME,
                    "R%d's %s by %d us; expected at most %d",
                    replica,
                    problem,
                    errorMicros,
                    maxErrorMicros);
        }
    }

    private long getTrueMicros() {
        return Trace.EPOCH_MICROS + context.getTime();
    }
}
