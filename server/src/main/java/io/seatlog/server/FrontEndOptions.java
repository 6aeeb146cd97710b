package io.seatlog.server;

import io.grpc.BindableService;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * @param name this replica's name
 * @param replicaNames the names of all replicas, by index
 * @param grpcAddress port 0 selects a free port, as it does for {@code httpAddress}
 * @param extraServices served next to the seat service; their methods run on an event loop and must not block
 */
public record FrontEndOptions(
        String name,
        List<String> replicaNames,
        int seatCount,
        InetSocketAddress grpcAddress,
        InetSocketAddress httpAddress,
        List<BindableService> extraServices) {
    public FrontEndOptions {
        replicaNames = List.copyOf(replicaNames);
        extraServices = List.copyOf(extraServices);
    }
}
