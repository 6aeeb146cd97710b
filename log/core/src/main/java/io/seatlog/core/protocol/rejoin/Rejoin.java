package io.seatlog.core.protocol.rejoin;

import static com.google.common.base.Preconditions.checkState;

import io.seatlog.command.Epoch;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message.ChangeQuery;
import io.seatlog.core.message.Message.ChangeReply;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.LimitReport;
import io.seatlog.core.message.Message.MembershipState;
import io.seatlog.core.message.Message.Probe;
import io.seatlog.core.message.Message.ProbeReply;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Seal;
import io.seatlog.core.model.StoredTime;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.protocol.store.CoordinatorLog;
import io.seatlog.core.protocol.store.Instance;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this replica may vote, given that its disk may have been lost or rolled back.
 *
 * <p>Everything that a replica stamps, announces, votes on or promises is within a limit that f peers have stored. Unless
 * its log reaches the position marker and no peer knows better, it rejoins: it takes a new incarnation, learns a bound L
 * of its limits, and votes again once everything up to L plus the staleness bound is decided here. See journal/old-disks.md.
 */
public final class Rejoin {
    private static final long PROBE_INTERVAL = 50_000;

    /** After a quorum has replied, the time left for the other peers to expose a rollback before the first vote. */
    private static final long PROBE_GRACE = 300_000;

    private static final long MAX_UNLOGGED_TIME = 2 * Timeouts.LIMIT_STEP;

    /** A member of a later epoch tries to connect to each former member this often. */
    private static final long NOTICE_DELAY = 1_000_000;

    /** The log has room for 60 bits. */
    private static final int LEARNER_NONCE_SHIFT = 4;

    private enum Phase {
        /** With a current disk: asks whether a peer has seen a later log position. */
        CHECKING_POSITION,
        /** The first step of a rejoin: finds an unused incarnation. */
        CHOOSING_INCARNATION,
        /** The second step: has the peers store that incarnation, and collects their limits. */
        COLLECTING_LIMITS,
        LEARNING,
        VOTING,
        /** The only phase of a learner. */
        NOT_PROMOTED
    }

    private final CoreConfig config;
    private final int self;
    private final int allPeersMask;
    /** The learners whose promotion raises f; see {@link #hasEnoughReplies}. */
    private final int requiredLearnerMask;

    private final PeerRecords records;
    private final InstanceStore store;
    private final ClusterClock clock;
    private final Outbox outbox;
    private final RandomGenerator random;
    private final long[] heardAt;

    /** Names the log of a learner for as long as it is current; 0 for a voter. */
    private long learnerNonce;

    private DiskState diskState = DiskState.LOST;
    private long rejoinThrough;

    /** Becomes {@link #rejoinThrough} when the rejoin ends. A restart before that begins another rejoin. */
    private long learnThrough;

    /** Replaces the inherited limit of a voting replica once it is decided here; 0 until all replicas have reported. */
    private long pendingInheritedLimit;

    private Phase phase = Phase.CHOOSING_INCARNATION;
    private ProbeRound round;
    private int openMask;
    private long quorumRepliedAt;
    private long highestIncarnation;
    private long loggedClusterMicros;
    private long startedAt;

    public Rejoin(CoreConfig config, InstanceStore store, ClusterClock clock, Outbox outbox, RandomGenerator random) {
        this.config = config;
        this.self = config.self();
        this.allPeersMask = config.thresholds().getAllMask() & ~(1 << self);
        Epoch epoch = config.getEpoch();
        requiredLearnerMask = epoch.promoteLearners().maxFailures() > epoch.maxFailures()
                ? ((1 << epoch.getLearners().size()) - 1) << config.getReplicaCount()
                : 0;
        this.records = new PeerRecords(config);
        this.store = store;
        this.clock = clock;
        this.outbox = outbox;
        this.random = random;
        heardAt = new long[config.getReplicaCount()];
        learnerNonce = config.isLearner() ? random.nextLong() >>> LEARNER_NONCE_SHIFT | 1 : 0;
        round = new ProbeRound(0, config.getReplicaCount());
    }

