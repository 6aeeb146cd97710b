package io.seatlog.server.feed;

import static io.seatlog.server.feed.FeedFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.seatlog.api.CartChangeColumns;
import io.seatlog.api.CartColumnReader;
import io.seatlog.api.CartInfo;
import io.seatlog.api.CatalogChange;
import io.seatlog.api.ChangeFilter;
import io.seatlog.api.ExpiryNotice;
import io.seatlog.api.GetOwnershipRequest;
import io.seatlog.api.Ownership;
import io.seatlog.api.Status;
import io.seatlog.api.WatchRequest;
import io.seatlog.api.backup.BackupHeader;
import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogView;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Epoch;
import io.seatlog.feed.BlockReader;
import io.seatlog.feed.ChangeBlock;
import io.seatlog.feed.IndexTerms;
import io.seatlog.mapping.RequestMapper;
import io.seatlog.mapping.ResponseMapper;
import io.seatlog.model.RandomCommands;
import io.seatlog.seats.SeatOperation;
import io.seatlog.seats.SeatState;
import io.seatlog.seats.StoredSeat;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares what the feed says about a random history, whose timestamps can decrease, with the state that it left. */
@Timeout(60)
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
@Tag("slow")
class RandomHistoryTest {
    private static final int SEAT_COUNT = 6;
    private static final int MAX_ID = 60;
    private static final long MAX_TTL_MILLIS = 100_000;
    private static final long MAX_INVERSION_MICROS = 3 * SECOND;

    /** What any reader can see at a time by which all commands have executed. */
    private record VisibleState(List<Object> views, Map<GetOwnershipRequest, String> ownersBySeat) {}

    private record SavedBackup(long watermarkMicros, long horizonMicros, List<byte[]> parts) {}

    private final Random random;
    private final RandomCommands commands;
    private final Map<Long, VisibleState> statesByMillis = new TreeMap<>();
    private final List<SavedBackup> backups = new ArrayList<>();
    private final Map<String, CatalogRecord> successesByRequestId = new HashMap<>();
    private final Map<String, Long> openHolds = new HashMap<>();
    private final List<String> expiredHolds = new ArrayList<>();
    private final boolean packsChanges;
    private FeedFixture replica;
    private long nowMicros = 10 * SECOND;

    RandomHistoryTest(long seed) {
        random = new Random(seed);
        packsChanges = seed == 3;
        commands = new RandomCommands(random, 20_000);
    }

    @BeforeEach
    void runHistory(@TempDir Path directory) throws Exception {
        replica = new FeedFixture(directory, 0);
        replica.inventory.getCatalog().setClusterVersion(Epoch.SECOND_CLUSTER_VERSION);
        replica.feed.setClusterVersion(packsChanges ? Epoch.SECOND_CLUSTER_VERSION : Epoch.FIRST_CLUSTER_VERSION);
        for (int round = 0; round < 15; round++) {
            for (int step = 0; step < 200; step++) {
                nowMicros += 50_000;
                executeRandomCommand(nowMicros + random.nextLong(1, MAX_INVERSION_MICROS));
                if (step == 100) {
                    backups.add(new SavedBackup(
                            nowMicros, nowMicros + MAX_INVERSION_MICROS, replica.applier.captureSnapshot()));
                }
            }
            nowMicros += MAX_INVERSION_MICROS + 1000;
            statesByMillis.put(nowMicros / 1000 - 1, readState(replica.inventory, nowMicros / 1000 - 1));
        }
        replica.advanceWatermark(nowMicros);
        while (replica.feed.getDurableMicros() < nowMicros) {
            Thread.sleep(5);
        }
        while (replica.feed.getRecentFloorMicros() == 0) {
            replica.advanceWatermark(++nowMicros);
        }
    }

    @AfterEach
    void closeFeed() {
        replica.close();
    }

