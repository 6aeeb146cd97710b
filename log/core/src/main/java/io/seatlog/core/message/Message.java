package io.seatlog.core.message;

import io.seatlog.command.Epoch;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.ReplicaSums;
import io.seatlog.core.model.ResultSums;
import io.seatlog.core.model.Seal;
import io.seatlog.core.model.StageDelay;
import io.seatlog.core.model.StoredTime;
import io.seatlog.core.model.TimestampVector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that replicas exchange. Any message may be lost, duplicated or late.
 *
 * <p>The write-ahead log uses the same types: it holds the {@link Payload}, {@link Vote}, {@link AcceptOk},
 * {@link AcceptNopOk}, {@link Commit}, {@link CommitNop} and {@link Promise} that a replica must not forget, and the
 * types of the last section, which are never sent.
 */
public sealed interface Message {
    /** Probes pass between replicas whatever their incarnations, and reveal no log position. A learner is probed with a query. */
    default boolean isProbeTraffic() {
        return this instanceof Probe || this instanceof ProbeReply || this instanceof ChangeQuery;
    }

    /** Whether this is one of the types of the last section. */
    default boolean isLogOnly() {
        return switch (this) {
            case MembershipState _, ProposerState _, SnapshotSaved _, Diverged _, Disputes _, StateLoss _ -> true;
            case EpochStarted _, Removed _ -> true;
            default -> false;
        };
    }

    // Committing an instance.

    record PreAccept(Proposal proposal) implements Message {}

    record Vote(InstanceId id, TimestampVector deps) implements Message {}

    /** {@code proposal} is null if the receiver should have it already. */
    record Accept(
            InstanceId id,
            long ballot,
            TimestampVector deps,
            @Nullable Proposal proposal) implements Message {}

    record AcceptOk(InstanceId id, long ballot, TimestampVector deps) implements Message {}

    record Commit(InstanceId id, TimestampVector deps) implements Message {}

    /** A proposal without a request to vote. */
    record Payload(Proposal proposal) implements Message {}

    // Recovering ranges of one coordinator's timestamps.

    /** The sender has no vote or accepted value in {@code interval}, and has promised the Nop ballot through its end. */
    record Abstain(int coordinator, Interval interval) implements Message {}

    /**
     * @param unknown the timestamps whose proposals the sender lacks
     * @param incarnations null in an ordinary ballot. In a unanimous one, which needs the reply of every replica whether
     *     it votes or not, the incarnations at its start.
     */
    record Recover(
            int coordinator,
            long ballot,
            List<Interval> intervals,
            List<Interval> unknown,
            @Nullable TimestampVector incarnations)
            implements Message {}

    /**
     * Describes the requested intervals completely up to {@code through}, which may be below their end.
     *
     * @param incarnations as in the request
     */
    record RecoverOk(
            int coordinator,
            long ballot,
            long through,
            List<InstanceReport> instances,
            List<Interval> committedNops,
            List<AcceptedNop> acceptedNops,
            @Nullable TimestampVector incarnations,
            DiskState diskState)
            implements Message {}

    /** {@code acceptedBallot} belongs to {@code acceptedDeps}. {@code proposal} is null if the requester has it. */
    record InstanceReport(
            InstanceId id,
            @Nullable Proposal proposal,
            boolean hasMatchingVote,
            long acceptedBallot,
            @Nullable TimestampVector acceptedDeps,
            @Nullable TimestampVector committedDeps) {}

    record AcceptedNop(Interval interval, long ballot) {}

    /** A promise of {@code ballot} for all timestamps up to {@code through}. As a reply, it rejects a request. */
    record Promise(int coordinator, long ballot, long through) implements Message {}

    /** {@code proposal} is null if the receiver has it already. */
    record Validate(InstanceId id, long ballot, @Nullable Proposal proposal) implements Message {}

    /** @param excludesForgottenMatch whether the sender's log shows that it cannot have lost a matching vote */
    record ValidateOk(
            InstanceId id,
            long ballot,
            boolean hasCommittedSuspect,
            List<InstanceId> suspects,
            boolean excludesForgottenMatch)
            implements Message {}

    record Waiting(InstanceId id, int matchCount) implements Message {}

    record AcceptNop(int coordinator, long ballot, List<Interval> intervals) implements Message {}

    record AcceptNopOk(int coordinator, long ballot, List<Interval> intervals) implements Message {}