    public static MembershipState createInitialState(CoreConfig config) {
        var zero = TimestampVector.createZero(config.getReplicaCount());
        return new MembershipState(
                config.identity(), DiskState.CURRENT, 0, zero, zero, zero, zero, 0, StoredTime.UNKNOWN);
    }

    /**
     * Starts in the successor of {@code seal}, in place of {@link #start}. Founding an epoch twice would forget votes. So a replica
     * founds it only with a log that has been current since before that epoch existed. Every other replica rejoins.
     *
     * @param stateWatermark that of the state in the epoch of {@code previous}
     */
    public void startEpoch(Rejoin previous, Seal seal, long stateWatermark) {
        long incarnation = previous.records.getIncarnation(previous.self);
        int memberId = config.membership().memberId();
        Epoch previousEpoch = previous.config.getEpoch();
        boolean isNext = previousEpoch.number() + 1 == seal.successor().number();
        boolean isPromoted = isNext && seal.learnerNonces().getOrDefault(memberId, -1L) == previous.learnerNonce;
        boolean isFounder = isPromoted
                || (previousEpoch.hasMember(memberId)
                        && previous.getDiskState() == DiskState.CURRENT
                        && !previous.mayHaveRejoinedAfter(isNext ? seal.getEndMicros() : stateWatermark));
        diskState = isFounder
                ? DiskState.CURRENT
                : previous.diskState == DiskState.LOST ? DiskState.LOST : DiskState.UNVERIFIED;
        records.mergeIncarnations(TimestampVector.create(
                config.getReplicaCount(),
                index -> seal.founders().getOrDefault(config.getEpoch().getMemberId(index), 0L)));
        records.raiseIncarnation(self, incarnation);
        records.assumeLimit(seal.getEndMicros() + Timeouts.LIMIT_LEAD);
        boolean isNamedVoter =
                isNext && previous.isVoting() && seal.founders().getOrDefault(memberId, -1L) == incarnation;
        if (isFounder && (isPromoted || isNamedVoter)) {
            // The log continues, and the peers have already checked its position.
            phase = Phase.LEARNING;
            openMask = allPeersMask;
            appendState();
        } else {
            start();
        }
    }

    /**
     * Returns false only if the last rejoin began before this epoch was decided through {@code timestamp}: a later one learns through
     * a limit beyond it. A rejoin after the end of the epoch may follow the loss of votes in a later one.
     */
    public boolean mayHaveRejoinedAfter(long timestamp) {
        return rejoinThrough > timestamp;
    }

    public void restoreState(MembershipState state) {
        checkState(
                state.identity() == config.identity(),
                "the log belongs to another replica, cluster or configuration: its identity is %s, expected %s",
                state.identity(),
                config.identity());
        diskState = state.diskState();
        rejoinThrough = state.rejoinThrough();
        learnThrough = rejoinThrough;
        records.restore(state);
        clock.restoreStoredTime(state.storedTime());
    }

    public void appendState() {
        StoredTime storedTime = clock.updateStoredTime();
        loggedClusterMicros = storedTime.clusterMicros();
        outbox.appendRecord(records.createState(diskState, rejoinThrough, storedTime), 0);
    }

    /** A marker of an earlier incarnation proves nothing: the replica has run without it since. */
    public void checkMarker(@Nullable LogPosition marker) {
        var end = new LogPosition(records.getIncarnation(self), outbox.getPosition());
        if (marker != null && end.isBefore(marker)) {
            diskState = DiskState.LOST;
        } else if (diskState == DiskState.CURRENT && (marker == null || marker.incarnation() != end.incarnation())) {
            diskState = DiskState.UNVERIFIED;
        }
    }

    /** Returns false, and changes nothing, if the log is known to be incomplete. */
    public boolean trustDisk() {
        if (diskState == DiskState.LOST) {
            return false;
        }
        diskState = DiskState.CURRENT;
        records.startProbes(outbox.getPosition());
        appendState();
        return true;
    }