    private void executeRandomCommand(long timestampMicros) {
        if (random.nextInt(3) == 0) {
            SeatOperation operation = SeatOperation.values()[random.nextInt(SeatOperation.values().length)];
            int maxSeatCount = operation == SeatOperation.READ ? 1 : 1 + random.nextInt(2);
            long[] seats = random.longs(maxSeatCount, 0, SEAT_COUNT).distinct().toArray();
            if (replica.executeCommand(timestampMicros, operation, 1L + random.nextInt(2), seats)
                    && operation != SeatOperation.READ) {
                for (long seat : seats) {
                    StoredSeat stored = replica.inventory.getSeats().getStoredSeat((int) seat);
                    recordHold(
                            "seat " + seat,
                            operation == SeatOperation.HOLD,
                            stored.state() == SeatState.HELD ? stored.expiresAtMillis() : 0);
                }
            }
            return;
        }
        CatalogCommand command = commands.drawCommand(timestampMicros / 1000);
        CatalogResult result = replica.executeCommand(timestampMicros, command);
        commands.recordResult(command, result);
        if (result instanceof CatalogResult.Success && !command.getOperation().isRead()) {
            successesByRequestId.put(replica.getLastRequestId(), new CatalogRecord(command, result));
            if (command instanceof CatalogCommand.CartCommand cart) {
                recordHold(
                        "cart " + cart.cartId(),
                        command instanceof CatalogCommand.Hold,
                        ((CatalogResult.CartResult) result).expiresAtMs());
            }
        }
    }

    private static VisibleState readState(Inventory inventory, long timeMillis) {
        List<Object> views = new ArrayList<>();
        Map<GetOwnershipRequest, String> owners = new HashMap<>();
        for (int seat = 0; seat < SEAT_COUNT; seat++) {
            StoredSeat stored = inventory.getSeats().getStoredSeat(seat);
            boolean isFree = stored.state() == SeatState.FREE
                    || (stored.state() == SeatState.HELD && stored.expiresAtMillis() <= timeMillis);
            owners.put(
                    GetOwnershipRequest.newBuilder().setSeat(seat).build(),
                    isFree ? "FREE" : stored.state() + " " + stored.owner() + " " + stored.expiresAtMillis());
        }
        CatalogView catalog = inventory.getCatalog();
        for (long event = 1; event <= MAX_ID; event++) {
            CatalogView.EventSummary summary =
                    catalog.findEvent(event, timeMillis).orElse(null);
            views.add(summary == null ? "none" : List.of(summary.state(), summary.version(), summary.sections()));
            for (int section = 0;
                    summary != null
                            && summary.state() != EventState.ARCHIVED
                            && section < summary.sections().size();
                    section++) {
                for (int seat = 0;
                        seat
                                < Math.min(
                                        4,
                                        summary.sections().get(section).layout().capacity());
                        seat++) {
                    byte[] states = catalog.findSectionMap(event, section, timeMillis)
                            .orElseThrow()
                            .states();
                    if (states.length > 0) {
                        owners.put(
                                createRequest(event, section, seat),
                                ((states[0] >> (2 * seat)) & 3) == 3 ? "BLOCKED" : "FREE");
                    }
                }
            }
        }
        for (long owner = 1; owner <= MAX_ID; owner++) {
            for (CatalogView.CartSummary cart : catalog.listCarts(owner, 0, 1000, timeMillis)) {
                views.add(cart);
                addOwner(owners, owner, cart);
            }
        }
        return new VisibleState(views, owners);
    }

    private static void addOwner(Map<GetOwnershipRequest, String> owners, long owner, CatalogView.CartSummary cart) {
        for (Item item : cart.items()) {
            // A refund leaves the scanned items sold.
            boolean isSold =
                    cart.state() == CartState.SOLD || cart.scannedEvents().contains(item.event());
            for (int index = 0; item.hasSeats() && index < item.count(); index++) {
                if (isSold || cart.state() == CartState.HELD) {
                    owners.replace(
                            createRequest(item.event(), item.section(), item.firstSeat() + index),
                            (isSold ? "SOLD " : "HELD ") + owner + " " + cart.expiresAtMs());
                }
            }
        }
    }

    private static GetOwnershipRequest createRequest(long event, int section, int seat) {
        return GetOwnershipRequest.newBuilder()
                .setEvent(event)
                .setSection(section)
                .setSeat(seat)
                .build();
    }

    @Test
    void ownershipIsThatOfTheStateAtItsTime() throws Exception {
        int ownedCount = 0;
        for (var state : statesByMillis.entrySet()) {
            for (var seat : state.getValue().ownersBySeat().entrySet()) {
                GetOwnershipRequest request =
                        seat.getKey().toBuilder().setAtMs(state.getKey()).build();
                Ownership ownership = new OwnershipFinder(request, SEAT_COUNT).findOwnership(replica.feed);
                assertThat(
                                ownership.hasOwner()
                                        ? ownership.getState() + " " + ownership.getOwner() + " "
                                                + ownership.getExpiresAtMs()
                                        : ownership.getState().name())
                        .as("%s: %s", request, ownership)
                        .isEqualTo(seat.getValue());
                if (ownership.hasOwner() && request.getEvent() != 0) {
                    ownedCount++;
                    assertThat(successesByRequestId
                                    .get(ownership.getRequestId())
                                    .listCartItems())
                            .anyMatch(
                                    Item.ofSeats(request.getEvent(), request.getSection(), request.getSeat(), 1)
                                            ::overlaps);
                }
            }
        }
        assertThat(ownedCount).isGreaterThan(50);
    }

