package io.seatlog.catalog.state;

import static io.seatlog.catalog.CatalogStatus.LIMIT_EXCEEDED;
import static io.seatlog.catalog.CatalogStatus.OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.seatlog.catalog.CatalogCommand.ArchiveEvent;
import io.seatlog.catalog.CatalogCommand.Block;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.Refund;
import io.seatlog.catalog.CatalogCommand.Release;
import io.seatlog.catalog.CatalogCommand.RetireLimitGroup;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.CatalogView.CartSummary;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.command.RecordChunks;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The paths that the small catalogs of the property tests do not reach. */
@Tag("slow")
class LargeCatalogTest extends CatalogDriver {
    private static final long CAPACITY = 2_000_000;

    private final Random random = new Random(1);

    LargeCatalogTest() {
        super(CAPACITY);
    }

    @ParameterizedTest
    @CsvSource({"2048, 150", "2049, 150", "2049, 2049", "3000, 700", "2500, 7"})
    void bestAvailableIsTheLowestRunWithinARow(int capacity, int rowLength) {
        expect(OK, new CreateEvent(1, List.of(Section.createSeated(13, 5), Section.createSeated(capacity, rowLength))));
        var takenSeats = new BitSet();
        List<long[]> holds = new ArrayList<>();
        for (long cartId = 1; cartId <= 5_000; cartId++) {
            int count = 1 + random.nextInt(random.nextInt(10) == 0 ? 140 : 7);
            int expectedSeat = 0;
            while (expectedSeat + count <= capacity
                    && (expectedSeat % rowLength + count > rowLength
                            || !takenSeats
                                    .get(expectedSeat, expectedSeat + count)
                                    .isEmpty())) {
                expectedSeat++;
            }
            CatalogResult result = execute(createHold(cartId, 1, Item.ofCount(1, 1, count)));
            assertThat(result.status() == OK).isEqualTo(expectedSeat + count <= capacity);
            if (result instanceof CartResult cart) {
                assertThat(cart.items()).containsExactly(Item.ofSeats(1, 1, expectedSeat, count));
                takenSeats.set(expectedSeat, expectedSeat + count);
                holds.add(new long[] {cartId, expectedSeat, count});
            }
            if (random.nextInt(10) < 7 && !holds.isEmpty()) {
                long[] hold = holds.remove(random.nextInt(holds.size()));
                expect(OK, new Release(hold[0], 1, List.of(1L), 0));
                takenSeats.clear((int) hold[1], (int) (hold[1] + hold[2]));
            }
        }
    }

    @Test
    void pagesListEachCartOfALargeOwnerOnce() {
        expect(OK, new CreateEvent(1, List.of(Section.createGeneral(10_000))));
        expect(OK, new CreateEvent(2, List.of(Section.createGeneral(10_000))));
        List<Long> cartIds =
                new ArrayList<>(LongStream.rangeClosed(1, 6_000).boxed().toList());
        Collections.shuffle(cartIds, random);
        var expectedIds = new TreeSet<Long>();
        for (long cartId : cartIds) {
            // The carts of the archived event form a gap that is longer than one step.
            long eventId = cartId > 2_000 && cartId < 3_000 ? 2 : 1;
            expect(OK, createHold(cartId, 7, Item.ofCount(eventId, 0, 1)));
            int fate = random.nextInt(3);
            if (fate > 0) {
                List<Long> events = List.of(eventId);
                expect(OK, fate == 1 ? new Release(cartId, 7, events, 0) : new Purchase(cartId, 7, events, 0));
            }
            if (fate != 1 && eventId == 1) {
                expectedIds.add(cartId);
            }
        }
        expect(OK, new ArchiveEvent(2, 0));
        List<Long> listedIds = new ArrayList<>();
        for (List<CartSummary> page = catalog.listCarts(7, 0, 333, nowMs);
                !page.isEmpty();
                page = catalog.listCarts(7, listedIds.getLast(), 333, nowMs)) {
            assertThat(page).hasSize(Math.min(333, expectedIds.size() - listedIds.size()));
            page.forEach(cart -> listedIds.add(cart.cartId()));
        }
        assertThat(listedIds).containsExactlyElementsOf(expectedIds);
    }