    /** Returns the name of this learner's log for a seal. From now on, the position marker shows whether the log is still that one. */
    public long offerPromotion() {
        if (diskState != DiskState.CURRENT || records.getInheritedLimit() != learnerNonce) {
            diskState = DiskState.CURRENT;
            records.setInheritedLimit(learnerNonce);
            appendState();
        }
        return learnerNonce;
    }

    public void start() {
        startedAt = clock.getMonotonicMicros();
        if (config.isLearner()) {
            if (diskState == DiskState.CURRENT && records.getInheritedLimit() != 0) {
                learnerNonce = records.getInheritedLimit();
            }
            startRound(Phase.NOT_PROMOTED);
            return;
        }
        if (records.getHighestLimit() == 0) {
            // Earlier releases stored no time. No prefix is decided further ahead than an abstention reaches.
            clock.setLastKnownMicros(store.getDecidedWatermark() - Timeouts.MAX_ABSTENTION_LEAD);
        }
        records.startProbes(outbox.getPosition());
        startRound(diskState == DiskState.CURRENT ? Phase.CHECKING_POSITION : Phase.CHOOSING_INCARNATION);
    }

    public boolean isVoting() {
        return phase == Phase.VOTING;
    }

    public boolean isLearner() {
        return config.isLearner();
    }

    public boolean isRejoining() {
        return diskState != DiskState.CURRENT;
    }

    /** Whether this replica holds all limits and incarnations that it has ever confirmed. */
    public boolean isVerified() {
        return phase == Phase.LEARNING || phase == Phase.VOTING;
    }

    /** Whether the rejoin waits for timestamps of an earlier release that are beyond all limits of this one. */
    public boolean isBlockedByInheritedLimit() {
        long highestLimit = Math.max(records.getHighestLimit(), round.getHighestLimit());
        long through = isVerified() ? learnThrough - Proposal.STALENESS_BOUND_MICROS : getInheritedLimit();
        return highestLimit > 0 && through > highestLimit;
    }

    /** Before a rejoin has its incarnation, a lower marker would pass other old copies of the log as current. */
    public boolean canMarkPosition() {
        return !isRejoining() || isVerified();
    }

    /** A log of format 1 can hold the end of a rejoin that is still in progress. */
    public DiskState getDiskState() {
        return !isRejoining() && store.getDecidedWatermark() < rejoinThrough ? DiskState.UNVERIFIED : diskState;
    }

    public boolean canVote(long timestamp) {
        return isVoting() && timestamp <= getLimit();
    }

    /** Whether this replica can take part in a unanimous ballot that started with these incarnations. */
    public boolean hasIncarnations(TimestampVector incarnations) {
        return isVerified() && incarnations.equals(records.getIncarnations());
    }

    /** Cluster time can step back to the stored time, and commands then wait until the used timestamps have passed. */
    public long getLimit() {
        return Math.min(records.getConfirmedLimit(), clock.getStoredMicros() + Timeouts.MAX_LEAD_OVER_STORED_TIME);
    }

    /** A lease uses up no timestamps, so only the confirmed limit bounds it. */
    public long getLeaseLimit() {
        return records.getConfirmedLimit();
    }

    public long getRejoinThrough() {
        return rejoinThrough;
    }

    public PeerRecords getRecords() {
        return records;
    }

    /** Returns the peers that send nothing, not even probes. */
    public int getSilentMask() {
        return IntStream.range(0, heardAt.length)
                .filter(peer -> peer != self && clock.getMonotonicMicros() - heardAt[peer] > Timeouts.CONTACT)
                .map(peer -> 1 << peer)
                .sum();
    }

    /** Whether the peer may see this replica's log position. Before its reply, that would hide a rollback from it. */
    public boolean isPeerOpen(int peer) {
        return (openMask >> peer & 1) != 0 || config.isLearner() || (peer >= config.getReplicaCount() && isVerified());
    }

