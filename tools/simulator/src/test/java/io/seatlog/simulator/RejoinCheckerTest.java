package io.seatlog.simulator;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Abstain;
import io.seatlog.core.message.Message.AcceptNopOk;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.message.Message.MembershipState;
import io.seatlog.core.message.Message.ValidateOk;
import io.seatlog.core.message.Message.Vote;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.StoredTime;
import io.seatlog.core.model.TimestampVector;
import java.util.List;
import org.junit.jupiter.api.Test;

class RejoinCheckerTest {
    private static final long REJOIN_THROUGH = 100;
    private static final TimestampVector ONES = TimestampVector.create(3, _ -> 1);
    private static final Message REJOIN =
            new MembershipState(0, DiskState.CURRENT, REJOIN_THROUGH, ONES, ONES, ONES, ONES, 0, StoredTime.UNKNOWN);
    private static final Message LOSS =
            new MembershipState(0, DiskState.LOST, 0, ONES, ONES, ONES, ONES, 0, StoredTime.UNKNOWN);

    @Test
    void rejectsEachReplyAtTheRejoinPoint() {
        for (Message reply : listReplies(REJOIN_THROUGH)) {
            assertThatThrownBy(() -> checkMessages(LOSS, REJOIN, reply)).hasMessageContaining("has rejoined above 100");
        }
    }

    @Test
    void rejectsRejoinPointBelowAnEarlierReply() {
        for (Message reply : listReplies(REJOIN_THROUGH + 1)) {
            assertThatThrownBy(() -> checkMessages(reply, LOSS, REJOIN)).hasMessageContaining("promised through 101");
        }
    }

    @Test
    void allowsRepliesAboveTheRejoinPointAndEmptyAcceptances() {
        for (Message reply : listReplies(REJOIN_THROUGH + 1)) {
            assertThatCode(() -> checkMessages(LOSS, REJOIN, reply, new AcceptNopOk(1, 4, List.of())))
                    .doesNotThrowAnyException();
        }
    }

    private static List<Message> listReplies(long timestamp) {
        var id = new InstanceId(1, timestamp);
        return List.of(
                new Vote(id, ONES),
                new AcceptOk(id, 4, ONES),
                new ValidateOk(id, 4, false, List.of(), false),
                new AcceptNopOk(1, 4, List.of(Interval.createSingleton(timestamp))),
                new Abstain(1, Interval.createSingleton(timestamp)));
    }

    private static void checkMessages(Message... messages) {
        new RejoinChecker(0).checkRecord(new Envelope(1, 1, List.of(messages)));
    }
}
