package io.seatlog.server.feed;

import static io.seatlog.api.WatchRequest.FailedCommands.FAILED_COMMANDS_ALL;
import static io.seatlog.api.WatchRequest.FailedCommands.FAILED_COMMANDS_NONE;
import static io.seatlog.seats.SeatOperation.HOLD;
import static io.seatlog.seats.SeatOperation.READ;
import static io.seatlog.seats.SeatOperation.RELEASE;
import static io.seatlog.server.feed.FeedFixture.CURSORS;
import static io.seatlog.server.feed.FeedFixture.SECOND;
import static io.seatlog.server.feed.FeedFixture.readBatches;
import static io.seatlog.server.feed.FeedFixture.readOwners;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.api.CartColumnReader;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.ChangeFilter;
import io.seatlog.api.ExpiryNotice;
import io.seatlog.api.WatchRequest;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.BatchReader;
import io.seatlog.mapping.RequestMapper;
import io.seatlog.mapping.ResponseMapper;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The owner of each command is unique, and identifies it. */
@Timeout(60)
@Tag("slow")
class FeedReaderTest {
    @TempDir
    Path directory;

    @Test
    void omitsReadsAndRetriesAndJoinsTheTwoPartsOfAnInstance() throws Exception {
        try (var replica = new FeedFixture(directory, 1 << 20)) {
            var builder = new BatchBuilder();
            replica.addCommand(builder, HOLD, 1, 7);
            replica.addCommand(builder, READ, 2, 7);
            replica.addCommand(builder, HOLD, 3, 8);
            Batch commands = builder.build();
            Batch batch =
                    Batch.concatenate(List.of(new BatchReader().load(commands).copyCommands(0, 1), commands));
            FeedReader reader = replica.openReader(WatchRequest.newBuilder(), 0);
            replica.executeBatch(2 * SECOND, batch, BitSet.valueOf(new long[] {0b1000}));
            replica.advanceWatermark(SECOND);
            assertThat(readOwners(reader)).isEmpty();

            replica.executeBatch(2 * SECOND, batch, BitSet.valueOf(new long[] {0b0111}));
            replica.advanceWatermark(2 * SECOND);
            assertThat(readOwners(reader)).containsExactly(3L, 1L);
        }
    }

    @Test
    void cartColumnsHoldTheLargestValues() throws Exception {
        try (var replica = new FeedFixture(directory, 1 << 20, new Inventory(1, 1_000_000))) {
            long id = Long.MAX_VALUE;
            String channel = "c".repeat(CatalogLimits.MAX_CHANNEL_LENGTH);
            int lastSection = CatalogLimits.MAX_SECTIONS - 1;
            List<Section> sections = new ArrayList<>(Collections.nCopies(lastSection, Section.createGeneral(1)));
            sections.add(Section.createSeated(70_000, 1_000));
            List<Item> seats = IntStream.range(0, CatalogLimits.MAX_CART_SEATS)
                    .mapToObj(index -> Item.ofSeats(id, lastSection, 69_999 - 2 * index, 1))
                    .toList();
            List<CatalogRecord> expectedRecords = new ArrayList<>();
            for (CatalogCommand command : List.of(
                    new CatalogCommand.CreateEvent(id, sections),
                    new CatalogCommand.Block(id, 0, channel, seats),
                    new CatalogCommand.Hold(id, id - 1, CatalogLimits.MAX_TTL_MS, channel, 9_000, seats),
                    new CatalogCommand.Extend(id, id - 1, List.of(id), 1, CatalogLimits.MAX_TTL_MS),
                    new CatalogCommand.Purchase(id, id - 1, List.of(id), 0),
                    new CatalogCommand.Scan(id, id - 1, List.of(id), 0, id))) {
                CatalogResult result = replica.executeCommand((1 + expectedRecords.size()) * SECOND, command);
                assertThat(result).isInstanceOf(CatalogResult.Success.class);
                expectedRecords.add(new CatalogRecord(command, result));
            }
            replica.advanceWatermark(9 * SECOND);

            assertThat(readBatches(replica.openReader(WatchRequest.newBuilder(), 0), 100).stream()
                            .flatMap(batch -> CartColumnReader.listCatalogChanges(batch).stream())
                            .map(change -> new CatalogRecord(
                                    RequestMapper.toCommand(change.getRequest()),
                                    ResponseMapper.toResult(change.getResponse()))))
                    .containsExactlyElementsOf(expectedRecords);
        }
    }

