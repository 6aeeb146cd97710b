package io.seatlog.core.protocol.epoch;

import io.seatlog.command.Epoch;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.EpochNotice;
import io.seatlog.core.message.Message.SealReached;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.Membership;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Seal;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.rejoin.Rejoin;
import io.seatlog.core.protocol.results.ExecutorFeed;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this replica leaves its epoch, and tells the replicas that are still in an earlier one.
 *
 * <p>A replica that leaves withdraws its votes. So an epoch is retired only once its final state survives without them: f+1
 * members of the next epoch have it in their files. A replica learns that from their reports, or from one that has left. A restart
 * erases the memory of a report, so a replica leaves without the state only once it knows that its files do not determine it.
 */
public final class EpochRetirement {
    /** How long the replicas that could leave wait for an unsuspected one, which would otherwise need a snapshot. */
    private static final long PEER_GRACE_MICROS = 300_000;

    /** After a notice, how long the last decisions may be in transit. */
    private static final long DECISION_GRACE_MICROS = 500_000;

    private static final long NOTICE_INTERVAL_MICROS = 50_000;
    private static final long UNSOLICITED_NOTICE_INTERVAL_MICROS = 250_000;

    /** @param hasState whether the executor has the state at the start of the successor of {@code seal}, or is certain to reach it */
    public record Departure(Seal seal, boolean hasState) {}

    private final Membership membership;
    private final Epoch epoch;
    private final int self;
    private final InstanceStore store;
    private final Rejoin rejoin;
    private final ExecutorFeed feed;
    private final FailureDetector detector;
    private final ClusterClock clock;
    private final Outbox outbox;
    private final EarlyEnvelopes earlyEnvelopes;
    private final Map<Integer, Long> notifiedAtById = new HashMap<>();

    private @Nullable Seal closingSeal;
    private long reachedAt;
    private int reachedMask;
    private @Nullable Seal noticedSeal;
    private long noticedAt;
    private long nextUnsolicitedNoticeAt;
    private boolean isFinishingExecution;
    private boolean hasFinishedExecution;

    /** Whether the executor has been given inputs that take it to the end of the epoch. */
    private boolean isFinalStateQueued;

    /** Has opened an epoch without this replica. */
    private @Nullable Seal removingSeal;

    public EpochRetirement(
            CoreConfig config,
            InstanceStore store,
            Rejoin rejoin,
            ExecutorFeed feed,
            FailureDetector detector,
            ClusterClock clock,
            Outbox outbox) {
        membership = config.membership();
        epoch = config.getEpoch();
        self = config.self();
        this.store = store;
        this.rejoin = rejoin;
        this.feed = feed;
        this.detector = detector;
        this.clock = clock;
        this.outbox = outbox;
        earlyEnvelopes = new EarlyEnvelopes(config.heap().getMaxDeferredBytes());
    }

    public void onSealed(Seal seal) {
        closingSeal = seal;
    }

    /** Returns the last timestamp that applies, as far as this replica knows. */
    public long getEndMicros() {
        if (closingSeal != null) {
            return closingSeal.getEndMicros();
        }
        return noticedSeal == null ? Long.MAX_VALUE : noticedSeal.getEndMicros();
    }

    public void onSealReached(int sender) {
        reachedMask |= 1 << sender;
    }

    /** Returns false for an envelope that the protocol of this epoch must handle. */
    public boolean interceptEnvelope(int senderId, Envelope envelope) {
        if (!envelope.messages().isEmpty() && envelope.messages().getFirst() instanceof EpochNotice(Seal seal)) {
            onNotice(seal);
            // The sender's peers of that epoch may all have been removed.
            if (seal.successor().number() < findLatestNumber()) {
                notifyReplica(senderId);
            }
            return true;
        }
        boolean isForeign = envelope.epoch().number() != epoch.number();
        if (removingSeal != null ? envelope.epoch().number() < findLatestNumber() : isForeign && noticedSeal == null) {
            notifyReplica(senderId);
        } else if (removingSeal == null && envelope.epoch().number() == epoch.number() + 1) {
            earlyEnvelopes.addEnvelope(senderId, envelope);
        }
        return isForeign;
    }

    /** Passes on what has arrived of the next epoch, with the member ID of each sender. */
    public void deliverEarlyEnvelopes(BiConsumer<Integer, Envelope> receiver) {
        earlyEnvelopes.deliverEnvelopes(receiver);
    }

    private long findLatestNumber() {
        return removingSeal == null ? epoch.number() : removingSeal.successor().number();
    }

    /** Without the record, a restart could bring this replica together with rolled-back ones, and revive its epoch. */
    public void logRemoval(Seal seal) {
        restoreRemoval(seal);
        outbox.appendRecord(new Message.Removed(seal), Long.MAX_VALUE);
    }

    public void restoreRemoval(Seal seal) {
        removingSeal = seal;
    }

    /** Returns an epoch that has started without this replica, or null. */
    public @Nullable Epoch getRemovingEpoch() {
        return removingSeal == null ? null : removingSeal.successor();
    }

    /** Sends the latest epoch that this replica has logged, which draws a notice from a later one. */
    public void notifyReplica(int memberId) {
        long now = clock.getMonotonicMicros();
        if (now - notifiedAtById.getOrDefault(memberId, -NOTICE_INTERVAL_MICROS) >= NOTICE_INTERVAL_MICROS) {
            notifiedAtById.put(memberId, now);
            Seal seal = removingSeal != null ? removingSeal : membership.openingSeal();
            outbox.sendToOtherEpoch(memberId, seal == null ? List.of() : List.of(new EpochNotice(seal)));
        }
    }

