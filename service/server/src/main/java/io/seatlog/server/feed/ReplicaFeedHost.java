package io.seatlog.server.feed;

import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A voting replica as the host of a feed.
 *
 * @param status returns null while the replica's status is unknown
 */
public record ReplicaFeedHost(
        Supplier<@Nullable LogStatus> status,
        LongSupplier watermarkMicros,
        LongSupplier clusterMicros,
        LongSupplier presentMicros,
        LongSupplier firstVersionEndMicros)
        implements FeedHost {
    @Override
    public void checkAvailable() throws StatusException {
        LogStatus current = status.get();
        if (current == null || current.hasDisputedResults()) {
            throw Status.UNAVAILABLE
                    .withDescription(
                            current == null
                                    ? "the replica is starting"
                                    : "the replica has diverged or its results are disputed")
                    .asException();
        }
    }

    @Override
    public boolean hasDisputedResults() {
        LogStatus current = status.get();
        return current != null && current.hasDisputedResults();
    }

    @Override
    public long getConfirmedMicros() {
        LogStatus current = status.get();
        return current == null ? 0 : current.metrics().getOrDefault(Metric.CONFIRMED_RESULTS_MICROS, 0L);
    }

    @Override
    public boolean isServing() {
        LogStatus current = status.get();
        return current != null && current.state().isServing();
    }

    @Override
    public boolean hasLatestEpoch() {
        LogStatus current = status.get();
        return current != null && current.hasLatestEpoch();
    }

    @Override
    public long getFirstVersionEndMicros() {
        return firstVersionEndMicros.getAsLong();
    }

    @Override
    public long getWatermarkMicros() {
        return watermarkMicros.getAsLong();
    }

    @Override
    public long readClusterMicros() {
        return clusterMicros.getAsLong();
    }

    @Override
    public long readPresentMicros() {
        return presentMicros.getAsLong();
    }
}
