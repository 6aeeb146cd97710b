package io.seatlog.bench.client;

import io.seatlog.client.Endpoint;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The links from each region's client to the replicas, with their emulated delays and isolations. */
public final class ClientNetwork implements Closeable {
    private record Link(int region, int replicaIndex, TcpRelay relay) {}

    private final LocalCluster cluster;
    private final boolean supportsIsolation;
    private final List<Link> links = new ArrayList<>();

    /** @param supportsIsolation whether the links between regions pass through relays, which costs CPU time */
    public ClientNetwork(LocalCluster cluster, boolean supportsIsolation) {
        this.cluster = cluster;
        this.supportsIsolation = supportsIsolation;
    }

    /** Returns the nearest first. A client is in its replica's region, so any other is one emulated round trip away. */
    public List<Endpoint> createEndpoints(int region) throws IOException {
        ClusterConfig config = cluster.getConfig();
        List<Endpoint> endpoints = new ArrayList<>();
        for (int distance = 0; distance < config.replicas().size(); distance++) {
            int index = (region + distance) % config.replicas().size();
            ReplicaConfig replica = config.replicas().get(index);
            int port = replica.grpcPort();
            if (supportsIsolation && index != region) {
                var relay = new TcpRelay(replica.getGrpcAddress());
                links.add(new Link(region, index, relay));
                port = relay.getPort();
            }
            int rttMillis = config.emulation()
                    .map(wan -> wan.rttMillis()[region][index])
                    .orElse(0);
            endpoints.add(new Endpoint(replica.host(), port, Duration.ofMillis(rttMillis)));
        }
        endpoints.sort(Comparator.comparing(Endpoint::emulatedRoundTrip));
        return endpoints;
    }

    /** Applies the cluster's current isolations. */
    public void updateLinks() {
        links.forEach(link -> link.relay.setBlocked(cluster.isClientLinkBlocked(link.region, link.replicaIndex)));
    }

    @Override
    public void close() throws IOException {
        for (Link link : links) {
            link.relay.close();
        }
    }
}
