package io.seatlog.transport.relay;

import io.seatlog.transport.Transport;
import io.seatlog.transport.Transport.Lane;
import io.seatlog.transport.Transport.Receiver;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Relay} among the members of one epoch, addressed by member IDs. Its frames name indexes, so they carry the low
 * bits of the epoch, and those of other epochs are dropped. Other replicas are reached only directly.
 */
final class MemberRelay {
    private static final Logger LOG = LoggerFactory.getLogger(MemberRelay.class);
    private static final int TYPE_BITS = 2;
    private static final int TYPE_MASK = (1 << TYPE_BITS) - 1;

    private final Transport direct;
    private final List<Integer> memberIds;
    private final byte epochBits;
    private final Relay relay;
    private final Map<Integer, Route> relayedRoutes = new ConcurrentSkipListMap<>();

    /** @param memberIds by index, with {@code selfId} */
    MemberRelay(Transport direct, int selfId, long epochNumber, List<Integer> memberIds) {
        this.direct = direct;
        this.memberIds = List.copyOf(memberIds);
        epochBits = (byte) ((epochNumber - 1) << TYPE_BITS);
        relay = new Relay(
                memberIds.indexOf(selfId),
                memberIds.size(),
                this::sendOnLink,
                () -> System.nanoTime() / 1000,
                this::onRouteChanged);
    }

    void sendMessage(int peerId, Lane lane, byte[] message) {
        int index = memberIds.indexOf(peerId);
        if (index < 0) {
            direct.send(peerId, lane, message);
        } else {
            relay.sendMessage(index, lane, message);
        }
    }

    void receiveBytes(int peerId, byte[] bytes, Receiver receiver) {
        int index = memberIds.indexOf(peerId);
        if (Relay.isRelayFrame(bytes) && bytes.length > 1) {
            if (index < 0 || (byte) (bytes[1] & ~TYPE_MASK) != epochBits) {
                return;
            }
            bytes[1] = (byte) (bytes[1] & TYPE_MASK);
        }
        if (index < 0) {
            receiver.onMessage(peerId, bytes);
        } else {
            relay.receiveBytes(index, bytes, (source, message) -> receiver.onMessage(memberIds.get(source), message));
        }
    }

    int getFirstHopId(int peerId) {
        int index = memberIds.indexOf(peerId);
        return index < 0 ? peerId : memberIds.get(relay.getRoute(index).getFirstHop());
    }

    boolean hasRelayedRoute() {
        return relay.hasRelayedRoute();
    }

    List<Route> listRelayedRoutes() {
        return List.copyOf(relayedRoutes.values());
    }

    void runTick() {
        relay.runTick();
    }

    private void sendOnLink(int index, Lane lane, byte[] bytes) {
        if (Relay.isRelayFrame(bytes)) {
            bytes[1] |= epochBits;
        }
        direct.send(memberIds.get(index), lane, bytes);
    }

    private void onRouteChanged(Route indexRoute) {
        var route = new Route(indexRoute.replicas().stream().map(memberIds::get).toList());
        if (route.isDirect()) {
            relayedRoutes.remove(route.getDestination());
            LOG.info("Sending to replica {} directly", route.getDestination());
        } else {
            relayedRoutes.put(route.getDestination(), route);
            LOG.warn("Relaying to replica {} through replicas {}", route.getDestination(), route.listForwarders());
        }
    }
}
