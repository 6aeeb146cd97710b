package io.seatlog.transport.relay;

import java.util.List;

/**
 * What one replica reports about its inbound links.
 *
 * @param sequence a report replaces those with lower values
 * @param links by sender
 */
record LinkReport(long sequence, List<Link> links) {
    /**
     * @param skewedCostMicros the receiver's clock at an arrival minus the sender's at the departure, plus the penalty of
     *     {@link LinkCost}. Along a route, the clock offsets of the forwarders cancel, so the sums
     *     of two routes with the same ends are comparable.
     */
    record Link(LinkState state, long skewedCostMicros) {}

    List<LinkState> listStates() {
        return links.stream().map(Link::state).toList();
    }
}
