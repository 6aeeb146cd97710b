package io.seatlog.catalog.state;

import static io.seatlog.catalog.CatalogStatus.ALREADY_PURCHASED;
import static io.seatlog.catalog.CatalogStatus.ALREADY_REFUNDED;
import static io.seatlog.catalog.CatalogStatus.ALREADY_SCANNED;
import static io.seatlog.catalog.CatalogStatus.CART_EXISTS;
import static io.seatlog.catalog.CatalogStatus.CART_TOO_LARGE;
import static io.seatlog.catalog.CatalogStatus.EVENTS_MISMATCH;
import static io.seatlog.catalog.CatalogStatus.EVENT_EXISTS;
import static io.seatlog.catalog.CatalogStatus.LIMIT_EXCEEDED;
import static io.seatlog.catalog.CatalogStatus.LIMIT_GROUP_IN_USE;
import static io.seatlog.catalog.CatalogStatus.LIMIT_GROUP_RETIRED;
import static io.seatlog.catalog.CatalogStatus.NOT_AFTER_PASSED;
import static io.seatlog.catalog.CatalogStatus.NOT_AFTER_TOO_FAR;
import static io.seatlog.catalog.CatalogStatus.NOT_HELD;
import static io.seatlog.catalog.CatalogStatus.NOT_OWNER;
import static io.seatlog.catalog.CatalogStatus.NOT_PURCHASED;
import static io.seatlog.catalog.CatalogStatus.OK;
import static io.seatlog.catalog.CatalogStatus.SEAT_UNAVAILABLE;
import static io.seatlog.catalog.CatalogStatus.TOO_MANY_CARTS;
import static io.seatlog.catalog.CatalogStatus.VERSION_MISMATCH;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.ArchiveEvent;
import io.seatlog.catalog.CatalogCommand.CloseEvent;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Extend;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogCommand.OpenEvent;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.ReadCart;
import io.seatlog.catalog.CatalogCommand.Refund;
import io.seatlog.catalog.CatalogCommand.Release;
import io.seatlog.catalog.CatalogCommand.RetireLimitGroup;
import io.seatlog.catalog.CatalogCommand.Scan;
import io.seatlog.catalog.CatalogCommand.Transfer;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogResult.ImportResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.SoldCart;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Commands that are repeated under a new request ID, arrive late, or have a lower timestamp than their predecessors. */
class LateCommandsTest extends CatalogDriver {
    private static final List<Long> FIRST = List.of(1L);
    private static final List<Long> BOTH = List.of(1L, 2L);

    @Test
    void aLateReleaseOrRefundLeavesTheOwnersNewerCartOnTheSameSeat() {
        createEvents(0, 0, 1);
        expect(OK, createHold(1, 42, namedSeats(1, 0, 1)));
        expect(OK, new Release(1, 42, FIRST, 0));
        expect(OK, createHold(2, 42, namedSeats(1, 0, 1)));
        expect(NOT_HELD, new Release(1, 42, FIRST, 0));
        expect(OK, new Purchase(2, 42, FIRST, 0));
        expect(OK, new Refund(2, 42, FIRST, 0));
        buyCart(3, 42, namedSeats(1, 0, 1));
        expect(ALREADY_REFUNDED, new Refund(2, 42, FIRST, 0));
        expect(SEAT_UNAVAILABLE, createHold(4, 7, namedSeats(1, 0, 1)));
    }

    @Test
    void aHoldWhoseLimitItsOwnerHasReusedCannotBeBoughtWithAnEarlierTimestamp() {
        createEvents(1, 2, 1, 2);
        expect(OK, createHold(1, 42, bestSeats(1, 2)));
        nowMs += TTL_MS;
        expect(OK, createHold(2, 42, bestSeats(2, 2)));
        nowMs -= TTL_MS;
        expect(NOT_HELD, new Purchase(1, 42, FIRST, 0));
    }

    @Test
    void aRepetitionAfterADayOrAYearSaysWhy() {
        createEvents(0, 0, 1);
        LongStream.rangeClosed(1, 4).forEach(cartId -> buyCart(cartId, 1, bestSeats(1, 1)));
        var refund = new Refund(2, 1, FIRST, 0);
        var transfer = new Transfer(3, 1, FIRST, 2, 2);
        var exchange = new Exchange(4, 1, FIRST, 2, "", List.of(bestSeats(1, 2)));
        Stream.of(refund, transfer, exchange).forEach(command -> expect(OK, command));
        expect(OK, new Transfer(3, 2, FIRST, 3, 1));
        for (long delayMs : new long[] {DAY_MS, 365 * DAY_MS}) {
            advanceAndClean(delayMs);
            expect(ALREADY_PURCHASED, new Purchase(1, 1, FIRST, 0));
            expect(CART_EXISTS, createHold(1, 1, bestSeats(1, 1)));
            expect(ALREADY_REFUNDED, refund);
            expect(VERSION_MISMATCH, transfer);
            expect(VERSION_MISMATCH, exchange);
            assertThat(getCounts(1, 0)).containsExactly(36, 0, 4, 0);
        }
    }

