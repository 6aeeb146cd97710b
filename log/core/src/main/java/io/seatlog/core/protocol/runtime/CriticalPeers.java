package io.seatlog.core.protocol.runtime;

import io.seatlog.command.Epoch;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.protocol.store.Ballots;

/**
 * Finds the messages that must not wait for a turn. A commit waits only for the last acceptor of its nearest quorum: the
 * nearer ones have time to spare, and the others are not needed. See journal/critical-path-turns.md.
 *
 * @param acceptorMask the peers whose replies complete the quorums of this replica's instances
 * @param coordinatorMask the peers whose quorums this replica's replies complete
 */
public record CriticalPeers(Epoch epoch, int self, int acceptorMask, int coordinatorMask) {
    /** In ascending order. */
    public enum Urgency {
        DEFERRABLE,
        /** A commit waits for the message. */
        CRITICAL,
        /** The message is no part of normal operation, so any timer may depend on it. */
        EXCEPTIONAL
    }

    /** Returns the highest urgency among the messages that the member {@code senderId} has sent to this replica. */
    public Urgency classifyEnvelope(int senderId, Envelope envelope) {
        int sender = epoch.findIndex(senderId);
        if (sender < 0 || envelope.epoch().number() != epoch.number()) {
            return Urgency.EXCEPTIONAL;
        }
        boolean isCritical = false;
        for (Message message : envelope.messages()) {
            if (!isRoutine(message)) {
                return Urgency.EXCEPTIONAL;
            }
            isCritical |= (containsPeer(coordinatorMask, sender) && isRequest(message))
                    || (containsPeer(acceptorMask, sender) && isReplyTo(self, message));
        }
        return isCritical ? Urgency.CRITICAL : Urgency.DEFERRABLE;
    }

    /** Whether a message from the member {@code memberId} can be critical. */
    public boolean containsMember(int memberId) {
        int index = epoch.findIndex(memberId);
        return index >= 0 && containsPeer(acceptorMask | coordinatorMask, index);
    }

    /** Whether {@code message} from this replica to {@code peer} may wait for the end of the turn. */
    boolean canDeferMessage(int peer, Message message) {
        return isRoutine(message)
                && !isRequest(message)
                && !(containsPeer(coordinatorMask, peer) && isReplyTo(peer, message));
    }

    private static boolean containsPeer(int mask, int peer) {
        return (mask >> peer & 1) != 0;
    }

    private static boolean isRoutine(Message message) {
        return switch (message) {
            case Message.Accept accept -> accept.ballot() == Ballots.COORDINATOR;
            case Message.AcceptOk ok -> ok.ballot() == Ballots.COORDINATOR;
            case Message.PreAccept _,
                    Message.Vote _,
                    Message.Commit _,
                    Message.Heartbeat _,
                    Message.ResultReport _,
                    Message.ClockReport _,
                    Message.Unused _ -> true;
            default -> false;
        };
    }

    private static boolean isRequest(Message message) {
        return message instanceof Message.Accept || message instanceof Message.PreAccept;
    }

    private static boolean isReplyTo(int coordinator, Message message) {
        InstanceId id = switch (message) {
            case Message.AcceptOk ok -> ok.id();
            case Message.Vote vote -> vote.id();
            default -> null;
        };
        return id != null && id.coordinator() == coordinator;
    }
}