    @Test
    void backupAdvancedByTheFeedHasTheStateOfEachLaterTime() throws Exception {
        for (SavedBackup backup : backups) {
            Inventory inventory = FeedFixture.createInventory();
            var replayer = new StateReplayer(
                    inventory,
                    BackupHeader.newBuilder()
                            .setRetryWindowMs(3_600_000)
                            .setWatermarkMicros(backup.watermarkMicros())
                            .build(),
                    backup.parts());
            for (var state : statesByMillis.entrySet()) {
                long throughMicros = state.getKey() * 1000 + 999;
                while (replayer.getCursorMicros() < throughMicros) {
                    ChangeBlock block =
                            replica.feed.readChanges(replayer.getCursorMicros()).block();
                    replayer.applyBlock(block.selectRange(0, throughMicros));
                }
                if (throughMicros >= backup.horizonMicros()) {
                    assertThat(readState(inventory, state.getKey())).isEqualTo(state.getValue());
                    if (random.nextInt(4) == 0) {
                        replayer.dropRequestIds();
                    }
                }
            }
        }
    }

    @Test
    void cartColumnsExpandToTheMessagesOfTheStoredChangesInOrder() throws Exception {
        List<CatalogChange> expectedChanges = new ArrayList<>();
        for (long cursorMicros = 0; cursorMicros < replica.feed.getHeadMicros(); ) {
            ChangeBlock block = replica.feed.readChanges(cursorMicros).block();
            for (var reader = new BlockReader(block); reader.moveToNext(); ) {
                String requestId = new UUID(reader.getRequestIdHigh(), reader.getRequestIdLow()).toString();
                CatalogRecord record = successesByRequestId.get(requestId);
                if (record != null) {
                    expectedChanges.add(CatalogChange.newBuilder()
                            .setRequest(RequestMapper.toRequest(record.command()).toBuilder()
                                    .setRequestId(requestId))
                            .setResponse(ResponseMapper.toResponse(record.result()))
                            .setTimestampMicros(reader.getTimestampMicros())
                            .build());
                }
            }
            cursorMicros = block.throughMicros();
        }
        var request = WatchRequest.newBuilder().setFailedCommands(WatchRequest.FailedCommands.FAILED_COMMANDS_NONE);
        List<CatalogChange> changes = new ArrayList<>();
        Set<Byte> operations = new HashSet<>();
        for (var batch : FeedFixture.readBatches(replica.openReader(request, 0), 100)) {
            changes.addAll(CartColumnReader.listCatalogChanges(batch));
            batch.getCartChanges().getOperations().forEach(operations::add);
        }
        assertThat(changes).hasSize(successesByRequestId.size()).isEqualTo(expectedChanges);
        assertThat(operations).hasSizeGreaterThanOrEqualTo(7);
    }

