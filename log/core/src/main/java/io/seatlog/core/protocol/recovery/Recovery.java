package io.seatlog.core.protocol.recovery;

import io.seatlog.command.Metric;
import io.seatlog.core.message.Message.Promise;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.message.Message.RecoverOk;
import io.seatlog.core.message.Message.ValidateOk;
import io.seatlog.core.message.Message.Waiting;
import io.seatlog.core.message.MessageSizes;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.Thresholds;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.rejoin.Rejoin;
import io.seatlog.core.protocol.runtime.Counters;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.protocol.store.Ballots;
import io.seatlog.core.protocol.store.CoordinatorLog;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Starts, repeats and abandons this replica's recovery ballots, at most one per coordinator. */
public final class Recovery {
    /** A ballot is replaced only after a quorum has failed to answer this many retransmissions. */
    private static final int MAX_RETRANSMISSION_COUNT = 2;

    private static final class Slot {
        @Nullable
        RecoveryBallot ballot;

        /** The highest ballot that this replica has heard of. */
        long highestBallot;

        /** When a ballot of another replica was last active. */
        long rivalSeenAt;

        /** The decided prefix when {@link #highestBallot} was first seen. */
        long decidedThrough;

        /** The highest timestamp for which any ballot has requested promises. */
        long requestedThrough;

        /** Scaled on each use, like {@link #yieldMicros}, so that a slow sync extends it only while it lasts. */
        long backoffMicros;

        /** When a rival last preempted the own ballot. */
        long preemptedAt;

        /** For how long after {@link #preemptedAt} this replica starts no ballot. */
        long yieldMicros;

        /** When the own ballot last got a reply or sent new requests. */
        long progressAt;

        /** Per replica, when the own ballot last sent it a retransmission. */
        final long[] retransmittedAt = new long[Thresholds.MAX_REPLICA_COUNT];

        /** When the own ballot last sent requests. */
        long sentAt;

        /** The retransmissions since the own ballot last got a reply or extended {@link #ownDecidedThrough}. */
        int retransmissionCount;

        long ownDecidedThrough;

        /** This replica starts no ballot before this time. */
        long pausedUntil;
    }

    private final CoreConfig config;
    private final InstanceStore store;
    private final Rejoin rejoin;
    private final FailureDetector detector;
    private final ClusterClock clock;
    private final Outbox outbox;
    private final Counters counters;
    private final RandomGenerator random;
    private final List<Slot> slots = new ArrayList<>();
    private final Set<InstanceId> waitingInstances = new HashSet<>();
    private final Set<InstanceId> wellWitnessed = new HashSet<>();

    public Recovery(
            CoreConfig config,
            InstanceStore store,
            Rejoin rejoin,
            FailureDetector detector,
            ClusterClock clock,
            Outbox outbox,
            Counters counters,
            RandomGenerator random) {
        this.config = config;
        this.store = store;
        this.rejoin = rejoin;
        this.detector = detector;
        this.clock = clock;
        this.outbox = outbox;
        this.counters = counters;
        this.random = random;
        for (int coordinator = 0; coordinator < config.getReplicaCount(); coordinator++) {
            slots.add(new Slot());
        }
    }

    /** Starts a ballot over the coordinator's undecided timestamps up to {@code through}, replacing any current one. */
    public void startBallot(int coordinator, long through, boolean isUnanimous) {
        CoordinatorLog log = store.getLog(coordinator);
        List<Interval> gaps = log.listOpenIntervals(new Interval(0, Math.min(through, rejoin.getLimit())));
        if (gaps.isEmpty() || store.getDiscardedThrough() > 0 || !(isUnanimous || rejoin.isVoting())) {
            return;
        }
        Slot slot = slots.get(coordinator);
        slot.highestBallot = Ballots.getNextBallot(
                Math.max(slot.highestBallot, log.promisedBallot), config.self(), config.getReplicaCount());
        // The own promise is logged in this step, so the ballot is not used again after a restart.
        var request = new Recover(
                coordinator,
                slot.highestBallot,
                List.copyOf(gaps.subList(0, Math.min(gaps.size(), MessageSizes.MAX_INTERVAL_COUNT))),
                List.of(),
                isUnanimous ? rejoin.getRecords().getIncarnations() : null);
        var ballot = new RecoveryBallot(
                request,
                config.thresholds(),
                store,
                new BallotSender(config.self(), detector, clock, outbox),
                outbox,
                counters);
        slot.ballot = ballot;
        recordRequestedRange(slot, InstanceStore.getEnd(request.intervals()));
        recordProgress(slot);
        counters.add(Metric.RECOVERIES_TOTAL, 1);
        ballot.sendRequests(config.thresholds().getAllMask());
    }

