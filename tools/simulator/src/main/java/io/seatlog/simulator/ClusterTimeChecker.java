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

    private int wrongMask;
    private boolean hasMonotonicJump;
    private long maxLeadMicros;
    private long maxLagMicros;

    ClusterTimeChecker(Context context) {
        this.context = context;
        Scenario scenario = context.scenario();
        majoritySize = scenario.getReplicaCount() / 2 + 1;
        startingUntil = new long[scenario.getReplicaCount()];
        maxRoundTripMicros = Collections.disjoint(scenario.faultKinds(), DELAY_FAULTS)
                ? 2 * scenario.getMaxRouteMicros() + 4 * scenario.maxSyncMicros() + MILLISECOND
                : MAX_SAMPLE_ROUND_TRIP;
        // A sample cannot tell a clock error from a message delay, and clocks within 20 ms count as equal.
        maxLeadMicros = Scenario.MAX_SKEW + maxRoundTripMicros + 20 * MILLISECOND;
        maxLagMicros = maxLeadMicros;
    }

    void onWrongClock(int replica) {
        wrongMask |= 1 << replica;
    }

    void onMonotonicJump(int replica) {
        onWrongClock(replica);
        hasMonotonicJump = true;
        maxLeadMicros += MAX_UNCONFIRMED_LEAD;
    }

    /** Cluster time loses the suspension if no replica in contact has measured it. */
    void onSuspension(long durationMicros) {
        maxLagMicros += durationMicros;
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

    private void checkHeartbeat(int replica, Heartbeat heartbeat) {
        boolean isEstablished = heartbeat.clock().isEstablished();
        if (!isEstablished) {
            startingUntil[replica] = UNBOUNDED;
        } else if (startingUntil[replica] == UNBOUNDED) {
            startingUntil[replica] = context.getTime() + maxRoundTripMicros + MAX_SAMPLE_AGE;
        }
        updateBounds();
        long errorMicros = heartbeat.clock().clusterMicros() - getTrueMicros();
        requireAtMost(
                replica, "limit is ahead", heartbeat.requestedLimit() - LIMIT_LEAD - getTrueMicros(), maxLeadMicros);
        if (isEstablished) {
            requireAtMost(replica, "cluster time is behind", -errorMicros, maxLagMicros);
        }
        // After its monotonic clock has jumped, a replica is ahead until it hears its peers. Its limit holds it back.
        if (heartbeat.announcement() != null && heartbeat.clock().clusterMicros() <= heartbeat.requestedLimit()) {
            requireAtMost(
                    replica, "cluster time is ahead", errorMicros, maxLeadMicros + (hasMonotonicJump ? LIMIT_LEAD : 0));
        }
    }

    /** Removes the bounds that no longer hold. */
    private void updateBounds() {
        int wrongCount = Integer.bitCount(wrongMask);
        long startingCount = Arrays.stream(startingUntil)
                .filter(until -> until > context.getTime())
                .count();
        if (2 * wrongCount >= startingUntil.length) {
            maxLagMicros = startingCount > 0 ? UNBOUNDED : maxLagMicros;
            maxLeadMicros = startingCount >= majoritySize ? UNBOUNDED : maxLeadMicros;
        }
        if (hasMonotonicJump && (2 * wrongCount >= majoritySize || startingCount + wrongCount >= majoritySize)) {
            maxLeadMicros = UNBOUNDED;
        }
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
