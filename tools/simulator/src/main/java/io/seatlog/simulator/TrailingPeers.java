package io.seatlog.simulator;

import com.google.common.primitives.Longs;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import java.util.Collections;
import java.util.Map;
import java.util.Set;

/**
 * Identifies the proposals that a stuck replica stores however full it is: new ones of peers that cannot yet have truncated
 * what it lacks. After a stall of all replicas, one can advance by seconds before the others, which may be the only quorum.
 */
final class TrailingPeers {
    /** Bounds the age of a proposal that arrives after a sample. */
    private final long arrivalMicros;

    private long[] watermarks;
    /** Those of the sample before, since a peer's report of its progress may still be in flight. */
    private long[] earlierWatermarks;

    private long sampleMicros;
    private Set<InstanceId> creditedIds = Set.of();
    private long allowedBytes;

    TrailingPeers(int replicaCount, long arrivalMicros) {
        this.arrivalMicros = arrivalMicros;
        watermarks = new long[replicaCount];
        earlierWatermarks = watermarks;
    }

    void recordSample(long clusterMicros, long... executedWatermarks) {
        sampleMicros = clusterMicros;
        earlierWatermarks = watermarks;
        watermarks = executedWatermarks;
    }

    /** Returns {@code previousBytes} plus the required proposals. One that spans several samples counts once. */
    long updateAllowedBytes(long previousBytes, Map<InstanceId, Long> requiredBytesById) {
        if (Collections.disjoint(creditedIds, requiredBytesById.keySet())) {
            allowedBytes = previousBytes;
        }
        allowedBytes = Math.max(allowedBytes, previousBytes)
                + requiredBytesById.entrySet().stream()
                        .filter(entry -> !creditedIds.contains(entry.getKey()))
                        .mapToLong(Map.Entry::getValue)
                        .sum();
        creditedIds = requiredBytesById.keySet();
        return allowedBytes;
    }

    /** Whether a replica with {@code decidedWatermark} had to store the proposal if it arrived since the last sample. */
    boolean isStorageRequired(InstanceId id, long decidedWatermark) {
        long maxWatermark = decidedWatermark + Proposal.STALENESS_BOUND_MICROS;
        return Longs.max(watermarks) > maxWatermark
                && earlierWatermarks[id.coordinator()] <= maxWatermark
                && id.timestamp() > sampleMicros - arrivalMicros;
    }
}
