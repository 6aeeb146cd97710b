package io.seatlog.server.catalog;

import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.command.LogStatus;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The age of a voter's state.
 *
 * @param getStatus returns null while the replica's status is unknown
 * @param getWatermarkMicros the executed watermark, published by the executor thread
 */
public record ReplicaStateClock(
        Supplier<@Nullable LogStatus> getStatus, LongSupplier getWatermarkMicros, LongSupplier getTimeMicros)
        implements StateClock {
    @Override
    public long readStateMillis() throws StatusException {
        LogStatus status = getStatus.get();
        if (status != null && (status.hasDisputedResults() || status.state() == LogStatus.State.REJOINING)) {
            throw Status.UNAVAILABLE
                    .withDescription("the replica has diverged or is rejoining, or its results are disputed")
                    .asException();
        }
        long watermarkMicros = getWatermarkMicros.getAsLong();
        // STOPPING replaces every other state, REJOINING too. While STARTING, cluster time may be the own wall clock.
        if (status == null
                || status.state() == LogStatus.State.STARTING
                || status.state() == LogStatus.State.STOPPING
                || watermarkMicros == 0) {
            throw Status.UNAVAILABLE
                    .withDescription("the replica is starting or stopping")
                    .asException();
        }
        return findCompleteMillis(watermarkMicros);
    }

    @Override
    public boolean hasLatestEpoch() {
        LogStatus status = getStatus.get();
        return status != null && status.hasLatestEpoch();
    }

    @Override
    public long readCurrentMillis() {
        return getTimeMicros.getAsLong() / 1000;
    }
}
