package io.seatlog.server.feed;

import static io.seatlog.server.feed.FeedFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.seatlog.api.CartColumnReader;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.ChangeFilter;
import io.seatlog.api.GetOwnershipRequest;
import io.seatlog.api.Ownership;
import io.seatlog.api.SeatState;
import io.seatlog.api.Status;
import io.seatlog.api.WatchRequest;
import io.seatlog.api.WatchRequest.FailedCommands;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.command.Epoch;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ownership and filters for the seat 3 of event 7, which cart 9 holds. */
@Timeout(60)
class EventSeatQueryTest {
    private static final List<Item> SEAT = List.of(Item.ofSeats(7, 0, 3, 1));

    private FeedFixture replica;

    @BeforeEach
    void holdSeat(@TempDir Path directory) throws InterruptedException {
        replica = new FeedFixture(directory, 1 << 20);
        replica.executeCommand(
                SECOND,
                new CatalogCommand.CreateEvent(7, List.of(Section.createSeated(40, 10), Section.createGeneral(5))));
        replica.executeCommand(2 * SECOND, new CatalogCommand.Hold(9, 42, 60_000, SEAT));
        replica.advanceWatermark(2 * SECOND);
        // Ownership needs the files, which another thread opens.
        while (catchThrowable(replica.feed::getSegmentMap) != null) {
            Thread.sleep(5);
        }
    }

    @AfterEach
    void closeFeed() {
        replica.close();
    }

    private Ownership findOwnership(long event, int section, int seat, long atMillis) throws Exception {
        replica.advanceWatermark(20 * SECOND);
        // A scan that passes the changes in memory needs the directory.
        while (replica.feed.getDurableMicros() < 2 * SECOND) {
            replica.feed.requestDurability(2 * SECOND);
            Thread.sleep(1);
        }
        var request = GetOwnershipRequest.newBuilder()
                .setEvent(event)
                .setSection(section)
                .setSeat(seat)
                .setAtMs(atMillis);
        return new OwnershipFinder(request.build(), 1).findOwnership(replica.feed);
    }

    @ParameterizedTest
    @CsvSource({
        "77, 0, 0, 5000, event is 77",
        "7, 0, 0, 999, event is 7",
        "7, 9, 0, 5000, section is 9",
        "7, 1, 0, 5000, general admission",
        "7, 0, 40, 5000, seat is 40"
    })
    void seatThatDoesNotExistIsNotFound(long event, int section, int seat, long atMillis, String cause) {
        assertThatThrownBy(() -> findOwnership(event, section, seat, atMillis))
                .hasMessageContainingAll("NOT_FOUND", cause);
    }

    @Test
    void archivingEndsTheHold() throws Exception {
        replica.executeCommand(3 * SECOND, new CatalogCommand.ArchiveEvent(7, 0));

        assertThat(findOwnership(7, 0, 3, 2_999).getState()).isEqualTo(SeatState.HELD);
        assertThat(findOwnership(7, 0, 3, 3_000))
                .extracting(Ownership::getState, Ownership::getOperation, Ownership::getCartId)
                .containsExactly(SeatState.FREE, "archiveEvent", 9L);
    }

    @Test
    void scannedSeatFollowsATransferOfTheFirstClusterVersion() throws Exception {
        List<Long> events = List.of(7L, 8L);
        List<Item> items = List.of(Item.ofSeats(7, 0, 5, 1), Item.ofCount(8, 0, 1));
        long timeMicros = 2 * SECOND;
        for (CatalogCommand command : List.of(
                new CatalogCommand.CreateEvent(8, List.of(Section.createGeneral(5))),
                new CatalogCommand.Hold(10, 42, 60_000, items),
                new CatalogCommand.Purchase(10, 42, events, 1),
                new CatalogCommand.Scan(10, 42, events, 2, 7),
                new CatalogCommand.Transfer(10, 42, events, 3, 43),
                new CatalogCommand.Transfer(10, 43, events, 4, 44),
                new CatalogCommand.Scan(10, 44, events, 5, 8))) {
            timeMicros += SECOND;
            assertThat(replica.executeCommand(timeMicros, command)).isInstanceOf(CatalogResult.Success.class);
        }

        assertThat(findOwnership(7, 0, 5, 6_999).getOwner()).isEqualTo(42);
        assertThat(findOwnership(7, 0, 5, 7_000).getOwner()).isEqualTo(43);
        assertThat(findOwnership(7, 0, 5, 10_000))
                .extracting(Ownership::getState, Ownership::getOwner, Ownership::getOperation, Ownership::getCartId)
                .containsExactly(SeatState.SOLD, 44L, "transfer", 10L);
    }

    @Test
    void exchangeArrivesWithItsRestriction() throws Exception {
        replica.inventory.getCatalog().setClusterVersion(Epoch.SECOND_CLUSTER_VERSION);
        for (int version = 1; version <= 2; version++) {
            replica.executeCommand(
                    3 * SECOND,
                    new CatalogCommand.Exchange(9, 42, List.of(7L), version, "", SEAT)
                            .withKeepsSeatCount(version == 2));
        }
        replica.advanceWatermark(3 * SECOND);

        assertThat(readSeat(FailedCommands.FAILED_COMMANDS_RECENT).stream()
                        .flatMap(batch -> CartColumnReader.listCatalogChanges(batch).stream()))
                .allMatch(change -> change.getResponse().getStatus() == Status.OK)
                .extracting(change -> change.getRequest().getExchange().getKeepsSeatCount())
                .containsExactly(false, false, true);
    }

    @Test
    void failedCommandsAreSelectedOrReportedAsOmitted() throws Exception {
        replica.executeCommand(3 * SECOND, new CatalogCommand.Hold(10, 43, 60_000, SEAT));
        replica.executeCommand(3 * SECOND, new CatalogCommand.Block(7, 0, "press", SEAT));
        replica.executeCommand(3 * SECOND, new CatalogCommand.Hold(11, 43, 60_000, List.of(Item.ofSeats(7, 0, 40, 1))));
        replica.advanceWatermark(3 * SECOND);
        assertThat(readSeat(FailedCommands.FAILED_COMMANDS_RECENT)).noneMatch(ChangeBatch::getOmitsFailedCommands);

        replica.executeCommand(4 * SECOND, new CatalogCommand.Purchase(9, 42, List.of(7L), 5));
        replica.advanceWatermark(5 * SECOND);
        List<ChangeBatch> recent = readSeat(FailedCommands.FAILED_COMMANDS_RECENT);
        assertThat(recent).anyMatch(ChangeBatch::getOmitsFailedCommands);
        assertThat(listStatuses(recent)).containsExactly(Status.OK, Status.SEAT_UNAVAILABLE, Status.SEAT_UNAVAILABLE);
        assertThat(listStatuses(readSeat(FailedCommands.FAILED_COMMANDS_ALL)))
                .containsExactly(Status.OK, Status.SEAT_UNAVAILABLE, Status.SEAT_UNAVAILABLE, Status.VERSION_MISMATCH);
    }

    private List<ChangeBatch> readSeat(FailedCommands failedCommands) throws Exception {
        var filter = ChangeFilter.newBuilder().addEvents(7).setSection(0).addSeats(3);
        return FeedFixture.readBatches(
                replica.openReader(WatchRequest.newBuilder().setFilter(filter).setFailedCommands(failedCommands), 0),
                100);
    }

    private static List<Status> listStatuses(List<ChangeBatch> batches) {
        return batches.stream()
                .flatMap(batch -> CartColumnReader.listCatalogChanges(batch).stream())
                .map(change -> change.getResponse().getStatus())
                .toList();
    }
}
