package io.seatlog.simulator;

import io.seatlog.command.Epoch;
import io.seatlog.command.Member;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Seal;
import io.seatlog.core.model.Thresholds;
import io.seatlog.simulator.Violation.Property;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks consensus within each epoch, and the steps from one to the next. Sets of members are masks of their IDs. */
final class EpochChecker {
    private static final class Observations {
        final Epoch epoch;
        final ConsensusChecker consensus;
        int votedMask;
        int reachedMask;
        int startedMask;
        long lastExecutedTimestamp;

        /** Known once a member has reached it. */
        long endMicros = Long.MAX_VALUE;

        Observations(Epoch epoch) {
            this.epoch = epoch;
            consensus = new ConsensusChecker(Thresholds.createForEpoch(epoch));
        }

        @Nullable
        Seal findLowestCommittedSeal() {
            return consensus.listCommittedProposals().stream()
                    .map(Proposal::seal)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
        }
    }

    /** The epochs that a member has started, in order. */
    private final List<Observations> started = new ArrayList<>();

    EpochChecker(Epoch first) {
        started.add(new Observations(first));
    }

    static int getMemberMask(Epoch epoch) {
        return getMask(epoch.members());
    }

    static int getMask(List<Member> members) {
        return members.stream().mapToInt(member -> 1 << member.id()).sum();
    }

    static boolean isSentByVoter(Envelope envelope) {
        return envelope.messages().stream().anyMatch(DiskLosses::isSentByVoter);
    }

    List<Epoch> listEpochs() {
        return started.stream().map(observations -> observations.epoch).toList();
    }

    Epoch getLatestEpoch() {
        return started.getLast().epoch;
    }

    /** Returns the latest epoch that f+1 of its members have started. Only then does the operator act on it. */
    Epoch getConfirmedEpoch() {
        return started.reversed().stream()
                .filter(observations -> Integer.bitCount(observations.startedMask & getMemberMask(observations.epoch))
                        > observations.epoch.maxFailures())
                .findFirst()
                .orElse(started.getFirst())
                .epoch;
    }

    /** Returns the seal that opened the latest epoch, or null in the first. */
    @Nullable
    Seal findLatestOpeningSeal() {
        return started.size() == 1 ? null : started.get(started.size() - 2).findLowestCommittedSeal();
    }

    /** Whether the latest epoch has a committed seal. */
    boolean isSealed() {
        return started.getLast().findLowestCommittedSeal() != null;
    }

    /** Returns the number of committed commands that apply. */
    int countAppliedCommands() {
        int count = 0;
        for (Observations observations : started) {
            Seal seal = observations.findLowestCommittedSeal();
            for (Proposal proposal : observations.consensus.listCommittedProposals()) {
                boolean applies = seal == null || proposal.id().timestamp() <= seal.getEndMicros();
                count += applies ? proposal.batch().commandCount() : 0;
            }
        }
        return count;
    }

    long getLastProposalTimestamp() {
        return started.getLast().consensus.getProposals().stream()
                .mapToLong(proposal -> proposal.id().timestamp())
                .max()
                .orElse(0);
    }

    void onRecordSynced(int memberId, Envelope record) {
        List<Message> messages = record.messages();
        if (messages.getFirst() instanceof Message.EpochStarted(Seal seal, boolean _)) {
            checkStart(memberId, seal);
            boolean isFounder =
                    messages.get(1) instanceof Message.MembershipState state && state.diskState() == DiskState.CURRENT;
            if (isFounder) {
                checkFounder(memberId, seal.successor());
            }
        }
        checkMessages(memberId, record);
    }

    boolean hasVoted(int memberId, Epoch epoch) {
        return (getObservations(epoch.number()).votedMask >> memberId & 1) != 0;
    }

    /** {@code memberId} may vote in {@code epoch} without a rejoin, and remembers no vote in it. */
    private void checkFounder(int memberId, Epoch epoch) {
        if (hasVoted(memberId, epoch)) {
            throw new Violation(
                    Property.FOUNDING, "R%d founds epoch %d, in which it has voted", memberId, epoch.number());
        }
    }