    @Test
    void splitsALargeRankIntoBatchesOfWhichOnlyTheLastHasACursor() throws Exception {
        try (var replica = new FeedFixture(directory, 64 << 20)) {
            var builder = new BatchBuilder();
            int commandCount = 10_000;
            for (long index = 0; index < commandCount; index++) {
                replica.addCommand(
                        builder,
                        HOLD,
                        1 + index,
                        LongStream.range(64 * index, 64 * index + 64).toArray());
            }
            replica.executeBatch(5 * SECOND, builder.build(), null);
            replica.executeCommand(2 * SECOND, HOLD, commandCount + 1, 0);
            replica.advanceWatermark(5 * SECOND);

            List<ChangeBatch> batches = readBatches(replica.openReader(WatchRequest.newBuilder(), 4 * SECOND), 1);
            assertThat(batches).hasSizeGreaterThan(5).allMatch(batch -> batch.getSerializedSize() < 512 << 10);
            assertThat(batches.subList(0, batches.size() - 1))
                    .extracting(ChangeBatch::getCursor)
                    .containsOnly("");
            assertThat(batches.getLast().getCursor()).isEqualTo(CURSORS.formatCursor(5 * SECOND));
            assertThat(batches.stream().flatMap(batch -> batch.getOwnersList().stream()))
                    .hasSize(commandCount + 1)
                    .isSorted();
        }
    }

    @Test
    void everyCursorOfALimitedReadResumesExactly() throws Exception {
        try (var replica = new FeedFixture(directory, 0)) {
            for (long owner = 1; owner <= 20; owner++) {
                replica.executeCommand((owner + 1) / 2 * SECOND, HOLD, owner, owner);
            }
            replica.moveToDisk(10 * SECOND);

            long lastOwner = 0;
            for (ChangeBatch batch : readBatches(replica.openReader(WatchRequest.newBuilder(), 0), 3)) {
                assertThat(batch.getOwnersCount()).isLessThanOrEqualTo(4);
                lastOwner += batch.getOwnersCount();
                assertThat(readOwners(replica.openReader(WatchRequest.newBuilder(), batch.getCursorMicros())))
                        .isEqualTo(LongStream.rangeClosed(lastOwner + 1, 20)
                                .boxed()
                                .toList());
            }
            assertThat(lastOwner).isEqualTo(20);
        }
    }

    /** Holds {@code seatsPerHold} seats each, all with one expiry. */
    private static void holdSeats(FeedFixture replica, long timestampMicros, int holdCount, int seatsPerHold) {
        var builder = new BatchBuilder();
        for (long index = 0; index < holdCount; index++) {
            replica.addCommand(
                    builder,
                    HOLD,
                    1 + index,
                    LongStream.range(seatsPerHold * index, seatsPerHold * (index + 1))
                            .toArray());
        }
        replica.executeBatch(timestampMicros, builder.build(), null);
    }