    /** Decodes as feed.proto describes, since {@link CartColumnReader} could share a mistake with the encoder. */
    @Test
    void cartColumnsHaveTheResultsInTheDocumentedLayout() throws Exception {
        var request = WatchRequest.newBuilder().setFailedCommands(WatchRequest.FailedCommands.FAILED_COMMANDS_NONE);
        Set<Byte> operations = new HashSet<>();
        for (var batch : FeedFixture.readBatches(replica.openReader(request, 0), 100)) {
            CartChangeColumns columns = batch.getCartChanges();
            ByteBuffer requestIds = columns.getRequestIds().asReadOnlyByteBuffer();
            ByteBuffer itemCounts = wrapColumn(columns.getItemCounts());
            ByteBuffer newOwners = wrapColumn(columns.getNewOwners());
            for (int index = 0, itemIndex = 0; requestIds.hasRemaining(); index++) {
                CatalogRecord record =
                        successesByRequestId.get(new UUID(requestIds.getLong(), requestIds.getLong()).toString());
                var command = (CatalogCommand.CartCommand) record.command();
                List<Item> items = readItems(columns, itemIndex, itemCounts.getShort());
                List<Item> freedItems = readItems(columns, itemIndex + items.size(), itemCounts.getShort());
                itemIndex += items.size() + freedItems.size() + itemCounts.getShort();
                var state = CartInfo.State.forNumber(columns.getCartStates().byteAt(index));
                assertThat(new CatalogResult.CartResult(
                                readLong(columns.getTimesMs(), index),
                                CartState.valueOf(state.name()),
                                readLong(columns.getVersions(), index),
                                readLong(columns.getExpiriesMs(), index),
                                items,
                                freedItems,
                                List.of()))
                        .isEqualTo(record.result());
                byte operation = columns.getOperations().byteAt(index);
                assertThat(CartChangeColumns.Operation.forNumber(operation).name())
                        .isEqualTo(command.getOperation().name());
                assertThat(readLong(columns.getCartIds(), index)).isEqualTo(command.cartId());
                assertThat(readLong(columns.getOwners(), index)).isEqualTo(command.owner());
                if (command instanceof CatalogCommand.Transfer transfer) {
                    assertThat(newOwners.getLong()).isEqualTo(transfer.newOwner());
                }
                operations.add(operation);
            }
        }
        assertThat(operations).hasSizeGreaterThanOrEqualTo(7);
    }

    private static ByteBuffer wrapColumn(ByteString column) {
        return column.asReadOnlyByteBuffer().slice().order(ByteOrder.LITTLE_ENDIAN);
    }

    private static long readLong(ByteString column, int index) {
        return wrapColumn(column).getLong(Long.BYTES * index);
    }

    private static List<Item> readItems(CartChangeColumns columns, int firstIndex, int itemCount) {
        return IntStream.range(firstIndex, firstIndex + itemCount)
                .mapToObj(index -> new Item(
                        readLong(columns.getItemEvents(), index),
                        wrapColumn(columns.getItemSections()).getShort(Short.BYTES * index),
                        wrapColumn(columns.getItemFirstSeats()).getInt(Integer.BYTES * index),
                        wrapColumn(columns.getItemSeatCounts()).getInt(Integer.BYTES * index)))
                .toList();
    }

    @Test
    void indexTermsAreTheEventsAndSeatsOfEachChange() throws Exception {
        int importCount = 0;
        for (long cursorMicros = 0; cursorMicros < replica.feed.getHeadMicros(); ) {
            ChangeBlock block = replica.feed.readChanges(cursorMicros).block();
            for (var reader = new BlockReader(block); reader.moveToNext(); ) {
                if (reader.isSuccessful() && CommandCodec.isCatalogCommand(reader)) {
                    CatalogRecord record = CatalogRecord.decodeChange(reader);
                    Set<Long> terms = new HashSet<>();
                    IndexTerms collector = (firstTerm, count) ->
                            LongStream.range(firstTerm, firstTerm + count).forEach(terms::add);
                    var schema = new InventorySchema();
                    if (!packsChanges
                            || !schema.createPacker(collector)
                                    .packChange(reader.readPayload(), reader.readResult(), new ByteWriter(1))) {
                        schema.listIndexTerms(reader.readPayload(), reader.readResult(), collector);
                    }
                    assertThat(terms).isEqualTo(listExpectedTerms(record));
                    importCount += record.listImportedCarts().size();
                }
            }
            cursorMicros = block.throughMicros();
        }
        assertThat(importCount).isPositive();
    }

    private static Set<Long> listExpectedTerms(CatalogRecord record) {
        Set<Long> terms = new HashSet<>();
        record.listEvents().forEach(event -> terms.add(InventorySchema.getEventTerm(event)));
        if (record.command() instanceof CatalogCommand.CreateEvent create) {
            terms.add(InventorySchema.getCreationTerm(create.eventId()));
        } else if (record.command() instanceof CatalogCommand.ArchiveEvent archive) {
            terms.add(InventorySchema.getCreationTerm(archive.eventId()));
        } else if (record.command() instanceof CatalogCommand.ChannelCommand block) {
            terms.add(InventorySchema.getChannelTerm(block.eventId()));
        }
        for (Item item : record.listCartItems()) {
            for (int index = 0; item.hasSeats() && index < item.count(); index++) {
                terms.add(InventorySchema.getSeatTerm(item.event(), item.section(), item.firstSeat() + index));
            }
        }
        return terms;
    }