    @Test
    void aTransferChargesTheBuyerForGoodAndAnExchangeChargesTheOwner() {
        createEvents(7, 4, 1);
        buyCart(1, 1, bestSeats(1, 4));
        expect(OK, new Transfer(1, 1, FIRST, 2, 2));
        expect(LIMIT_EXCEEDED, new Exchange(1, 2, FIRST, 3, "", List.of(bestSeats(1, 8))));
        expect(OK, new Exchange(1, 2, FIRST, 3, "", List.of(bestSeats(1, 3))));
        expect(LIMIT_EXCEEDED, createHold(2, 2, bestSeats(1, 2)));
        expect(OK, new Refund(1, 2, FIRST, 0));
        expect(LIMIT_EXCEEDED, createHold(3, 1, bestSeats(1, 1)));
        expect(OK, createHold(4, 2, bestSeats(1, 4)));
        expect(NOT_PURCHASED, new Transfer(4, 2, FIRST, 1, 1));
    }

    @Test
    void aLateRetryRecreatesNoEventAndUndoesNoClose() {
        createEvents(0, 0, 1, 2);
        expect(OK, new ArchiveEvent(1, 0));
        expect(OK, new OpenEvent(2, 1, 0));
        expect(OK, new CloseEvent(2, 2));
        advanceAndClean(365 * DAY_MS);
        catalog.restoreSnapshot(catalog.captureSnapshot());
        expect(EVENT_EXISTS, defineEvent(1, 0, 0));
        expect(VERSION_MISMATCH, new OpenEvent(2, 1, 0));
    }

    @Test
    void aLateRetryRepeatsNoHoldAndNoExtension() {
        createEvents(0, 0, 1);
        var hold = new Hold(1, 1, TTL_MS, "", nowMs + 200_000, List.of(bestSeats(1, 1)));
        expect(OK, hold);
        expect(OK, new Extend(1, 1, FIRST, 1, 2 * TTL_MS));
        expect(VERSION_MISMATCH, new Extend(1, 1, FIRST, 1, 2 * TTL_MS));
        advanceAndClean(200_000);
        expect(CART_EXISTS, hold);
        advanceAndClean(3_000);
        assertThat(catalog.getTotals().cartCount()).isZero();
        expect(NOT_AFTER_PASSED, hold);
        expect(NOT_AFTER_TOO_FAR, new Hold(2, 1, TTL_MS, "", nowMs + DAY_MS, List.of(bestSeats(1, 1))));
    }

    @Test
    void archivedSeatsCountUntilTheirGroupIsRetired() {
        createEvents(7, 4, 1, 2);
        buyCart(1, 1, bestSeats(1, 3));
        expect(OK, new ArchiveEvent(1, 0));
        advanceAndClean(3 * DAY_MS);
        assertThat(catalog.getTotals().cartCount()).isZero();
        catalog.restoreSnapshot(catalog.captureSnapshot());
        expect(LIMIT_EXCEEDED, createHold(2, 1, bestSeats(2, 2)));
        expect(LIMIT_GROUP_IN_USE, new RetireLimitGroup(7));
        expect(OK, new ArchiveEvent(2, 0));
        expect(OK, new RetireLimitGroup(7));
        expect(LIMIT_GROUP_RETIRED, defineEvent(3, 7, 4));
    }

    @Test
    void anEventRetainsABoundedNumberOfCarts() {
        expect(OK, new CreateEvent(1, EventState.OPEN, 0, 0, 0, 3, List.of(Section.createSeated(2, 2))));
        for (long cartId = 1; cartId <= 3; cartId++) {
            buyCart(cartId, 1, bestSeats(1, 1));
            expect(OK, new Refund(cartId, 1, FIRST, 0));
        }
        expect(TOO_MANY_CARTS, createHold(4, 1, bestSeats(1, 1)));
    }