    @Test
    void replayIsReportedAndManyNoticesOfOneRankShareOneCursor() throws Exception {
        try (var replica = new FeedFixture(directory, 256 << 20)) {
            holdSeats(replica, SECOND, 20_000, 1);
            for (long step = 1; step <= 20; step++) {
                replica.executeCommand(SECOND + step, RELEASE, step, step - 1);
                replica.advanceWatermark(SECOND + step);
            }
            replica.advanceWatermark(20 * SECOND);

            var request = WatchRequest.newBuilder().setExpiriesMaxTtlMs(10_000);
            List<ChangeBatch> batches = readBatches(replica.openReader(request, 5 * SECOND), 1);
            assertThat(batches.getFirst().getIsReplaying()).isTrue();
            assertThat(batches).allMatch(batch -> batch.getSerializedSize() < 512 << 10);
            List<ChangeBatch> noticeBatches = batches.stream()
                    .filter(batch -> batch.getExpiryNoticesCount() > 0)
                    .toList();
            assertThat(noticeBatches)
                    .hasSizeGreaterThan(1)
                    .filteredOn(batch -> !batch.getCursor().isEmpty())
                    .containsExactly(noticeBatches.getLast());
            assertThat(noticeBatches.stream()
                            .flatMap(batch -> batch.getExpiryNoticesList().stream())
                            .map(ExpiryNotice::getOwner)
                            .sorted()
                            .toList())
                    .isEqualTo(LongStream.rangeClosed(21, 20_000).boxed().toList());

            // Another request continues with the same tracker.
            assertThat(readBatches(replica.openReader(request, 15 * SECOND), 1))
                    .isNotEmpty()
                    .noneMatch(ChangeBatch::getIsReplaying);
        }
    }

    @Test
    void noticesAreRefusedOnceTheOpenHoldsExceedTheirMemory() throws Exception {
        try (var replica = new FeedFixture(directory, 0)) {
            holdSeats(replica, SECOND, 10_000, 64);
            replica.advanceWatermark(2 * SECOND);

            FeedReader reader = replica.openReader(WatchRequest.newBuilder().setExpiriesMaxTtlMs(10_000), SECOND);
            assertThatThrownBy(() -> readOwners(reader))
                    .hasMessageContainingAll("RESOURCE_EXHAUSTED", "feed_retention_mib");
        }
    }

    @Test
    void failedCommandsAreOmittedOnlyWithNotice() throws Exception {
        try (var replica = new FeedFixture(directory, 0)) {
            replica.executeCommand(SECOND, HOLD, 1, 7);
            replica.executeCommand(SECOND, HOLD, 2, 7);
            replica.moveToDisk(SECOND);

            assertThat(readBatches(replica.openReader(WatchRequest.newBuilder(), 0), 10))
                    .singleElement()
                    .matches(batch -> batch.getOwnersList().equals(List.of(1L)) && batch.getOmitsFailedCommands());
            assertThat(readBatches(
                            replica.openReader(WatchRequest.newBuilder().setFailedCommands(FAILED_COMMANDS_NONE), 0),
                            10))
                    .singleElement()
                    .matches(batch -> batch.getOwnersList().equals(List.of(1L)) && !batch.getOmitsFailedCommands());
            FeedReader strictReader =
                    replica.openReader(WatchRequest.newBuilder().setFailedCommands(FAILED_COMMANDS_ALL), 0);
            assertThatThrownBy(() -> readOwners(strictReader))
                    .hasMessageContainingAll("OUT_OF_RANGE", CURSORS.formatCursor(0) + " has expired");
        }
    }

    @Test
    void seatFilterSelectsTheSameFromDiskAndMemory() throws Exception {
        try (var replica = new FeedFixture(directory, 0)) {
            replica.executeCommand(SECOND, HOLD, 1, 6, 7);
            replica.executeCommand(SECOND, HOLD, 2, 8);
            replica.moveToDisk(SECOND);
            replica.executeCommand(2 * SECOND, HOLD, 3, 9);
            replica.executeCommand(2 * SECOND, HOLD, 4, 10);
            replica.advanceWatermark(2 * SECOND);

            var request = WatchRequest.newBuilder()
                    .setFilter(ChangeFilter.newBuilder().addSeats(10).addSeats(7));
            assertThat(readOwners(replica.openReader(request, 0))).containsExactly(1L, 4L);
        }
    }
}
