package io.seatlog.transport;

import io.seatlog.transport.datagram.CodecWarmup;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** One connection for each direction, peer and lane. */
final class NettyTransport implements Transport {
    private final TransportOptions options;
    private final Carrier carrier;
    private final @Nullable PeerTls tls;
    private final Network network;
    private final Map<LinkKey, OutboundLink> links = new ConcurrentHashMap<>();
    private final LongAdder sentDatagramBytes = new LongAdder();
    private final SendQueueBudget sendQueueBudget = new SendQueueBudget();
    private volatile @Nullable EventLoops loops;

    NettyTransport(TransportOptions options, Carrier carrier, Network network) {
        this.options = options;
        this.carrier = carrier;
        this.network = network;
        PeerCredentials credentials = options.credentials();
        tls = credentials == null ? null : new PeerTls(options.clusterId(), options.self(), credentials);
        for (int replica = 0; tls == null && replica < options.addresses().size(); replica++) {
            options.resolveAddress(replica);
        }
        if (carrier == Carrier.UDP
                || !TransportOptions.isLoopback(options.addresses().get(options.self()))) {
            CodecWarmup.startWarmup();
        }
    }

    @Override
    public synchronized void start(Receiver receiver) {
        if (loops != null) {
            throw new IllegalStateException("the transport was already started");
        }
        loops = new EventLoops(options);
        Endpoint endpoint = new Endpoint(
                options,
                carrier,
                network,
                tls,
                loops,
                new FailureLog(),
                new PeerAddresses(options),
                sentDatagramBytes,
                sendQueueBudget);
        // The receiver may send as soon as the listener is bound, so the links must exist before that.
        for (int peer = 0; peer < options.addresses().size(); peer++) {
            for (Lane lane : Lane.values()) {
                if (options.isPeer(peer)) {
                    LinkKey key = new LinkKey(peer, lane);
                    links.put(key, new OutboundLink(endpoint, key, sendQueueBudget));
                }
            }
        }
        try {
            new PeerListener(endpoint, receiver).bindSockets();
        } catch (RuntimeException e) {
            close();
            throw e;
        }
        links.values().forEach(OutboundLink::connectPeer);
    }

    @Override
    public void send(int peer, Lane lane, byte[] message) {
        if (!options.isPeer(peer)) {
            throw new IllegalArgumentException("peer is " + peer + ", expected the index of another replica");
        }
        if (message.length > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException(
                    "message has " + message.length + " bytes, expected at most " + MAX_MESSAGE_BYTES);
        }
        OutboundLink link = links.get(new LinkKey(peer, lane));
        if (link != null) {
            link.send(message);
        }
    }

    @Override
    public void deferReceiving(long delayMicros, Runnable onReceived) {
        EventLoops started = loops;
        if (started != null) {
            started.deferReceiving(delayMicros * 1000, onReceived);
        }
    }

    @Override
    public void setMaxQueuedBytes(long byteCount) {
        sendQueueBudget.setMaxBytes(byteCount);
    }

    @Override
    public long getQueueDelayMicros(int peer) {
        OutboundLink link = links.get(new LinkKey(peer, Lane.CONSENSUS));
        return link == null ? 0 : link.getQueueDelayNanos() / 1_000;
    }

    @Override
    public long getSentDatagramBytes() {
        return sentDatagramBytes.sum();
    }

    @Override
    public synchronized void close() {
        links.clear();
        if (tls != null) {
            tls.close();
        }
        if (loops != null) {
            loops.close();
        }
    }
}
