package io.seatlog.core.protocol;

import static com.google.common.base.Preconditions.checkState;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.CommitNop;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.MembershipState;
import io.seatlog.core.message.Message.Probe;
import io.seatlog.core.message.Message.ProbeReply;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Decides whether this replica may vote, given that its disk may have been lost or rolled back.
 *
 * <p>Everything that a replica stamps, announces, votes on or promises is within a limit that f peers have stored. At
 * each start it probes its peers. If its disk is empty, or a peer has seen a later log position, it takes a new
 * incarnation, learns the highest limit L from n-f peers, and votes again once everything up to L plus the staleness
 * bound is decided here.
 */
final class Membership {
    private static final long PROBE_INTERVAL = 50_000;

    /** After a quorum has replied, the time left for the other peers to expose a rollback before the first vote. */
    private static final long PROBE_GRACE = 300_000;

    private final CoreConfig config;
    private final int self;
    private final int allPeersMask;
    private final PeerRecords records;
    private final Ledger ledger;
    private final ClusterClock clock;
    private final Outbox outbox;
    private final RandomGenerator random;

    private boolean hasLostState = true;
    private long rejoinThrough;

    private long nonce;
    private long lastProbeAt;
    private int repliedMask;
    private int countedMask;
    private long quorumRepliedAt;
    private boolean hasNewIncarnation;
    private long highestIncarnation;
    private long highestLimit;
    private boolean isVerified;
    private boolean isVoting;

    Membership(CoreConfig config, Ledger ledger, ClusterClock clock, Outbox outbox, RandomGenerator random) {
        this.config = config;
        this.self = config.self();
        this.allPeersMask = ((1 << config.getReplicaCount()) - 1) & ~(1 << self);
        this.records = new PeerRecords(config);
        this.ledger = ledger;
        this.clock = clock;
        this.outbox = outbox;
        this.random = random;
    }

    static MembershipState createInitialState(CoreConfig config) {
        var zero = TimestampVector.createZero(config.getReplicaCount());
        return new MembershipState(config.identity(), false, 0, zero, zero, zero, zero);
    }

    static boolean isProbeTraffic(Message message) {
        return message instanceof Probe || message instanceof ProbeReply;
    }

    void restoreState(MembershipState state) {
        checkState(
                state.identity() == config.identity(),
                "the log belongs to another replica, cluster or configuration: its identity is %s, expected %s",
                state.identity(),
                config.identity());
        hasLostState = state.hasLostState();
        rejoinThrough = state.rejoinThrough();
        records.restore(state);
    }

    void appendState() {
        outbox.appendRecord(records.createState(hasLostState, rejoinThrough), 0);
    }

    void start() {
        records.startProbes(outbox.getPosition());
        appendState();
        startProbing();
    }

    boolean isVoting() {
        return isVoting;
    }

    boolean isRejoining() {
        return hasLostState || (rejoinThrough > 0 && isVerified && !isVoting);
    }

    boolean canVote(long timestamp) {
        return isVoting && timestamp <= records.getConfirmedLimit();
    }

    long getLimit() {
        return records.getConfirmedLimit();
    }

    long getRejoinThrough() {
        return rejoinThrough;
    }

    PeerRecords getRecords() {
        return records;
    }

    /** Whether the peer may see this replica's log position. Before its reply, that would hide a rollback from it. */
    boolean isPeerOpen(int peer) {
        return !hasLostState && (repliedMask >> peer & 1) != 0;
    }

    /** Returns false if the envelope comes from a superseded incarnation. */
    boolean onEnvelope(int sender, Envelope envelope) {
        if (records.raiseIncarnation(sender, envelope.incarnation())) {
            appendState();
        }
        return records.recordPosition(sender, envelope);
    }

    void onHeartbeat(int sender, Heartbeat heartbeat) {
        if (records.recordHeartbeat(sender, heartbeat)) {
            appendState();
        }
    }

