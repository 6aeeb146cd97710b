package io.seatlog.core.protocol.liveness;

import io.seatlog.command.Metric;
import io.seatlog.core.message.Message.Announcement;
import io.seatlog.core.message.Message.ClockReport;
import io.seatlog.core.message.Message.ClockSample;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.model.Seal;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.runtime.Counters;
import io.seatlog.core.protocol.runtime.Timeouts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Tracks which peers are reachable, and which are suspected because their timestamps do not advance. */
public final class FailureDetector {
    private final CoreConfig config;
    private final ClusterClock clock;
    private final Counters counters;
    private final List<Peer> peers = new ArrayList<>();
    private final List<Peer> learners = new ArrayList<>();
    private long startedAt;
    private long lastCheckAt;
    private long syncDelayMicros;
    private long ownSyncLatencyMicros;
    private boolean isRelaying;

    /** Since when this replica has been running and connected, and so able to judge the silence of others. */
    private long observingSince;

    private long assumesQuorumUntil;

    public FailureDetector(CoreConfig config, ClusterClock clock, Counters counters) {
        this.config = config;
        this.clock = clock;
        this.counters = counters;
        for (int index = 0; index < config.getReplicaCount(); index++) {
            if (index != config.self()) {
                peers.add(new Peer(index));
            }
        }
        config.getEpoch()
                .getLearners()
                .forEach(_ -> learners.add(new Peer(config.getReplicaCount() + learners.size())));
    }

    public void start() {
        startedAt = clock.getMonotonicMicros();
    }

    /**
     * Starts in the successor of {@code seal}, in place of {@link #start}. Its founders stay in contact, which new heartbeats would
     * take a round trip to show. Every command would also wait until the others, which rejoin first, had been silent for long enough.
     */
    public void startEpoch(FailureDetector previous, Seal seal) {
        start();
        peers.forEach(
                peer -> peer.isSuspected = !seal.hasFounder(config.getEpoch().getMemberId(peer.index)));
        int contactMask = getPeerMask(peer -> !peer.isSuspected
                && previous.isMemberInContact(config.getEpoch().getMemberId(peer.index)));
        if (seal.hasFounder(config.membership().memberId())
                && config.thresholds().isQuorum(contactMask | 1 << config.self())) {
            assumesQuorumUntil = startedAt + Timeouts.CONTACT;
        }
    }

    private boolean isMemberInContact(int memberId) {
        int index = config.getEpoch().findReplicaIndex(memberId);
        return index >= 0 && index != config.self() && getPeer(index).isInContact(clock.getMonotonicMicros());
    }

    /** Returns the learners, which no quorum, suspicion or clock counts. */
    public List<Peer> getLearners() {
        return learners;
    }

    /** Returns the other voters. */
    public List<Peer> getPeers() {
        return peers;
    }

    public Peer getPeer(int index) {
        return index < config.getReplicaCount()
                ? peers.get(index < config.self() ? index : index - 1)
                : learners.get(index - config.getReplicaCount());
    }

    /** Returns null for this replica. */
    public @Nullable RepairWindow findRepairWindow(int index) {
        return index == config.self() ? null : getPeer(index).repairWindow;
    }

    /** Returns what slow syncs add to each message, and so to every timeout that awaits one. It is 0 for healthy disks. */
    public long getSyncDelayMicros() {
        return syncDelayMicros;
    }

    public void setSyncDelayMicros(long delayMicros) {
        syncDelayMicros = delayMicros;
        peers.forEach(peer -> peer.syncDelayMicros = delayMicros);
    }

    public void onHeartbeat(int sender, Heartbeat heartbeat, LogPosition position) {
        long now = clock.getMonotonicMicros();
        Peer peer = getPeer(sender);
        // Ignores overtaken heartbeats only briefly, since they still show that the peer is alive.
        if (isOvertaken(peer, heartbeat, position) && now - peer.heartbeatReceivedAt < Timeouts.MIN_SUSPICION) {
            return;
        }
        Announcement previous = peer.heartbeat == null ? null : peer.heartbeat.announcement();
        peer.heartbeat = heartbeat;
        peer.heartbeatPosition = position;
        peer.heartbeatReceivedAt = now;
        peer.truncatedThrough = heartbeat.truncatedThrough();
        ClockSample sample = heartbeat.clock();
        long roundTrip = now - sample.echoedMicros() - sample.echoDelayMicros();
        boolean hasNewEcho = sample.echoedMicros() >= Math.max(startedAt, peer.echoSentAt) && roundTrip >= 0;
        if (hasNewEcho) {
            peer.recordEcho(sample.echoedMicros(), roundTrip, now);
        }
        if (sender < config.getReplicaCount() && !isOvertakenByClockReport(peer, sample)) {
            recordClockSample(sender, sample, hasNewEcho);
        }
        Announcement announcement = heartbeat.announcement();
        // A peer that hears no quorum cannot renew its limit. Once it has reached it, its heartbeats announce nothing.
        if (announcement != null
                && (heartbeat.hasQuorum()
                        || previous == null
                        || !previous.unused().equals(announcement.unused()))) {
            onTimestampAnnounced(sender, announcement.unused().through());
        }
    }

