package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.core.message.Message.Heartbeat;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Records which heartbeats request a laggard's reserve within the time limit. It observes their senders, since a receiver that
 * has missed heartbeats cannot distinguish a new request from an expired one.
 */
final class ReserveRequests {
    private static final long MAX_DURATION_MICROS = 5 * SECOND;

    private record HeartbeatId(int sender, long monotonicMicros) {}

    /** By sender, the first heartbeat of its current request. */
    private final Map<Integer, Heartbeat> firstHeartbeats = new HashMap<>();

    private final Map<HeartbeatId, Long> openTimestamps = new HashMap<>();

    void onHeartbeatSent(int sender, Heartbeat heartbeat) {
        if (!heartbeat.backlog().requestsReserve()) {
            firstHeartbeats.remove(sender);
            return;
        }
        Heartbeat first = firstHeartbeats.computeIfAbsent(sender, _ -> heartbeat);
        long sentAt = heartbeat.clock().monotonicMicros();
        if (sentAt - first.clock().monotonicMicros() <= MAX_DURATION_MICROS) {
            openTimestamps.put(
                    new HeartbeatId(sender, sentAt),
                    Math.max(first.clock().clusterMicros(), first.knownThrough().get(sender)));
        }
    }

    /** Returns the timestamp through which instances precede the request, or null if {@code heartbeat} has no valid request. */
    @Nullable
    Long findOpenThrough(int sender, Heartbeat heartbeat) {
        return openTimestamps.get(new HeartbeatId(sender, heartbeat.clock().monotonicMicros()));
    }
}