    /** Returns false if the envelope comes from a superseded incarnation. */
    public boolean onEnvelope(int sender, Envelope envelope) {
        heardAt[sender] = clock.getMonotonicMicros();
        if (records.raiseIncarnation(sender, envelope.incarnation())) {
            appendState();
        }
        return records.recordPosition(sender, envelope);
    }

    public void onHeartbeat(int sender, Heartbeat heartbeat) {
        // The log record with the sender's limit must have the time that justified it.
        clock.mergeStoredTime(heartbeat.clock().storedTime());
        if (records.recordHeartbeat(sender, heartbeat)) {
            appendState();
        }
        rejoinIfSuperseded(heartbeat.incarnations());
    }

    public void onProbe(int sender, Probe probe) {
        if (config.membership().isSuperseded()) {
            return;
        }
        outbox.send(
                sender,
                new ProbeReply(
                        probe.nonce(),
                        diskState,
                        phase != Phase.CHOOSING_INCARNATION,
                        isVerified(),
                        records.getPosition(sender),
                        new LimitReport(
                                records.getLimits(),
                                records.getInheritedLimit(),
                                findUsedThrough(),
                                store.getLog(sender).decided.getMaximum(),
                                clock.updateStoredTime()),
                        records.getIncarnations()));
    }

    public void onProbeReply(int sender, ProbeReply reply) {
        rejoinIfSuperseded(reply.incarnations());
        if (reply.nonce() != round.nonce || (isVerified() && isPeerOpen(sender) && !needsLimitReports())) {
            return;
        }
        if (diskState != DiskState.LOST && records.exposesRollback(sender, reply)) {
            diskState = DiskState.LOST;
            startRound(Phase.CHOOSING_INCARNATION);
            return;
        }
        round.addReply(sender, reply);
        clock.mergeStoredTime(reply.limits().storedTime());
        boolean isChanged = records.mergeIncarnations(reply.incarnations());
        if (!isRejoining() && !isPeerOpen(sender)) {
            openMask |= 1 << sender;
            records.finishProbe(sender);
            isChanged = true;
        }
        if (isChanged) {
            appendState();
        }
        advanceProbing();
    }

    /** The reply shows only that the learner is still in this epoch. */
    public void onLearnerReply(int sender, ChangeReply reply) {
        if (reply.nonce() == round.nonce) {
            round.learnerMask |= 1 << sender;
        }
    }

    /** Returns the learners without whose replies this replica cannot rejoin unless a quorum votes. */
    public int getAwaitedLearnerMask() {
        return phase == Phase.COLLECTING_LIMITS ? requiredLearnerMask & ~round.learnerMask : 0;
    }

    /**
     * Probes, renews the limit, and starts to vote when that is safe.
     *
     * @param canDecide whether the replicas in contact may be able to decide anything
     * @param syncDelayMicros what slow syncs add to the request for a limit, and again to its confirmation
     * @param limitStepMicros the least by which a request raises the limit
     */
    public void runChecks(boolean canDecide, long syncDelayMicros, long limitStepMicros) {
        advanceProbing();
        long now = clock.getMonotonicMicros();
        // A reply that does not count yet may count once its sender has advanced.
        int probedMask = isVerified() && !(needsLimitReports() && getSilentMask() == 0)
                ? allPeersMask & ~openMask
                : allPeersMask;
        if ((probedMask | getAwaitedLearnerMask()) != 0 && now - round.sentAt >= PROBE_INTERVAL) {
            round.sentAt = now;
            outbox.sendToEach(probedMask, new Probe(round.nonce));
            // A learner of release 0.5.0 ignores a Probe, and answers this only for the sender's latest incarnation.
            outbox.sendToEach(
                    getAwaitedLearnerMask(),
                    new ChangeQuery(round.nonce, config.getEpoch().createSuccessor()));
        }
        if (!isVerified() || !clock.isSynchronized()) {
            return;
        }
        if (canDecide || (!isVoting() && hasLearnedEnough())) {
            records.markLimitsUsed();
        }
        long limit = clock.getClusterMicros() + Timeouts.LIMIT_LEAD + 2 * syncDelayMicros;
        if (limit - records.getLimit(self) >= limitStepMicros && records.canRequestLimit()) {
            records.requestLimit(limit);
            appendState();
        } else if (clock.updateStoredTime().clusterMicros() - loggedClusterMicros >= MAX_UNLOGGED_TIME
                && records.canRequestLimit()) {
            // Once the syncs are fast again, no limit is due until the clock has used up the longer lead.
            appendState();
        }
        if (!isVoting() && getLimit() > clock.getClusterMicros() && hasLearnedEnough() && hasAwaitedNotice()) {
            startVoting();
        }
    }

