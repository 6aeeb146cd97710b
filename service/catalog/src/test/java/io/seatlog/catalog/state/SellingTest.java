package io.seatlog.catalog.state;

import static io.seatlog.catalog.CatalogStatus.ALREADY_REFUNDED;
import static io.seatlog.catalog.CatalogStatus.CATALOG_FULL;
import static io.seatlog.catalog.CatalogStatus.LIMIT_EXCEEDED;
import static io.seatlog.catalog.CatalogStatus.NOT_BLOCKED;
import static io.seatlog.catalog.CatalogStatus.NOT_HELD;
import static io.seatlog.catalog.CatalogStatus.NOT_ON_SALE;
import static io.seatlog.catalog.CatalogStatus.OK;
import static io.seatlog.catalog.CatalogStatus.SEAT_UNAVAILABLE;
import static io.seatlog.catalog.CatalogStatus.TOO_MANY_CHANNELS;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CatalogCommand.ArchiveEvent;
import io.seatlog.catalog.CatalogCommand.Block;
import io.seatlog.catalog.CatalogCommand.CancelEvent;
import io.seatlog.catalog.CatalogCommand.CloseEvent;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Extend;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.ReadCart;
import io.seatlog.catalog.CatalogCommand.Refund;
import io.seatlog.catalog.CatalogCommand.Release;
import io.seatlog.catalog.CatalogCommand.Scan;
import io.seatlog.catalog.CatalogCommand.Transfer;
import io.seatlog.catalog.CatalogCommand.Unblock;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogView.CartSummary;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Quotas, the seat finder and transfers, in the situations in which other ticketing systems have failed. */
class SellingTest extends CatalogDriver {
    private static final List<Long> FIRST = List.of(1L);

    @Test
    void twoItemsDrawOnOneQuotaTogether() {
        createEvents(0, 0, 1);
        assertThat(execute(createHold(1, 1, generalSeats(1, 6), generalSeats(1, 5))))
                .isEqualTo(new Failure(SEAT_UNAVAILABLE, 1, 1, 0, null, null));
        expect(OK, createHold(2, 1, generalSeats(1, 6), generalSeats(1, 3)));
        expect(OK, createHold(3, 2, generalSeats(1, 1)));
        expect(SEAT_UNAVAILABLE, createHold(4, 3, generalSeats(1, 1)));
        assertThat(getCounts(1, GENERAL)).containsExactly(0, 10, 0, 0);
    }

    @Test
    void twoItemsDrawOnOneLimitTogether() {
        createEvents(7, 4, 1, 2);
        expect(LIMIT_EXCEEDED, createHold(1, 1, bestSeats(1, 3), generalSeats(2, 2)));
        expect(OK, createHold(2, 1, bestSeats(1, 3), generalSeats(2, 1)));
    }

    @Test
    void aUnitReturnsOnceByRefundReleaseOrExpiry() {
        createEvents(7, 6, 1);
        buyCart(1, 1, generalSeats(1, 2));
        expect(OK, createHold(2, 1, generalSeats(1, 2)));
        expect(OK, createHold(3, 1, generalSeats(1, 2)));
        expect(OK, new Refund(1, 1, FIRST, 0));
        expect(ALREADY_REFUNDED, new Refund(1, 1, FIRST, 0));
        expect(OK, new Release(2, 1, FIRST, 0));
        expect(NOT_HELD, new Release(2, 1, FIRST, 0));
        nowMs += TTL_MS;
        expect(NOT_HELD, new Release(3, 1, FIRST, 0));
        advanceAndClean(DAY_MS);
        assertThat(getCounts(1, GENERAL)).containsExactly(10, 0, 0, 0);
        expect(LIMIT_EXCEEDED, createHold(4, 1, generalSeats(1, 7)));
        expect(OK, createHold(5, 1, generalSeats(1, 6)));
    }

    @Test
    void aQuotaCannotDropBelowWhatIsTaken() {
        createEvents(0, 0, 1);
        expect(OK, new Block(1, 0, "venue", List.of(generalSeats(1, 4))));
        expect(OK, new Hold(1, 1, TTL_MS, "venue", 0, List.of(generalSeats(1, 3))));
        buyCart(2, 2, generalSeats(1, 5));
        expect(NOT_BLOCKED, new Unblock(1, 0, "venue", List.of(generalSeats(1, 2))));
        expect(SEAT_UNAVAILABLE, new Block(1, 0, "venue", List.of(generalSeats(1, 2))));
        assertThat(getCounts(1, GENERAL)).containsExactly(1, 3, 5, 1);
    }

    @Test
    void aChannelSellsOnlyItsSeatsAndGetsThemBack() {
        createEvents(0, 0, 1);
        expect(OK, new Block(1, 0, "presale", List.of(namedSeats(1, 0, 2), namedSeats(1, 20, 4))));
        expect(SEAT_UNAVAILABLE, createHold(1, 1, namedSeats(1, 1, 1)));
        assertThat(executeOnCart(createHold(2, 1, bestSeats(1, 1))).items()).containsExactly(namedSeats(1, 2, 1));
        assertThat(executeOnCart(new Hold(3, 1, TTL_MS, "presale", 0, List.of(bestSeats(1, 3))))
                        .items())
                .containsExactly(namedSeats(1, 20, 3));
        expect(OK, new Release(3, 1, FIRST, 0));
        assertThat(getCounts(1, 0)).containsExactly(33, 1, 0, 6);
        for (int channel = 1; channel <= CatalogLimits.MAX_CHANNELS_PER_EVENT; channel++) {
            boolean fits = channel < CatalogLimits.MAX_CHANNELS_PER_EVENT;
            expect(fits ? OK : TOO_MANY_CHANNELS, new Block(1, 0, "c" + channel, List.of(generalSeats(1, 1))));
            expect(fits ? OK : NOT_BLOCKED, new Unblock(1, 0, "c" + channel, List.of(generalSeats(1, 1))));
        }
    }