    /** The timestamps are committed as Nop, or were never used. */
    record CommitNop(int coordinator, List<Interval> intervals) implements Message {}

    // Catching up.

    /**
     * Asks for the proposals in {@code unknown} and the decisions in {@code undecided}, which encloses it.
     *
     * @param maxBytes the answer ends with the proposal that exceeds this
     */
    record Pull(int coordinator, long id, long maxBytes, List<Interval> unknown, List<Interval> undecided)
            implements Message {}

    /** The sender will not use these timestamps. It replaces the {@link Announcement} of a heartbeat that waits for a sync. */
    record Unused(Interval interval) implements Message {}

    /** Ends the answer to a {@link Pull}. */
    record PullDone(int coordinator, long pullId) implements Message {}

    /** The sender has executed and dropped all instances up to {@code through}. */
    record Truncated(long through) implements Message {}

    /** {@code snapshotId} is 0 to ask for a new snapshot. */
    record SnapshotRequest(long snapshotId, int partIndex) implements Message {}

    record SnapshotPart(long snapshotId, int partIndex, int partCount, byte[] data) implements Message {}

    // Liveness and membership.

    /**
     * @param announcement null while the sender does not vote
     * @param hasQuorum whether the sender is in two-way contact with a quorum
     * @param stuckMask the coordinators whose decided prefix does not advance at the sender
     * @param requestedLimit the timestamp limit that the sender asks the receiver to store
     * @param storedLimit the receiver's limit as the sender has stored it
     * @param isWarm whether the sender serves commands and has finished its warm-up; of a learner, whether it has caught up
     */
    record Heartbeat(
            ClockSample clock,
            @Nullable Announcement announcement,
            boolean hasQuorum,
            int stuckMask,
            LoadReport load,
            TableReport table,
            BacklogReport backlog,
            long truncatedThrough,
            TimestampVector knownThrough,
            TimestampVector decidedThrough,
            long requestedLimit,
            long storedLimit,
            TimestampVector incarnations,
            DiskState diskState,
            boolean isWarm)
            implements Message {}

    /**
     * Replaces the {@link ClockSample} of heartbeats that wait for a sync, and echoes only its own type.
     *
     * @param isSyncOverdue whether the receiver should send such reports too
     */
    record ClockReport(ClockSample sample, boolean isSyncOverdue) implements Message {}

    /**
     * The state of the sender's deduplication table.
     *
     * @param isFull false while the sender lags, since its table then says nothing about the present
     */
    record TableReport(long byteCount, long maxBytes, boolean isFull) {}

    /**
     * @param isFull whether the sender is a laggard that votes only from its reserve
     * @param requestsReserve whether the sender admits no new commands, and asks such laggards to vote
     */
    record BacklogReport(boolean isFull, boolean requestsReserve) {
        public static final BacklogReport NONE = new BacklogReport(false, false);
    }

    /**
     * @param commandRate the commands per second that the sender has recently proposed
     * @param criticalMask the acceptors for whose replies the sender's commits wait
     * @param quorumRoundTripMicros the round trip of the sender's nearest quorum
     */
    record LoadReport(StageDelay delay, long commandRate, int criticalMask, long quorumRoundTripMicros) {
        public static final LoadReport IDLE = new LoadReport(StageDelay.NONE, 0, 0, 0);
    }

    /**
     * @param wallStepMicros how far the wall clock has stepped forward, and away from {@code clusterMicros}
     * @param isEstablished whether other replicas may adopt {@code clusterMicros}
     * @param provenMicros while the sender's time is provisional, the lower bound that its samples give; otherwise 0
     * @param echoedMicros {@code monotonicMicros} of the receiver's last heartbeat, or 0
     * @param echoDelayMicros the time since the sender received that heartbeat
     */
    record ClockSample(
            long wallMicros,
            long wallStepMicros,
            long clusterMicros,
            boolean isEstablished,
            StoredTime storedTime,
            long provenMicros,
            long monotonicMicros,
            long echoedMicros,
            long echoDelayMicros) {}

    /**
     * The sender has no instance in {@code unused}, and will create none. Its lookahead lease says that each of its
     * instances with a timestamp t above {@code leaseFrom} covers every coordinator up to min(t, {@code leaseThrough}).
     */
    record Announcement(Interval unused, long leaseFrom, long leaseThrough) {}

