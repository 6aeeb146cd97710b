package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.ClockSample;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.simulator.Violation.Property;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Checks that cluster time, limits and executed timestamps stay near the true time. A fault that docs/promises.md excuses
 * widens the bounds, and they narrow again to the error that remains.
 */
final class ClusterTimeChecker {
    private static final long MAX_EXECUTION_LEAD = 100 * MILLISECOND;
    private static final long MAX_UNCONFIRMED_LEAD = 1800 * MILLISECOND;
    private static final long MAX_SAMPLE_ROUND_TRIP = 1200 * MILLISECOND;
    private static final long MAX_SAMPLE_AGE = 600 * MILLISECOND;
    private static final long UNBOUNDED = Long.MAX_VALUE / 2;

    /** Request IDs may lead by 10 s, so a cluster must serve correct clocks at this lag, whatever has caused it. */
    private static final long MAX_SERVED_LAG = 8 * SECOND;

    /** A peer that was heard this recently still counts as heard at the next heartbeat. */
    private static final long MAX_HEARD_AGE = 500 * MILLISECOND;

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
    private final long healthyRoundTripMicros;
    private final long maxRoundTripMicros;
    private final LimitBounds limitBounds;
    private final AmbiguousLags ambiguousLags;
    private final long[] wallOffsets;

    /** Per replica, the lowest wall offset since its start. A replica may discount a later step forward. */
    private final long[] minWallOffsets;

    /** Per replica, until when a peer can hold a sample in which its time is not established. */
    private final long[] startingUntil;

    /** Per replica, until when a peer can hold a sample of a wrong wall clock. */
    private final long[] wrongUntil;

    /** The same for a wall clock that is behind. */
    private final long[] slowUntil;

    /** The same for a slow wall clock that has stepped since, and that the stored time had not refuted. */
    private final long[] unrefutedUntil;

    /** The same for a time that a jump of the monotonic clock has advanced. */
    private final long[] jumpedUntil;

    /** Per replica, the lowest lag of its established time since its last start or suspension. */
    private final long[] minLagByReplica;

    /** The bound of both errors while no fault excuses more. */
    private final long baseErrorMicros;

    private int runningMask;

    /** The processes whose wall clock has changed while, or so that, a majority was wrong. */
    private int steppedMask;

    /** The processes whose wall clock is so far before the stored time that it is known to be wrong. */
    private int refutedMask;

    private long maxLeadMicros;
    private long maxLagMicros;
    private long slewedAt;

    /** The extremes so far of all wall clocks and cluster times, relative to the true time. */
    private long highestErrorMicros;

    private long lowestErrorMicros;

    /** The part of {@link #maxRoundTripMicros} that recent samples, or a lead that they have left, justify. */
    private long excusedRoundTripMicros;

    /** A stored time outlasts the bound under which it was valid. */
    private long maxStoredMicros;

    private long windowStartedAt;
    private long windowLeadMicros;
    private long windowLagMicros;
    private long windowRoundTripMicros;
    private int windowReporterMask;

    ClusterTimeChecker(Context context) {
        this.context = context;
        Scenario scenario = context.scenario();
        majoritySize = scenario.getReplicaCount() / 2 + 1;
        limitBounds = new LimitBounds(context);
        ambiguousLags = new AmbiguousLags(context);
        healthyRoundTripMicros = 2 * scenario.getMaxRouteMicros() + 4 * scenario.maxSyncMicros() + MILLISECOND;
        maxRoundTripMicros = Collections.disjoint(scenario.faultKinds(), DELAY_FAULTS)
                ? healthyRoundTripMicros
                : MAX_SAMPLE_ROUND_TRIP;
        // A sample cannot tell a clock error from a message delay, and clocks within 20 ms count as equal.
        baseErrorMicros = Scenario.MAX_SKEW + maxRoundTripMicros + 20 * MILLISECOND;
        maxLeadMicros = baseErrorMicros;
        maxLagMicros = baseErrorMicros;
        wallOffsets = new long[scenario.getReplicaCount()];
        minWallOffsets = new long[scenario.getReplicaCount()];
        startingUntil = new long[scenario.getReplicaCount()];
        wrongUntil = new long[scenario.getReplicaCount()];
        slowUntil = new long[scenario.getReplicaCount()];
        unrefutedUntil = new long[scenario.getReplicaCount()];
        jumpedUntil = new long[scenario.getReplicaCount()];
        minLagByReplica = new long[scenario.getReplicaCount()];
        Arrays.fill(minLagByReplica, UNBOUNDED);
    }

