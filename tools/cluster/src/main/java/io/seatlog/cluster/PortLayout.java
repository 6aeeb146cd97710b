package io.seatlog.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.seatlog.config.ReplicaConfig;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Assigns the ports of a new cluster. */
public final class PortLayout {
    private static final int GRPC_OFFSET = 100;
    private static final int PEER_OFFSET = 200;
    private static final int MAX_PORT = 65_535;
    // Below the ephemeral range, so that no outgoing connection takes the port of a replica that is down.
    private static final int MIN_AUTOMATIC_PORT = 10_000;
    private static final int MAX_AUTOMATIC_PORT = 32_000;
    private static final int MIN_AUTOMATIC_PORT_COUNT = 1000;
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int MAX_ATTEMPT_COUNT = 100;

    private PortLayout() {}

    public static ReplicaConfig createReplica(String name, String host, int httpPort) {
        return new ReplicaConfig(name, host, httpPort + PEER_OFFSET, httpPort + GRPC_OFFSET, httpPort);
    }

    /** Takes the first HTTP port from {@code basePort} that none of {@code others} has on that host. */
    public static ReplicaConfig createReplicaBeside(
            List<ReplicaConfig> others, String name, String host, int basePort) {
        int httpPort = IntStream.iterate(basePort, port -> port + 1)
                .filter(port -> others.stream()
                        .noneMatch(other -> other.host().equalsIgnoreCase(host) && other.httpPort() == port))
                .findFirst()
                .orElseThrow();
        return createReplica(name, host, httpPort);
    }

    static List<ReplicaConfig> assignPorts(List<String> names, int basePort) {
        int maxBasePort = MAX_PORT - PEER_OFFSET - names.size() + 1;
        checkArgument(
                basePort >= 1 && basePort <= maxBasePort, "base port is %s, expected 1 to %s", basePort, maxBasePort);
        return IntStream.range(0, names.size())
                .mapToObj(index -> createReplica(names.get(index), ReplicaConfig.DEFAULT_HOST, basePort + index))
                .toList();
    }

    public static List<ReplicaConfig> assignFreePorts(List<String> names) throws IOException {
        int basePortBound = findBasePortBound(EPHEMERAL_RANGE_FILE, names.size());
        for (int attempt = 1; ; attempt++) {
            List<ReplicaConfig> replicas =
                    assignPorts(names, ThreadLocalRandom.current().nextInt(MIN_AUTOMATIC_PORT, basePortBound));
            try {
                checkPortsFree(replicas);
                return replicas;
            } catch (BindException e) {
                if (attempt == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }

    /** Returns the exclusive bound of automatic base ports. An ephemeral range that leaves too few is ignored. */
    static int findBasePortBound(Path ephemeralRangeFile, int replicaCount) throws IOException {
        if (!Files.isReadable(ephemeralRangeFile)) {
            return MAX_AUTOMATIC_PORT;
        }
        String range = Files.readAllLines(ephemeralRangeFile).getFirst();
        int bound =
                Integer.parseInt(Splitter.onPattern("\\s").splitToList(range).getFirst()) - PEER_OFFSET - replicaCount;
        return bound < MIN_AUTOMATIC_PORT + MIN_AUTOMATIC_PORT_COUNT
                ? MAX_AUTOMATIC_PORT
                : Math.min(bound, MAX_AUTOMATIC_PORT);
    }

    /** Without this check, another cluster on the same ports could answer the readiness probe. */
    static void checkPortsFree(List<ReplicaConfig> replicas) throws IOException {
        for (ReplicaConfig replica : replicas) {
            for (InetSocketAddress address :
                    List.of(replica.getHttpAddress(), replica.getGrpcAddress(), replica.getPeerAddress())) {
                try (var socket = new ServerSocket()) {
                    socket.bind(address);
                } catch (BindException e) {
                    throw new BindException("replica %s cannot listen on port %d (%s): choose another --base-port"
                            .formatted(replica.name(), address.getPort(), e.getMessage()));
                }
            }
        }
    }
}
