package io.seatlog.transport;

import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * @param configurationFingerprint a hash of the settings that must be equal on all replicas
 * @param self this replica's member ID
 * @param addresses the peer address of every replica, by member ID; a host name is looked up for each connection
 * @param credentials null for plaintext, which requires that all {@code addresses} are loopback addresses
 * @param fingerprintListener receives, on a transport thread, the fingerprint of each peer that is rejected for it
 */
public record TransportOptions(
        UUID clusterId,
        long configurationFingerprint,
        int self,
        Map<Integer, InetSocketAddress> addresses,
        @Nullable PeerCredentials credentials,
        LongConsumer fingerprintListener) {
    public TransportOptions {
        addresses = Collections.unmodifiableMap(new TreeMap<>(addresses));
        if (!addresses.containsKey(self)) {
            throw new IllegalArgumentException("self is " + self + ", expected one of " + addresses.keySet());
        }
    }

    public TransportOptions(
            UUID clusterId,
            long configurationFingerprint,
            int self,
            Map<Integer, InetSocketAddress> addresses,
            @Nullable PeerCredentials credentials) {
        this(clusterId, configurationFingerprint, self, addresses, credentials, _ -> {});
    }

    /** @param addresses those of a cluster's first members, whose IDs are their indexes */
    public TransportOptions(
            UUID clusterId,
            long configurationFingerprint,
            int self,
            List<InetSocketAddress> addresses,
            @Nullable PeerCredentials credentials) {
        this(
                clusterId,
                configurationFingerprint,
                self,
                IntStream.range(0, addresses.size()).boxed().collect(Collectors.toMap(id -> id, addresses::get)),
                credentials);
    }

    public TransportOptions(
            UUID clusterId, long configurationFingerprint, int self, List<InetSocketAddress> addresses) {
        this(clusterId, configurationFingerprint, self, addresses, null);
    }

    /** See {@link Transport#updatePeers}. */
    TransportOptions addPeers(Map<Integer, InetSocketAddress> members) {
        var newAddresses = new TreeMap<>(members);
        newAddresses.putAll(addresses);
        return new TransportOptions(
                clusterId, configurationFingerprint, self, newAddresses, credentials, fingerprintListener);
    }

    boolean isPeer(int memberId) {
        return memberId != self && addresses.containsKey(memberId);
    }

    InetSocketAddress getAddress(int replica) {
        InetSocketAddress address = addresses.get(replica);
        if (address == null) {
            throw new IllegalArgumentException("replica " + replica + " has no address");
        }
        return address;
    }

    /** Looks up the address of {@code replica}, which may block, and refuses plaintext beyond loopback. */
    InetSocketAddress resolveAddress(int replica) {
        InetSocketAddress configured = getAddress(replica);
        requireSecureAddress(replica, configured);
        if (!configured.isUnresolved() && (replica == self || isLiteral(configured))) {
            return configured;
        }
        var address = new InetSocketAddress(configured.getHostString(), configured.getPort());
        requireSecureAddress(replica, address);
        return address;
    }

    private void requireSecureAddress(int replica, InetSocketAddress address) {
        if (credentials == null && !address.isUnresolved() && !isLoopback(address)) {
            throw new IllegalArgumentException("addresses[" + replica + "] is " + address.getHostString() + ":"
                    + address.getPort() + ", expected a loopback address because no TLS credentials are configured");
        }
    }

    private static boolean isLiteral(InetSocketAddress address) {
        return address.getHostString().equals(address.getAddress().getHostAddress());
    }

    static boolean isLoopback(InetSocketAddress address) {
        return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
    }
}