    /** Notes a request or rejection in {@code ballot}, and yields to it if it is higher than the own one. */
    public void onBallotSeen(int coordinator, long ballot) {
        Slot slot = slots.get(coordinator);
        if (ballot <= Ballots.NOP_ONLY || ballot < slot.highestBallot) {
            return;
        }
        if (ballot > slot.highestBallot) {
            // A rival that replaces its own ballot with nothing decided has failed, and could do so forever.
            long decidedThrough = store.getDecidedThrough(coordinator);
            boolean hasRivalFailed = decidedThrough == slot.decidedThrough
                    && slot.highestBallot > Ballots.NOP_ONLY
                    && Ballots.getOwner(ballot, slots.size()) == Ballots.getOwner(slot.highestBallot, slots.size());
            slot.decidedThrough = decidedThrough;
            slot.highestBallot = ballot;
            long backoffMicros = Timeouts.RECOVERY_BACKOFF + random.nextLong(Timeouts.RECOVERY_BACKOFF / 2);
            if (slot.ballot != null) {
                // Two recoverers that each regard the other as failed would otherwise preempt each other forever.
                slot.preemptedAt = clock.getMonotonicMicros();
                slot.yieldMicros = backoffMicros / 2;
            }
            slot.ballot = null;
            slot.backoffMicros = hasRivalFailed ? 0 : backoffMicros;
        }
        if (Ballots.getOwner(ballot, config.getReplicaCount()) != config.self()) {
            slot.rivalSeenAt = clock.getMonotonicMicros();
        }
    }

    /**
     * A promise outlives its ballot, and one promise covers all timestamps. If its range is decided here, it shows no
     * rival, and the own ballot starts again at once with a higher number.
     */
    public void onRejection(Promise promise) {
        Slot slot = slots.get(promise.coordinator());
        if (promise.ballot() > Ballots.NOP_ONLY) {
            recordRequestedRange(slot, promise.through());
        }
        if (slot.ballot != null && promise.ballot() == slot.ballot.getBallot()) {
            // An earlier incarnation has used the number.
            slot.ballot = null;
        } else if (promise.through() > store.getDecidedThrough(promise.coordinator())) {
            onBallotSeen(promise.coordinator(), promise.ballot());
        } else if (promise.ballot() > Math.max(slot.highestBallot, Ballots.NOP_ONLY)) {
            slot.highestBallot = promise.ballot();
            slot.ballot = null;
            slot.backoffMicros = 0;
        }
    }

    /** A repeated Recover shows that its ballot has stalled. */
    public void onRecover(Recover recover) {
        Slot slot = slots.get(recover.coordinator());
        recordRequestedRange(slot, InstanceStore.getEnd(recover.intervals()));
        boolean isNew = recover.ballot() > slot.highestBallot;
        if (InstanceStore.getEnd(recover.intervals()) > store.getDecidedThrough(recover.coordinator()) && isNew) {
            onBallotSeen(recover.coordinator(), recover.ballot());
        }
    }

    public void onRecoverOk(int sender, RecoverOk reply) {
        RecoveryBallot ballot = findBallot(reply.coordinator(), reply.ballot());
        if (ballot != null) {
            ballot.onRecoverOk(sender, reply);
        }
    }

    public void onValidateOk(int sender, ValidateOk reply) {
        RecoveryBallot ballot = findBallot(reply.id().coordinator(), reply.ballot());
        if (ballot != null) {
            ballot.onValidateOk(sender, reply);
        }
    }

