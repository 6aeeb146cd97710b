package io.seatlog.server.connection;

import com.google.common.util.concurrent.RateLimiter;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.util.internal.PlatformDependent;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Bounds the client connections of all ports in this process. See journal/client-limits.md. Thread-safe. */
final class ConnectionLimiter {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionLimiter.class);
    private static final int MAX_CONNECTIONS = 32_768;
    // For storage, peers, event loops and the warm-up's cluster.
    private static final int RESERVED_DESCRIPTORS = 1024;
    // An incomplete frame or header line retains a receive buffer of 64 KiB, and MemoryBudget can use the other half.
    private static final int DIRECT_BYTES_PER_CONNECTION = 128 << 10;
    // One per MiB of heap, because no budget counts the TLS and decoder state of a connection.
    private static final long MAX_CONNECTIONS_WITHOUT_TOKEN =
            Math.min(4096, Runtime.getRuntime().maxMemory() >> 20);

    static final ConnectionLimiter INSTANCE = new ConnectionLimiter();

    /**
     * The connections that displace each other at the limit. A flood from a client's own address, as behind a proxy,
     * needs a TLS key exchange for each connection to displace that client.
     *
     * @param network the IPv4 address, or the first 64 bits of the IPv6 address, since one host can use all the rest
     */
    private record Source(long network, boolean hasHandshakeStarted) {
        static Source createSource(ClientConnection connection, boolean hasHandshakeStarted) {
            var address = ByteBuffer.wrap(((InetSocketAddress) connection.channel.remoteAddress())
                    .getAddress()
                    .getAddress());
            return new Source(
                    address.remaining() == Integer.BYTES ? address.getInt() : address.getLong(), hasHandshakeStarted);
        }
    }

    private final long descriptorLimit =
            ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                    ? system.getMaxFileDescriptorCount()
                    : Long.MAX_VALUE;
    private final long connectionLimit = Math.min(
            Math.max(descriptorLimit / 2, descriptorLimit - RESERVED_DESCRIPTORS),
            Math.min(MAX_CONNECTIONS, PlatformDependent.maxDirectMemory() / DIRECT_BYTES_PER_CONNECTION));
    private final Set<ClientConnection> connections = new HashSet<>();
    private final FairEvictionQueue<Source, ClientConnection> unauthenticatedConnections = new FairEvictionQueue<>();
    private final RateLimiter warningLimiter = RateLimiter.create(0.1);

    private ConnectionLimiter() {}

    /** Returns null below the limit, and otherwise an unauthenticated connection, which the caller closes. */
    synchronized @Nullable ClientConnection addConnection(ClientConnection connection) {
        connections.add(connection);
        unauthenticatedConnections.addElement(Source.createSource(connection, false), connection);
        if (connections.size() <= connectionLimit
                && (!connection.requiresToken
                        || unauthenticatedConnections.getElementCount() <= MAX_CONNECTIONS_WITHOUT_TOKEN)) {
            return null;
        }
        ClientConnection oldest = unauthenticatedConnections.getEvictionCandidate();
        if (warningLimiter.tryAcquire()) {
            LOGGER.warn(
                    "Reached the limit of {} client connections, for {} file descriptors and {} MiB of direct memory, or of {} without a token; closing unauthenticated ones, the first from {}",
                    connectionLimit,
                    descriptorLimit,
                    PlatformDependent.maxDirectMemory() >> 20,
                    MAX_CONNECTIONS_WITHOUT_TOKEN,
                    oldest.channel.remoteAddress());
        }
        removeConnection(oldest);
        return oldest;
    }

    synchronized void recordHandshakeStart(ClientConnection connection) {
        if (unauthenticatedConnections.removeElement(connection)) {
            unauthenticatedConnections.addElement(Source.createSource(connection, true), connection);
        }
    }

    synchronized void protectConnection(ClientConnection connection) {
        unauthenticatedConnections.removeElement(connection);
    }

    synchronized void removeConnection(ClientConnection connection) {
        connections.remove(connection);
        unauthenticatedConnections.removeElement(connection);
    }
}
