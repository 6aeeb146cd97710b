package io.seatlog.transport.relay;

import io.seatlog.transport.Transport;
import io.seatlog.transport.Transport.Lane;
import io.seatlog.transport.Transport.Receiver;
import io.seatlog.transport.relay.RelayFrame.Reports;
import io.seatlog.transport.relay.RelayFrame.Routed;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Sends each message over exactly one route, which its source chooses, and forwards the messages of peers. It stores no
 * message, so the queues of the links bound a forwarder's memory. Thread-safe and deterministic.
 */
public final class Relay {
    /** The interval at which the owner must call {@link #runTick}. Missed ticks must not be repeated. */
    public static final long TICK_MICROS = RelayTimeouts.TICK_MICROS;

    private final int self;
    private final int replicaCount;
    private final Links links;
    private final Router router;

    public Relay(
            int self, int replicaCount, Links links, LongSupplier monotonicMicros, Consumer<Route> onRouteChanged) {
        this.self = self;
        this.replicaCount = replicaCount;
        this.links = links;
        router = new Router(self, replicaCount, links, monotonicMicros, onRouteChanged);
    }

    /** Whether {@code bytes} on a link are a frame of the relay, and not a message on its direct route. */
    public static boolean isRelayFrame(byte[] bytes) {
        return RelayCodec.isFrame(bytes);
    }

    public Route getRoute(int peer) {
        return router.getRoute(peer);
    }

    public boolean hasRelayedRoute() {
        for (int peer = 0; peer < replicaCount; peer++) {
            if (!router.getRoute(peer).isDirect()) {
                return true;
            }
        }
        return false;
    }

    public void runTick() {
        router.runTick();
    }

    /** Like {@link Transport#send}. {@code message} must not start with a zero byte, which marks the relay's frames. */
    public void sendMessage(int peer, Lane lane, byte[] message) {
        if (isRelayFrame(message)) {
            throw new IllegalArgumentException("message starts with the byte 0, which is reserved for relay frames");
        }
        Route route = router.getRoute(peer);
        if (route.isDirect()) {
            sendOnLink(peer, lane, message);
        } else {
            sendOnLink(route.getFirstHop(), lane, RelayCodec.encodeRouted(route, lane, message));
        }
    }

    /**
     * Handles what has arrived on the link from {@code peer}, and passes a message for this replica to {@code receiver}.
     *
     * @throws IllegalArgumentException if {@code bytes} are a malformed frame
     */
    public void receiveBytes(int peer, byte[] bytes, Receiver receiver) {
        router.recordInboundTraffic(peer);
        if (!isRelayFrame(bytes)) {
            receiver.onMessage(peer, bytes);
            return;
        }
        switch (RelayCodec.decodeFrame(bytes, replicaCount)) {
            case RelayFrame.Probe probe -> router.onProbe(peer, probe);
            case Reports reports -> router.onReports(peer, reports);
            case Routed routed -> receiveRouted(peer, routed, bytes, receiver);
        }
    }

    private void receiveRouted(int peer, Routed frame, byte[] bytes, Receiver receiver) {
        List<Integer> replicas = frame.route().replicas();
        int index = replicas.indexOf(self);
        if (index < 1 || replicas.get(index - 1) != peer) {
            throw new IllegalArgumentException(
                    "relay frame's route is " + replicas + ", expected a hop from " + peer + " to " + self);
        }
        if (index < frame.route().getHopCount()) {
            sendOnLink(replicas.get(index + 1), frame.lane(), bytes);
        } else {
            byte[] message = new byte[frame.message().remaining()];
            frame.message().get(message);
            receiver.onMessage(replicas.getFirst(), message);
        }
    }

    private void sendOnLink(int peer, Lane lane, byte[] bytes) {
        // A bulk message can be queued for seconds, so it does not replace a keepalive.
        if (lane == Lane.CONSENSUS) {
            router.recordOutboundTraffic(peer);
        }
        links.send(peer, lane, bytes);
    }
}
