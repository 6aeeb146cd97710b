package io.seatlog.catalog.state;

import static io.seatlog.catalog.CatalogStatus.CART_EXISTS;
import static io.seatlog.catalog.CatalogStatus.OK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.catalog.CatalogCommand.ArchiveEvent;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.ReadEvent;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogView.CartSummary;
import io.seatlog.catalog.CatalogView.EventSummary;
import io.seatlog.catalog.ExpensiveReadException;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.ReadBudget;
import io.seatlog.catalog.Section;
import java.math.BigInteger;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The work of commands, reads and cleanup steps, once clients have accumulated many carts. */
class BoundedWorkTest extends CatalogDriver {
    private static final int CART_COUNT = 60_000;

    BoundedWorkTest() {
        super(1_000_000);
        expect(OK, new CreateEvent(1, List.of(Section.createSeated(CART_COUNT, 50))));
    }

    private void holdAllSeats() {
        for (int cartId = 1; cartId <= CART_COUNT; cartId++) {
            expect(OK, createHold(cartId, cartId, bestSeats(1, 1)));
        }
    }

    /** Decoding a cart for each of its events took 3 µs each time. */
    @Test
    void anExpiryFreesTheSeatsWithoutLoadingTheCart() {
        var tables = new CatalogTables(1_000, () -> {});
        Occupancy occupancy = new Lane(tables, 0, () -> {}).occupancy;
        Event event = tables.events.getOrCreateEvent(1);
        tables.events.setLayout(event, List.of(Section.createSeated(40, 10), Section.createSeated(40, 10)));
        var unstoredCart = new Cart();
        unstoredCart.startHold(1, 1, nowMs, nowMs + TTL_MS, 0);
        for (int offset : new int[] {0, 38, 39, 40}) {
            long item = PackedItem.packItem(event.getSlot(), offset, 1, 0);
            unstoredCart.items[unstoredCart.itemCount++] = item;
            event.getSeats().changeItem(item, false, true);
        }
        occupancy.addCart(unstoredCart);
        assertThat(HoldPartitions.countEntries(event)).as("runs").isEqualTo(3);
        occupancy.advanceTime(event, nowMs + TTL_MS);
        assertThat(event.getSeats().isRangeFree(0, 0, 80)).isTrue();
        assertThat(event.getCartCount()).isZero();
    }

    @Test
    void theCleanupReclaimsAnIdleEventInStepsAndReadsThenScanNothing() {
        holdAllSeats();
        catalog.onWatermarkAdvanced(nowMs * 1000);
        nowMs += TTL_MS - 1;
        catalog.onWatermarkAdvanced(nowMs * 1000);
        nowMs++;
        assertThatThrownBy(() -> catalog.findSectionMap(1, 0, nowMs, new ReadBudget(1_000)))
                .isInstanceOf(ExpensiveReadException.class);
        int stepCount = 0;
        for (; stepCount < 1_000 && !isSummaryFree(); stepCount++) {
            assertThat(getCounts(1, 0)).containsExactly(CART_COUNT, 0, 0, 0);
            catalog.onWatermarkAdvanced(++nowMs * 1000);
        }
        assertThat(stepCount).isBetween(CART_COUNT / 8 / HoldReclaimer.BLOCKS_PER_MILLI, 100);
        assertThat(executeOnCart(createHold(CART_COUNT + 1, 1, bestSeats(1, 50)))
                        .items())
                .containsExactly(namedSeats(1, 0, 50));
    }

