package io.seatlog.core.protocol;

import io.seatlog.core.message.Message.ClockSample;
import io.seatlog.core.model.Thresholds;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Cluster time: the median of the replicas' wall clocks, so that one wrong clock has no effect. In microseconds. */
final class ClusterClock {
    /** Within this distance of the median the local clock is used, since it is more precise than the estimates. */
    private static final long TOLERANCE = 20_000;

    /** The last sample of a silent peer may come from a late message, and nothing would ever correct it. */
    private static final long MAX_SAMPLE_AGE = 600_000;

    /** Clocks whose estimates are within this distance of each other agree. */
    private static final long MAX_AGREEMENT_SPREAD = 100_000;

    private final Thresholds thresholds;

    /** Per peer, its wall clock minus the local monotonic clock. */
    private final long[] peerOffsets;

    /** Per peer, the round trip of the sample in use. It rises with age, so that a newer sample replaces it. */
    private final long[] sampleRoundTrips;

    private final long[] sampledAt;

    /** The peers with a sample, and those whose sample is part of the median. */
    private int sampledMask;

    private int medianMask;

    private long monotonicMicros;
    private long ownOffset;
    private long lowerMedianOffset;
    private long upperMedianOffset;
    private int sampleCount;
    private int lastSampledPeer;
    private long lastKnownMicros;

    ClusterClock(Thresholds thresholds) {
        this.thresholds = thresholds;
        peerOffsets = new long[thresholds.replicaCount()];
        sampleRoundTrips = new long[thresholds.replicaCount()];
        sampledAt = new long[thresholds.replicaCount()];
        updateMedianBounds();
    }

    void setTime(long newMonotonicMicros, long wallMicros) {
        monotonicMicros = newMonotonicMicros;
        ownOffset = wallMicros - newMonotonicMicros;
    }

    /** Returns the time for timeouts. */
    long getMonotonicMicros() {
        return monotonicMicros;
    }

    long getWallMicros() {
        return monotonicMicros + ownOffset;
    }

    /** Returns the time for timestamps. It can step in either direction. */
    long getClusterMicros() {
        long median =
                sampleCount == 1 ? chooseOffsetOfTwo() : Math.clamp(ownOffset, lowerMedianOffset, upperMedianOffset);
        return monotonicMicros + (Math.abs(median - ownOffset) <= TOLERANCE ? ownOffset : median);
    }

    /** Notes a recent cluster time, as derived from durable state. */
    void setLastKnownMicros(long micros) {
        lastKnownMicros = micros;
    }

    /** Whether the median includes the clocks of a quorum. */
    boolean isSynchronized() {
        return sampleCount + 1 >= thresholds.getQuorumSize();
    }

    void addSample(int peer, ClockSample sample, long roundTripMicros) {
        // Queueing makes the two directions unequal, so the shortest round trip gives the best estimate.
        sampleRoundTrips[peer] += 200;
        long offset = sample.wallMicros() + roundTripMicros / 2 - monotonicMicros;
        // Each estimate is within half its round trip of the truth, so a larger difference means that the clock
        // stepped.
        boolean hasStepped = Math.abs(offset - peerOffsets[peer]) > (roundTripMicros + sampleRoundTrips[peer]) / 2;
        boolean isReplaced = (sampledMask >> peer & 1) == 0 || hasStepped || roundTripMicros <= sampleRoundTrips[peer];
        sampledMask |= 1 << peer;
        sampledAt[peer] = monotonicMicros;
        if (isReplaced) {
            sampleRoundTrips[peer] = roundTripMicros;
            peerOffsets[peer] = offset;
            lastSampledPeer = peer;
        }
        int mask = selectSamples();
        if (isReplaced || mask != medianMask) {
            medianMask = mask;
            updateMedianBounds();
        }
    }

    /**
     * Leaves out the silent peers, unless the remaining clocks would not tolerate one wrong clock, or a majority of all
     * replicas agrees. Without that majority's silent members, two wrong clocks could move the median.
     */
    private int selectSamples() {
        int recentMask = 0;
        for (int peer = 0; peer < sampledAt.length; peer++) {
            recentMask |= monotonicMicros - sampledAt[peer] <= MAX_SAMPLE_AGE ? sampledMask & 1 << peer : 0;
        }
        boolean hasEnoughRecent = Integer.bitCount(recentMask) >= Math.max(2, thresholds.getQuorumSize() - 1);
        return recentMask != sampledMask && hasEnoughRecent && !hasAgreeingMajority() ? recentMask : sampledMask;
    }

    private boolean hasAgreeingMajority() {
        long[] sorted = LongStream.concat(streamOffsets(sampledMask), LongStream.of(ownOffset))
                .sorted()
                .toArray();
        int span = thresholds.replicaCount() / 2;
        return IntStream.range(span, sorted.length)
                .anyMatch(index -> sorted[index] - sorted[index - span] <= MAX_AGREEMENT_SPREAD);
    }

    private LongStream streamOffsets(int peerMask) {
        return IntStream.range(0, peerOffsets.length)
                .filter(peer -> (peerMask >> peer & 1) != 0)
                .mapToLong(peer -> peerOffsets[peer]);
    }

    /** Two clocks have no median. The one nearer to the last known time is right, or else it is the earlier one. */
    private long chooseOffsetOfTwo() {
        long knownOffset = lastKnownMicros - monotonicMicros;
        long peerOffset = peerOffsets[lastSampledPeer];
        return Math.abs(peerOffset - knownOffset) < Math.abs(ownOffset - knownOffset) ? peerOffset : ownOffset;
    }

    /** The median of the peers' offsets and the own one is the own one, clamped to the middle of the peers'. */
    private void updateMedianBounds() {
        long[] sorted = streamOffsets(medianMask).sorted().toArray();
        sampleCount = sorted.length;
        int lowerIndex = sampleCount / 2 - 1;
        int upperIndex = (sampleCount + 1) / 2;
        lowerMedianOffset = lowerIndex < 0 ? Long.MIN_VALUE : sorted[lowerIndex];
        upperMedianOffset = upperIndex >= sampleCount ? Long.MAX_VALUE : sorted[upperIndex];
    }
}
