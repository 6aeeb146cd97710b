package io.seatlog.transport.relay;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Chooses the route to one peer. It changes routes reluctantly, since each change reorders or delays messages. */
final class RouteSelector {
    /** A working route is replaced only by one that is cheaper by this much. */
    private static final long MIN_GAIN_MICROS = 150_000;

    private final int self;
    private final LinkStateTable table;
    private final Route directRoute;
    private volatile Route route;

    /** For how long a link of {@link #route} has been down. */
    private long downTicks;

    /** The route that should replace {@link #route}, and for how long it has been the cheapest. */
    private @Nullable Route challenger;

    private long challengerTicks;

    RouteSelector(int self, int peer, LinkStateTable table) {
        this.self = self;
        this.table = table;
        directRoute = Route.createDirect(self, peer);
        route = directRoute;
    }

    /** Thread-safe, unlike the other methods. */
    Route getRoute() {
        return route;
    }

    void countTick() {
        downTicks = table.getState(route) == LinkState.DOWN ? downTicks + 1 : 0;
        challengerTicks++;
    }

    /**
     * Returns whether the route has changed.
     *
     * @param hasJustResumed whether a pause of this replica may be the cause of the reported silence
     */
    boolean updateRoute(boolean hasJustResumed) {
        Route selected = switch (table.getState(directRoute)) {
            case STABLE -> directRoute;
            case RECOVERING -> table.isSettled(route) ? route : directRoute;
            case DEGRADED -> selectWithDegradedDirectLink();
            case DOWN -> selectWithoutDirectLink(hasJustResumed);
        };
        if (selected.equals(route)) {
            return false;
        }
        route = selected;
        downTicks = 0;
        challenger = null;
        return true;
    }

    private Route selectWithoutDirectLink(boolean hasJustResumed) {
        // The reports of a pause, of this replica or of a forwarder, still arrive after its end.
        boolean mayBeTransient = downTicks < RelayTimeouts.SETTLING_TICKS;
        if (hasJustResumed && mayBeTransient) {
            return route;
        }
        return findPreferredRoute().orElse(mayBeTransient ? route : directRoute);
    }

    /** Starts no relaying over degraded links, which would add to the congestion that may be their cause. */
    private Route selectWithDegradedDirectLink() {
        return findPreferredRoute()
                .filter(preferred -> preferred.equals(route) || table.getState(preferred) == LinkState.STABLE)
                .orElse(directRoute);
    }

    private Optional<Route> findPreferredRoute() {
        return table.findCheapestRoute(self, route.getDestination())
                .map(cheapest -> table.isSettled(route) && !shouldReplaceSettledRoute(cheapest) ? route : cheapest);
    }

    /**
     * After a forwarder's clock has changed, its offset does not cancel until the reports of both its links are new, so a route
     * through it can have any cost. A stable route is therefore kept until no earlier report can remain.
     */
    private boolean shouldReplaceSettledRoute(Route cheapest) {
        boolean isCheaper = table.sumSkewedCosts(route) - table.sumSkewedCosts(cheapest) >= MIN_GAIN_MICROS;
        if (!isCheaper || !cheapest.equals(challenger)) {
            challenger = isCheaper ? cheapest : null;
            challengerTicks = 0;
        }
        return isCheaper
                && (table.getState(route) != LinkState.STABLE || challengerTicks >= RelayTimeouts.EXPIRY_TICKS);
    }
}
