package io.seatlog.client.internal;

import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The connections of one client, and the choice among them. Confined to the event loop. */
public final class ReplicaSet {
    /** How the nearest replica is determined. */
    public enum Order {
        LISTED,
        MEASURED_ROUND_TRIP
    }

    /** A smaller difference is measurement noise, and the listed order decides. */
    private static final long LATENCY_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long MAX_MEASUREMENT_NANOS = TimeUnit.SECONDS.toNanos(2);

    final List<ReplicaConnection> connections = new ArrayList<>();

    private final Order order;
    private final long startNanos;
    private final BiFunction<Endpoint, ReplicaChannel, ReplicaConnection> createConnection;

    ReplicaSet(
            ClientOptions options,
            Order order,
            TaskScheduler scheduler,
            List<? extends ReplicaChannel> channels,
            ReplicaConnection.Listener listener) {
        this.order = order;
        startNanos = scheduler.getTimeNanos();
        var congestion = new CongestionDetector(startNanos);
        createConnection = (endpoint, channel) ->
                new ReplicaConnection(connections.size(), endpoint, options, scheduler, channel, congestion, listener);
        for (int index = 0; index < options.endpoints().size(); index++) {
            addConnection(options.endpoints().get(index), channels.get(index));
        }
    }

    /** Adds a replica with the next index. The next tick connects to it. */
    public void addConnection(Endpoint endpoint, ReplicaChannel channel) {
        connections.add(createConnection.apply(endpoint, channel));
    }

    /** Returns the best reachable replica, or null if there is none. */
    public @Nullable ReplicaConnection selectReplica(long triedReplicas, long nowNanos) {
        return selectReplica(triedReplicas, nowNanos, replica -> replica.health.isReachable());
    }

    /** Among the eligible replicas of the best rank, returns the nearest of all, or else the one that answers soonest. */
    @Nullable
    ReplicaConnection selectReplica(long triedReplicas, long nowNanos, Predicate<ReplicaConnection> isEligible) {
        ReplicaConnection nearest = findNearestReplica();
        ReplicaConnection best = null;
        int bestRank = Integer.MAX_VALUE;
        long bestLatencyNanos = 0;
        for (ReplicaConnection candidate : connections) {
            if (isEligible.test(candidate)) {
                int rank = 2 * computeRank(candidate, triedReplicas, nowNanos)
                        + (candidate.index == nearest.index ? 0 : 1);
                long latencyNanos = estimateLatencyNanos(candidate);
                if (rank < bestRank || (rank == bestRank && latencyNanos + LATENCY_MARGIN_NANOS < bestLatencyNanos)) {
                    best = candidate;
                    bestRank = rank;
                    bestLatencyNanos = latencyNanos;
                }
            }
        }
        return best;
    }

    /** Returns the round trip plus the commit latency. A replica that reports none is taken to be as slow as any. */
    long estimateLatencyNanos(ReplicaConnection replica) {
        long commitLatencyNanos = replica.getCommitLatencyNanos();
        if (commitLatencyNanos == 0) {
            for (ReplicaConnection other : connections) {
                commitLatencyNanos = Math.max(commitLatencyNanos, other.getCommitLatencyNanos());
            }
        }
        return replica.roundTrip.getRoundTripNanos() + commitLatencyNanos;
    }

    boolean hasReadyUntriedReplica(long triedReplicas) {
        for (ReplicaConnection replica : connections) {
            if (replica.health.isReady() && (replica.bit & triedReplicas) == 0) {
                return true;
            }
        }
        return false;
    }

    /** Returns a replica that serves although it advises hedging, or null if there is none, or another is ready. */
    @Nullable
    ReplicaConnection selectAdvisingReplica(long triedReplicas, long nowNanos) {
        return hasReadyUntriedReplica(0)
                ? null
                : selectReplica(triedReplicas, nowNanos, ReplicaConnection::canSendDespiteAdvice);
    }

    public boolean hasReadyReplica() {
        return hasReadyUntriedReplica(0);
    }

    boolean hasUsableReplica(long nowNanos) {
        return hasReadyUntriedReplica(0) || selectAdvisingReplica(0, nowNanos) != null;
    }

    /** Returns a message if a replica rejects the credentials and no other is reachable, and otherwise null. */
    public @Nullable String findAccessDenial() {
        String denial = null;
        for (ReplicaConnection replica : connections) {
            if (replica.health.isReachable()) {
                return null;
            }
            denial = denial != null ? denial : replica.getAccessDenial();
        }
        return denial;
    }

    public boolean isAccessDeniedEverywhere() {
        return connections.stream().allMatch(replica -> replica.getAccessDenial() != null);
    }

    boolean hasUnaryCalls() {
        return connections.stream().anyMatch(replica -> !replica.unaryHedges.isEmpty());
    }

    /** Returns true if a replica is usable and the first pings can find no nearer one. */
    boolean isNearestReplicaKnown(long nowNanos) {
        for (ReplicaConnection replica : connections) {
            if (order == Order.LISTED && replica.health.isReady()) {
                return true;
            }
            boolean isMeasuring = replica.health.isConnecting()
                    || (replica.health.isReachable() && !replica.roundTrip.hasEnoughSamples());
            if (isMeasuring && nowNanos - startNanos < MAX_MEASUREMENT_NANOS) {
                return false;
            }
        }
        return hasUsableReplica(nowNanos);
    }

    /** Commit latency is left out, so that load on a replica does not move its own region's clients away. */
    private ReplicaConnection findNearestReplica() {
        ReplicaConnection nearest = connections.get(0);
        if (order == Order.MEASURED_ROUND_TRIP) {
            for (ReplicaConnection candidate : connections) {
                if (getDistanceNanos(candidate) < getDistanceNanos(nearest) - LATENCY_MARGIN_NANOS) {
                    nearest = candidate;
                }
            }
        }
        return nearest;
    }

    private static long getDistanceNanos(ReplicaConnection replica) {
        return replica.roundTrip.hasSample() ? replica.roundTrip.getRoundTripNanos() : Long.MAX_VALUE;
    }

    /** Lower is better. Readiness matters most, then being untried, then being past probation and without a backlog. */
    private static int computeRank(ReplicaConnection replica, long triedReplicas, long nowNanos) {
        return (replica.health.isReady() ? 0 : 4)
                + ((replica.bit & triedReplicas) == 0 ? 0 : 2)
                + (replica.health.isStable(nowNanos) && !replica.isBacklogged(nowNanos) ? 0 : 1);
    }
}