    /**
     * Tells the former members and the silent replicas of this epoch. One that was down, or has started from an old image, may know
     * the address of no member, and so cannot ask.
     */
    public void notifyAbsentReplicas() {
        long now = clock.getMonotonicMicros();
        if (membership.openingSeal() == null || now < nextUnsolicitedNoticeAt) {
            return;
        }
        nextUnsolicitedNoticeAt = now + UNSOLICITED_NOTICE_INTERVAL_MICROS;
        membership.getFormerMembers().forEach(member -> notifyReplica(member.id()));
        // Learners send each other no heartbeats.
        Stream.concat(detector.getPeers().stream(), detector.getLearners().stream())
                .filter(peer -> Math.min(self, peer.index) < epoch.members().size() && !peer.isHeard(now))
                .forEach(peer -> notifyReplica(epoch.getMemberId(peer.index)));
    }

    /**
     * Reports the final state once the executor has it.
     *
     * @param isRepetitionDue whether to repeat an earlier report
     */
    public void reportIfReached(boolean isRepetitionDue) {
        if (!hasFinalState() || (reachedAt != 0 && !isRepetitionDue)) {
            return;
        }
        if (reachedAt == 0) {
            reachedAt = clock.getMonotonicMicros();
            // The executor has relied on them, and so must a replay.
            store.logAnnouncements();
        }
        outbox.sendToAll(new SealReached());
    }

    /** After a notice, has the executor show what the files determine, however long a restore or a backlog takes. */
    void finishExecutionIfNoticed() {
        if (noticedSeal == null || feed.isPaused()) {
            return;
        }
        if (!isFinalStateQueued && canLeaveBeforeExecution(noticedSeal)) {
            isFinalStateQueued = true;
            store.logAnnouncements();
            feed.finishExecution(() -> {});
        } else if (!isFinishingExecution && !isAwaitingDecisions(noticedSeal) && needsExecution(noticedSeal)) {
            isFinishingExecution = true;
            feed.finishExecution(() -> hasFinishedExecution = true);
        }
    }

    /** Returns null while this replica must stay in its epoch. */
    public @Nullable Departure findDeparture() {
        if (removingSeal != null) {
            return null;
        }
        if (noticedSeal != null) {
            if (isNext(noticedSeal) && (hasFinalState() || isFinalStateQueued)) {
                return new Departure(noticedSeal, true);
            }
            boolean mustWait =
                    isAwaitingDecisions(noticedSeal) || (needsExecution(noticedSeal) && !hasFinishedExecution);
            return mustWait ? null : new Departure(noticedSeal, false);
        }
        return closingSeal != null && reachedAt != 0 && canRetire(closingSeal.successor())
                ? new Departure(closingSeal, true)
                : null;
    }

    private void onNotice(Seal seal) {
        Epoch successor = seal.successor();
        long knownNumber =
                noticedSeal == null ? epoch.number() : noticedSeal.successor().number();
        // A newcomer can hear of an epoch that precedes its first.
        if (successor.number() > knownNumber && membership.memberId() < successor.nextMemberId()) {
            noticedSeal = seal;
            noticedAt = clock.getMonotonicMicros();
            // Its sender has executed through this time, and no peer may be left to confirm it.
            clock.setLastKnownMicros(seal.getEndMicros());
        }
    }

    private boolean hasFinalState() {
        return closingSeal != null && feed.getProgress().watermark() == closingSeal.getEndMicros();
    }

    /** The next epoch may need this replica's votes. A shorter lag is awaited, since clients may still get its results. */
    private boolean canLeaveBeforeExecution(Seal seal) {
        return isNext(seal)
                && !hasFinalState()
                && clock.getClusterMicros() - feed.getProgress().watermark() > Timeouts.REQUEST_DEADLINE
                && store.canExecuteThrough(seal.getEndMicros());
    }

    private boolean isNext(Seal seal) {
        return membership.isReplica() && seal.successor().number() == epoch.number() + 1;
    }

    private boolean isAwaitingDecisions(Seal seal) {
        return isNext(seal)
                && seal.getEndMicros() - store.getDecidedWatermark() <= Proposal.STALENESS_BOUND_MICROS
                && clock.getMonotonicMicros() - noticedAt < DECISION_GRACE_MICROS;
    }

    /** The notice of a later epoch than the next does not say when this one has ended. Only the watermark then dates a rejoin. */
    private boolean needsExecution(Seal seal) {
        return isNext(seal)
                ? store.isDecidedAfterSnapshot(seal.getEndMicros())
                : rejoin.mayHaveRejoinedAfter(feed.getStateWatermark());
    }

    /** A removed replica waits for a notice, since the others may need its votes until they have left. */
    private boolean canRetire(Epoch successor) {
        int continuingMask = SuccessorRules.findContinuingMask(epoch, successor);
        int awaitedMask = continuingMask & ~reachedMask & ~detector.getSuspectedMask();
        return (continuingMask >> self & 1) != 0
                && Integer.bitCount(continuingMask & reachedMask) > successor.maxFailures()
                && (awaitedMask == 0 || clock.getMonotonicMicros() - reachedAt >= PEER_GRACE_MICROS);
    }
}
