package io.seatlog.transport.relay;

import io.seatlog.transport.Transport;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds a {@link Relay} to a transport of direct links. All replicas of a cluster must use it. */
public final class RelayTransport implements Transport {
    private static final Logger LOG = LoggerFactory.getLogger(RelayTransport.class);

    private final Transport direct;
    private final int self;
    private final Thread ticker;
    private volatile MemberRelay relay;

    /**
     * Takes ownership of {@code direct}.
     *
     * @param self the own member ID, which is at least {@code replicaCount} for a replica that was added later
     * @param replicaCount the size of the first epoch
     */
    public RelayTransport(Transport direct, int self, int replicaCount) {
        this.direct = direct;
        this.self = self;
        relay = new MemberRelay(
                direct,
                self,
                1,
                self < replicaCount ? IntStream.range(0, replicaCount).boxed().toList() : List.of(self));
        ticker = Thread.ofPlatform().daemon().name("transport-relay-" + self).unstarted(this::runTicks);
    }

    /** Finds routes among {@code memberIds} from now on. A replica that is not among them has only direct links. */
    public void startEpoch(long epochNumber, List<Integer> memberIds) {
        relay = new MemberRelay(direct, self, epochNumber, memberIds.contains(self) ? memberIds : List.of(self));
    }

    @Override
    public void updatePeers(Map<Integer, InetSocketAddress> members, IntPredicate isRemoved) {
        direct.updatePeers(members, isRemoved);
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

    /** Any link can carry a critical peer's messages while routes are relayed. */
    @Override
    public void deferReceiving(long delayMicros, IntPredicate isCritical) {
        direct.deferReceiving(relay.hasRelayedRoute() ? 0 : delayMicros, isCritical);
    }

    /** Covers the first hop of the route. Each forwarder measures its own links. */
    @Override
    public long getQueueDelayMicros(int peer) {
        return direct.getQueueDelayMicros(relay.getFirstHopId(peer));
    }

    public boolean hasRelayedRoute() {
        return relay.hasRelayedRoute();
    }

    public List<Route> listRelayedRoutes() {
        return relay.listRelayedRoutes();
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
}
