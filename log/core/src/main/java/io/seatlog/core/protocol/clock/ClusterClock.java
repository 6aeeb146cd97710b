package io.seatlog.core.protocol.clock;

import io.seatlog.core.message.Message.ClockSample;
import io.seatlog.core.model.Thresholds;
import io.seatlog.core.protocol.runtime.Timeouts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * Cluster time: the monotonic clock plus an offset, in microseconds. See journal/cluster-time.md.
 *
 * <p>Wall clocks set the offset only while no replica in contact has an established time. Afterwards they slew it, and
 * choose between established times that differ, as after a machine was suspended. Every offset here is relative to the
 * local monotonic clock.
 */
public final class ClusterClock {
    /** Clocks that differ from cluster time by more are reported to the operator. */
    static final long ALERT_THRESHOLD = 1_000_000;

    /** 1 ms per second: twice the largest frequency error that NTP corrects. */
    private static final long SLEW_DIVISOR = 1_000;

    /** How far a synchronized replica can be ahead of a majority's last reports. Two-way contact lasts no longer. */
    private static final long MAX_UNCONFIRMED_LEAD = 3 * Timeouts.CONTACT;

    /** After a majority has been sampled, the time left for a distant peer to report an established time. */
    private static final long SAMPLE_GRACE = 400_000;

    private enum Phase {
        /** The offset is that of the wall clock, and no timestamp is taken from it. */
        UNSET,
        /** The offset is a lower bound of the true time, and rises with the evidence. */
        PROVISIONAL,
        ESTABLISHED
    }

    private record Sample(
            long takenAt, OffsetBounds wall, OffsetBounds cluster, boolean isEstablished, long provenOffset) {}

    private final int replicaCount;
    private final int majoritySize;
    private final Map<Integer, Sample> samplesByPeer = new TreeMap<>();
    private final long[] reportedMicrosByPeer;
    private final NavigableSet<Long> recentSendTimes = new TreeSet<>();

    private Phase phase = Phase.UNSET;
    private long monotonicMicros;
    private long wallOffset;
    private long offset;
    private long lastKnownMicros;
    private long provenMicros;
    private long adjustedAt;
    private long lackedMajorityAt;
    private long leadOverMajority;
    private long disagreementCount;

    public ClusterClock(Thresholds thresholds) {
        replicaCount = thresholds.replicaCount();
        majoritySize = replicaCount / 2 + 1;
        reportedMicrosByPeer = new long[replicaCount];
    }

    public void setTime(long newMonotonicMicros, long wallMicros) {
        monotonicMicros = newMonotonicMicros;
        wallOffset = wallMicros - newMonotonicMicros;
        offset = phase == Phase.UNSET ? wallOffset : offset;
    }

    /** Returns the time for timeouts. */
    public long getMonotonicMicros() {
        return monotonicMicros;
    }

    /** Returns the time for timestamps. It can step in either direction. */
    public long getClusterMicros() {
        return monotonicMicros + offset;
    }

    /** Returns the local wall clock minus cluster time. */
    public long getWallClockLeadMicros() {
        return wallOffset - offset;
    }

    /** Returns how far cluster time is ahead of the wall clocks of a majority; negative if it is behind them. */
    public long getLeadOverMajorityMicros() {
        return leadOverMajority;
    }

    /** Returns how often {@link #getLeadOverMajorityMicros} has passed {@link #ALERT_THRESHOLD}, with either sign. */
    public long getDisagreementCount() {
        return disagreementCount;
    }

    /** Notes a cluster time that a synchronized replica has had, as derived from durable state. */
    public void setLastKnownMicros(long micros) {
        lastKnownMicros = Math.max(lastKnownMicros, micros);
    }

    /**
     * Whether a limit may be derived from cluster time, because a majority has reported nearly as late a time. A jump of
     * the monotonic clock looks like a pause, so only the peers can tell them apart.
     */
    public boolean isSynchronized() {
        int confirmationCount = 1;
        for (long reportedMicros : reportedMicrosByPeer) {
            confirmationCount += reportedMicros >= getClusterMicros() - MAX_UNCONFIRMED_LEAD ? 1 : 0;
        }
        return phase != Phase.UNSET && confirmationCount >= majoritySize;
    }

    boolean isProvisional() {
        return phase == Phase.PROVISIONAL;
    }

