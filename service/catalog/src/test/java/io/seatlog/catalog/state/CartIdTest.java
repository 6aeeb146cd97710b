package io.seatlog.catalog.state;

import static io.seatlog.catalog.CatalogStatus.CART_EXISTS;
import static io.seatlog.catalog.CatalogStatus.OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CatalogCommand.ArchiveEvent;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogResult.ImportResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.CatalogView.CartSummary;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.SoldCart;
import io.seatlog.command.Epoch;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How long a sold cart is the only one with its ID. */
class CartIdTest extends CatalogDriver {
    private static final ImportCarts IMPORT =
            new ImportCarts(List.of(new SoldCart(9, 42, List.of(namedSeats(1, 0, 2)))));

    private void importAndExchange() {
        createEvents(0, 0, 1, 2);
        expect(OK, IMPORT);
        expect(OK, new Exchange(9, 42, List.of(1L), 1, "", List.of(namedSeats(2, 5, 2))));
        advanceAndClean(365 * DAY_MS);
    }

    @Test
    void exchangedCartKeepsItsIdUnderItsEarlierEvent() {
        importAndExchange();
        catalog.setClusterVersion(Epoch.SECOND_CLUSTER_VERSION);

        assertThat(execute(IMPORT)).isEqualTo(new ImportResult(nowMs, List.of(CART_EXISTS)));
        expect(CART_EXISTS, createHold(9, 42, bestSeats(1, 1)));
        assertThat(((Failure) execute(new Purchase(9, 42, List.of(1L), 0))).status())
                .isEqualTo(CatalogStatus.ALREADY_PURCHASED);
    }

    /** The first cluster version must keep the results of 0.5.0. */
    @Test
    @ExpectedToFail(value = "journal/exchanged-cart-is-sold-again.md", withExceptions = AssertionError.class)
    void exchangedCartKeepsItsIdUnderTheFirstClusterVersion() {
        importAndExchange();

        assertThat(execute(IMPORT)).isEqualTo(new ImportResult(nowMs, List.of(CART_EXISTS)));
    }

    @Test
    void archivingFreesTheIdOnlyForCommandsThatCannotPrecedeIt() {
        catalog.setClusterVersion(Epoch.SECOND_CLUSTER_VERSION);
        importAndExchange();
        expect(OK, new ArchiveEvent(2, 0));

        advanceAndClean(30_000);
        expect(CART_EXISTS, createHold(9, 42, bestSeats(1, 1)));
        advanceAndClean(3_000);
        assertThat(catalog.getTotals().cartCount()).isZero();
        expect(OK, createHold(9, 42, bestSeats(1, 1)));
    }

    @Test
    void cartThatWasArchivedInAnEarlierEpochIsInvisibleAtOnce() {
        importAndExchange();
        expect(OK, new ArchiveEvent(2, 0));
        catalog.setEpochStartMs(++nowMs);
        catalog.setClusterVersion(Epoch.SECOND_CLUSTER_VERSION);

        expect(OK, createHold(9, 42, bestSeats(1, 1)));
    }

    @Test
    void duplicateSaleOfTheFirstVersionReplaysUnderTheSecond() {
        importAndExchange();
        catalog.setClusterVersion(Epoch.SECOND_CLUSTER_VERSION);

        catalog.replayChange(IMPORT, new ImportResult(nowMs, List.of(OK)));

        assertThat(catalog.listCarts(42, 0, 1, nowMs))
                .flatMap(CartSummary::items)
                .containsExactly(namedSeats(2, 5, 2), namedSeats(1, 0, 2));
    }

    @Test
    @ExpectedToFail(value = "journal/late-commands-without-identity.md", withExceptions = AssertionError.class)
    void holdWithoutNotAfterIsNotRepeatedOnceItsCartIsForgotten() {
        catalog.setClusterVersion(Epoch.SECOND_CLUSTER_VERSION);
        createEvents(0, 0, 1);
        expect(OK, createHold(9, 42, bestSeats(1, 1)));
        advanceAndClean(TTL_MS + Cart.GRACE_MS);

        expect(CART_EXISTS, createHold(9, 42, bestSeats(1, 1)));
    }

    @Test
    void listHasEveryCartOfEachId() {
        int idCount = 100;
        for (long eventId = 1; eventId <= 3; eventId++) {
            expect(OK, new CreateEvent(eventId, List.of(Section.createGeneral(idCount))));
            for (long cartId = 1; cartId <= idCount; cartId++) {
                buyCart(cartId, 42, Item.ofCount(eventId, 0, 1));
            }
            advanceAndClean(3 * DAY_MS);
        }

        assertThat(catalog.listCarts(42, 0, Integer.MAX_VALUE, nowMs))
                .hasSize(3 * idCount)
                .doesNotHaveDuplicates();
        assertThat(catalog.listCarts(42, 10, 4, nowMs))
                .map(CartSummary::cartId)
                .containsExactly(11L, 11L, 11L, 12L, 12L, 12L);
    }
}
