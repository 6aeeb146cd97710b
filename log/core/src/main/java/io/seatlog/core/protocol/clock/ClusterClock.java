package io.seatlog.core.protocol.clock;

import com.google.common.primitives.Longs;
import io.seatlog.command.FutureRequestId;
import io.seatlog.core.message.Message.ClockSample;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.StoredTime;
import io.seatlog.core.protocol.clock.ClockReadings.Reading;
import io.seatlog.core.protocol.runtime.Timeouts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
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

    /** How far execution can be ahead of a majority's last reports. It exceeds the interval between two heartbeats. */
    private static final long MAX_EXECUTION_LEAD = 100_000;

    /** After a majority has been sampled, the time left for a distant peer to report an established time. */
    private static final long SAMPLE_GRACE = 400_000;

    private static final long NO_OFFSET = Long.MIN_VALUE;

    private static final long NO_ECHO = 0;

    private enum Phase {
        /** The offset is that of the wall clock, and no timestamp is taken from it. */
        UNSET,
        /** The offset is a lower bound of the true time, and rises with the evidence. */
        PROVISIONAL,
        ESTABLISHED
    }

    /** @param echoedMicros the peer read its clocks after this time of the own monotonic clock */
    private record Sample(long takenAt, long echoedMicros, Reading reading, long provenOffset) {}

    private final int replicaCount;
    private final int majoritySize;
    private final long retryWindowMicros;
    private final Map<Integer, Sample> samplesByPeer = new TreeMap<>();
    private final long[] reportedMicrosByPeer;

    /** 0 before the first sample. A jump of the own clock lengthens a round trip, so only the shortest counts. */
    private final long[] minRoundTripByPeer;

    private final ClockJumpFilter jumpFilter;

    /** The peers that were sampled since the last discard. Only they can show or rule out another standstill. */
    private final Set<Integer> sampledPeers = new TreeSet<>();

    private final NavigableSet<Long> recentSendTimes = new TreeSet<>();

    private Phase phase = Phase.UNSET;
    private long connectMicros;
    private long monotonicMicros;
    private long wallOffset;
    private long wallOffsetBeforeStep;
    private long offset;
    /** When the wall clock last gained on the monotonic clock, which a pause of the machine can cause. */
    private long wallGainedAt;
    /** See {@link PresentTime.Offsets}. */
    private long confirmedWallLead;

    private long confirmedAt;

    private StoredTime storedTime = StoredTime.UNKNOWN;
    /** The stored time plus half of the time since, with little for a jump. The log's stored time precedes its last commands. */
    private long countedMicros;

    private long provenMicros;
    private long adjustedAt;
    private long lackedMajorityAt;
    private long leadOverMajority;
    private long disagreementCount;
    private long maxLagMicros;

    /** See {@link #isVerifiedAfter}. */
    private long verifiedAt;

    /** Whether {@link #maxLagMicros} comes from samples that were taken after the last known standstill. */
    private boolean hasAppliedSamples;

    /** An established offset that this replica has left or not fully adopted. The wall clocks may still confirm it. */
    private long abandonedOffset = NO_OFFSET;

    public ClusterClock(CoreConfig config) {
        // A learner needs a majority of the voters beside its own clock.
        int learnerCount = config.isLearner() ? 1 : 0;
        replicaCount = config.getReplicaCount() + learnerCount;
        retryWindowMicros = config.retryWindowMicros();
        majoritySize = config.getReplicaCount() / 2 + 1 + learnerCount;
        reportedMicrosByPeer = new long[replicaCount];
        minRoundTripByPeer = new long[replicaCount];
        jumpFilter = new ClockJumpFilter(majoritySize);
    }

    /**
     * Takes over the time of the previous epoch. The samples of the voters that stay remain valid, and count for the new majority.
     *
     * @param previousIndexes by voter, its index as a voter of the previous epoch, or -1
     */
    public void continueClock(ClusterClock previous, int[] previousIndexes) {
        phase = previous.phase;
        connectMicros = previous.connectMicros;
        monotonicMicros = previous.monotonicMicros;
        wallOffset = previous.wallOffset;
        wallOffsetBeforeStep = previous.wallOffsetBeforeStep;
        offset = previous.offset;
        wallGainedAt = previous.wallGainedAt;
        confirmedWallLead = previous.confirmedWallLead;
        confirmedAt = previous.confirmedAt;
        abandonedOffset = previous.abandonedOffset;
        storedTime = previous.storedTime;
        leadOverMajority = previous.leadOverMajority;
        disagreementCount = previous.disagreementCount;
        adjustedAt = monotonicMicros;
        lackedMajorityAt = monotonicMicros;
        for (int peer = 0; peer < previousIndexes.length; peer++) {
            if (previousIndexes[peer] >= 0) {
                continuePeer(previous, previousIndexes[peer], peer);
            }
        }
    }

    private void continuePeer(ClusterClock previous, int previousIndex, int peer) {
        reportedMicrosByPeer[peer] = previous.reportedMicrosByPeer[previousIndex];
        minRoundTripByPeer[peer] = previous.minRoundTripByPeer[previousIndex];
        Sample sample = previous.samplesByPeer.get(previousIndex);
        if (sample != null) {
            samplesByPeer.put(peer, sample);
            sampledPeers.add(peer);
        }
        jumpFilter.continuePeer(previous.jumpFilter, previousIndex, peer);
    }

    public long getConnectMicros() {
        return connectMicros;
    }

    public void setConnectMicros(long micros) {
        connectMicros = micros;
    }

    public void setTime(long newMonotonicMicros, long wallMicros) {
        monotonicMicros = newMonotonicMicros;
        if (phase != Phase.UNSET
                && wallMicros - newMonotonicMicros - wallOffset > ClockJumpFilter.STANDSTILL_THRESHOLD) {
            wallGainedAt = newMonotonicMicros;
        }
        wallOffset = wallMicros - newMonotonicMicros;
        offset = phase == Phase.UNSET ? wallOffset : offset;
        if (Math.abs(wallOffset - offset) <= ClockReadings.STEP_THRESHOLD) {
            wallOffsetBeforeStep = wallOffset;
        }
    }

    /** Returns the time for timeouts. */
    public long getMonotonicMicros() {
        return monotonicMicros;
    }

    /** Returns the time for timestamps. It can step in either direction. */
    public long getClusterMicros() {
        return monotonicMicros + offset;
    }

    /**
     * Returns the timestamp through which commands may execute. The own clock alone proves nothing, since it may have
     * jumped. A peer's report counts with its shortest message delay.
     */
    public long getExecutableMicros() {
        if (phase == Phase.UNSET) {
            // This replica and its starting peers would only confirm each other's wall clocks.
            return Math.max(storedTime.clusterMicros() + MAX_EXECUTION_LEAD, countedMicros);
        }
        long[] arrivalTimes = new long[replicaCount];
        Arrays.setAll(arrivalTimes, peer -> reportedMicrosByPeer[peer] + minRoundTripByPeer[peer] / 2);
        long majorityMicros = Math.max(storedTime.clusterMicros(), findMajorityMicros(arrivalTimes));
        return Math.min(getClusterMicros(), majorityMicros + MAX_EXECUTION_LEAD);
    }

    /**
     * Returns how far cluster time may be behind if only a minority of the wall clocks is wrong. It is 0 for a lag that slewing
     * closes. A clock is ignored if no request of its last retry window could execute.
     */
    public long getMaxLagMicros() {
        return maxLagMicros > ClockReadings.STEP_THRESHOLD ? maxLagMicros : 0;
    }

    /** Whether {@link #getMaxLagMicros} covers every known standstill of the own clocks. */
    public boolean isLagKnown() {
        return majoritySize == 1 || hasAppliedSamples;
    }

    /**
     * Whether a majority of the wall clocks was read after {@code micros}, and was not ahead of cluster time plus its lag. Only
     * an echo proves when a clock was read: any other heartbeat may have been in transit during a standstill.
     */
    public boolean isVerifiedAfter(long micros) {
        return majoritySize == 1 || verifiedAt > micros;
    }

    /** Returns how long {@link #isVerifiedAfter} currently takes to hold. */
    public long getVerificationAgeMicros() {
        return majoritySize == 1 ? 0 : monotonicMicros - verifiedAt;
    }

    /** Whether a request ID had the cluster time of its arrival, apart from a lag that {@link #getMaxLagMicros} ignores. */
    public boolean wasCurrent(long requestMillis, long arrivalMicros) {
        return Math.abs(requestMillis - (arrivalMicros + offset) / 1000) <= ClockReadings.STEP_THRESHOLD / 1000;
    }

    /** Returns the local wall clock minus cluster time. */
    public long getWallClockLeadMicros() {
        return wallOffset - offset;
    }

    public PresentTime.Offsets getOffsets() {
        return new PresentTime.Offsets(offset, confirmedWallLead, confirmedAt, phase != Phase.UNSET);
    }

    /** Returns how far cluster time is ahead of the wall clocks of a majority; negative if it is behind them. */
    public long getLeadOverMajorityMicros() {
        return leadOverMajority;
    }

    /** Returns how often {@link #getLeadOverMajorityMicros} has passed {@link #ALERT_THRESHOLD}, with either sign. */
    public long getDisagreementCount() {
        return disagreementCount;
    }

    /** Returns the latest cluster time that a majority has reported. It never decreases. */
    public long getStoredMicros() {
        return storedTime.clusterMicros();
    }

    /** Notes a cluster time that a majority has reached, as derived from durable state. */
    public void setLastKnownMicros(long micros) {
        storedTime = new StoredTime(Math.max(storedTime.clusterMicros(), micros), storedTime.wallMicros());
    }

    /** Takes the stored time of the next record of the own log. A snapshot can have shown a later cluster time. */
    public void restoreStoredTime(StoredTime time) {
        storedTime = new StoredTime(Math.max(storedTime.clusterMicros(), time.clusterMicros()), time.wallMicros());
    }

    /** Takes the stored time of a peer. */
    public void mergeStoredTime(StoredTime other) {
        storedTime = storedTime.merge(other);
    }

    /** Raises the stored time to what a majority has reported, and returns it for a log record or a peer. */
    public StoredTime updateStoredTime() {
        if (phase != Phase.UNSET) {
            setLastKnownMicros(findConfirmedMicros());
        }
        return storedTime;
    }

    /**
     * Whether a limit may be derived from cluster time, because a majority has reported nearly as late a time. A jump of
     * the monotonic clock looks like a pause, so only the peers can tell them apart.
     */
    public boolean isSynchronized() {
        return phase != Phase.UNSET && findConfirmedMicros() >= getClusterMicros() - MAX_UNCONFIRMED_LEAD;
    }

    boolean isProvisional() {
        return phase == Phase.PROVISIONAL;
    }

    public ClockSample createSample(long echoedMicros, long echoDelayMicros) {
        recentSendTimes.add(monotonicMicros);
        recentSendTimes.headSet(monotonicMicros - MAX_UNCONFIRMED_LEAD).clear();
        return new ClockSample(
                monotonicMicros + wallOffset,
                getWallStep(),
                getClusterMicros(),
                phase == Phase.ESTABLISHED,
                updateStoredTime(),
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

    /** Takes the monotonic time of any heartbeat. A delay can only make it seem earlier. */
    public void detectStandstill(int peer, long peerMonotonicMicros) {
        boolean hasGained = jumpFilter.detectGain(peer, peerMonotonicMicros - monotonicMicros);
        if (hasGained && sampledPeers.contains(peer)) {
            jumpFilter.recordJump(peer, monotonicMicros);
            discardSamples();
        }
    }

    /** After a standstill, queued heartbeats would pass as fresh, so only echoes of later samples count. */
    private void discardSamples() {
        samplesByPeer.clear();
        sampledPeers.clear();
        lackedMajorityAt = monotonicMicros;
        recentSendTimes.clear();
        hasAppliedSamples = false;
    }

    public void addSample(int peer, ClockSample sample, long roundTripMicros) {
        if (jumpFilter.isExcluded(peer, monotonicMicros)) {
            return;
        }
        sampledPeers.add(peer);
        jumpFilter.recordSample(peer, sample.monotonicMicros() - monotonicMicros + roundTripMicros, monotonicMicros);
        long previousMinimum = minRoundTripByPeer[peer] == 0 ? Long.MAX_VALUE : minRoundTripByPeer[peer];
        minRoundTripByPeer[peer] = Math.min(previousMinimum, Math.max(1, roundTripMicros));
        long wall = sample.wallMicros() - monotonicMicros;
        long cluster = sample.clusterMicros() - monotonicMicros;
        var reading = new Reading(
                new OffsetBounds(wall, wall + roundTripMicros),
                sample.wallStepMicros(),
                new OffsetBounds(cluster, cluster + roundTripMicros),
                sample.isEstablished());
        samplesByPeer.put(
                peer,
                new Sample(monotonicMicros, sample.echoedMicros(), reading, sample.provenMicros() - monotonicMicros));
    }

    /** Applies the recent samples, if they cover a majority of all replicas. */
    public void adjustOffset() {
        long elapsedMicros = Math.min(monotonicMicros - adjustedAt, Timeouts.CONTACT);
        adjustedAt = monotonicMicros;
        countedMicros =
                Math.max(storedTime.clusterMicros(), countedMicros + Math.min(elapsedMicros, MAX_EXECUTION_LEAD) / 2);
        provenMicros = 0;
        long establishedOffset = phase == Phase.ESTABLISHED ? offset : NO_OFFSET;
        samplesByPeer.values().removeIf(sample -> monotonicMicros - sample.takenAt > Timeouts.CONTACT);
        if (phase == Phase.ESTABLISHED && offset < getEarliestPossibleOffset()) {
            // The monotonic clock has stood still, which also invalidates the samples.
            phase = Phase.PROVISIONAL;
            discardSamples();
        }
        int clockCount = samplesByPeer.size() + 1;
        if (clockCount < majoritySize) {
            lackedMajorityAt = monotonicMicros;
            return;
        }
        boolean isAwaitingPeers = clockCount < replicaCount && monotonicMicros - lackedMajorityAt < getSampleGrace();
        if (phase != Phase.ESTABLISHED && isAwaitingPeers) {
            return;
        }
        ClockReadings readings = collectReadings();
        updateStoredWallTime(readings);
        long supported = findSupportedOffset(readings);
        if (phase == Phase.ESTABLISHED
                && !isAwaitingPeers
                && offset > supported + MAX_UNCONFIRMED_LEAD
                && !isSynchronized()) {
            // The peers ignore this time, so they would never confirm it.
            phase = Phase.PROVISIONAL;
        }
        adoptEstablishedTime(readings, supported);
        if (phase != Phase.ESTABLISHED) {
            raiseProvisionalTime(readings);
        }
        restoreAbandonedTime(readings, establishedOffset);
        slewOffset(readings, elapsedMicros / SLEW_DIVISOR);
        boolean hadAgreed = Math.abs(leadOverMajority) <= ALERT_THRESHOLD;
        leadOverMajority = offset - readings.clampToMajority(offset);
        disagreementCount += hadAgreed && Math.abs(leadOverMajority) > ALERT_THRESHOLD ? 1 : 0;
        long maxWallOffset = offset + FutureRequestId.MAX_LEAD_MICROS + retryWindowMicros;
        maxLagMicros = readings.findMajorityUpperBound(offset, maxWallOffset) - offset;
        verifiedAt = findVerificationTime(maxWallOffset);
        confirmOffsets();
        // The first majority after a discard may include a fast clock, which the remaining samples would outvote.
        hasAppliedSamples = hasAppliedSamples
                || getMaxLagMicros() == 0
                || !isAwaitingPeers
                || samplesByPeer.size() >= jumpFilter.countRecentPeers(monotonicMicros);
    }

    /**
     * Returns the offset up to which an established time is accepted. That continues a running time and sets none from a wall
     * clock, so it needs no margin for a correction of all clocks during a downtime, only one for the error of a sample.
     */
    private long findSupportedOffset(ClockReadings readings) {
        long storedWallOffset = storedTime.wallMicros() - Timeouts.CONTACT - monotonicMicros;
        return Math.max(getStoredOffset(), readings.findSupportedOffset(getWrongClockThreshold(), storedWallOffset));
    }

    private void confirmOffsets() {
        long echoedAt = findMajorityEcho(
                sample -> sample.reading.cluster().lower() <= offset + ClockJumpFilter.STANDSTILL_THRESHOLD);
        confirmedAt = Math.max(confirmedAt, echoedAt);
        if (echoedAt >= wallGainedAt && echoedAt != NO_ECHO) {
            confirmedWallLead = wallOffset - offset;
        }
    }

    /**
     * Returns the latest own time that a majority has echoed. A peer that is ahead of the lag does not count, since older
     * samples may have outvoted it. One after {@code maxWallOffset} counts, since the lag ignores it.
     */
    private long findVerificationTime(long maxWallOffset) {
        long coveredOffset = offset + maxLagMicros + ClockJumpFilter.STANDSTILL_THRESHOLD;
        return findMajorityEcho(sample -> sample.reading.wall().lower() <= coveredOffset
                || sample.reading.wall().upper() > maxWallOffset);
    }

    /** Returns the latest own time that a majority has echoed in the samples that count, or {@link #NO_ECHO}. */
    private long findMajorityEcho(Predicate<Sample> isCounted) {
        long[] echoes = samplesByPeer.values().stream()
                .filter(isCounted)
                .mapToLong(Sample::echoedMicros)
                .sorted()
                .toArray();
        int peerCount = majoritySize - 1;
        if (peerCount == 0) {
            return monotonicMicros;
        }
        return echoes.length < peerCount ? NO_ECHO : echoes[echoes.length - peerCount];
    }

    /**
     * Among a bare majority, one frozen replica looks like a jump of the others' clocks, and they step back to its time.
     * They return as far as the wall clocks later prove. Wall clocks far from the abandoned time have stepped.
     *
     * @param establishedOffset the offset before this adjustment, or {@link #NO_OFFSET} if it was not established
     */
    private void restoreAbandonedTime(ClockReadings readings, long establishedOffset) {
        if (establishedOffset > offset + OffsetBounds.TOLERANCE) {
            abandonedOffset = Math.max(abandonedOffset, establishedOffset);
        }
        if (abandonedOffset == NO_OFFSET) {
            return;
        }
        long proven = readings.findProvenOffset(getWrongClockThreshold());
        long target = Math.min(abandonedOffset, proven);
        if (target > offset + ClockReadings.STEP_THRESHOLD
                && Math.abs(proven - abandonedOffset) <= MAX_UNCONFIRMED_LEAD) {
            offset = target;
        }
        if (Math.min(abandonedOffset, readings.getMajorityUpperBound()) <= offset + OffsetBounds.TOLERANCE) {
            abandonedOffset = NO_OFFSET;
        }
    }

    /** Before wall clocks replace the time of a cluster that has run, its running replicas get the time to connect. */
    private long getSampleGrace() {
        boolean isRestart = phase == Phase.UNSET && storedTime.clusterMicros() > 0;
        return SAMPLE_GRACE + (isRestart && listEstablishedTimes().isEmpty() ? connectMicros : 0);
    }

    private ClockReadings collectReadings() {
        List<Reading> readings = new ArrayList<>();
        readings.add(new Reading(
                new OffsetBounds(wallOffset, wallOffset),
                getWallStep(),
                new OffsetBounds(offset, offset),
                phase == Phase.ESTABLISHED));
        samplesByPeer.values().forEach(sample -> readings.add(sample.reading));
        return new ClockReadings(readings, majoritySize, wallOffset);
    }

    /** Only a majority of the wall clocks moves it, and never beyond cluster time, which a step of all does not move. */
    private void updateStoredWallTime(ClockReadings readings) {
        long wallMicros = monotonicMicros + readings.clampToMajority(storedTime.wallMicros() - monotonicMicros);
        long clusterMicros = storedTime.clusterMicros();
        storedTime = new StoredTime(clusterMicros, Math.clamp(wallMicros, 0, clusterMicros));
    }

    /**
     * Takes a peer's established time if this replica has none, or if it is provably nearer to the median wall clock.
     * Ignores one that is before the stored time, or far after {@code supported}. Among fewer than all replicas the median
     * can be a wrong clock, so it counts only up to {@code supported}.
     */
    private void adoptEstablishedTime(ClockReadings readings, long supported) {
        long median = Longs.max(Math.min(readings.getMedianWall(), supported), findMajorityOffset(), getStoredOffset());
        for (OffsetBounds peer : listEstablishedTimes()) {
            if (peer.upper() < getEarliestPossibleOffset() || peer.lower() > supported + MAX_UNCONFIRMED_LEAD) {
                continue;
            }
            // With estimates instead of bounds, replicas could adopt each other's measurement errors without end.
            long nearest = Math.clamp(offset, peer.lower(), peer.upper());
            if (phase != Phase.ESTABLISHED) {
                phase = Phase.ESTABLISHED;
                offset = Math.min(peer.estimateOffset(wallOffset), Math.max(median, supported));
                abandonedOffset = Math.max(abandonedOffset, peer.lower());
            } else if (Math.abs(nearest - median) < Math.abs(offset - median) && !peer.agreesWith(offset)) {
                offset = peer.agreesWith(median) ? median : nearest;
            }
        }
    }

    /**
     * Takes the latest time that is not ahead of every correct clock, if a minority is wrong. The time is established once
     * no majority can be ahead of it.
     */
    private void raiseProvisionalTime(ClockReadings readings) {
        long stored = getStoredOffset();
        // Timestamps up to the highest limit may be used up, and commands would wait until they have passed again.
        long proven = readings.getMajorityUpperBound() < getEarliestPossibleOffset()
                ? Math.clamp(findLatestRunningOffset(), stored, stored + Timeouts.LIMIT_LEAD)
                : Math.max(stored, readings.findProvenOffset(getWrongClockThreshold()));
        provenMicros = monotonicMicros + proven;
        // A peer that hears other clocks can have proved more, and no limit is confirmed until a majority follows it.
        proven = samplesByPeer.values().stream().mapToLong(Sample::provenOffset).reduce(proven, Math::max);
        offset = isSynchronized() ? Math.max(offset, proven) : proven;
        phase = readings.getMajorityUpperBound() <= offset + OffsetBounds.TOLERANCE
                ? Phase.ESTABLISHED
                : Phase.PROVISIONAL;
    }

    /** Returns the established time that a majority has reached. A suspended minority must not move it back. */
    private long findMajorityOffset() {
        long[] offsets = LongStream.concat(
                        LongStream.of(offset),
                        listEstablishedTimes().stream()
                                .mapToLong(peer -> Math.clamp(offset, peer.lower(), peer.upper())))
                .sorted()
                .toArray();
        return offsets.length < majoritySize ? Long.MIN_VALUE : offsets[offsets.length - majoritySize];
    }

    private long findLatestRunningOffset() {
        return listEstablishedTimes().stream()
                .mapToLong(OffsetBounds::lower)
                .reduce(phase == Phase.UNSET ? Long.MIN_VALUE : offset, Math::max);
    }

    private List<OffsetBounds> listEstablishedTimes() {
        return samplesByPeer.values().stream()
                .map(Sample::reading)
                .filter(Reading::isEstablished)
                .map(Reading::cluster)
                .toList();
    }

    private void slewOffset(ClockReadings readings, long maxChange) {
        long majorityOffset = readings.clampToMajorityOfMidpoints(offset);
        long target = Math.abs(majorityOffset - wallOffset) <= OffsetBounds.TOLERANCE ? wallOffset : majorityOffset;
        offset = Math.clamp(target, offset - maxChange, offset + maxChange);
    }

    /** Returns the latest cluster time that this replica and, by their last reports, a majority have reached. */
    private long findConfirmedMicros() {
        return findMajorityMicros(reportedMicrosByPeer.clone());
    }

    /** Sorts {@code microsByPeer}, whose element for this replica is 0. */
    private long findMajorityMicros(long[] microsByPeer) {
        Arrays.sort(microsByPeer);
        return majoritySize == 1
                ? getClusterMicros()
                : Math.min(getClusterMicros(), microsByPeer[replicaCount - (majoritySize - 1)]);
    }

    private long getWallStep() {
        return Math.max(0, wallOffset - wallOffsetBeforeStep);
    }

    private long getStoredOffset() {
        return storedTime.clusterMicros() - monotonicMicros;
    }

    /** A majority has reported the stored time, so an earlier cluster time has stood still. */
    private long getEarliestPossibleOffset() {
        return getStoredOffset() - MAX_UNCONFIRMED_LEAD;
    }

    /**
     * Returns the offset before which a wall clock is wrong. All clocks may have been ahead at the last stop, but a
     * cluster that serves clients is not ahead by more than the retry window.
     */
    private long getWrongClockThreshold() {
        return storedTime.wallMicros() - retryWindowMicros - MAX_UNCONFIRMED_LEAD - monotonicMicros;
    }
}