    public ClockSample createSample(long echoedMicros, long echoDelayMicros) {
        recentSendTimes.add(monotonicMicros);
        recentSendTimes.headSet(monotonicMicros - MAX_UNCONFIRMED_LEAD).clear();
        return new ClockSample(
                monotonicMicros + wallOffset,
                getClusterMicros(),
                phase == Phase.ESTABLISHED,
                lastKnownMicros,
                phase == Phase.PROVISIONAL ? provenMicros : 0,
                monotonicMicros,
                echoedMicros,
                echoDelayMicros);
    }

    /** The monotonic times of two processes can overlap, so an echo in the right range may be for an earlier one. */
    public boolean hasSentSample(long echoedMicros) {
        return recentSendTimes.contains(echoedMicros);
    }

    /** Takes the cluster time of any heartbeat, even one without a measured round trip. */
    public void recordReport(int peer, long clusterMicros) {
        reportedMicrosByPeer[peer] = clusterMicros;
    }

    public void addSample(int peer, ClockSample sample, long roundTripMicros) {
        long wall = sample.wallMicros() - monotonicMicros;
        long cluster = sample.clusterMicros() - monotonicMicros;
        samplesByPeer.put(
                peer,
                new Sample(
                        monotonicMicros,
                        new OffsetBounds(wall, wall + roundTripMicros),
                        new OffsetBounds(cluster, cluster + roundTripMicros),
                        sample.isEstablished(),
                        sample.provenMicros() - monotonicMicros));
    }

    /** Applies the recent samples, if they cover a majority of all replicas. */
    public void adjustOffset() {
        long elapsedMicros = Math.min(monotonicMicros - adjustedAt, Timeouts.CONTACT);
        adjustedAt = monotonicMicros;
        provenMicros = 0;
        samplesByPeer.values().removeIf(sample -> monotonicMicros - sample.takenAt > Timeouts.CONTACT);
        if (phase == Phase.ESTABLISHED && offset < getEarliestPossibleOffset()) {
            // The monotonic clock has stood still, which also invalidates the samples.
            phase = Phase.PROVISIONAL;
            samplesByPeer.clear();
        }
        List<OffsetBounds> walls = new ArrayList<>(List.of(new OffsetBounds(wallOffset, wallOffset)));
        samplesByPeer.values().forEach(sample -> walls.add(sample.wall));
        if (walls.size() < majoritySize) {
            lackedMajorityAt = monotonicMicros;
            return;
        }
        boolean isAwaitingPeers = walls.size() < replicaCount && monotonicMicros - lackedMajorityAt < SAMPLE_GRACE;
        if (phase != Phase.ESTABLISHED && isAwaitingPeers) {
            return;
        }
        long[] estimates = sortOffsets(walls, wall -> wall.estimateOffset(wallOffset));
        if (phase == Phase.ESTABLISHED
                && !isAwaitingPeers
                && offset > getLatestPossibleOffset(estimates)
                && !isSynchronized()) {
            // The peers ignore this time, so they would never confirm it.
            phase = Phase.PROVISIONAL;
        }
        adoptEstablishedTime(estimates);
        if (phase != Phase.ESTABLISHED) {
            raiseProvisionalTime(walls, estimates);
        }
        slewOffset(sortOffsets(walls, OffsetBounds::getMidpoint), elapsedMicros / SLEW_DIVISOR);
        boolean hadAgreed = Math.abs(leadOverMajority) <= ALERT_THRESHOLD;
        leadOverMajority = offset - clampToMajority(estimates);
        disagreementCount += hadAgreed && Math.abs(leadOverMajority) > ALERT_THRESHOLD ? 1 : 0;
    }

    /**
     * Takes a peer's established time if this replica has none, or if it is provably nearer to the median wall clock.
     * Ignores one that is before the stored time, or after both that and a majority of the wall clocks.
     */
    private void adoptEstablishedTime(long[] estimates) {
        long median = Math.max(estimates[(estimates.length - 1) / 2], findMajorityOffset());
        long latestPossible = getLatestPossibleOffset(estimates);
        for (Sample sample : samplesByPeer.values()) {
            OffsetBounds peer = sample.cluster;
            if (!sample.isEstablished || peer.upper() < getEarliestPossibleOffset() || peer.lower() > latestPossible) {
                continue;
            }
            // With estimates instead of bounds, replicas could adopt each other's measurement errors without end.
            long nearest = Math.clamp(offset, peer.lower(), peer.upper());
            if (phase != Phase.ESTABLISHED) {
                phase = Phase.ESTABLISHED;
                offset = peer.estimateOffset(wallOffset);
            } else if (Math.abs(nearest - median) < Math.abs(offset - median) && !peer.agreesWith(offset)) {
                offset = peer.agreesWith(median) ? median : nearest;
            }
        }
    }

