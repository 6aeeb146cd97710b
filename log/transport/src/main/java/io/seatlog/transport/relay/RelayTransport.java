package io.seatlog.transport.relay;

import io.seatlog.transport.Transport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds a {@link Relay} to a transport of direct links. All replicas of a cluster must use it. */
public final class RelayTransport implements Transport {
    private static final Logger LOG = LoggerFactory.getLogger(RelayTransport.class);

    private final Transport direct;
    private final Relay relay;
    private final Thread ticker;
    private final Map<Integer, Route> relayedRoutes = new ConcurrentSkipListMap<>();

    /** Takes ownership of {@code direct}. */
    public RelayTransport(Transport direct, int self, int replicaCount) {
        this.direct = direct;
        relay = new Relay(self, replicaCount, direct::send, () -> System.nanoTime() / 1000, this::onRouteChanged);
        ticker = Thread.ofPlatform().daemon().name("transport-relay-" + self).unstarted(this::runTicks);
    }

    @Override
    public void start(Receiver receiver) {
        direct.start((peer, bytes) -> relay.receiveBytes(peer, bytes, receiver));
        ticker.start();
    }

    /** See {@link Relay#sendMessage}. */
    @Override
    public void send(int peer, Lane lane, byte[] message) {
        relay.sendMessage(peer, lane, message);
    }

    @Override
    public void deferReceiving(long delayMicros, Runnable onReceived) {
        direct.deferReceiving(delayMicros, onReceived);
    }

    /** Covers the first hop of the route. Each forwarder measures its own links. */
    @Override
    public long getQueueDelayMicros(int peer) {
        return direct.getQueueDelayMicros(relay.getRoute(peer).getFirstHop());
    }

    public boolean hasRelayedRoute() {
        return relay.hasRelayedRoute();
    }

    public List<Route> listRelayedRoutes() {
        return List.copyOf(relayedRoutes.values());
    }

    @Override
    public long getSentDatagramBytes() {
        return direct.getSentDatagramBytes();
    }

    @Override
    public void close() {
        ticker.interrupt();
        direct.close();
    }

    private void runTicks() {
        try {
            while (true) {
                relay.runTick();
                TimeUnit.MICROSECONDS.sleep(Relay.TICK_MICROS);
            }
        } catch (InterruptedException exception) {
            LOG.debug("The transport is closed", exception);
        }
    }

    private void onRouteChanged(Route route) {
        if (route.isDirect()) {
            relayedRoutes.remove(route.getDestination());
            LOG.info("Sending to replica {} directly", route.getDestination());
        } else {
            relayedRoutes.put(route.getDestination(), route);
            LOG.warn("Relaying to replica {} through replicas {}", route.getDestination(), route.listForwarders());
        }
    }
}