    @Test
    void scanningOrArchivingOneGameLeavesTheRestOfASeasonTicket() {
        createEvents(0, 0, 1, 2, 3);
        List<Long> games = List.of(1L, 2L, 3L);
        buyCart(1, 1, bestSeats(1, 2), bestSeats(2, 2), bestSeats(3, 2));
        expect(OK, new Scan(1, 1, games, 0, 1));
        expect(ALREADY_SCANNED, new Scan(1, 1, games, 0, 1));
        expect(OK, new ArchiveEvent(2, 0));
        advanceAndClean(3 * DAY_MS);
        expect(EVENTS_MISMATCH, new Refund(1, 1, List.of(3L), 0));
        expect(CART_TOO_LARGE, new Exchange(1, 1, games, 3, "", List.of(bestSeats(3, 253))));
        assertThat(executeOnCart(new Transfer(1, 1, games, 3, 2)).items()).containsExactly(namedSeats(3, 0, 2));
        assertThat(executeOnCart(new Refund(1, 2, games, 0)).freedItems()).containsExactly(namedSeats(3, 0, 2));
        assertThat(getCounts(1, 0)).containsExactly(38, 0, 2, 0);
    }

    @Test
    void aHoldThatExpiredInOneEventIsExpiredInAll() {
        createEvents(0, 0, 1, 2);
        long deadlineMs = executeOnCart(createHold(1, 1, namedSeats(1, 0, 1), namedSeats(2, 0, 1)))
                .expiresAtMs();
        nowMs = deadlineMs;
        expect(SEAT_UNAVAILABLE, createHold(2, 2, bestSeats(1, 11)));
        nowMs = deadlineMs - 500;
        assertThat(executeOnCart(createHold(3, 3, namedSeats(1, 0, 1))).timeMs())
                .isEqualTo(deadlineMs);
        assertThat(execute(new Purchase(1, 1, BOTH, 0)))
                .isEqualTo(new Failure(NOT_HELD, 0, -1, 1, CartState.EXPIRED, null));
        expect(OK, createHold(4, 4, namedSeats(2, 0, 1)));
    }

    @Test
    void aHoldWhoseLimitWasReusedCannotBeBought() {
        createEvents(7, 4, 1, 2);
        long deadlineMs = executeOnCart(createHold(1, 1, bestSeats(1, 4))).expiresAtMs();
        nowMs = deadlineMs;
        buyCart(2, 1, bestSeats(2, 4));
        catalog.restoreSnapshot(catalog.captureSnapshot());
        nowMs = deadlineMs - 500;
        expect(NOT_HELD, new Purchase(1, 1, FIRST, 0));
        expect(NOT_OWNER, new ReadCart(1, 2, FIRST));
    }

    @Test
    void anImportCanBeRepeated() {
        createEvents(0, 0, 1);
        expect(OK, new CloseEvent(1, 0));
        var command = new ImportCarts(List.of(
                new SoldCart(1, 1, List.of(namedSeats(1, 0, 2))), new SoldCart(2, 1, List.of(namedSeats(1, 1, 2)))));
        assertThat(execute(command)).isEqualTo(new ImportResult(nowMs, List.of(OK, SEAT_UNAVAILABLE)));
        assertThat(execute(command)).isEqualTo(new ImportResult(nowMs, List.of(ALREADY_PURCHASED, SEAT_UNAVAILABLE)));
        assertThat(execute(new ImportCarts(List.of(new SoldCart(1, 1, List.of(namedSeats(1, 5, 2)))))))
                .isEqualTo(new ImportResult(nowMs, List.of(CART_EXISTS)));
    }

    @Test
    void aRewoundEventKeepsAnOpeningThatTheFastTimeHadPassed() {
        long opensAtMs = nowMs + TTL_MS;
        createEvents(0, 0, 1);
        expect(OK, new CatalogCommand.OpenEvent(1, 0, opensAtMs));
        nowMs += DAY_MS;
        expect(OK, new CatalogCommand.ReadEvent(1));

        catalog.rewindTime(DAY_MS);
        catalog.restoreSnapshot(catalog.captureSnapshot());

        nowMs -= DAY_MS;
        expect(CatalogStatus.NOT_ON_SALE, createHold(1, 1, bestSeats(1, 1)));
        nowMs = opensAtMs;
        expect(OK, createHold(1, 1, bestSeats(1, 1)));
    }

    @Test
    void aRewoundHoldKeepsItsRemainingDuration() {
        createEvents(0, 0, 1);
        expect(OK, createHold(1, 1, bestSeats(1, 1)));
        catalog.rewindTime(DAY_MS);
        catalog.restoreSnapshot(catalog.captureSnapshot());
        nowMs -= DAY_MS;
        assertThat(executeOnCart(new ReadCart(1, 1, FIRST)))
                .extracting(CartResult::timeMs, CartResult::expiresAtMs)
                .containsExactly(nowMs, nowMs + TTL_MS);
    }
}