    private List<ExpiryNotice> readNotices(long cursorMicros) throws Exception {
        var request = WatchRequest.newBuilder().setExpiriesMaxTtlMs(MAX_TTL_MILLIS);
        List<ExpiryNotice> notices = new ArrayList<>();
        for (var batch : FeedFixture.readBatches(replica.openReader(request, cursorMicros), 100)) {
            for (ExpiryNotice notice : batch.getExpiryNoticesList()) {
                assertThat(OpenHolds.computeNoticeRank(notice.getExpiresAtMs()))
                        .isGreaterThan(cursorMicros)
                        .isLessThanOrEqualTo(batch.getCursorMicros());
                notices.add(notice);
            }
            cursorMicros = Math.max(cursorMicros, batch.getCursorMicros());
        }
        return notices;
    }

    @Test
    void noticesNameEachHoldThatWasLeftOpenFromAnyCursor() throws Exception {
        replica.advanceWatermark(nowMicros + (MAX_TTL_MILLIS + 10_000) * 1000);
        List<ExpiryNotice> notices = readNotices(0);

        assertThat(notices.stream()
                        .flatMap(notice -> notice.getCartId() != 0
                                ? Stream.of("cart " + notice.getCartId() + " " + notice.getExpiresAtMs())
                                : notice.getSeatsList().stream()
                                        .map(seat -> "seat " + seat + " " + notice.getExpiresAtMs())))
                .hasSizeGreaterThan(20)
                .containsExactlyInAnyOrderElementsOf(Stream.concat(
                                expiredHolds.stream(),
                                openHolds.entrySet().stream().map(hold -> hold.getKey() + " " + hold.getValue()))
                        .toList());
        for (int count = 0; count < 10; count++) {
            long cursorMicros = random.nextLong(nowMicros);
            replica.trackers = count % 2 == 0
                    ? new ExpiryTrackers(replica.feed, FeedFixture.RETRY_WINDOW_MILLIS)
                    : replica.trackers;
            assertThat(readNotices(cursorMicros))
                    .isEqualTo(notices.stream()
                            .filter(notice -> OpenHolds.computeNoticeRank(notice.getExpiresAtMs()) > cursorMicros)
                            .toList());
        }
    }

    /** @param expiresAtMs 0 if the command has ended the hold */
    private void recordHold(String name, boolean isNew, long expiresAtMs) {
        Long previousMs = expiresAtMs == 0 ? openHolds.remove(name) : openHolds.put(name, expiresAtMs);
        if (isNew && previousMs != null) {
            expiredHolds.add(name + " " + previousMs);
        }
    }

    private Map<String, CatalogRecord> readCatalogChanges(ChangeFilter.Builder filter) throws Exception {
        var request = WatchRequest.newBuilder().setFilter(filter);
        Map<String, CatalogRecord> records = new HashMap<>();
        for (var batch : FeedFixture.readBatches(replica.openReader(request, 0), 100)) {
            for (CatalogChange change : CartColumnReader.listCatalogChanges(batch)) {
                if (change.getResponse().getStatus() == Status.OK) {
                    var record = new CatalogRecord(
                            RequestMapper.toCommand(change.getRequest()),
                            ResponseMapper.toResult(change.getResponse()));
                    assertThat(records.put(change.getRequest().getRequestId(), record))
                            .isNull();
                }
            }
        }
        return records;
    }

    @Test
    void feedHasEveryCatalogChangeAndItsFiltersSelectFromThem() throws Exception {
        assertThat(readCatalogChanges(ChangeFilter.newBuilder())).isEqualTo(successesByRequestId);
        assertThat(readCatalogChanges(ChangeFilter.newBuilder().addEvents(2)).values())
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(successesByRequestId.values().stream()
                        .filter(record -> record.listEvents().contains(2L))
                        .toList());
        Item seat = successesByRequestId.values().stream()
                .flatMap(record -> record.listCartItems().stream())
                .filter(Item::hasSeats)
                .map(item -> Item.ofSeats(item.event(), item.section(), item.firstSeat() + item.count() - 1, 1))
                .findFirst()
                .orElseThrow();
        var filter = ChangeFilter.newBuilder()
                .addEvents(seat.event())
                .setSection(seat.section())
                .addSeats(seat.firstSeat());
        assertThat(readCatalogChanges(filter).values())
                .containsExactlyInAnyOrderElementsOf(successesByRequestId.values().stream()
                        .filter(record -> record.listConcernedItems().stream().anyMatch(seat::overlaps))
                        .toList());
    }
}
