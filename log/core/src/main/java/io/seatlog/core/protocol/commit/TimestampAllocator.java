package io.seatlog.core.protocol.commit;

import io.seatlog.command.Batch;
import io.seatlog.core.message.Message.Announcement;
import io.seatlog.core.message.Message.ProposerState;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.rejoin.Rejoin;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.protocol.store.CoordinatorLog;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the timestamp and the initial dependencies of this replica's instances, and announces unused timestamps. */
public final class TimestampAllocator {
    private final CoreConfig config;
    private final InstanceStore store;
    private final Rejoin rejoin;
    private final FailureDetector detector;
    private final LookaheadPolicy policy;
    private final EarlyMessages earlyMessages;
    private final ClusterClock clock;
    private final Outbox outbox;

    private long previousTimestamp;
    private TimestampVector previousDeps;

    /** The highest timestamp that may have been used or announced. */
    private long lastTimestamp;
    /** The last value of {@link #findBlockedThrough} after which timestamps were skipped. */
    private long skippedBlockedThrough;

    /** The durable bound of the announced timestamps. */
    private long reservedThrough;

    /** {@link #reservedThrough} at the start of this process. */
    private long inheritedReservationThrough;

    /** The last own timestamp that may not cover all coordinators up to itself. */
    private long leaseFrom;

    /** The end of the leases granted so far. It binds whatever the policy says. */
    private long leaseThrough;

    public TimestampAllocator(
            CoreConfig config,
            InstanceStore store,
            Rejoin rejoin,
            FailureDetector detector,
            LookaheadPolicy policy,
            EarlyMessages earlyMessages,
            ClusterClock clock,
            Outbox outbox) {
        this.policy = policy;
        this.earlyMessages = earlyMessages;
        this.config = config;
        this.store = store;
        this.rejoin = rejoin;
        this.detector = detector;
        this.clock = clock;
        this.outbox = outbox;
        previousTimestamp = config.getEpoch().startMicros();
        previousDeps = TimestampVector.createZero(config.getReplicaCount());
    }

    public void restoreState(ProposerState state) {
        previousTimestamp = Math.max(previousTimestamp, state.previousTimestamp());
        previousDeps = previousDeps.union(state.previousDeps());
        reservedThrough = Math.max(reservedThrough, state.reservedThrough());
    }

    public ProposerState getState() {
        return new ProposerState(previousTimestamp, previousDeps, reservedThrough);
    }

    /** Announcements and leases are not logged, but the reservation and the limit that bound them are. */
    public void start() {
        lastTimestamp = Math.max(previousTimestamp, reservedThrough);
        inheritedReservationThrough = reservedThrough;
        leaseFrom = previousTimestamp;
        leaseThrough = Math.max(
                rejoin.getRecords().getLimit(config.self()), rejoin.getRecords().getInheritedLimit());
    }

    /**
     * Skips the timestamps from which the peers will abstain before they hear from this replica again. A proposal among them
     * would become Nop, or split the votes.
     */
    public void skipAfterPause() {
        // With slow syncs a round trip takes seconds, and commands would be refused until the clock has caught up.
        long delayMicros = Math.min(detector.getRoundTripMicros(), Timeouts.MAX_TIMESTAMP_LEAD) / 2;
        skipTimestamps(clock.getClusterMicros() + delayMicros + Timeouts.MIN_ABSTENTION_LEAD);
    }

    /**
     * After a long silence, the abstentions that are still in transit reach up to a round trip further than the known ones. A
     * slow peer that comes into contact later lengthens the round trip, but shows no further abstention.
     */
    public void skipAfterAbstention() {
        long blockedThrough = findBlockedThrough();
        long leadMicros = blockedThrough - clock.getClusterMicros();
        if (leadMicros > 0 && blockedThrough > skippedBlockedThrough) {
            skippedBlockedThrough = blockedThrough;
            skipTimestamps(blockedThrough + Math.min(leadMicros, detector.getRoundTripMicros()));
        }
    }

    /** Gives up the timestamps up to {@code through}. The next proposal or announcement tells the peers. */
    public void skipTimestamps(long through) {
        lastTimestamp = Math.max(lastTimestamp, Math.min(through, rejoin.getLimit()));
    }

    /** Returns the lowest timestamp that is not in the past and for which a quorum can still take part in ballot 0. */
    public long getNextTimestamp() {
        CoordinatorLog log = store.getLog(config.self());
        long closedThrough = Math.max(Math.max(log.getClosedThrough(), log.decided.getMaximum()), findBlockedThrough());
        long usedThrough = Math.max(lastTimestamp, rejoin.getRejoinThrough());
        return Math.max(clock.getClusterMicros(), Math.max(closedThrough, usedThrough) + 1);
    }

    /** Returns the timestamp through which too few of the peers in contact take part in ballot 0 to form a quorum. */
    public long findBlockedThrough() {
        int contactMask = detector.getContactMask();
        // A silent peer stays in contact for a while, but will not end a tie between the others.
        int unsuspectedMask = contactMask & ~detector.getSuspectedMask();
        if (config.thresholds().isQuorum(unsuspectedMask | 1 << config.self())) {
            contactMask = unsuspectedMask;
        }
        int requiredCount = config.thresholds().getQuorumSize() - 1;
        long blockedThrough = 0;
        for (Peer peer : detector.getPeers()) {
            long timestamp = peer.closedThrough;
            int openMask = contactMask & detector.getPeerMask(other -> other.closedThrough < timestamp);
            if ((contactMask >> peer.index & 1) != 0 && Integer.bitCount(openMask) < requiredCount) {
                blockedThrough = Math.max(blockedThrough, timestamp);
            }
        }
        return blockedThrough;
    }