    /**
     * The sender's latest result sums.
     *
     * @param stateLossIncarnation as in {@link StateLoss}, or 0
     * @param disputes as in {@link Disputes}
     */
    record ResultReport(ResultSums sums, long stateLossIncarnation, List<ReplicaSums> disputes) implements Message {}

    /** Asks what the receiver remembers of the sender. The envelope announces the sender's incarnation. */
    record Probe(long nonce) implements Message {}

    /**
     * @param hasIncarnation false while the sender has yet to choose the incarnation of a rejoin
     * @param isVerified whether the sender holds every limit and incarnation that it has ever confirmed
     * @param position the highest log position that the sender has seen from the receiver's latest incarnation
     */
    record ProbeReply(
            long nonce,
            DiskState diskState,
            boolean hasIncarnation,
            boolean isVerified,
            long position,
            LimitReport limits,
            TimestampVector incarnations)
            implements Message {}

    /**
     * What a rejoining replica must know about the timestamps that it may have used.
     *
     * @param limits those that the sender has stored, by replica
     * @param inheritedLimit as in {@link MembershipState}
     * @param usedThrough above this, the sender has no proposal or accepted value, and has executed nothing
     * @param receiverDecidedThrough the receiver's highest timestamp that is decided at the sender
     */
    record LimitReport(
            TimestampVector limits,
            long inheritedLimit,
            long usedThrough,
            long receiverDecidedThrough,
            StoredTime storedTime) {}

    // Changing the epoch.

    sealed interface EpochMessage extends Message {}

    /** Asks a member of the next epoch whether the sender may propose a seal with {@code successor}, or a learner whether it still is one. */
    record ChangeQuery(long nonce, Epoch successor) implements EpochMessage {}

    /**
     * @param isServing whether the sender has caught up, and is a learner or votes with the incarnation of its envelope
     * @param hasHistory see {@link io.seatlog.command.EpochSupport#getHistoryMicros}
     * @param learnerNonce see {@link Seal#learnerNonces}
     * @param objection empty if there is none
     */
    record ChangeReply(long nonce, boolean isServing, boolean hasHistory, long learnerNonce, String objection)
            implements EpochMessage {}

    /** The sender's files determine the final state of the epoch. */
    record SealReached() implements EpochMessage {}

    /** To a replica of an earlier epoch, which has been retired: {@code seal} has opened the sender's. */
    record EpochNotice(Seal seal) implements EpochMessage {}

    // Written to the log only.

    /**
     * The first record of an epoch other than the first.
     *
     * @param hasState whether the earlier records and the snapshot determine the state at its start
     */
    record EpochStarted(Seal seal, boolean hasState) implements Message {}

    /** The successor of {@code seal} has started without this replica, which never votes again. */
    record Removed(Seal seal) implements Message {}

    /**
     * @param rejoinThrough this replica votes only once every instance up to this timestamp is decided here
     * @param probedPositions per peer that has not answered a probe, the highest own position that it may have seen
     *     without a rollback; 0 for the other peers
     * @param inheritedLimit the highest limit of earlier releases, which requested limits by unconfirmed clocks. A learner
     *     has no limits, and stores its nonce here; see {@link Seal#learnerNonces}.
     */
    record MembershipState(
            long identity,
            DiskState diskState,
            long rejoinThrough,
            TimestampVector incarnations,
            TimestampVector limits,
            TimestampVector positions,
            TimestampVector probedPositions,
            long inheritedLimit,
            StoredTime storedTime)
            implements Message {}

    /** The replicas in {@code quorumMask} had another result sum at {@code checkpoint}. The log is not truncated after this. */
    record Diverged(long checkpoint, int quorumMask) implements Message {}

    /** The sums of peers that differ from this replica's, which no quorum confirms. Replaces the previous such record. */
    record Disputes(List<ReplicaSums> disputes) implements Message {}

    /** This incarnation began without the earlier snapshot, which withdraws the sums of all earlier incarnations. */
    record StateLoss(long incarnation) implements Message {}

    /** The log may lack records that the snapshot with this watermark has made obsolete. */
    record SnapshotSaved(long watermark) implements Message {}

    /**
     * Outlives the last own proposal when the log is truncated.
     *
     * @param reservedThrough no later timestamp has been announced as unused
     */
    record ProposerState(long previousTimestamp, TimestampVector previousDeps, long reservedThrough)
            implements Message {}
}
