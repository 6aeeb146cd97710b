package io.seatlog.transport;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * @param configurationFingerprint a hash of the settings that must be equal on all replicas
 * @param self this replica's index in {@code addresses}
 * @param addresses the peer address of every replica, by index; a host name is looked up for each connection
 * @param credentials null for plaintext, which requires that all {@code addresses} are loopback addresses
 */
public record TransportOptions(
        UUID clusterId,
        long configurationFingerprint,
        int self,
        List<InetSocketAddress> addresses,
        @Nullable PeerCredentials credentials) {
    public TransportOptions {
        addresses = List.copyOf(addresses);
        if (self < 0 || self >= addresses.size()) {
            throw new IllegalArgumentException(
                    "self is " + self + ", expected an index into " + addresses.size() + " addresses");
        }
    }

    public TransportOptions(
            UUID clusterId, long configurationFingerprint, int self, List<InetSocketAddress> addresses) {
        this(clusterId, configurationFingerprint, self, addresses, null);
    }

    boolean isPeer(int index) {
        return index >= 0 && index < addresses.size() && index != self;
    }

    /** Looks up the address of {@code replica}, which may block, and refuses plaintext beyond loopback. */
    InetSocketAddress resolveAddress(int replica) {
        InetSocketAddress configured = addresses.get(replica);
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
