package io.seatlog.server.feed;

import static io.seatlog.seats.SeatOperation.EXTEND;
import static io.seatlog.seats.SeatOperation.HOLD;
import static io.seatlog.server.feed.FeedFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.seatlog.api.ExpiryNotice;
import io.seatlog.api.WatchRequest;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.command.BatchBuilder;
import io.seatlog.feed.MissingChangesException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A hold has a TTL of 10 s. */
@Timeout(60)
class ExpiryNoticeTest {
    @TempDir
    Path directory;

    private static List<ExpiryNotice> readNotices(FeedFixture replica, long cursorMicros) throws Exception {
        FeedReader reader = replica.openReader(WatchRequest.newBuilder().setExpiriesMaxTtlMs(10_000), cursorMicros);
        return FeedFixture.readBatches(reader, 100).stream()
                .flatMap(batch -> batch.getExpiryNoticesList().stream())
                .toList();
    }

    @Test
    void holdThatALagHasLengthenedGetsItsNotice() throws Exception {
        try (var replica = new FeedFixture(directory, 1 << 20)) {
            replica.executeBatch(
                    SECOND,
                    replica.addCommand(new BatchBuilder(), HOLD, 42, 1).build().withMaxLagMillis(300_000),
                    null);
            replica.advanceWatermark(200 * SECOND);
            replica.advanceWatermark(400 * SECOND);

            assertThat(readNotices(replica, 300 * SECOND))
                    .map(ExpiryNotice::getExpiresAtMs)
                    .containsExactly(311_000L);
        }
    }

    @Test
    void purchaseWithARankAfterTheNoticeWithdrawsIt() throws Exception {
        try (var replica = new FeedFixture(directory, 1 << 20)) {
            for (long eventId : new long[] {7, 8}) {
                replica.executeCommand(
                        SECOND, new CatalogCommand.CreateEvent(eventId, List.of(Section.createGeneral(1))));
            }
            replica.executeCommand(SECOND, new CatalogCommand.Hold(9, 42, 10_000, List.of(Item.ofCount(7, 0, 1))));
            // It shares only the owner's key with the purchase, and so raises that one's rank, but not its time.
            replica.executeCommand(
                    16 * SECOND, new CatalogCommand.Hold(10, 42, 10_000, List.of(Item.ofCount(8, 0, 1))));
            assertThat(replica.executeCommand(10 * SECOND, new CatalogCommand.Purchase(9, 42, List.of(7L), 0))
                            .status())
                    .isEqualTo(CatalogStatus.OK);
            replica.advanceWatermark(14 * SECOND);
            assertThat(readNotices(replica, 0)).isEmpty();

            replica.advanceWatermark(60 * SECOND);
            assertThat(readNotices(replica, 0)).map(ExpiryNotice::getCartId).containsExactly(10L);
        }
    }

    @Test
    void noticesAreRefusedWhileEarlierHoldsCanBeMissing() throws Exception {
        try (var replica = new FeedFixture(directory, 1 << 20)) {
            // The history starts after a restore, which has brought the holds.
            replica.applier.applyBatch(
                    replica.addCommand(new BatchBuilder(), HOLD, 42, 1, 2).build(), SECOND, null);
            replica.feed.onSnapshotRestored(2 * SECOND, 2 * SECOND);
            replica.executeCommand(3 * SECOND, EXTEND, 42, 1);
            replica.feed.setPeers(List.of(), 1);
            replica.advanceWatermark(10_000 * SECOND);
            // The feed must first conclude that no peer has the earlier changes.
            while (catchThrowable(() -> replica.feed.readChanges(0)) instanceof MissingChangesException missing
                    && missing.isTemporary()) {
                Thread.sleep(5);
            }

            assertThatThrownBy(() -> readNotices(replica, 2 * SECOND))
                    .hasMessageContainingAll("OUT_OF_RANGE", "preceding 3622 s");
            assertThat(readNotices(replica, 3624 * SECOND)).isEmpty();
        }
    }
}