    /** {@code timestamp} comes from {@link #getNextTimestamp}, and the caller has checked it against the limit. */
    public Proposal createProposal(long timestamp, Batch batch) {
        var id = new InstanceId(config.self(), timestamp);
        long coveredThrough = policy.isOn()
                ? timestamp
                : Math.clamp(leaseThrough, timestamp - Proposal.STALENESS_BOUND_MICROS, timestamp);
        if (coveredThrough < timestamp) {
            leaseFrom = timestamp;
        }
        previousDeps = previousDeps.union(TimestampVector.create(
                config.getReplicaCount(),
                coordinator -> coordinator == config.self()
                        ? timestamp
                        : Math.max(
                                coveredThrough,
                                store.getLog(coordinator).instances.findLastNotCovering(id))));
        var proposal = new Proposal(id, getUnusedAfter(), previousDeps, batch);
        previousTimestamp = timestamp;
        lastTimestamp = timestamp;
        return proposal;
    }

    /** Gives up the timestamps until now. Returns null while this replica does not vote. */
    public @Nullable Announcement announceUnused() {
        if (!rejoin.isVoting()) {
            return null;
        }
        skipTimestamps(getNextTimestamp() - 1);
        // Early messages need a reservation that is still ahead once a slow disk has synced it.
        long marginMicros = policy.isUnderLoad()
                ? Timeouts.RESERVATION_STEP + (hasSlowDisk() ? Timeouts.SLOW_DISK_RESERVATION : 0)
                : 0;
        if (extendWithinLimit(marginMicros) > reservedThrough) {
            reservedThrough = extendWithinLimit(marginMicros + Timeouts.RESERVATION_STEP);
            outbox.appendRecord(getState(), 0);
            earlyMessages.onReservation(reservedThrough);
        }
        long after = getUnusedAfter();
        var unused = new Interval(after, Math.max(after, Math.min(lastTimestamp, rejoin.getLimit())));
        store.markUnused(config.self(), unused);
        if (policy.isUnderLoad() && detector.hasQuorum()) {
            earlyMessages.sendUnused(unused);
        }
        if (policy.isOn()) {
            leaseThrough = Math.max(
                    leaseThrough, Math.min(clock.getClusterMicros() + Timeouts.LEASE_LEAD, rejoin.getLeaseLimit()));
        }
        return new Announcement(
                unused, Math.max(leaseFrom, rejoin.getRejoinThrough()), Math.min(leaseThrough, rejoin.getLeaseLimit()));
    }

    /**
     * Whether all votes on the latest proposal are known to match: it covers every earlier instance, and every later
     * one is bound to cover it.
     */
    public boolean isLatestProposalLeased() {
        long timestamp = previousTimestamp;
        return leaseFrom < timestamp && detector.getPeerMask(peer -> !isCoveredByLaterInstances(peer, timestamp)) == 0;
    }

    /**
     * Whether the latest proposal, which is leased, relies on nothing that a crash could undo: neither on Nops that only this replica
     * has decided, nor on dependencies that its next instance might not include.
     */
    public boolean canSendLatestProposalEarly() {
        long timestamp = previousTimestamp;
        return detector.getPeerMask(peer -> !hasLease(peer, timestamp) && !areNopsDurable(peer, timestamp)) == 0
                && previousDeps.equals(TimestampVector.create(config.getReplicaCount(), _ -> timestamp));
    }

    /** Whether a ballot must still decide timestamps at which an earlier process may have sent a proposal that it did not sync. */
    public boolean hasOpenReservation() {
        return store.getDecidedThrough(config.self()) < inheritedReservationThrough;
    }

    /**
     * Whether a sync is overdue while the peers are a healthy quorum. The reservation would then lapse while its renewal waits
     * for two syncs, and each such silence would take a recovery ballot. See journal/slow-minority-delays-recovery.md.
     */
    public boolean hasSlowDisk() {
        return outbox.getOldestUnsyncedTime() < clock.getMonotonicMicros() - Timeouts.SLOW_SYNC
                && detector.hasHealthyQuorumOfPeers();
    }

    private long extendWithinLimit(long micros) {
        return Math.clamp(rejoin.getLimit(), lastTimestamp, lastTimestamp + micros);
    }

    private static boolean hasLease(Peer peer, long timestamp) {
        Announcement announcement = peer.heartbeat == null ? null : peer.heartbeat.announcement();
        return announcement != null
                && announcement.leaseFrom() <= timestamp
                && timestamp <= announcement.leaseThrough();
    }

    /** Whether another replica has decided the Nops that replace the lease of {@code peer}. It has then seen only synced votes. */
    private boolean areNopsDurable(Peer peer, long timestamp) {
        long through = timestamp + Proposal.STALENESS_BOUND_MICROS;
        return detector.getPeerMask(other -> other.heartbeat != null
                        && other.heartbeat.decidedThrough().get(peer.index) >= through)
                != 0;
    }

    private boolean isCoveredByLaterInstances(Peer peer, long timestamp) {
        if (hasLease(peer, timestamp)) {
            return true;
        }
        // Beyond this interval, the staleness bound makes the peer's instances cover the timestamp.
        var interval = new Interval(timestamp, timestamp + Proposal.STALENESS_BOUND_MICROS);
        return store.getLog(peer.index).listNopIntervals(interval).equals(List.of(interval));
    }

    /** Any timestamp of an inherited reservation may have been used, and after a lost disk any up to the rejoin point. */
    private long getUnusedAfter() {
        return Math.max(Math.max(previousTimestamp, inheritedReservationThrough), rejoin.getRejoinThrough());
    }
}