    @Test
    void aPurchaseTakesTheSeatsThatTheHoldNamed() {
        createEvents(0, 0, 1);
        expect(OK, createHold(1, 1, bestSeats(1, 2)));
        List<Item> heldItems = executeOnCart(createHold(2, 2, bestSeats(1, 2))).items();
        expect(OK, new Release(1, 1, FIRST, 0));
        assertThat(executeOnCart(new Purchase(2, 2, FIRST, 0)).items())
                .isEqualTo(heldItems)
                .containsExactly(namedSeats(1, 2, 2));
        assertThat(getCounts(1, 0)).containsExactly(38, 0, 2, 0);
    }

    @Test
    void aRunStaysWithinARowOfTheFixedLayout() {
        expect(OK, new CreateEvent(1, List.of(Section.createSeated(List.of(3, 70, 4)))));
        buyCart(1, 1, namedSeats(1, 0, 1));
        assertThat(executeOnCart(createHold(2, 1, bestSeats(1, 68), bestSeats(1, 3), bestSeats(1, 2)))
                        .items())
                .containsExactly(namedSeats(1, 3, 68), namedSeats(1, 73, 3), namedSeats(1, 1, 2));
        expect(SEAT_UNAVAILABLE, createHold(3, 1, bestSeats(1, 3)));
        nowMs += TTL_MS;
        assertThat(executeOnCart(createHold(4, 1, bestSeats(1, 70))).items()).containsExactly(namedSeats(1, 3, 70));
    }

    @Test
    void aTransferNeedsNoFreeSeatAndNoLimit() {
        createEvents(0, 10, 1);
        buyCart(1, 1, generalSeats(1, 10));
        buyCart(2, 2, bestSeats(1, 10));
        expect(OK, new CloseEvent(1, 0));
        expect(OK, new Transfer(1, 1, FIRST, 2, 2));
        assertThat(getCounts(1, GENERAL)).containsExactly(0, 0, 10, 0);
        assertThat(catalog.listCarts(1, 0, 10, nowMs)).isEmpty();
        assertThat(catalog.listCarts(2, 0, 10, nowMs))
                .extracting(CartSummary::cartId)
                .containsExactly(1L, 2L);
        assertThat(catalog.listCarts(2, 0, 1, nowMs))
                .extracting(CartSummary::cartId)
                .containsExactly(1L);
        assertThat(catalog.listCarts(2, 1, 1, nowMs))
                .extracting(CartSummary::cartId)
                .containsExactly(2L);
    }

    @Test
    void aFailedCartOrExchangeLeavesAllEventsAsTheyWere() {
        createEvents(0, 0, 1, 2);
        buyCart(1, 1, namedSeats(2, 5, 1));
        expect(SEAT_UNAVAILABLE, createHold(2, 2, bestSeats(1, 4), namedSeats(2, 4, 2)));
        buyCart(3, 2, namedSeats(1, 0, 2));
        expect(SEAT_UNAVAILABLE, new Exchange(3, 2, FIRST, 2, "", List.of(namedSeats(1, 1, 2), namedSeats(2, 5, 1))));
        assertThat(executeOnCart(new ReadCart(3, 2, FIRST)).items()).containsExactly(namedSeats(1, 0, 2));
        assertThat(List.of(getCounts(1, 0), getCounts(2, 0)))
                .containsExactly(List.of(38, 0, 2, 0), List.of(39, 0, 1, 0));
    }

    @Test
    void anEventOpensAtItsTimeAndACancelledOneOnlyReturnsSeats() {
        expect(OK, new CreateEvent(1, EventState.CLOSED, nowMs + 5, 0, 0, 0, List.of(Section.createSeated(40, 10))));
        expect(NOT_ON_SALE, createHold(1, 1, bestSeats(1, 1)));
        nowMs += 5;
        buyCart(1, 1, bestSeats(1, 1));
        expect(OK, createHold(2, 1, bestSeats(1, 1)));
        expect(OK, new CancelEvent(1, 0));
        Stream.of(
                        createHold(3, 1, bestSeats(1, 1)),
                        new Purchase(2, 1, FIRST, 0),
                        new Extend(2, 1, FIRST, 0, 1),
                        new Transfer(1, 1, FIRST, 2, 2),
                        new Scan(1, 1, FIRST, 0, 1))
                .forEach(command -> expect(NOT_ON_SALE, command));
        expect(OK, new Release(2, 1, FIRST, 0));
        expect(OK, new Refund(1, 1, FIRST, 0));
    }

    @Test
    void archivingReturnsTheCapacity() {
        LongStream.rangeClosed(1, 20).forEach(eventId -> createEvents(0, 0, eventId));
        expect(CATALOG_FULL, defineEvent(21, 0, 0));
        expect(OK, new ArchiveEvent(3, 0));
        expect(OK, defineEvent(21, 0, 0));
    }
}
