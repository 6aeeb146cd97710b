package io.seatlog.simulator;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Abstain;
import io.seatlog.core.message.Message.AcceptNopOk;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.message.Message.MembershipState;
import io.seatlog.core.message.Message.Promise;
import io.seatlog.core.message.Message.ValidateOk;
import io.seatlog.core.message.Message.Vote;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.Interval;
import io.seatlog.simulator.Violation.Property;
import java.util.List;

/**
 * Checks that one replica never acts as an acceptor where it may have forgotten something: its rejoin point is above
 * all that it has voted on or promised, and it takes part in no ballot at or below that point.
 * During a rejoin it takes part in unanimous ballots, whose outcome {@link ConsensusChecker} checks.
 */
final class RejoinChecker {
    private final int replica;
    private long incarnation;
    private long rejoinThrough;
    private boolean isRejoining;

    /** The position of the last record of a rejoin. */
    private long rejoinPosition;

    /** The highest timestamp in a vote, acceptance, validation or promise of any incarnation. */
    private long touchedThrough;

    /** The same for the incarnations before the latest. */
    private long forgettableThrough;

    RejoinChecker(int replica) {
        this.replica = replica;
    }

    /** A rejoin ends in the process in which it began. */
    void onStarted() {
        isRejoining = false;
    }

    /** Takes each synced record, which includes the votes that a replica sends to itself. */
    void checkRecord(Envelope record) {
        rejoinPosition = isRejoining ? record.position() : Math.min(rejoinPosition, record.position() - 1);
        for (Message message : record.messages()) {
            if (isRejoining && isVoterRecord(message)) {
                throw new Violation(Property.REJOIN, "R%d is rejoining, but logs %s", replica, message);
            }
            checkMessages(List.of(message));
        }
    }

    /** Ballots 0 and 1 are never unanimous. */
    private static boolean isVoterRecord(Message message) {
        return switch (message) {
            case Vote _ -> true;
            case AcceptOk ok -> ok.ballot() <= 1;
            case AcceptNopOk ok -> ok.ballot() <= 1;
            case Promise promise -> promise.ballot() <= 1;
            default -> false;
        };
    }

    /** A group commit releases the last replies of a rejoin after the record that ends it. */
    void checkSentEnvelope(Envelope envelope) {
        if (envelope.position() > rejoinPosition) {
            checkMessages(envelope.messages());
        }
    }

    private void checkMessages(List<Message> messages) {
        for (Message message : messages) {
            switch (message) {
                case MembershipState state -> checkRejoinPoint(state);
                case Vote vote -> checkTimestamp(message, vote.id().timestamp());
                case AcceptOk ok -> checkTimestamp(message, ok.id().timestamp());
                case ValidateOk ok -> checkTimestamp(message, ok.id().timestamp());
                case AcceptNopOk ok -> checkIntervals(message, ok.intervals());
                case Abstain abstain -> checkIntervals(message, List.of(abstain.interval()));
                case Promise promise
                when promise.ballot() > 1 -> touchedThrough = Math.max(touchedThrough, promise.through());
                default -> {}
            }
        }
    }

    private void checkRejoinPoint(MembershipState state) {
        if (state.incarnations().get(replica) > incarnation) {
            incarnation = state.incarnations().get(replica);
            forgettableThrough = touchedThrough;
        }
        boolean wasRejoining = isRejoining;
        isRejoining = state.diskState() != DiskState.CURRENT;
        boolean hasRejoined = wasRejoining && !isRejoining && state.rejoinThrough() > rejoinThrough;
        rejoinThrough = state.rejoinThrough();
        if (hasRejoined && rejoinThrough < forgettableThrough) {
            throw new Violation(
                    Property.REJOIN,
                    "R%d rejoins above %d, but has voted or promised through %d",
                    replica,
                    rejoinThrough,
                    forgettableThrough);
        }
    }

    private void checkTimestamp(Message message, long timestamp) {
        checkIntervals(message, List.of(Interval.createSingleton(timestamp)));
    }

    private void checkIntervals(Message message, List<Interval> intervals) {
        for (Interval interval : intervals) {
            if (!isRejoining && !interval.intersect(0, rejoinThrough).isEmpty()) {
                throw new Violation(
                        Property.REJOIN, "R%d has rejoined above %d, but issues %s", replica, rejoinThrough, message);
            }
            touchedThrough = Math.max(touchedThrough, interval.through());
        }
    }
}
