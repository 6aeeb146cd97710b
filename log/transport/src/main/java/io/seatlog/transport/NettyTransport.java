package io.seatlog.transport;

import io.seatlog.transport.datagram.CodecWarmup;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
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
    private final PeerAddresses peerAddresses;
    private volatile @Nullable Endpoint endpoint;
    private boolean isClosed;

    NettyTransport(TransportOptions options, Carrier carrier, Network network) {
        this.options = options;
        this.carrier = carrier;
        this.network = network;
        PeerCredentials credentials = options.credentials();
        tls = credentials == null ? null : new PeerTls(options.clusterId(), options.self(), credentials);
        if (tls == null) {
            options.addresses().keySet().forEach(options::resolveAddress);
        }
        peerAddresses = new PeerAddresses(options);
        if (carrier == Carrier.UDP || !TransportOptions.isLoopback(options.getAddress(options.self()))) {
            CodecWarmup.startWarmup();
        }
    }

    @Override
    public synchronized void start(Receiver receiver) {
        if (endpoint != null) {
            throw new IllegalStateException("the transport was already started");
        }
        var loops = new EventLoops(peerAddresses.getOptions(), network);
        endpoint = new Endpoint(
                options,
                carrier,
                network,
                tls,
                loops,
                new FailureLog(),
                peerAddresses,
                new TunnelRouter(peerAddresses, loops.getDatagramLoop()),
                sentDatagramBytes,
                sendQueueBudget);
        // The receiver may send as soon as the listener is bound, so the links must exist before that.
        List<OutboundLink> newLinks = createMissingLinks(endpoint);
        try {
            new PeerListener(endpoint, receiver).bindSockets();
        } catch (RuntimeException e) {
            close();
            throw e;
        }
        newLinks.forEach(OutboundLink::connectPeer);
    }

    @Override
    public synchronized void updatePeers(Map<Integer, InetSocketAddress> members, IntPredicate isRemoved) {
        peerAddresses.setPeers(options.addPeers(members), isRemoved);
        if (endpoint == null || isClosed) {
            return;
        }
        for (Map.Entry<LinkKey, OutboundLink> link : Map.copyOf(links).entrySet()) {
            if (!peerAddresses.getOptions().isPeer(link.getKey().peer())) {
                links.remove(link.getKey());
                link.getValue().closeLink();
            }
        }
        createMissingLinks(endpoint).forEach(OutboundLink::connectPeer);
    }

    private List<OutboundLink> createMissingLinks(Endpoint started) {
        List<OutboundLink> newLinks = new ArrayList<>();
        for (int peer : peerAddresses.getOptions().addresses().keySet()) {
            for (Lane lane : Lane.values()) {
                var key = new LinkKey(peer, lane);
                if (peer != options.self() && !links.containsKey(key)) {
                    newLinks.add(new OutboundLink(started, key, sendQueueBudget));
                    links.put(key, newLinks.getLast());
                }
            }
        }
        return newLinks;
    }

    @Override
    public void send(int peer, Lane lane, byte[] message) {
        if (peer < 0 || peer == options.self()) {
            throw new IllegalArgumentException("peer is " + peer + ", expected the member ID of another replica");
        }
        if (message.length > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException(
                    "message has " + message.length + " bytes, expected at most " + MAX_MESSAGE_BYTES);
        }
        OutboundLink link = links.get(new LinkKey(peer, peerAddresses.isRemoved(peer) ? Lane.BULK : lane));
        if (link != null) {
            link.send(message);
        }
    }

    @Override
    public void deferReceiving(long delayMicros, IntPredicate isCritical) {
        Endpoint started = endpoint;
        if (started != null) {
            started.loops().deferReceiving(delayMicros * 1000, isCritical);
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
        isClosed = true;
        links.clear();
        if (tls != null) {
            tls.close();
        }
        if (endpoint != null) {
            endpoint.loops().close();
        }
    }
}