    /** A restart can lower the peer's monotonic time, but it raises the log position. */
    private static boolean isOvertaken(Peer peer, Heartbeat heartbeat, LogPosition position) {
        return (peer.heartbeat != null && position.equals(peer.heartbeatPosition))
                ? heartbeat.clock().monotonicMicros() < peer.heartbeat.clock().monotonicMicros()
                : position.isBefore(peer.heartbeatPosition);
    }

    public void onClockReport(int sender, ClockReport report) {
        Peer peer = getPeer(sender);
        if (!isOvertakenByClockReport(peer, report.sample())) {
            peer.clockReport = report;
            peer.clockReportReceivedAt = clock.getMonotonicMicros();
            recordClockSample(sender, report.sample(), true);
        }
    }

    private boolean isOvertakenByClockReport(Peer peer, ClockSample sample) {
        ClockReport report = peer.findRecentClockReport(clock.getMonotonicMicros());
        return report != null && sample.monotonicMicros() < report.sample().monotonicMicros();
    }

    private void recordClockSample(int sender, ClockSample sample, boolean canUseEcho) {
        clock.mergeStoredTime(sample.storedTime());
        clock.recordReport(sender, sample.clusterMicros());
        clock.detectStandstill(sender, sample.monotonicMicros());
        long roundTrip = clock.getMonotonicMicros() - sample.echoedMicros() - sample.echoDelayMicros();
        // After a pause on either side the delay is in one direction only, which would distort the estimate.
        if (canUseEcho
                && roundTrip >= 0
                && roundTrip <= 2 * Timeouts.CONTACT
                && clock.hasSentSample(sample.echoedMicros())) {
            clock.addSample(sender, sample, roundTrip);
        }
    }

    public void onTimestampAnnounced(int sender, long timestamp) {
        // When syncs become slow, all limits lapse until the longer lead is stored. An old timestamp then shows no
        // fault.
        if (syncDelayMicros > 0 || timestamp > clock.getClusterMicros() - Timeouts.STUCK_LAG) {
            getPeer(sender).recordAnnouncement(clock.getMonotonicMicros());
        }
    }

    /**
     * @param deferredMask the peers with messages that have arrived but are not handled yet
     * @param extensionMicros added to the timeout of each peer that is not suspected yet, up to a limit
     */
    public void updateSuspicions(int deferredMask, long extensionMicros) {
        long now = clock.getMonotonicMicros();
        // After its own pause or isolation a replica must not blame its peers.
        if (now - lastCheckAt > Timeouts.MIN_SUSPICION - Timeouts.HEARTBEAT_INTERVAL || !hasQuorum()) {
            observingSince = now;
        }
        lastCheckAt = now;
        for (Peer peer : peers) {
            long timeout = peer.getSuspicionTimeout()
                    + syncDelayMicros
                    + (peer.isSuspected ? 0 : Math.min(extensionMicros, Timeouts.MAX_SUSPICION_EXTENSION));
            // A peer that was never heard may still be starting.
            long observationTime = peer.announcedAt == 0 ? Timeouts.CONTACT : timeout;
            boolean isObservable = now - observingSince > observationTime && (deferredMask >> peer.index & 1) == 0;
            boolean isSuspected = now - peer.announcedAt > timeout && (peer.isSuspected || isObservable);
            if (isSuspected && !peer.isSuspected) {
                counters.add(Metric.SUSPICIONS_TOTAL, 1);
            }
            peer.isSuspected = isSuspected;
            peer.failedAt = isSuspected ? now : peer.failedAt;
        }
    }

    /** Whether this replica and the voters in two-way contact with it are a quorum. */
    public boolean hasQuorum() {
        return config.thresholds().isQuorum(getContactMask() | 1 << config.self())
                || clock.getMonotonicMicros() < assumesQuorumUntil;
    }

    /** Like {@link #hasQuorum}, but also counts the peers that do not vote yet. */
    public boolean isQuorumInContact() {
        long now = clock.getMonotonicMicros();
        return config.thresholds().isQuorum(getPeerMask(peer -> peer.isInContact(now)) | 1 << config.self());
    }

    /** Returns the voting peers in two-way contact. */
    public int getContactMask() {
        long now = clock.getMonotonicMicros();
        return getPeerMask(peer -> peer.isVoter() && peer.isInContact(now));
    }

    /** Returns the peers in contact if they and this replica are exactly a quorum, or else 0. */
    public int getRequiredMask() {
        int contactMask = getContactMask();
        return Integer.bitCount(contactMask) + 1 == config.thresholds().getQuorumSize() ? contactMask : 0;
    }

    public int getSuspectedMask() {
        return getPeerMask(peer -> peer.isSuspected);
    }

    public int getPeerMask(Predicate<Peer> condition) {
        int mask = 0;
        for (Peer peer : peers) {
            mask |= condition.test(peer) ? 1 << peer.index : 0;
        }
        return mask;
    }