    void onStarted(int replica) {
        runningMask |= 1 << replica;
        ambiguousLags.onStarted(replica);
        steppedMask &= ~(1 << replica);
        refutedMask &= ~(1 << replica);
        minWallOffsets[replica] = wallOffsets[replica];
        limitBounds.onPeersHeard(replica, 0);
        minLagByReplica[replica] = UNBOUNDED;
    }

    void onStopped(int replica) {
        runningMask &= ~(1 << replica);
        ambiguousLags.onStopped(replica);
        updateExpiry(startingUntil, replica, false);
        updateExpiry(jumpedUntil, replica, false);
    }

    void onWallOffset(int replica, long offsetMicros) {
        applySlew();
        if (wallOffsets[replica] < -Scenario.MAX_SKEW && (refutedMask >> replica & 1) == 0) {
            unrefutedUntil[replica] = context.getTime() + maxRoundTripMicros + MAX_SAMPLE_AGE;
        }
        wallOffsets[replica] = offsetMicros;
        highestErrorMicros = Math.max(highestErrorMicros, offsetMicros);
        minWallOffsets[replica] = Math.min(minWallOffsets[replica], offsetMicros);
        refutedMask &= ~(1 << replica);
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
        highestErrorMicros += jumpMicros;
        minLagByReplica[replica] = UNBOUNDED;
    }

    void onSyncDelay(int replica, long delayMicros) {
        limitBounds.onSyncDelay(replica, delayMicros);
    }

    /** Takes the round trip of a clock sample. */
    void onRoundTrip(long roundTripMicros) {
        windowRoundTripMicros = Math.clamp(roundTripMicros, windowRoundTripMicros, maxRoundTripMicros);
        excusedRoundTripMicros = Math.max(excusedRoundTripMicros, windowRoundTripMicros);
    }

    /** Cluster time loses the suspension if no replica in contact has measured it. */
    void onSuspension(int replica, long durationMicros) {
        maxLagMicros += durationMicros;
        lowestErrorMicros -= durationMicros;
        minLagByReplica[replica] = UNBOUNDED;
        startWindow();
    }

    /**
     * Returns the time for the request IDs of a client of the replicas in {@code replicaMask}. It follows {@code
     * clusterMicros} only as far from the true time as a fault excuses now.
     */
    long getClientMicros(long clusterMicros, int replicaMask) {
        long errorMicros = clusterMicros - getTrueMicros();
        if (errorMicros < 0 && errorMicros > -MAX_SERVED_LAG) {
            return getTrueMicros();
        }
        long minErrorMicros = baseErrorMicros - getLagBoundMicros(replicaMask) - findAmbiguousLagMicros(replicaMask);
        return getTrueMicros() + Math.clamp(errorMicros, minErrorMicros, maxLeadMicros - baseErrorMicros);
    }

    /**
     * Without a majority of other clocks, a slow one cannot be told from others that are ahead. A provisional time may then
     * be as early as that clock, unless the stored time refutes it.
     */
    private long findAmbiguousLagMicros(int replicaMask) {
        int doubtfulMask =
                ((findMask(slowUntil) & ~refutedMask) | findMask(unrefutedUntil) | steppedMask) & replicaMask;
        if (doubtfulMask == 0
                || Integer.bitCount(replicaMask & ~doubtfulMask) >= majoritySize
                || (findMask(startingUntil) & replicaMask) == 0) {
            return 0;
        }
        return baseErrorMicros
                - IntStream.range(0, minWallOffsets.length)
                        .filter(replica -> (doubtfulMask >> replica & 1) != 0)
                        .mapToLong(replica -> minWallOffsets[replica])
                        .reduce(0, Math::min);
    }

    /**
     * Must be called in the turn that created {@code output}.
     *
     * @param echoingMask the peers that have echoed a recent heartbeat. Only their clocks can have been sampled.
     */
    void checkOutput(int replica, Output output, int echoingMask) {
        Heartbeat lastHeartbeat = null;
        int heardMask = 0;
        for (Output.Transmission transmission : output.transmissions()) {
            for (Message message : transmission.envelope().messages()) {
                if (message instanceof Heartbeat heartbeat) {
                    lastHeartbeat = heartbeat;
                    ClockSample sample = heartbeat.clock();
                    boolean isHeard = sample.echoedMicros() != 0 && sample.echoDelayMicros() < MAX_HEARD_AGE;
                    heardMask |= isHeard ? 1 << transmission.peer() : 0;
                }
            }
        }
        if (lastHeartbeat != null) {
            limitBounds.onPeersHeard(replica, heardMask);
            updateAmbiguousLag(replica, heardMask & echoingMask, lastHeartbeat.clock());
            checkHeartbeat(replica, lastHeartbeat);
        }
        for (ExecutorInput input : output.executorInputs()) {
            if (input instanceof ExecutorInput.Proposed proposed) {
                checkExecution(replica, proposed.proposal().id().timestamp());
                checkHoldExtension(replica, proposed.proposal().batch().maxLagMillis() * MILLISECOND);
            }
        }
    }

