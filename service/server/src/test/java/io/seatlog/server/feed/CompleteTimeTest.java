package io.seatlog.server.feed;

import static io.seatlog.server.feed.FeedFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.api.GetOwnershipRequest;
import io.seatlog.api.Ownership;
import io.seatlog.api.SeatState;
import io.seatlog.command.LogStatus;
import io.seatlog.seats.SeatOperation;
import io.seatlog.server.catalog.ReplicaStateClock;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Times that fall between a command's timestamp and its rank, or within a millisecond. */
@Timeout(60)
class CompleteTimeTest {
    private static final long PURCHASE_MICROS = 100 * SECOND;
    private static final long PURCHASE_MILLIS = PURCHASE_MICROS / 1000;
    private static final long RANK_MICROS = PURCHASE_MICROS + 50_000;

    @TempDir
    Path directory;

    /** The purchase executes after a later command that fails. */
    private FeedFixture createFeedWithRaisedPurchase() {
        var replica = new FeedFixture(directory, 1 << 20);
        assertThat(replica.executeCommand(PURCHASE_MICROS - SECOND, SeatOperation.HOLD, 1, 7, 8))
                .isTrue();
        assertThat(replica.executeCommand(RANK_MICROS, SeatOperation.REFUND, 2, 8))
                .isFalse();
        assertThat(replica.executeCommand(PURCHASE_MICROS, SeatOperation.PURCHASE, 1, 7, 8))
                .isTrue();
        return replica;
    }

    private static Ownership findOwnership(FeedFixture replica, GetOwnershipRequest.Builder request) throws Exception {
        return new OwnershipFinder(request.setSeat(7).build(), 10).findOwnership(replica.feed);
    }

    private static Ownership findOwnership(FeedFixture replica, long atMillis) throws Exception {
        return findOwnership(replica, GetOwnershipRequest.newBuilder().setAtMs(atMillis));
    }

    @Test
    void ownershipHasAChangeFromItsTimestampOn() throws Exception {
        try (var replica = createFeedWithRaisedPurchase()) {
            replica.advanceWatermark(RANK_MICROS + SECOND);

            assertThat(findOwnership(replica, PURCHASE_MILLIS - 1).getState()).isEqualTo(SeatState.HELD);
            assertThat(findOwnership(replica, PURCHASE_MILLIS).getState()).isEqualTo(SeatState.SOLD);
            assertThat(findOwnership(replica, PURCHASE_MILLIS + 30).getState()).isEqualTo(SeatState.SOLD);
        }
    }

    @Test
    void historyEndsBeforeAChangeWhoseRankIsAboveTheHead() throws Exception {
        try (var replica = createFeedWithRaisedPurchase()) {
            replica.advanceWatermark(RANK_MICROS - 1);

            Ownership latest = findOwnership(replica, GetOwnershipRequest.newBuilder());
            assertThat(latest.getAtMs()).isEqualTo(PURCHASE_MILLIS - 1);
            assertThat(latest.getState()).isEqualTo(SeatState.HELD);
            assertThatThrownBy(() -> findOwnership(replica, PURCHASE_MILLIS + 30))
                    .hasMessageContaining("history ends at");

            replica.advanceWatermark(RANK_MICROS + 999);
            assertThat(replica.feed.getCompleteTimes().findCompleteMicros(RANK_MICROS - 1))
                    .isEqualTo(PURCHASE_MICROS - 1);
            assertThat(findOwnership(replica, GetOwnershipRequest.newBuilder()).getAtMs())
                    .isEqualTo(RANK_MICROS / 1000);
        }
    }

    @Test
    void votersStateHasOnlyWholeMilliseconds() throws Exception {
        var status = new LogStatus(LogStatus.State.SERVING, List.of(), Map.of(), List.of());

        assertThat(new ReplicaStateClock(() -> status, () -> 5_998, () -> 0).readStateMillis())
                .isEqualTo(4);
        assertThat(new ReplicaStateClock(() -> status, () -> 5_999, () -> 0).readStateMillis())
                .isEqualTo(5);
    }
}