    @Test
    void theChangesOfLargeCartsAreWrittenInBoundedSlices() {
        expect(OK, new CreateEvent(1, List.of(Section.createGeneral(1_000_000))));
        for (long cartId = 1; cartId <= 3_000; cartId++) {
            expect(OK, new Hold(cartId, cartId, TTL_MS, Collections.nCopies(200, Item.ofCount(1, 0, 1))));
        }
        var chunks = new RecordChunks(catalog.getRecordTables());
        for (boolean isComplete = false; !isComplete; ) {
            long startBytes = chunks.getByteCount();
            isComplete = chunks.writeChanges();
            assertThat(chunks.getByteCount() - startBytes).isLessThan(1 << 20);
        }
        catalog.restoreSnapshot(chunks.takeChunks());
        assertThat(getCounts(1, 0).get(1)).isEqualTo(600_000);
    }

    @Test
    void exchangingAHoldBackAndForthTakesNoMoreMemory() {
        createEvents(0, 0, 1, 2);
        expect(OK, createHold(1, 1, bestSeats(1, 1)));
        expect(OK, createHold(2, 1, bestSeats(2, 1)));
        expect(OK, createHold(3, 1, bestSeats(1, 1)));
        long startBytes = catalog.getExcessBytes();
        for (long version = 1; version < 10_000; version++) {
            expect(OK, new Exchange(3, 1, List.of(1L, 2L), version, "", List.of(bestSeats(1 + version % 2, 1))));
        }
        assertThat(catalog.getExcessBytes() - startBytes).isLessThan(4_096);
    }

    @Test
    void eachHoldOfALongQueueExpiresAtItsDeadline() {
        expect(OK, new CreateEvent(1, List.of(Section.createGeneral(10_000))));
        List<Long> deadlines = new ArrayList<>();
        for (long cartId = 1; cartId <= 30_000; cartId++) {
            nowMs++;
            long ttlMs = 1L + random.nextInt(8_000);
            expect(OK, new Hold(cartId, cartId, ttlMs, List.of(Item.ofCount(1, 0, 1))));
            if (random.nextInt(20) == 0) {
                deadlines.add(nowMs + ttlMs);
            } else {
                expect(OK, new Release(cartId, cartId, List.of(1L), 0));
            }
            deadlines.removeIf(deadlineMs -> deadlineMs <= nowMs);
            assertThat(getCounts(1, 0).get(1)).isEqualTo(deadlines.size());
        }
    }

    /** Otherwise a full catalog could exceed the table's limit after a restart, which refuses even its archiving. */
    @Test
    void aRestoreTakesAboutAsMuchMemoryAsBefore() {
        expect(OK, new CreateEvent(1, List.of(Section.createGeneral(100_000))));
        for (long cartId = 1; cartId <= 20_000; cartId++) {
            buyCart(cartId, cartId, Item.ofCount(1, 0, 1), Item.ofCount(1, 0, 1));
        }
        var restored = new Catalog(CAPACITY);
        restored.restoreSnapshot(catalog.captureSnapshot());
        assertThat(restored.getExcessBytes()).isLessThan(catalog.getExcessBytes() * 21 / 20);
    }

    /** Each had a tree of 2 MiB, which no admission had reserved. */
    @Test
    void bestAvailableHoldsInShortRowsTakeOnlyWhatTheEventWasCharged() {
        expect(OK, new CreateEvent(1, List.of(Section.createSeated(1_000_000, 2))));
        expect(OK, new Block(1, 0, "partner", List.of(Item.ofSeats(1, 0, 0, 2))));
        long eventBytes = catalog.getSize().eventBytes();
        expect(OK, new Hold(1, 1, TTL_MS, "partner", 0, List.of(Item.ofCount(1, 0, 2))));
        buyCart(2, 2, Item.ofCount(1, 0, 2));
        assertThat(catalog.getSize().eventBytes()).isEqualTo(eventBytes).isLessThan(1_100_000);
    }