    /** A replica takes a running time only up to the supported time, which a slow clock among too few peers lowers. */
    void updateAmbiguousLag(int replica, int sampledMask, ClockSample sample) {
        if (!sample.isEstablished()) {
            return;
        }
        int clockMask = sampledMask | 1 << replica;
        long lagMicros = baseErrorMicros + getTrueMicros() - sample.clusterMicros() - maxLagMicros;
        if (startingUntil[replica] == UNBOUNDED) {
            ambiguousLags.onEstablished(replica, lagMicros, findAmbiguousLagMicros(clockMask) - maxLagMicros);
        }
        int correctMask = clockMask & ~findMask(slowUntil) & ~steppedMask;
        ambiguousLags.onLag(replica, lagMicros, Integer.bitCount(correctMask) >= majoritySize);
        // The wall clocks confirm no time that is far behind them for another reason.
        if (maxLagMicros < MAX_UNCONFIRMED_LEAD) {
            ambiguousLags.expireExcuse(replica, sampledMask & ~findMask(startingUntil));
        }
    }

    private long getLagBoundMicros(int replicaMask) {
        return maxLagMicros + ambiguousLags.getExcusedMicros(replicaMask);
    }

    /** A command that executes before its timestamp sees holds expire early. No clock of this replica excuses that. */
    void checkExecution(int replica, long timestamp) {
        applySlew();
        requireAtMost(
                replica,
                "executed timestamp is ahead",
                timestamp - getTrueMicros(),
                getLeadBoundMicros() + MAX_EXECUTION_LEAD);
    }

    /** Only a difference between clocks may lengthen a hold. */
    void checkHoldExtension(int replica, long extensionMicros) {
        requireAtMost(
                replica,
                "hold is lengthened",
                extensionMicros,
                highestErrorMicros - lowestErrorMicros + baseErrorMicros);
    }

    void checkHeartbeat(int replica, Heartbeat heartbeat) {
        ClockSample sample = heartbeat.clock();
        long errorMicros = sample.clusterMicros() - getTrueMicros();
        lowestErrorMicros = Math.min(lowestErrorMicros, errorMicros);
        updateExpiry(startingUntil, replica, !sample.isEstablished());
        widenBounds(replica, sample);
        applySlew();
        if (errorMicros <= Scenario.MAX_SKEW) {
            updateExpiry(jumpedUntil, replica, false);
        }
        // After its monotonic clock has jumped, a replica is ahead until it hears its peers.
        boolean hasJumped = jumpedUntil[replica] > context.getTime();
        limitBounds.raiseBounds(getTrueMicros() + getLeadBoundMicros() + (hasJumped ? MAX_UNCONFIRMED_LEAD : 0));
        if (heartbeat.diskState() != DiskState.CURRENT) {
            limitBounds.onRejoining(replica);
        }
        requireAtMost(
                replica,
                "limit is ahead",
                heartbeat.requestedLimit() - getTrueMicros(),
                limitBounds.getMaxLimitMicros(replica) - getTrueMicros());
        if (!hasJumped && (sample.isEstablished() || heartbeat.announcement() != null)) {
            requireAtMost(replica, "cluster time is ahead", errorMicros, getLeadBoundMicros());
        }
        if (sample.isEstablished()) {
            requireAtMost(replica, "cluster time is behind", -errorMicros, getLagBoundMicros(1 << replica));
            checkNoTimeLost(replica, Math.max(0, -errorMicros));
        }
        long refutedBefore = sample.storedTime().wallMicros()
                - context.scenario().retryWindowMicros()
                - MAX_UNCONFIRMED_LEAD
                - baseErrorMicros;
        refutedMask = (refutedMask & ~(1 << replica)) | (sample.wallMicros() < refutedBefore ? 1 << replica : 0);
        maxStoredMicros = Math.max(maxStoredMicros, sample.storedTime().clusterMicros());
        narrowBounds(replica, sample.isEstablished(), errorMicros);
    }

    /** The promise is one round trip, so a delay fault excuses only the round trips that it has caused. */
    private long getLeadBoundMicros() {
        return maxLeadMicros
                - Math.max(0, maxRoundTripMicros - Math.max(healthyRoundTripMicros, excusedRoundTripMicros));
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
            lowestErrorMicros = Math.min(lowestErrorMicros, errorMicros);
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
            excusedRoundTripMicros = Math.clamp(leadMicros, windowRoundTripMicros, excusedRoundTripMicros);
            windowRoundTripMicros = 0;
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
