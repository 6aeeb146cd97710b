package io.seatlog.transport.relay;

import io.seatlog.transport.relay.LinkReport.Link;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The latest report of each replica. The inbound links of a replica without a current report count as stable, so nothing
 * is relayed to a dead one. Nothing is relayed through it either, because its peers report its outbound links.
 */
final class LinkStateTable {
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

    /** Returns the route over stable links with the fewest hops, and among those the lowest delay. */
    Optional<Route> findShortestRoute(int source, int destination) {
        var unvisited = new BitSet();
        unvisited.set(0, reports.size());
        List<Route> frontier = List.of(new Route(List.of(source)));
        while (!frontier.isEmpty()) {
            for (Route route : frontier) {
                if (route.getDestination() == destination) {
                    return Optional.of(route);
                }
                unvisited.clear(route.getDestination());
            }
            List<Route> prefixes = frontier;
            frontier = unvisited.stream()
                    .boxed()
                    .flatMap(replica -> findFastestExtension(prefixes, replica))
                    .toList();
        }
        return Optional.empty();
    }

    private Stream<Route> findFastestExtension(List<Route> prefixes, int replica) {
        return prefixes.stream()
                .map(prefix -> prefix.appendReplica(replica))
                .filter(route -> getState(route) == LinkState.STABLE)
                .min(Comparator.comparingLong(this::sumSkewedDelays))
                .stream();
    }

    private long sumSkewedDelays(Route route) {
        return IntStream.range(0, route.getHopCount())
                .mapToLong(hop -> getLink(route, hop).skewedDelayMicros())
                .sum();
    }

    private Link getLink(Route route, int hop) {
        List<Integer> replicas = route.replicas();
        return reports.get(replicas.get(hop + 1)).links().get(replicas.get(hop));
    }
}