    @Test
    void restoreKeepsNoChannelsOfArchivedEventsAndNoCountsOfRetiredGroups() {
        List<byte[]> parts = new ArrayList<>();
        for (long eventId = 1; eventId <= 10; eventId++) {
            List<Section> sections = List.of(Section.createSeated(1_000_000, 100));
            expect(OK, new CreateEvent(eventId, EventState.OPEN, 0, eventId % 2 * eventId, 4, 0, sections));
            for (int channel = 0; channel < 63; channel++) {
                expect(OK, new Block(eventId, 0, "c" + channel, List.of(Item.ofSeats(eventId, 0, channel, 1))));
            }
            for (long owner = 1; owner <= 5_000; owner++) {
                buyCart(eventId << 20 | owner, owner, bestSeats(eventId, 1));
            }
            parts.addAll(writeChanges());
            expect(OK, new ArchiveEvent(eventId, 0));
            execute(new RetireLimitGroup(eventId));
            parts.addAll(writeChanges());
        }
        var restored = new Catalog(CAPACITY);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        restored.restoreSnapshot(parts);
        // The channels took 160 MB.
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(40_000_000);
        assertThat(restored.getSize().countBytes()).isLessThan(catalog.getSize().countBytes());
    }

    private List<byte[]> writeChanges() {
        var changes = new RecordChunks(catalog.getRecordTables());
        for (boolean isComplete = false; !isComplete; ) {
            isComplete = changes.writeChanges();
        }
        return changes.takeChunks();
    }

    @Test
    void aRestoreOnSeveralThreadsGivesTheSameState() {
        int eventCount = 500;
        int cartCount = 240_000;
        for (long eventId = 1; eventId <= eventCount; eventId++) {
            List<Section> sections = List.of(Section.createSeated(1_500, 20), Section.createGeneral(1_500));
            expect(OK, new CreateEvent(eventId, EventState.OPEN, 0, 1 + eventId % 3, 40, 0, sections));
        }
        List<byte[]> parts = new ArrayList<>();
        for (long cartId = 1; cartId <= cartCount; cartId++) {
            if (cartId == cartCount * 3 / 4) {
                parts.addAll(catalog.captureSnapshot());
                advanceAndClean(DAY_MS);
                int partitionCount = new RecordChunks(catalog.getRecordTables()).getPartitionCount();
                catalog.growTables(4 * CAPACITY);
                assertThat(new RecordChunks(catalog.getRecordTables()).getPartitionCount())
                        .isGreaterThan(2 * partitionCount);
            }
            changeCart(cartId, 1 + cartId % 30_011, eventCount);
        }
        parts.addAll(writeChanges());
        var restored = new Catalog(CAPACITY);
        restored.restoreSnapshot(parts);
        assertThat(restored.getTotals()).isEqualTo(catalog.getTotals());
        for (long eventId = 1; eventId <= eventCount; eventId++) {
            assertThat(restored.findSectionMap(eventId, 0, nowMs).orElseThrow().states())
                    .isEqualTo(catalog.findSectionMap(eventId, 0, nowMs)
                            .orElseThrow()
                            .states());
            assertThat(restored.findEvent(eventId, nowMs).orElseThrow().sections())
                    .isEqualTo(catalog.findEvent(eventId, nowMs).orElseThrow().sections());
        }
        int exceededCount = 0;
        for (long owner = 1; owner <= 30_011; owner += 7) {
            assertThat(restored.listCarts(owner, 0, 100, nowMs)).isEqualTo(catalog.listCarts(owner, 0, 100, nowMs));
            Hold hold = createHold(cartCount + owner, owner, generalSeats(1 + owner % eventCount, 37));
            CatalogResult expected = execute(hold);
            assertThat(restored.executeCommand(hold, nowMs, nowMs)).isEqualTo(expected);
            exceededCount += expected.status() == LIMIT_EXCEEDED ? 1 : 0;
        }
        assertThat(exceededCount).isBetween(500, 3_800);
    }

    /** Leaves the cart held, released, sold or refunded. */
    private void changeCart(long cartId, long owner, int eventCount) {
        List<Item> items = new ArrayList<>();
        do {
            items.add(Item.ofCount(1 + random.nextInt(eventCount), random.nextInt(2), 1 + random.nextInt(2)));
        } while (random.nextInt(10) == 0);
        expect(OK, new Hold(cartId, owner, TTL_MS, items));
        int fate = random.nextInt(10);
        if (fate == 1) {
            expect(OK, new Release(cartId, owner, Item.listEvents(items), 0));
        } else if (fate > 1) {
            expect(OK, new Purchase(cartId, owner, Item.listEvents(items), 0));
        }
        if (fate == 2) {
            expect(OK, new Refund(cartId, owner, Item.listEvents(items), 0));
        }
    }
}