    @Test
    void aCommandAfterAMassExpiryInSeveralEventsGetsTheirBestSeats() {
        int cartCount = 2 * HoldPartitions.SEATS_PER_PARTITION;
        List<Long> eventIds = LongStream.rangeClosed(2, 9).boxed().toList();
        eventIds.forEach(id -> expect(OK, new CreateEvent(id, List.of(Section.createSeated(cartCount, 50)))));
        List<Item> items = eventIds.stream().map(id -> bestSeats(id, 1)).toList();
        for (int cartId = 1; cartId <= cartCount; cartId++) {
            expect(OK, new Hold(cartId, cartId, cartId <= 100 ? DAY_MS : TTL_MS, items));
        }
        nowMs += TTL_MS;
        assertThat(executeOnCart(new Hold(cartCount + 1, 1, DAY_MS, items)).items())
                .isEqualTo(eventIds.stream().map(id -> namedSeats(id, 100, 1)).toList());
        expect(OK, new Purchase(7, 7, eventIds, 0));
        eventIds.forEach(id -> assertThat(getCounts(id, 0)).containsExactly(cartCount - 101, 100, 1, 0));
        // The sweep would not find the carts in these steps.
        for (int step = 0; step < 10; step++) {
            catalog.onWatermarkAdvanced((nowMs + 2 * Cart.GRACE_MS + 100L * step) * 1000);
        }
        assertThat(catalog.getTotals().cartCount()).isEqualTo(101);
    }

    @Test
    void readsDuringTheReclaimingOfAnIdleEventSeeAllSeatsFree() {
        holdAllSeats();
        nowMs += TTL_MS;
        long readMs = nowMs;
        CompletableFuture<Void> cleanup = CompletableFuture.runAsync(() -> LongStream.range(0, 2_000)
                .forEach(stepMs -> catalog.onWatermarkAdvanced((readMs + stepMs / 10) * 1000)));
        do {
            assertThat(catalog.findSectionMap(1, 0, readMs).orElseThrow().states())
                    .containsOnly(0);
        } while (!cleanup.isDone());
        cleanup.join();
    }

    @Test
    void aCommandDirectlyAfterAMassExpiryFreesOnlyWhatItNeeds() {
        var tables = new CatalogTables(CART_COUNT, () -> {});
        Occupancy occupancy = new Lane(tables, 0, () -> {}).occupancy;
        Event event = tables.events.getOrCreateEvent(1);
        tables.events.setLayout(event, List.of(Section.createSeated(CART_COUNT, 50)));
        var cart = new Cart();
        for (int offset = 0; offset < CART_COUNT; offset++) {
            cart.startHold(offset + 1, 1, nowMs, nowMs + TTL_MS, 0);
            cart.items[cart.itemCount++] = PackedItem.packItem(event.getSlot(), offset, 1, 0);
            event.getSeats().changeItem(cart.items[0], false, true);
            occupancy.addCart(cart);
        }
        occupancy.advanceTime(event, nowMs + TTL_MS);
        assertThat(CART_COUNT - HoldPartitions.countEntries(event)).isLessThan(CART_COUNT / 2);
    }

    /** The rest then exceeds the budget of a read. */
    @ParameterizedTest
    @CsvSource({"0, -1", "0, 59990", "1, -1"})
    void aHoldDirectlyAfterAMassExpiryLeavesMostOfIt(int section, int firstSeat) {
        int seatCount = 8 * HoldPartitions.SEATS_PER_PARTITION;
        expect(OK, new CreateEvent(2, List.of(Section.createSeated(seatCount, 50), Section.createGeneral(seatCount))));
        for (int cartId = 1; cartId <= seatCount; cartId++) {
            expect(OK, createHold(cartId, cartId, Item.ofCount(2, section, 1)));
        }
        nowMs += TTL_MS;

        expect(OK, createHold(seatCount + 1, 1, new Item(2, section, firstSeat, 2)));

        assertThatThrownBy(() -> catalog.findEvent(2, nowMs, new ReadBudget(seatCount / 2 / 8)))
                .isInstanceOf(ExpensiveReadException.class);
        assertThat(getCounts(2, section)).containsExactly(seatCount - 2, 2, 0, 0);
    }

    @Test
    void cartsWhoseIdsShareAConflictKeyRarelyShareAnEntrysHash() {
        assertFewMatches(20_000);
    }

    @Test
    @ExpectedToFail(value = "journal/unbounded-work.md#what-remains", withExceptions = AssertionError.class)
    void halfAMillionSuchCartsRarelyShareAnEntrysHash() {
        assertFewMatches(1_000_000);
    }

