package io.seatlog.server.connection;

import io.seatlog.server.grpc.GrpcService;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.UUID;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * @param name this replica's name
 * @param replicaNames the names of all replicas by member ID; a view that may change with the epoch
 * @param getSeatCount the count can grow with the epoch
 * @param grpcAddress port 0 selects a free port, as it does for {@code httpAddress}
 * @param extraServices served next to the seat service; their methods run on an event loop and must not block
 * @param security null for plaintext without authentication, which requires loopback addresses; the front end closes it
 * @param clusterId what a gRPC call's {@code seatlog-cluster-id} must be, if it has one; null accepts any
 */
public record FrontEndOptions(
        String name,
        List<String> replicaNames,
        IntSupplier getSeatCount,
        InetSocketAddress grpcAddress,
        InetSocketAddress httpAddress,
        List<GrpcService> extraServices,
        @Nullable ClientSecurity security,
        @Nullable UUID clusterId) {
    public FrontEndOptions {
        extraServices = List.copyOf(extraServices);
        for (InetSocketAddress address : List.of(grpcAddress, httpAddress)) {
            if (security == null
                    && (address.isUnresolved() || !address.getAddress().isLoopbackAddress())) {
                throw new IllegalArgumentException(
                        "address is " + address + ", expected a loopback address because security is null");
            }
        }
    }

    public FrontEndOptions(
            String name,
            List<String> replicaNames,
            int seatCount,
            InetSocketAddress grpcAddress,
            InetSocketAddress httpAddress,
            List<GrpcService> extraServices) {
        this(name, replicaNames, () -> seatCount, grpcAddress, httpAddress, extraServices, null, null);
    }
}
