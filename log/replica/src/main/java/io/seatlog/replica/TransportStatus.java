package io.seatlog.replica;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.transport.relay.RelayTransport;
import io.seatlog.transport.relay.Route;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Adds what the protocol cannot see to its status. Relaying hides a link that is down, so no peer is suspected. */
final class TransportStatus {
    private TransportStatus() {}

    static LogStatus extendStatus(LogStatus status, RelayTransport transport) {
        List<Route> relayedRoutes = transport.listRelayedRoutes();
        Map<Metric, Long> metrics = new EnumMap<>(status.metrics());
        metrics.put(Metric.PEER_DATAGRAM_BYTES_TOTAL, transport.getSentDatagramBytes());
        metrics.put(Metric.RELAYED_PEERS, (long) relayedRoutes.size());
        List<String> notices = new ArrayList<>(status.notices());
        relayedRoutes.forEach(route -> notices.add(describeRoute(route)));
        return new LogStatus(status.state(), status.suspectedReplicas(), metrics, notices);
    }

    /** @param route has member IDs */
    static String describeRoute(Route route) {
        return "The link to %s is down, so messages go through %s. See docs/operations.md#cut-link."
                .formatted(
                        LogStatus.describeReplica(route.getDestination()),
                        route.listForwarders().stream()
                                .map(LogStatus::describeReplica)
                                .collect(Collectors.joining(", ")));
    }
}