    void onEnvelopeSent(int memberId, Envelope envelope) {
        Observations observations = getObservations(envelope.epoch().number());
        observations.votedMask |= isSentByVoter(envelope) ? 1 << memberId : 0;
        if ((observations.reachedMask >> memberId & 1) == 0
                && envelope.messages().stream().anyMatch(Message.SealReached.class::isInstance)) {
            Seal seal = observations.findLowestCommittedSeal();
            if (seal == null) {
                throw new Violation(
                        Property.SEAL, "R%d reaches the end of an epoch without a committed seal", memberId);
            }
            observations.endMicros = seal.getEndMicros();
            observations.reachedMask |= 1 << memberId;
        }
        checkMessages(memberId, envelope);
    }

    void onExecutorInput(int memberId, Epoch epoch, ExecutorInput input) {
        getObservations(epoch.number()).consensus.checkExecutorInput(epoch.findReplicaIndex(memberId), input);
    }

    /** {@code timestamp} is that of an applied instance, or the watermark. */
    void onExecuted(int memberId, Epoch epoch, long timestamp) {
        Observations observations = getObservations(epoch.number());
        observations.lastExecutedTimestamp = Math.max(observations.lastExecutedTimestamp, timestamp);
        if (timestamp <= epoch.startMicros() || timestamp > observations.endMicros) {
            throw new Violation(Property.SEAL, "R%d applies %d outside epoch %d", memberId, timestamp, epoch.number());
        }
    }

    /** A lower seal that commits after the next epoch has started shows that the wrong one has won. */
    void checkSeals() {
        for (int index = 1; index < started.size(); index++) {
            checkWinner(started.get(index - 1), started.get(index).epoch);
        }
    }

    void checkStart(int memberId, Seal seal) {
        Epoch successor = seal.successor();
        Observations previous = getObservations(successor.number() - 1);
        checkWinner(previous, successor);
        previous.endMicros = successor.startMicros();
        if (successor.number() <= started.size()) {
            getObservations(successor.number()).startedMask |= 1 << memberId;
            return;
        }
        int holderMask = (previous.reachedMask | 1 << memberId) & getMemberMask(successor);
        if (Integer.bitCount(holderMask) <= successor.maxFailures()) {
            throw new Violation(
                    Property.FOUNDING,
                    "R%d retires epoch %d, whose final state only %d members of %s have",
                    memberId,
                    previous.epoch.number(),
                    Integer.bitCount(holderMask),
                    successor);
        }
        started.add(new Observations(successor));
        started.getLast().startedMask = 1 << memberId;
    }

    private static void checkWinner(Observations sealed, Epoch successor) {
        Seal winner = sealed.findLowestCommittedSeal();
        if (winner == null || !winner.successor().equals(successor)) {
            throw new Violation(Property.SEAL, "%s starts, but the lowest committed seal is %s", successor, winner);
        }
        if (sealed.lastExecutedTimestamp > successor.startMicros()) {
            throw new Violation(
                    Property.SEAL,
                    "epoch %d ends at %d, but has applied %d",
                    sealed.epoch.number(),
                    successor.startMicros(),
                    sealed.lastExecutedTimestamp);
        }
    }

    private void checkMessages(int memberId, Envelope envelope) {
        Observations observations = getObservations(envelope.epoch().number());
        int index = observations.epoch.findIndex(memberId);
        if (index >= 0) {
            envelope.messages().forEach(message -> observations.consensus.checkMessage(index, message));
        } else if (isSentByVoter(envelope)) {
            throw new Violation(
                    Property.FOUNDING,
                    "R%d votes in epoch %d, but is no member",
                    memberId,
                    observations.epoch.number());
        }
    }

    private Observations getObservations(long number) {
        if (number > started.size()) {
            throw new Violation(Property.FOUNDING, "epoch %d is used before any member has logged its start", number);
        }
        return started.get((int) number - 1);
    }
}