    /** Returns the coordinators of the instances whose validation waits for another instance. */
    public int getWaitingCoordinatorMask() {
        return waitingInstances.stream().mapToInt(id -> 1 << id.coordinator()).reduce(0, (a, b) -> a | b);
    }

    public void onWaiting(Waiting waiting) {
        waitingInstances.add(waiting.id());
        if (waiting.matchCount() > config.thresholds().getMinimumWitnessCount()) {
            wellWitnessed.add(waiting.id());
        }
    }

    public void runChecks(RecoveryTrigger trigger) {
        waitingInstances.removeIf(store::isDecided);
        wellWitnessed.removeIf(store::isDecided);
        boolean isUnanimous = needsUnanimousBallots();
        for (int coordinator = 0; coordinator < slots.size(); coordinator++) {
            Slot slot = slots.get(coordinator);
            // A unanimous ballot also finishes once a quorum votes again, since its promises block the first proposals.
            if (slot.ballot != null && slot.ballot.getIncarnations() != null && !areAllPeersInContact()) {
                slot.ballot = null;
            }
            if (slot.ballot != null && slot.ballot.isFinished() && !isUnanimous) {
                // A preempted ballot may have reached further, and its promises block ballots 0 and 1 (seed 1012177).
                startBallot(coordinator, slot.requestedThrough, false);
            }
            continueBallot(slot, coordinator);
            long through =
                    isUnanimous ? trigger.findUnanimousRecoveryEnd(coordinator) : trigger.findRecoveryEnd(coordinator);
            if (through > 0
                    && slot.ballot == null
                    && (store.getDecidedThrough(coordinator) >= slot.requestedThrough
                            || !isRivalActive(slot, trigger.getLaggingMask()))
                    && !isPaused(slot)) {
                startBallot(coordinator, Math.max(through, slot.requestedThrough), isUnanimous);
            }
        }
    }

    /**
     * Returns how much longer than usual a healthy peer may be silent. The open instances of a failed replica keep every
     * other one busy, and a false suspicion would start a second storm.
     */
    public long estimateBusyMicros() {
        long instanceCount = 0;
        for (Peer peer : detector.getPeers()) {
            if (peer.isSuspected) {
                long decidedThrough = store.getDecidedThrough(peer.index);
                instanceCount += store.getLog(peer.index).instances.countEntries(decidedThrough, Long.MAX_VALUE);
            }
        }
        return instanceCount * Timeouts.RECOVERY_PER_INSTANCE / 2;
    }

    /** Continues the ballots that have more requests than one turn sends. */
    public void sendAccepts() {
        for (Slot slot : slots) {
            if (slot.ballot != null && slot.ballot.hasUnsentAccepts()) {
                slot.ballot.sendAccepts();
                recordProgress(slot);
            }
        }
    }

    public boolean hasUnsentAccepts() {
        for (Slot slot : slots) {
            if (slot.ballot != null && slot.ballot.hasUnsentAccepts()) {
                return true;
            }
        }
        return false;
    }

    /** A peer with a wrong time can request any range, which would otherwise extend every later ballot. */
    private void recordRequestedRange(Slot slot, long through) {
        slot.requestedThrough = Math.max(slot.requestedThrough, Math.min(through, rejoin.getLimit()));
    }

    /** Whether more than f replicas rejoin, and all are in contact. */
    private boolean needsUnanimousBallots() {
        int rejoiningMask =
                detector.getPeerMask(peer -> peer.heartbeat != null && peer.heartbeat.diskState() != DiskState.CURRENT)
                        | (rejoin.getDiskState() == DiskState.CURRENT ? 0 : 1 << config.self());
        return rejoin.isVerified()
                && Integer.bitCount(rejoiningMask) > config.thresholds().maxFailures()
                && areAllPeersInContact();
    }

    /** A peer shows its position once it has probed. */
    private boolean areAllPeersInContact() {
        long now = clock.getMonotonicMicros();
        return detector.getPeerMask(
                        peer -> !peer.isInContact(now) || rejoin.getRecords().getPosition(peer.index) == 0)
                == 0;
    }