    /** Returns the longest round trip to a peer in contact, except one far slower than a quorum. */
    public long getRoundTripMicros() {
        return getRetransmissionTimeout() - Timeouts.RETRANSMISSION_MARGIN;
    }

    /**
     * Like {@link #getRoundTripMicros}, without {@link #getSlowMinorityMask}. The round trips of those replicas would delay the
     * recovery of their own instances, for which all replicas wait.
     */
    public long getRecoveryRoundTripMicros() {
        int slowMask = getSlowMinorityMask();
        if (slowMask == 0) {
            return getRoundTripMicros();
        }
        int healthyMask = getContactMask() & ~slowMask;
        long roundTrip = 0;
        for (Peer peer : peers) {
            roundTrip = Math.max(roundTrip, (healthyMask >> peer.index & 1) != 0 ? peer.roundTripMicros : 0);
        }
        return Math.min(roundTrip, getRoundTripMicros());
    }

    /** Whether the route to any peer is relayed. */
    public boolean isRelaying() {
        return isRelaying;
    }

    public void setRelaying(boolean newIsRelaying) {
        isRelaying = newIsRelaying;
    }

    /**
     * Returns the replicas with slow syncs, this one included, and the peers behind a long queue; 0 unless the other voters in
     * contact are a quorum. See journal/degraded-minority-causes-refusals.md.
     */
    public int getSlowMinorityMask() {
        int mask = ownSyncLatencyMicros > Timeouts.SLOW_SYNC ? 1 << config.self() : 0;
        mask |= findSlowPeerMask();
        int queuedMask = isRelaying ? 0 : getPeerMask(Peer::hasQueuedLink);
        if (queuedMask != 0 && hasQuorumWithout(mask | queuedMask)) {
            return mask | queuedMask;
        }
        return mask != 0 && hasQuorumWithout(mask) ? mask : 0;
    }

    private boolean hasQuorumWithout(int replicaMask) {
        return config.thresholds().isQuorum((getContactMask() | 1 << config.self()) & ~replicaMask);
    }

    /** Whether the peers in contact that report no slow syncs are a quorum without this replica. */
    public boolean hasHealthyQuorumOfPeers() {
        return config.thresholds().isQuorum(getContactMask() & ~findSlowPeerMask());
    }

    private int findSlowPeerMask() {
        return getPeerMask(peer ->
                peer.heartbeat != null && peer.heartbeat.load().delay().getSyncLatencyMicros() > Timeouts.SLOW_SYNC);
    }

    public long getOwnSyncLatencyMicros() {
        return ownSyncLatencyMicros;
    }

    public void setOwnSyncLatencyMicros(long latencyMicros) {
        ownSyncLatencyMicros = latencyMicros;
    }

    /** Returns the round trip of the nearest quorum, without passing queues. */
    public long getQuorumRoundTripMicros() {
        long now = clock.getMonotonicMicros();
        return peers.stream()
                .filter(peer -> peer.isInContact(now))
                .mapToLong(Peer::getMinRoundTripMicros)
                .sorted()
                .limit(config.thresholds().getQuorumSize() - 1L)
                .max()
                .orElse(0);
    }

    /** Returns the time within which an instance commits, on either path, unless the links are congested. */
    public long getCommitTimeout() {
        long roundTrip = getQuorumRoundTripMicros();
        return Math.max(Timeouts.COMMIT, Timeouts.COMMIT * roundTrip / Timeouts.REFERENCE_ROUND_TRIP)
                + 2 * syncDelayMicros;
    }

    /** Extends a timeout that stands for a number of round trips. */
    public long scaleTimeout(long timeoutMicros) {
        return scaleTimeout(timeoutMicros, getRoundTripMicros());
    }

    /** Like {@link #scaleTimeout(long)}, for {@link #getRecoveryRoundTripMicros}. */
    public long scaleRecoveryTimeout(long timeoutMicros) {
        return scaleTimeout(timeoutMicros, getRecoveryRoundTripMicros());
    }

    private long scaleTimeout(long timeoutMicros, long measuredRoundTripMicros) {
        // The measured round trip follows slow syncs only after several of them.
        long roundTrip = Math.max(measuredRoundTripMicros, 2 * syncDelayMicros);
        return Math.max(timeoutMicros, timeoutMicros * roundTrip / Timeouts.REFERENCE_ROUND_TRIP);
    }

    /** Returns the time after which every peer in contact should have answered, except one far slower than a quorum. */
    public long getRetransmissionTimeout() {
        long now = clock.getMonotonicMicros();
        long[] timeouts = peers.stream()
                .filter(peer -> peer.isInContact(now))
                .mapToLong(Peer::getRetransmissionTimeout)
                .sorted()
                .toArray();
        if (timeouts.length == 0) {
            return Timeouts.CONTACT;
        }
        long quorumTimeout = timeouts[Math.clamp(config.thresholds().getQuorumSize() - 2, 0, timeouts.length - 1)];
        return Math.min(timeouts[timeouts.length - 1], 2 * quorumTimeout);
    }
}
