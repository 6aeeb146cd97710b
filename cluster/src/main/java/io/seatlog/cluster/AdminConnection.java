package io.seatlog.cluster;

import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.seatlog.api.FaultInjectionGrpc;
import io.seatlog.api.Faults;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.config.ReplicaConfig;
import java.time.Duration;
import java.util.Optional;

/** The administrative gRPC calls of one replica. */
public final class AdminConnection implements AutoCloseable {
    private final ManagedChannel channel;

    public AdminConnection(ReplicaConfig replica) {
        channel = NettyChannelBuilder.forAddress(replica.getGrpcAddress())
                .usePlaintext()
                .build();
    }

    /** Returns the replica's status, or nothing if it is down or does not answer within {@code timeout}. */
    public Optional<ReplicaStatus> fetchStatus(Duration timeout) {
        channel.resetConnectBackoff();
        try {
            return Optional.of(SeatLogGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(timeout)
                    .getStatus(GetStatusRequest.getDefaultInstance()));
        } catch (StatusRuntimeException _) {
            return Optional.empty();
        }
    }

    /** Has no deadline: a paused replica could apply an abandoned call after a later one. */
    void setFaults(Faults faults) {
        channel.resetConnectBackoff();
        var _ = FaultInjectionGrpc.newBlockingStub(channel).setFaults(faults);
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }
}
