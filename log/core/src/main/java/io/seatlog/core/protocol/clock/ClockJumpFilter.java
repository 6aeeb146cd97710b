package io.seatlog.core.protocol.clock;

import io.seatlog.core.protocol.runtime.Timeouts;
import java.util.Map;
import java.util.TreeMap;

/**
 * Excludes the samples of a peer whose monotonic clock alone gains repeatedly. Each gain discards all samples, so that peer
 * could keep the others from being sampled. An excluded peer proves nothing, like one that is down. All times are those of
 * the local monotonic clock. See journal/peer-clock-jump-lengthens-holds.md.
 */
final class ClockJumpFilter {
    /** A peer's monotonic clock that gains more than this on the own one shows that the own one may have stood still. */
    static final long STANDSTILL_THRESHOLD = 100_000;

    /** The longest round trip of a sample. A second gain within this time may prevent the samples after the first. */
    private static final long RESAMPLING_TIMEOUT = 2 * Timeouts.CONTACT;

    private static final long EXCLUSION_DURATION = 10_000_000;
    private static final int NO_PEER = -1;

    /** @param maxOffset the upper bound of the peer's monotonic clock minus the own one */
    private record Bound(long sampledAt, long maxOffset) {}

    private final int majoritySize;

    /** These outlast a discard of the samples. */
    private final Map<Integer, Bound> boundsByPeer = new TreeMap<>();

    private int jumpedPeer = NO_PEER;
    private long jumpedAt;
    private boolean isJumpRepeated;

    ClockJumpFilter(int majoritySize) {
        this.majoritySize = majoritySize;
    }

    void continuePeer(ClockJumpFilter previous, int previousIndex, int peer) {
        Bound bound = previous.boundsByPeer.get(previousIndex);
        if (bound != null) {
            boundsByPeer.put(peer, bound);
        }
    }

    void recordSample(int peer, long maxOffset, long now) {
        boundsByPeer.put(peer, new Bound(now, maxOffset));
    }

    /** Whether {@code offset} exceeds the peer's last bound. The gain of a second peer ends an exclusion. */
    boolean detectGain(int peer, long offset) {
        Bound bound = boundsByPeer.get(peer);
        boolean hasGained = bound != null && offset > bound.maxOffset + STANDSTILL_THRESHOLD;
        if (hasGained && peer != jumpedPeer) {
            jumpedPeer = NO_PEER;
        }
        return hasGained;
    }

    /** Notes that a gain of {@code peer} has discarded the samples. */
    void recordJump(int peer, long now) {
        isJumpRepeated = peer == jumpedPeer && now - jumpedAt <= RESAMPLING_TIMEOUT;
        jumpedPeer = peer;
        jumpedAt = now;
    }

    /** A peer that is needed for a majority is never excluded. */
    boolean isExcluded(int peer, long now) {
        return peer == jumpedPeer
                && isJumpRepeated
                && now - jumpedAt < EXCLUSION_DURATION
                && countRecentPeers(peer, now) + 1 >= majoritySize;
    }

    /** Returns how many peers were sampled recently, including those whose samples were discarded. */
    long countRecentPeers(long now) {
        return countRecentPeers(NO_PEER, now);
    }

    private long countRecentPeers(int ignoredPeer, long now) {
        return boundsByPeer.entrySet().stream()
                .filter(entry ->
                        entry.getKey() != ignoredPeer && now - entry.getValue().sampledAt <= RESAMPLING_TIMEOUT)
                .count();
    }
}
