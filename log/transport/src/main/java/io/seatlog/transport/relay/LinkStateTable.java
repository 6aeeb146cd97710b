package io.seatlog.transport.relay;

import io.seatlog.transport.relay.LinkReport.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;

/**
 * The latest report of each replica. The inbound links of a replica without a current report count as stable, so nothing
 * is relayed to a dead one. Nothing is relayed through it either, because its peers report its outbound links.
 */
final class LinkStateTable {
    /** Each forwarder costs bandwidth, and can fail. */
    private static final long HOP_COST_MICROS = 200_000;

    private final List<Link> defaultLinks;
    private final List<LinkReport> reports;
    private final long[] ageTicks;

    LinkStateTable(int replicaCount) {
        defaultLinks = Collections.nCopies(replicaCount, new Link(LinkState.STABLE, 0));
        reports = new ArrayList<>(Collections.nCopies(replicaCount, new LinkReport(0, defaultLinks)));
        ageTicks = new long[replicaCount];
    }

    List<LinkReport> listReports() {
        return List.copyOf(reports);
    }

    LinkReport getReport(int receiver) {
        return reports.get(receiver);
    }

    /** Stores {@code report} if it is newer, and returns whether that has changed the state of a link. */
    boolean mergeReport(int receiver, LinkReport report) {
        if (report.sequence() <= reports.get(receiver).sequence()) {
            return false;
        }
        ageTicks[receiver] = 0;
        return !reports.set(receiver, report).listStates().equals(report.listStates());
    }

    void countTick() {
        for (int receiver = 0; receiver < ageTicks.length; receiver++) {
            if (++ageTicks[receiver] == RelayTimeouts.EXPIRY_TICKS) {
                // The sequence number stays, so that a peer's copy cannot restore the report.
                reports.set(receiver, new LinkReport(reports.get(receiver).sequence(), defaultLinks));
            }
        }
    }

    /** Returns the state of the worst link of {@code route}. */
    LinkState getState(Route route) {
        LinkState worst = LinkState.STABLE;
        for (int hop = 0; hop < route.getHopCount(); hop++) {
            LinkState state = getLink(route, hop).state();
            worst = state.compareTo(worst) < 0 ? state : worst;
        }
        return worst;
    }

    /** Returns the replicas that report their link from {@code sender} as down. */
    int findCutReceiverMask(int sender) {
        int mask = 0;
        for (int receiver = 0; receiver < reports.size(); receiver++) {
            if (receiver != sender && reports.get(receiver).links().get(sender).state() == LinkState.DOWN) {
                mask |= 1 << receiver;
            }
        }
        return mask;
    }

    /** Whether a link between two replicas with current reports is not stable. */
    boolean hasImpairedLink() {
        for (int receiver = 0; receiver < reports.size(); receiver++) {
            for (int sender = 0; sender < reports.size(); sender++) {
                if (sender != receiver
                        && hasCurrentReport(sender)
                        && reports.get(receiver).links().get(sender).state() != LinkState.STABLE) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Searches the settled links with the Bellman-Ford algorithm, since a skewed cost can be negative. */
    Optional<Route> findCheapestRoute(int source, int destination) {
        Map<Integer, Route> cheapestRoutes = new HashMap<>();
        Queue<Route> prefixes = new ArrayDeque<>(List.of(new Route(List.of(source))));
        for (Route prefix = prefixes.poll(); prefix != null; prefix = prefixes.poll()) {
            for (int replica = 0; replica < reports.size(); replica++) {
                if (prefix.replicas().contains(replica) || !isSettled(prefix.getDestination(), replica)) {
                    continue;
                }
                Route route = prefix.appendReplica(replica);
                Route cheapest = cheapestRoutes.get(replica);
                if (cheapest == null || sumSkewedCosts(route) < sumSkewedCosts(cheapest)) {
                    cheapestRoutes.put(replica, route);
                    if (replica != destination) {
                        prefixes.add(route);
                    }
                }
            }
        }
        return Optional.ofNullable(cheapestRoutes.get(destination));
    }

    /** The result is comparable only among routes with the same ends. */
    long sumSkewedCosts(Route route) {
        long costMicros = 0;
        for (int hop = 0; hop < route.getHopCount(); hop++) {
            costMicros += HOP_COST_MICROS + getLink(route, hop).skewedCostMicros();
        }
        return costMicros;
    }

    /** Whether current reports show every link of {@code route} as settled, so that its cost is known. */
    boolean isSettled(Route route) {
        return getState(route).isSettled() && route.listForwarders().stream().allMatch(this::hasCurrentReport);
    }

    private boolean isSettled(int sender, int receiver) {
        return hasCurrentReport(receiver)
                && reports.get(receiver).links().get(sender).state().isSettled();
    }

    private boolean hasCurrentReport(int replica) {
        return reports.get(replica).sequence() > 0 && ageTicks[replica] < RelayTimeouts.EXPIRY_TICKS;
    }

    private Link getLink(Route route, int hop) {
        List<Integer> replicas = route.replicas();
        return reports.get(replicas.get(hop + 1)).links().get(replicas.get(hop));
    }
}
