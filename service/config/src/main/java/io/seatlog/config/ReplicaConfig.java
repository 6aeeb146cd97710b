package io.seatlog.config;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.regex.Pattern;

/** One member of a cluster. It listens on {@code host}, and peers and clients connect to it there. */
public record ReplicaConfig(String name, String host, int peerPort, int grpcPort, int httpPort) {
    public static final String DEFAULT_HOST = "127.0.0.1";
    private static final int MAX_PORT = 65_535;
    // A name is also a directory name and a bare TOML key.
    private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,62}");
    private static final Pattern HOST_PATTERN =
            Pattern.compile("[A-Za-z0-9._-]{1,253}|[0-9A-Fa-f]*(:[0-9A-Fa-f.]*){2,7}");
    private static final Pattern DNS_LABEL_PATTERN = Pattern.compile("(?!-)[A-Za-z0-9-]{1,63}(?<!-)");

    public ReplicaConfig {
        checkName("replicas.name", name);
        String prefix = "replicas." + name + ".";
        if (!HOST_PATTERN.matcher(host).matches()) {
            throw Checks.createError(prefix + "host", host, "a host name or an IP address, without a port");
        }
        Checks.checkRange(prefix + "peer_port", peerPort, 1, MAX_PORT);
        Checks.checkRange(prefix + "grpc_port", grpcPort, 1, MAX_PORT);
        Checks.checkRange(prefix + "http_port", httpPort, 1, MAX_PORT);
    }

    static void checkName(String key, String name) {
        if (!NAME_PATTERN.matcher(name).matches()) {
            throw Checks.createError(key, name, "1 to 63 letters, digits, hyphens or underscores");
        }
    }

    public ReplicaConfig withHost(String newHost) {
        return new ReplicaConfig(name, newHost, peerPort, grpcPort, httpPort);
    }

    public InetSocketAddress getPeerAddress() {
        return new InetSocketAddress(host, peerPort);
    }

    public InetSocketAddress getGrpcAddress() {
        return new InetSocketAddress(host, grpcPort);
    }

    public InetSocketAddress getHttpAddress() {
        return new InetSocketAddress(host, httpPort);
    }

    /** A replica can listen on further hosts, such as a wildcard address, so the constructor accepts those. */
    public void requireConnectableHost() {
        if (!isHostConnectable()) {
            throw Checks.createError(
                    "replicas." + name + ".host",
                    host,
                    "the IP address of one machine, or a DNS name of letters, digits and hyphens");
        }
    }

    private boolean isHostConnectable() {
        try {
            InetAddress address = InetAddress.ofLiteral(host);
            // Programs disagree on IPv4 addresses with omitted bytes or leading zeros.
            boolean isUnambiguous =
                    host.contains(":") || address.getHostAddress().equals(host);
            return isUnambiguous && !address.isAnyLocalAddress() && !address.isMulticastAddress();
        } catch (IllegalArgumentException notLiteral) {
            return Arrays.stream(host.split("\\.", -1)).allMatch(DNS_LABEL_PATTERN.asMatchPredicate())
                    && !host.matches(".*\\.[0-9][^.]*|[0-9]+");
        }
    }

    /** Decides without DNS, whose answers can change after the check. */
    boolean isLoopback() {
        try {
            return InetAddress.ofLiteral(host).isLoopbackAddress();
        } catch (IllegalArgumentException notLiteral) {
            return host.equalsIgnoreCase("localhost");
        }
    }
}