    /** If all disks of this epoch are old images, only a notice shows that it has ended. See journal/retired-epochs.md. */
    private boolean hasAwaitedNotice() {
        return !isRejoining() || clock.getMonotonicMicros() - startedAt >= NOTICE_DELAY + clock.getConnectMicros();
    }

    /** An earlier release may have announced own timestamps as unused far beyond those that any instance has. */
    private boolean hasLearnedEnough() {
        return store.getDecidedWatermark() >= learnThrough
                && (!isRejoining() || store.getLog(self).decided.getMaximum() >= round.getOwnDecidedThrough());
    }

    private void startVoting() {
        phase = Phase.VOTING;
        if (isRejoining()) {
            // A restart must find everything up to the rejoin point decided, or a quorum could wait for this replica.
            store.logAnnouncements();
            diskState = DiskState.CURRENT;
            rejoinThrough = learnThrough;
            records.setInheritedLimit(Math.min(records.getInheritedLimit(), learnThrough));
            appendState();
        }
    }

    /** Peers ignore this replica if they know a later incarnation, which a lost disk may have shown to only one. */
    public void rejoinIfSuperseded(TimestampVector incarnations) {
        if (config.isLearner()) {
            return;
        }
        highestIncarnation = Math.max(highestIncarnation, incarnations.get(self));
        if (highestIncarnation > records.getIncarnation(self) && phase != Phase.CHOOSING_INCARNATION) {
            diskState = isRejoining() ? diskState : DiskState.UNVERIFIED;
            startRound(Phase.CHOOSING_INCARNATION);
        }
    }

    private void startRound(Phase newPhase) {
        phase = newPhase;
        round = new ProbeRound(random.nextLong(), config.getReplicaCount());
        openMask = 0;
        appendState();
    }

    private void advanceProbing() {
        if (config.membership().isSuperseded()) {
            // The probes only draw the notice of the later epoch.
            return;
        }
        if (phase == Phase.CHECKING_POSITION && isPositionChecked()) {
            phase = Phase.LEARNING;
        } else if (phase == Phase.CHOOSING_INCARNATION && hasEnoughReplies(round.getReplierMask(_ -> true))) {
            records.raiseIncarnation(self, Math.max(highestIncarnation, records.getIncarnation(self)) + 1);
            startRound(Phase.COLLECTING_LIMITS);
        } else if (phase == Phase.COLLECTING_LIMITS && hasCollectedLimits()) {
            phase = Phase.LEARNING;
            openMask = allPeersMask;
            IntStream.range(0, config.getReplicaCount()).forEach(records::finishProbe);
            records.raiseLimits(round.getLimits());
            records.setInheritedLimit(getInheritedLimit());
            learnThrough = Math.max(findRejoinLimit(), findInheritedThrough()) + Proposal.STALENESS_BOUND_MICROS;
            appendState();
        }
        lowerInheritedLimit();
    }

    /**
     * The own limit bounds all that this replica may have forgotten. A peer's later one makes it catch up before it votes, which
     * does not need the seconds by which slow syncs have extended that limit.
     */
    private long findRejoinLimit() {
        long ordinaryLimit = clock.getStoredMicros() + Timeouts.LIMIT_LEAD + Timeouts.CONTACT;
        return Math.max(records.getLimit(self), Math.min(records.getHighestLimit(), ordinaryLimit));
    }

