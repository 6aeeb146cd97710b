package io.seatlog.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.AcceptNopOk;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.message.Message.MembershipState;
import io.seatlog.core.message.Message.Promise;
import io.seatlog.core.message.Message.Vote;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.StoredTime;
import io.seatlog.core.model.TimestampVector;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Ballots 0 and 1 are never unanimous, so {@link RejoinChecker} must reject their records during a rejoin. */
class VoteDuringRejoinTest {
    private static final TimestampVector ONES = TimestampVector.create(3, _ -> 1);

    @ParameterizedTest
    @MethodSource("listVoterRecords")
    void rejectsRecordOfVoter(Message record) {
        var state = new MembershipState(0, DiskState.UNVERIFIED, 0, ONES, ONES, ONES, ONES, 0, StoredTime.UNKNOWN);

        assertThatThrownBy(() -> new RejoinChecker(0).checkRecord(new Envelope(1, 1, List.of(state, record))))
                .isInstanceOf(Violation.class);
    }

    static List<Message> listVoterRecords() {
        var id = new InstanceId(1, 100);
        return List.of(
                new Vote(id, ONES),
                new AcceptOk(id, 0, ONES),
                new Promise(1, 1, 100),
                new AcceptNopOk(1, 1, List.of(Interval.createSingleton(100))));
    }
}