    /**
     * Takes the latest time that is not ahead of every correct clock, if a minority is wrong. Clocks before the stored
     * time are known to belong to that minority. The time is established once no majority can be ahead of it.
     */
    private void raiseProvisionalTime(List<OffsetBounds> walls, long[] estimates) {
        long[] lowerBounds = sortOffsets(walls, wall -> wall.agreesWith(wallOffset) ? wallOffset : wall.lower());
        int wrongCount = (int) Arrays.stream(estimates)
                .filter(estimate -> estimate < getEarliestPossibleOffset())
                .count();
        long proven = lastKnownMicros - monotonicMicros;
        if (wrongCount < majoritySize) {
            proven = Math.max(proven, lowerBounds[Math.max(lowerBounds.length - majoritySize, wrongCount)]);
        } else {
            // Timestamps up to the highest limit may be used up, and commands would wait until they have passed again.
            proven = Math.clamp(findLatestRunningOffset(), proven, proven + Timeouts.LIMIT_LEAD);
        }
        provenMicros = monotonicMicros + proven;
        // A peer that hears other clocks can have proved more, and no limit is confirmed until a majority follows it.
        proven = samplesByPeer.values().stream().mapToLong(Sample::provenOffset).reduce(proven, Math::max);
        offset = isSynchronized() ? Math.max(offset, proven) : proven;
        phase = estimates[majoritySize - 1] <= offset + OffsetBounds.TOLERANCE ? Phase.ESTABLISHED : Phase.PROVISIONAL;
    }

    /** Returns the established time that a majority has reached. A suspended minority must not move it back. */
    private long findMajorityOffset() {
        long[] offsets = LongStream.concat(
                        LongStream.of(offset),
                        samplesByPeer.values().stream()
                                .filter(Sample::isEstablished)
                                .map(Sample::cluster)
                                .mapToLong(peer -> Math.clamp(offset, peer.lower(), peer.upper())))
                .sorted()
                .toArray();
        return offsets.length < majoritySize ? Long.MIN_VALUE : offsets[offsets.length - majoritySize];
    }

    private long findLatestRunningOffset() {
        return samplesByPeer.values().stream()
                .filter(Sample::isEstablished)
                .mapToLong(sample -> sample.cluster.lower())
                .reduce(phase == Phase.UNSET ? Long.MIN_VALUE : offset, Math::max);
    }

    private void slewOffset(long[] midpoints, long maxChange) {
        long majorityOffset = clampToMajority(midpoints);
        long target = Math.abs(majorityOffset - wallOffset) <= OffsetBounds.TOLERANCE ? wallOffset : majorityOffset;
        offset = Math.clamp(target, offset - maxChange, offset + maxChange);
    }

    /** Returns the offset nearest to the current one that has no majority of all wall clocks on one side. */
    private long clampToMajority(long[] sortedOffsets) {
        return Math.clamp(offset, sortedOffsets[sortedOffsets.length - majoritySize], sortedOffsets[majoritySize - 1]);
    }

    /** A majority has reported this time, so any clock before it is wrong or has stood still. */
    private long getEarliestPossibleOffset() {
        return lastKnownMicros - MAX_UNCONFIRMED_LEAD - monotonicMicros;
    }

    /** A later time is after both the stored time and a majority of the wall clocks. */
    private long getLatestPossibleOffset(long[] estimates) {
        return Math.max(lastKnownMicros - monotonicMicros, estimates[majoritySize - 1]) + MAX_UNCONFIRMED_LEAD;
    }

    private static long[] sortOffsets(List<OffsetBounds> bounds, ToLongFunction<OffsetBounds> getOffset) {
        return bounds.stream().mapToLong(getOffset).sorted().toArray();
    }
}
