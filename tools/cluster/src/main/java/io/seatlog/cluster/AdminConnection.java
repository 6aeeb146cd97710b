package io.seatlog.cluster;

import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.seatlog.api.FaultInjectionGrpc;
import io.seatlog.api.Faults;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.members.Epoch;
import io.seatlog.api.members.EpochStatus;
import io.seatlog.api.members.GetEpochRequest;
import io.seatlog.api.members.MembersGrpc;
import io.seatlog.api.timing.GetPhaseTimesRequest;
import io.seatlog.api.timing.PhaseTimesResponse;
import io.seatlog.api.timing.TimingGrpc;
import io.seatlog.client.ClientCredentials;
import io.seatlog.config.ReplicaConfig;
import java.time.Duration;
import java.util.Optional;

/** The administrative gRPC calls of one replica. */
public final class AdminConnection implements AutoCloseable {
    private final ManagedChannel channel;

    public AdminConnection(ReplicaConfig replica, ClientCredentials credentials) {
        channel = credentials
                .createChannelBuilder(replica.host(), replica.grpcPort())
                .build();
    }

    public static boolean isWarmingUp(ReplicaStatus status) {
        return status.getMetricsOrDefault("warming_up", 0) != 0;
    }

    /** Returns the replica's status, or nothing if it is down or does not answer within {@code timeout}. */
    public Optional<ReplicaStatus> fetchStatus(Duration timeout) {
        try {
            return Optional.of(requireStatus(timeout));
        } catch (StatusRuntimeException _) {
            return Optional.empty();
        }
    }

    /** @throws StatusRuntimeException with the reason if the replica gives no status */
    public ReplicaStatus requireStatus(Duration timeout) {
        channel.resetConnectBackoff();
        return SeatLogGrpc.newBlockingStub(channel)
                .withDeadlineAfter(timeout)
                .getStatus(GetStatusRequest.getDefaultInstance());
    }

    /** Returns no group if the replica is down, or does not measure its phases. */
    PhaseTimesResponse fetchPhaseTimes(Duration timeout) {
        try {
            return TimingGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(timeout)
                    .getPhaseTimes(GetPhaseTimesRequest.getDefaultInstance());
        } catch (StatusRuntimeException _) {
            return PhaseTimesResponse.getDefaultInstance();
        }
    }

    EpochStatus getEpoch(Duration timeout) {
        return MembersGrpc.newBlockingStub(channel)
                .withDeadlineAfter(timeout)
                .getEpoch(GetEpochRequest.getDefaultInstance());
    }

    void changeEpoch(Epoch successor, Duration timeout) {
        var _ = MembersGrpc.newBlockingStub(channel).withDeadlineAfter(timeout).changeEpoch(successor);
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
