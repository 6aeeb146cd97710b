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
import io.seatlog.core.model.Interval;
import io.seatlog.simulator.Violation.Property;
import java.util.List;

/**
 * Checks that one replica never acts as an acceptor where it may have forgotten something: its rejoin point is above
 * all that it has voted on or promised, and it takes part in no ballot at or below that point.
 */
final class RejoinChecker {
    private final int replica;
    private long incarnation;
    private long rejoinThrough;

    /** The highest timestamp in a vote, acceptance, validation or promise of any incarnation. */
    private long touchedThrough;

    RejoinChecker(int replica) {
        this.replica = replica;
    }

    /** Takes each synced record, which includes the votes that a replica sends to itself, and each sent envelope. */
    void checkEnvelope(Envelope envelope) {
        for (Message message : envelope.messages()) {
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
        if (state.hasLostState() || state.incarnations().get(replica) <= incarnation) {
            return;
        }
        incarnation = state.incarnations().get(replica);
        rejoinThrough = state.rejoinThrough();
        if (rejoinThrough < touchedThrough) {
            throw new Violation(
                    Property.REJOIN,
                    "R%d rejoins above %d, but has voted or promised through %d",
                    replica,
                    rejoinThrough,
                    touchedThrough);
        }
    }

    private void checkTimestamp(Message message, long timestamp) {
        checkIntervals(message, List.of(Interval.createSingleton(timestamp)));
    }

    private void checkIntervals(Message message, List<Interval> intervals) {
        for (Interval interval : intervals) {
            if (!interval.intersect(0, rejoinThrough).isEmpty()) {
                throw new Violation(
                        Property.REJOIN, "R%d has rejoined above %d, but issues %s", replica, rejoinThrough, message);
            }
            touchedThrough = Math.max(touchedThrough, interval.through());
        }
    }
}
