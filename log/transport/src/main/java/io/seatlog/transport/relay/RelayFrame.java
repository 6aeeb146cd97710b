package io.seatlog.transport.relay;

import io.seatlog.transport.Transport.Lane;
import java.nio.ByteBuffer;
import java.util.List;

/** What relays exchange, apart from messages on their direct link, which have no header. */
sealed interface RelayFrame {
    /** @param message a view, so that a forwarder copies nothing */
    record Routed(Route route, Lane lane, ByteBuffer message) implements RelayFrame {}

    /**
     * @param number rises by one in each tick in which the sender probes all its links
     * @param sentMicros the sender's monotonic time
     */
    record Probe(int number, long sentMicros) implements RelayFrame {}

    /** @param reports the sender's whole table, by replica */
    record Reports(Probe probe, List<LinkReport> reports) implements RelayFrame {}
}
