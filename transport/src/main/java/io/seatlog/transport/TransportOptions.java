package io.seatlog.transport;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.UUID;

/**
 * @param configurationFingerprint a hash of the settings that must be equal on all replicas
 * @param self this replica's index in {@code addresses}
 * @param addresses the peer address of every replica, by index
 */
public record TransportOptions(
        UUID clusterId, long configurationFingerprint, int self, List<InetSocketAddress> addresses) {
    public TransportOptions {
        addresses = List.copyOf(addresses);
        if (self < 0 || self >= addresses.size()) {
            throw new IllegalArgumentException(
                    "self is " + self + ", expected an index into " + addresses.size() + " addresses");
        }
    }
}