    /** After a further disk loss, more than f replies to a unanimous ballot could lack records. */
    private boolean isSuperseded(RecoveryBallot ballot) {
        TimestampVector incarnations = ballot.getIncarnations();
        return incarnations == null ? !rejoin.isVoting() : !rejoin.hasIncarnations(incarnations);
    }

    private void continueBallot(Slot slot, int coordinator) {
        RecoveryBallot ballot = slot.ballot;
        if (ballot == null) {
            return;
        }
        long now = clock.getMonotonicMicros();
        long retransmissionTimeout =
                detector.getRetransmissionTimeout() + ballot.getInstanceCount() * Timeouts.RECOVERY_PER_INSTANCE;
        ballot.resolveWaiting(wellWitnessed);
        if (ballot.isFinished()
                || store.getDiscardedThrough() > 0
                || isSuperseded(ballot)
                || (ballot.getIncarnations() == null
                        && (ballot.getRequiredMask() & detector.getSuspectedMask()) != 0)) {
            slot.ballot = null;
        } else if (now - slot.sentAt > retransmissionTimeout) {
            retransmitRequests(slot, ballot, coordinator);
        }
    }

    /** Until a quorum has echoed a later heartbeat, the requests or their replies may only be waiting for a link or a disk. */
    private void retransmitRequests(Slot slot, RecoveryBallot ballot, int coordinator) {
        long now = clock.getMonotonicMicros();
        int echoMask = 1 << config.self()
                | detector.getPeerMask(
                        peer -> peer.hasEchoed(Math.max(slot.progressAt, slot.retransmittedAt[peer.index])));
        if (!config.thresholds().isQuorum(echoMask)) {
            return;
        }
        if (store.getDecidedThrough(coordinator) > slot.ownDecidedThrough) {
            slot.ownDecidedThrough = store.getDecidedThrough(coordinator);
            slot.retransmissionCount = 0;
        }
        if (slot.retransmissionCount >= MAX_RETRANSMISSION_COUNT && now - slot.progressAt > Timeouts.RECOVERY_BALLOT) {
            slot.ballot = null;
            // If the requests arrive and only the replies are lost, each new ballot would preempt the other recoverers.
            slot.pausedUntil =
                    ballot.hasQuorum() || ballot.getIncarnations() != null ? 0 : now + Timeouts.RECOVERY_PAUSE;
            return;
        }
        slot.retransmissionCount++;
        slot.sentAt = now;
        for (int replica = 0; replica < slots.size(); replica++) {
            slot.retransmittedAt[replica] = (echoMask >> replica & 1) != 0 ? now : slot.retransmittedAt[replica];
        }
        ballot.sendRequests(echoMask);
    }

    private void recordProgress(Slot slot) {
        slot.progressAt = clock.getMonotonicMicros();
        slot.sentAt = slot.progressAt;
        slot.retransmissionCount = 0;
    }

    private boolean isPaused(Slot slot) {
        long now = clock.getMonotonicMicros();
        return now < slot.pausedUntil || now - slot.preemptedAt < detector.scaleRecoveryTimeout(slot.yieldMicros);
    }

    private boolean isRivalActive(Slot slot, int laggingMask) {
        int owner = Ballots.getOwner(slot.highestBallot, config.getReplicaCount());
        if (owner == config.self() || ((detector.getSuspectedMask() | laggingMask) >> owner & 1) != 0) {
            return false;
        }
        long now = clock.getMonotonicMicros();
        boolean hasJustFailed = now - detector.getPeer(owner).failedAt < Timeouts.RECOVERY_BALLOT;
        return now - slot.rivalSeenAt < detector.scaleRecoveryTimeout(slot.backoffMicros) / (hasJustFailed ? 2 : 1);
    }

    private @Nullable RecoveryBallot findBallot(int coordinator, long number) {
        Slot slot = slots.get(coordinator);
        if (slot.ballot == null || slot.ballot.getBallot() != number || isSuperseded(slot.ballot)) {
            return null;
        }
        recordProgress(slot);
        return slot.ballot;
    }
}