    /** Otherwise a replica that has started with a trusted disk would make every later rejoin need all replicas. */
    private void lowerInheritedLimit() {
        if (needsLimitReports() && hasCollectedLimits()) {
            pendingInheritedLimit = findInheritedThrough() + Proposal.STALENESS_BOUND_MICROS;
        }
        if (pendingInheritedLimit > 0
                && pendingInheritedLimit < records.getInheritedLimit()
                && pendingInheritedLimit <= store.getDecidedWatermark()) {
            store.logAnnouncements();
            records.setInheritedLimit(pendingInheritedLimit);
            appendState();
        }
    }

    private boolean needsLimitReports() {
        return isVoting() && pendingInheritedLimit == 0 && records.getInheritedLimit() > records.getHighestLimit();
    }

    /** An inherited limit can be years ahead. Until the new limits have passed it, all replicas must report what was used. */
    private boolean hasCollectedLimits() {
        int replierMask = findConcurrentReplierMask();
        return hasEnoughReplies(replierMask)
                && (replierMask == allPeersMask || getInheritedLimit() <= round.getHighestLimit());
    }

    /**
     * Returns the bound of the inherited timestamps that must be decided before the first vote. No message of an earlier
     * release can still arrive, so a timestamp of which no replica has a record is as good as unused.
     */
    private long findInheritedThrough() {
        return findConcurrentReplierMask() == allPeersMask
                ? Math.min(getInheritedLimit(), Math.max(round.getUsedThrough(), findUsedThrough()))
                : getInheritedLimit();
    }

    private long getInheritedLimit() {
        return Math.max(records.getInheritedLimit(), round.getInheritedLimit());
    }

    private long findUsedThrough() {
        long through = store.getDecidedWatermark();
        for (int coordinator = 0; coordinator < config.getReplicaCount(); coordinator++) {
            CoordinatorLog log = store.getLog(coordinator);
            Instance last = log.instances.getLast();
            through = Math.max(through, last == null ? 0 : last.timestamp);
            var accepted = log.acceptedNopBallots.listEntries(new Interval(through, Long.MAX_VALUE));
            through =
                    accepted.isEmpty() ? through : accepted.getLast().interval().through();
        }
        return through;
    }

    private boolean isPositionChecked() {
        long now = clock.getMonotonicMicros();
        int witnessMask = round.getReplierMask(reply -> reply.diskState() == DiskState.CURRENT || reply.isVerified());
        if (quorumRepliedAt == 0 && config.thresholds().isQuorum(witnessMask | 1 << self)) {
            quorumRepliedAt = now;
        }
        return openMask == allPeersMask || (quorumRepliedAt != 0 && now - quorumRepliedAt >= PROBE_GRACE);
    }

    /** Equal incarnations show that every disk loss behind these replies precedes all of them, so there are at most f. */
    private int findConcurrentReplierMask() {
        TimestampVector incarnations = records.getIncarnations();
        return round.getReplierMask(
                reply -> reply.hasIncarnation() && reply.incarnations().equals(incarnations));
    }

    /**
     * Of the f+1 replicas that stored a limit, one that still has it is among n-f verified peers, and among all replicas. A later epoch
     * with a larger f tolerates enough old disks to hide its seal from all voters of this one, but not from the learners too.
     */
    private boolean hasEnoughReplies(int replierMask) {
        return config.thresholds().isQuorum(round.getReplierMask(ProbeReply::isVerified))
                || (replierMask == allPeersMask
                        && getAwaitedLearnerMask() == 0
                        && Integer.bitCount(getLostMask())
                                <= config.thresholds().maxFailures());
    }

    /** Returns the replicas that had lost state, as of the last probes. */
    public int getLostMask() {
        return round.getReplierMask(reply -> reply.diskState() == DiskState.LOST)
                | (diskState == DiskState.LOST ? 1 << self : 0);
    }
}