    /** Half of {@code candidateCount} IDs are valid. */
    private void assertFewMatches(int candidateCount) {
        long[] cartIds = LongStream.range(0, candidateCount)
                .map(lowBits -> divideWord(12_345L << 34 | lowBits, 0xD6E8FEB86659FD93L))
                .map(mixed -> divideWord(mixed ^ (mixed >>> 32), 0x9E3779B97F4A7C15L))
                .filter(cartId -> cartId > 0)
                .toArray();
        assertThat(LongStream.of(cartIds).map(CatalogKeys::getCartKey).distinct())
                .hasSize(1);

        CartStore store = new CatalogTables(Math.max(CART_COUNT, candidateCount), () -> {}).carts.store;
        var cart = new Cart();
        for (long cartId : cartIds) {
            cart.startHold(cartId, cartId, nowMs, nowMs + TTL_MS, 0);
            cart.itemCount = 1;
            store.storeCart(cart, store.freeSlots);
        }

        int hash = IdHashes.hashId(cart.cartId);
        assertThat(LongStream.iterate(
                        store.cartsById.findMatch(hash, 0),
                        match -> match != 0,
                        match -> store.cartsById.findMatch(hash, match)))
                .hasSizeBetween(1, 10);
    }

    /** Inverts the multiplication by an odd {@code factor}. */
    private static long divideWord(long product, long factor) {
        return product
                * BigInteger.valueOf(factor)
                        .modInverse(BigInteger.TWO.pow(Long.SIZE))
                        .longValue();
    }

    private boolean isSummaryFree() {
        try {
            EventSummary summary =
                    catalog.findEvent(1, nowMs, new ReadBudget(0)).orElseThrow();
            return summary.sections().getFirst().heldCount() == 0;
        } catch (ExpensiveReadException _) {
            return false;
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cartsThatAreDueAtOnceAreDroppedInSteps(boolean isRestored) {
        holdAllSeats();
        catalog.onWatermarkAdvanced(nowMs * 1000);
        nowMs += TTL_MS + Cart.GRACE_MS + 1_000;
        expect(OK, new ReadEvent(1));
        if (isRestored) {
            catalog.restoreSnapshot(catalog.captureSnapshot());
        }
        nowMs += 1_000;
        for (int stepCount = 0; stepCount < 20; stepCount++) {
            int cartCount = catalog.getTotals().cartCount();
            nowMs += 100;
            catalog.onWatermarkAdvanced(nowMs * 1000);
            assertThat(cartCount - catalog.getTotals().cartCount()).isLessThan(20_000);
        }
        assertThat(catalog.getTotals().cartCount()).isZero();
    }

    @Test
    void anExpiredCartStaysUntilItsNotAfterTimeAndIsThenDroppedWithoutTheSweep() {
        for (int cartId = 1; cartId <= 20_000; cartId++) {
            buyCart(cartId, cartId, bestSeats(1, 1));
        }
        var hold = new Hold(20_001, 1, TTL_MS, "", nowMs + 200_000, List.of(bestSeats(1, 1)));
        expect(OK, hold);
        nowMs += TTL_MS;
        expect(OK, new ReadEvent(1));
        nowMs += 100_000;
        catalog.onWatermarkAdvanced(nowMs * 1000);
        expect(CART_EXISTS, hold);
        nowMs += 100_000;
        catalog.onWatermarkAdvanced(nowMs * 1000);
        assertThat(catalog.getTotals().cartCount()).isEqualTo(20_000);
    }

    @Test
    void aListChargesTheCartsThatItSkips() {
        expect(OK, new CreateEvent(2, List.of(Section.createGeneral(10))));
        for (int cartId = 1; cartId <= 5_000; cartId++) {
            buyCart(cartId, 42, bestSeats(1, 1));
        }
        buyCart(5_001, 42, Item.ofCount(2, 0, 1));
        assertThat(catalog.listCarts(42, 0, 100, nowMs, new ReadBudget(200))).hasSize(100);
        expect(OK, new ArchiveEvent(1, 0));
        assertThatThrownBy(() -> catalog.listCarts(42, 0, 100, nowMs, new ReadBudget(4_000)))
                .isInstanceOf(ExpensiveReadException.class);
        assertThat(catalog.listCarts(42, 0, 100, nowMs))
                .extracting(CartSummary::cartId)
                .containsExactly(5_001L);
    }
}
