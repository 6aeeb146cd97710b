package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.simulator.Violation.Property;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Checks that each replica's cluster time and limit stay near the true time, wherever docs/protocol.md promises it. */
final class ClusterTimeChecker {
    private static final long LIMIT_LEAD = 3 * SECOND;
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

    /** Per replica, until when a peer can hold a sample of a wrong clock. */
    private final long[] wrongUntil;

    /** The bound of both errors while no fault excuses more. */
    private final long baseErrorMicros;

    private int slowMask;
    private int provisionalMask;
    private int jumpedMask;
    private boolean hadWrongMajority;
    private long maxLeadMicros;
    private long maxLagMicros;

    private long windowStartedAt;
    private long windowLagMicros;
    private int windowReporterMask;

    ClusterTimeChecker(Context context) {
        this.context = context;
        Scenario scenario = context.scenario();
        majoritySize = scenario.getReplicaCount() / 2 + 1;
        startingUntil = new long[scenario.getReplicaCount()];
        maxRoundTripMicros = Collections.disjoint(scenario.faultKinds(), DELAY_FAULTS)
                ? 2 * scenario.getMaxRouteMicros() + 4 * scenario.maxSyncMicros() + MILLISECOND
                : MAX_SAMPLE_ROUND_TRIP;
        // A sample cannot tell a clock error from a message delay, and clocks within 20 ms count as equal.
        baseErrorMicros = Scenario.MAX_SKEW + maxRoundTripMicros + 20 * MILLISECOND;
        maxLeadMicros = baseErrorMicros;
        maxLagMicros = baseErrorMicros;
        wrongUntil = new long[scenario.getReplicaCount()];
    }

    void onWallOffset(int replica, long offsetMicros) {
        wrongUntil[replica] = Math.abs(offsetMicros) > Scenario.MAX_SKEW
                ? UNBOUNDED
                : Math.min(wrongUntil[replica], getSampleExpiry());
        slowMask = offsetMicros < -Scenario.MAX_SKEW ? slowMask | 1 << replica : slowMask & ~(1 << replica);
        hadWrongMajority |= hasWrongMajority();
    }

    void onMonotonicJump(int replica) {
        jumpedMask |= 1 << replica;
        maxLeadMicros += MAX_UNCONFIRMED_LEAD;
    }

    /** Cluster time loses the suspension if no replica in contact has measured it. */
    void onSuspension(long durationMicros) {
        maxLagMicros += durationMicros;
        startWindow();
    }

    /** Returns the time for request IDs: the true time, unless a fault excuses an error of {@code clusterMicros}. */
    long getClientMicros(long clusterMicros) {
        long errorMicros = clusterMicros - getTrueMicros();
        boolean isExcused = errorMicros > 0
                ? maxLeadMicros > baseErrorMicros || hasWrongMajority()
                : maxLagMicros > baseErrorMicros
                        || hasWrongMajority()
                        || (provisionalMask != 0 && (slowMask != 0 || hadWrongMajority));
        return isExcused ? clusterMicros : getTrueMicros();
    }

    /** Must be called in the turn that created {@code output}. */
    void checkOutput(int replica, Output output) {
        for (Output.Transmission transmission : output.transmissions()) {
            for (Message message : transmission.envelope().messages()) {
                if (message instanceof Heartbeat heartbeat) {
                    checkHeartbeat(replica, heartbeat);
                    return;
                }
            }
        }
    }

    void checkHeartbeat(int replica, Heartbeat heartbeat) {
        boolean isEstablished = heartbeat.clock().isEstablished();
        if (!isEstablished) {
            startingUntil[replica] = UNBOUNDED;
        } else if (startingUntil[replica] == UNBOUNDED) {
            startingUntil[replica] = getSampleExpiry();
        }
        widenBounds(replica, heartbeat);
        long errorMicros = heartbeat.clock().clusterMicros() - getTrueMicros();
        requireAtMost(
                replica, "limit is ahead", heartbeat.requestedLimit() - LIMIT_LEAD - getTrueMicros(), maxLeadMicros);
        if (isEstablished) {
            requireAtMost(replica, "cluster time is behind", -errorMicros, maxLagMicros);
        }
        narrowLagBound(replica, isEstablished, -errorMicros);
        // After its monotonic clock has jumped, a replica is ahead until it hears its peers. Its limit holds it back.
        if (heartbeat.announcement() != null && heartbeat.clock().clusterMicros() <= heartbeat.requestedLimit()) {
            requireAtMost(
                    replica, "cluster time is ahead", errorMicros, maxLeadMicros + (jumpedMask != 0 ? LIMIT_LEAD : 0));
        }
    }

    /** A start under a wrong majority can set any time. The bounds then move to that time, and apply again from there. */
    private void widenBounds(int replica, Heartbeat heartbeat) {
        long startingCount = Arrays.stream(startingUntil)
                .filter(until -> until > context.getTime())
                .count();
        boolean isProvisional = heartbeat.clock().provenMicros() != 0;
        provisionalMask = isProvisional ? provisionalMask | 1 << replica : provisionalMask & ~(1 << replica);
        if (!hasWrongMajority() || startingCount == 0) {
            return;
        }
        // A peer can take either clock of this heartbeat.
        long errorMicros = heartbeat.clock().clusterMicros() - getTrueMicros();
        long wallErrorMicros = heartbeat.clock().wallMicros() - getTrueMicros();
        maxLagMicros = Math.max(maxLagMicros, baseErrorMicros - Math.min(errorMicros, wallErrorMicros));
        if (startingCount >= majoritySize || jumpedMask != 0) {
            maxLeadMicros = Math.max(maxLeadMicros, baseErrorMicros + Math.max(errorMicros, wallErrorMicros));
        }
        startWindow();
    }

    /** Once every replica has reported established times for a whole window, none may fall behind the earliest of them. */
    private void narrowLagBound(int replica, boolean isEstablished, long lagMicros) {
        if (!isEstablished) {
            startWindow();
            return;
        }
        windowLagMicros = Math.max(windowLagMicros, lagMicros);
        windowReporterMask |= 1 << replica;
        if (context.getTime() - windowStartedAt > MAX_SAMPLE_ROUND_TRIP + MAX_SAMPLE_AGE
                && windowReporterMask == context.scenario().getAllMask()) {
            maxLagMicros = Math.min(maxLagMicros, baseErrorMicros + windowLagMicros);
            startWindow();
        }
    }

    private void startWindow() {
        windowStartedAt = context.getTime();
        windowLagMicros = 0;
        windowReporterMask = 0;
    }

    private boolean hasWrongMajority() {
        int wrongMask = jumpedMask;
        for (int replica = 0; replica < wrongUntil.length; replica++) {
            wrongMask |= wrongUntil[replica] > context.getTime() ? 1 << replica : 0;
        }
        return 2 * Integer.bitCount(wrongMask) >= wrongUntil.length;
    }

    private long getSampleExpiry() {
        return context.getTime() + maxRoundTripMicros + MAX_SAMPLE_AGE;
    }

    private void requireAtMost(int replica, String problem, long errorMicros, long maxErrorMicros) {
        long maxSlewedErrorMicros = maxErrorMicros + context.getTime() / 1000;
        if (errorMicros > maxSlewedErrorMicros) {
            throw new Violation(
                    Property.CLUSTER_TIME,
                    "R%d's %s by %d us; expected at most %d",
                    replica,
                    problem,
                    errorMicros,
                    maxSlewedErrorMicros);
        }
    }

    private long getTrueMicros() {
        return Trace.EPOCH_MICROS + context.getTime();
    }
}
