package io.seatlog.client.internal;

import io.seatlog.client.ClientOptions;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The connections of one client, and the choice among them. Confined to the event loop. */
public final class ReplicaSet {
    public enum Order {
        LISTED,
        MEASURED_ROUND_TRIP
    }

    /** A smaller difference is measurement noise, and the listed order decides. */
    private static final long ROUND_TRIP_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    public final List<ReplicaConnection> connections;

    private final Order order;

    ReplicaSet(
            ClientOptions options,
            Order order,
            TaskScheduler scheduler,
            List<? extends ReplicaChannel> channels,
            ReplicaConnection.Listener listener) {
        this.order = order;
        connections = IntStream.range(0, options.endpoints().size())
                .mapToObj(index -> new ReplicaConnection(index, options, scheduler, channels.get(index), listener))
                .toList();
    }

    /** Returns the nearest reachable replica of the best rank, or null if none is reachable. */
    public @Nullable ReplicaConnection selectReplica(long triedReplicas) {
        return selectBestReplica(triedReplicas, false);
    }

    /** Like {@link #selectReplica}, among the replicas that are ready and not congested. */
    @Nullable
    ReplicaConnection selectWritableReplica(long triedReplicas) {
        return selectBestReplica(triedReplicas, true);
    }

    private @Nullable ReplicaConnection selectBestReplica(long triedReplicas, boolean mustBeWritable) {
        ReplicaConnection best = null;
        int bestRank = Integer.MAX_VALUE;
        for (ReplicaConnection candidate : connections) {
            if (candidate.isReachable()
                    && (!mustBeWritable || (candidate.health.isReady() && !candidate.isCongested()))) {
                int rank = computeRank(candidate, triedReplicas);
                if (best == null || rank < bestRank || (rank == bestRank && isNearer(candidate, best))) {
                    best = candidate;
                    bestRank = rank;
                }
            }
        }
        return best;
    }

    boolean hasReadyUntriedReplica(long triedReplicas) {
        ReplicaConnection best = selectReplica(triedReplicas);
        return best != null && best.health.isReady() && (best.bit & triedReplicas) == 0;
    }

    /** Returns true if a replica is ready and no nearer one can result from the initial probes. */
    boolean isNearestReplicaKnown() {
        for (ReplicaConnection replica : connections) {
            if (order == Order.LISTED && replica.health.isReady()) {
                return true;
            }
            if (!replica.hasCompletedInitialProbes()) {
                return false;
            }
        }
        return hasReadyUntriedReplica(0);
    }

    /** Lower is better. Readiness matters most, then being untried, then being past probation. */
    private static int computeRank(ReplicaConnection replica, long triedReplicas) {
        return (replica.health.isReady() ? 0 : 4)
                + ((replica.bit & triedReplicas) == 0 ? 0 : 2)
                + (replica.health.getState() == ReplicaHealth.State.HEALTHY ? 0 : 1);
    }

    private boolean isNearer(ReplicaConnection candidate, ReplicaConnection best) {
        return order == Order.MEASURED_ROUND_TRIP
                && candidate.health.getRoundTripNanos() + ROUND_TRIP_MARGIN_NANOS < best.health.getRoundTripNanos();
    }
}