    void onProbe(int sender, Probe probe) {
        outbox.send(
                sender,
                new ProbeReply(
                        probe.nonce(),
                        hasLostState,
                        isVerified,
                        records.getPosition(sender),
                        records.getHighestLimit(),
                        records.getIncarnations()));
    }

    void onProbeReply(int sender, ProbeReply reply) {
        if (reply.nonce() != nonce || (repliedMask >> sender & 1) != 0) {
            return;
        }
        if (hasLostState) {
            onRejoinReply(sender, reply);
            return;
        }
        long incarnation = reply.incarnations().get(self);
        long ownIncarnation = records.getIncarnation(self);
        if (incarnation > ownIncarnation
                || (incarnation == ownIncarnation && reply.position() > records.getProbedPosition(sender))) {
            hasLostState = true;
            isVerified = false;
            isVoting = false;
            appendState();
            startProbing();
            return;
        }
        records.finishProbe(sender);
        appendState();
        repliedMask |= 1 << sender;
        countedMask |= reply.hasLostState() ? 0 : 1 << sender;
    }

    /** Probes, renews the limit, and starts to vote when that is safe. */
    void runChecks() {
        clock.setLastKnownMicros(records.getHighestLimit() - Timeouts.LIMIT_LEAD);
        long now = clock.getMonotonicMicros();
        if (repliedMask != allPeersMask && now - lastProbeAt >= PROBE_INTERVAL) {
            lastProbeAt = now;
            outbox.sendToEach(allPeersMask & ~repliedMask, new Probe(nonce));
        }
        if (!isVerified && !hasLostState && config.thresholds().isQuorum(countedMask | 1 << self)) {
            quorumRepliedAt = quorumRepliedAt == 0 ? now : quorumRepliedAt;
            isVerified = repliedMask == allPeersMask || now - quorumRepliedAt >= PROBE_GRACE;
        }
        if (!isVerified || !clock.isSynchronized()) {
            return;
        }
        long limit = clock.getClusterMicros() + Timeouts.LIMIT_LEAD;
        if (limit - records.getLimit(self) >= Timeouts.LIMIT_STEP) {
            records.requestLimit(limit);
            appendState();
        }
        if (!isVoting && getLimit() > clock.getClusterMicros() && ledger.getDecidedWatermark() >= rejoinThrough) {
            isVoting = true;
            appendRejoinNops();
        }
    }

    private void startProbing() {
        nonce = random.nextLong();
        repliedMask = 0;
        countedMask = 0;
        lastProbeAt = 0;
    }

    /** The first round of probes finds an unused incarnation. The second announces it and collects the limits. */
    private void onRejoinReply(int sender, ProbeReply reply) {
        if (!reply.isVerified()) {
            return;
        }
        repliedMask |= 1 << sender;
        highestIncarnation = Math.max(highestIncarnation, reply.incarnations().get(self));
        highestLimit = Math.max(highestLimit, reply.highestLimit());
        records.mergeIncarnations(reply.incarnations());
        if (!config.thresholds().isQuorum(repliedMask)) {
            return;
        }
        if (hasNewIncarnation) {
            hasLostState = false;
            isVerified = true;
            repliedMask = allPeersMask;
            IntStream.range(0, config.getReplicaCount()).forEach(records::finishProbe);
            rejoinThrough = Math.max(highestLimit, records.getHighestLimit()) + Proposal.STALENESS_BOUND_MICROS;
            records.raiseAllLimits(highestLimit);
        } else {
            records.raiseIncarnation(self, Math.max(highestIncarnation, records.getIncarnation(self)) + 1);
            startProbing();
        }
        hasNewIncarnation = !hasNewIncarnation;
        appendState();
    }

    /** Announcements are not logged. Without these records a restart could undo the rejoin while a quorum needs it. */
    private void appendRejoinNops() {
        var bounds = new Interval(ledger.getTruncatedThrough(), rejoinThrough);
        for (int coordinator = 0; !bounds.isEmpty() && coordinator < config.getReplicaCount(); coordinator++) {
            ledger.write(new CommitNop(coordinator, ledger.getLog(coordinator).listNopIntervals(bounds)));
        }
    }
}
