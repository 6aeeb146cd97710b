package io.seatlog.catalog.state;

import static io.seatlog.catalog.CatalogStatus.LIMIT_EXCEEDED;
import static io.seatlog.catalog.CatalogStatus.NOT_ON_SALE;
import static io.seatlog.catalog.CatalogStatus.OK;
import static io.seatlog.catalog.CatalogStatus.REFUND_DENIED;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CatalogCommand.Block;
import io.seatlog.catalog.CatalogCommand.CancelEvent;
import io.seatlog.catalog.CatalogCommand.CloseEvent;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.Refund;
import io.seatlog.catalog.CatalogCommand.Transfer;
import io.seatlog.catalog.Item;
import io.seatlog.command.Epoch;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Exchanges that keep some of a cart's items. */
class PartialExchangeTest extends CatalogDriver {
    private static final List<Long> BOTH = List.of(1L, 2L);

    @BeforeEach
    void createEvents() {
        catalog.setClusterVersion(Epoch.SECOND_CLUSTER_VERSION);
        createEvents(7, 6, 1, 2, 3);
    }

    private static Exchange createExchange(long owner, long version, Item... items) {
        return new Exchange(9, owner, BOTH, version, "", List.of(items));
    }

    @Test
    void dropsCancelledEventAndKeepsClosedOne() {
        buyCart(9, 42, namedSeats(1, 0, 2), generalSeats(1, 2), namedSeats(2, 0, 2));
        expect(OK, new CloseEvent(1, 0));
        expect(OK, new CancelEvent(2, 0));

        expect(NOT_ON_SALE, createExchange(42, 2, namedSeats(1, 0, 2), namedSeats(2, 0, 1)));
        expect(NOT_ON_SALE, createExchange(42, 2, namedSeats(1, 1, 2)));
        expect(NOT_ON_SALE, createExchange(42, 2, bestSeats(1, 1)));
        expect(NOT_ON_SALE, createExchange(42, 2, generalSeats(1, 2), generalSeats(1, 1)));
        expect(OK, createExchange(42, 2, namedSeats(1, 1, 1), generalSeats(1, 2), bestSeats(3, 3)));

        assertThat(getCounts(1, 0)).containsExactly(39, 0, 1, 0);
        assertThat(getCounts(1, GENERAL)).containsExactly(8, 0, 2, 0);
        assertThat(getCounts(2, 0)).containsExactly(40, 0, 0, 0);
    }

    @Test
    void keepsGeneralAdmissionInAnyOrderAndDivision() {
        buyCart(9, 42, generalSeats(1, 2), generalSeats(1, 1), generalSeats(2, 1));
        expect(OK, new CloseEvent(1, 0));

        expect(OK, createExchange(42, 2, generalSeats(1, 1), generalSeats(1, 2)));
        expect(NOT_ON_SALE, createExchange(42, 3, generalSeats(1, 4)));
        expect(OK, createExchange(42, 3, generalSeats(1, 3)));
    }

    @Test
    void firstClusterVersionRejectsIt() {
        catalog.setClusterVersion(Epoch.FIRST_CLUSTER_VERSION);
        buyCart(9, 42, namedSeats(1, 0, 2), namedSeats(2, 0, 2));
        expect(OK, new CancelEvent(2, 0));

        expect(NOT_ON_SALE, createExchange(42, 2, namedSeats(1, 0, 2)));
    }

    @Test
    void keptItemsStayInTheirChannel() {
        List<Item> items = List.of(namedSeats(1, 0, 2), generalSeats(1, 2), namedSeats(2, 0, 2));
        expect(OK, new Block(1, 0, "presale", List.of(namedSeats(1, 0, 2), generalSeats(1, 10))));
        expect(OK, new Block(2, 0, "presale", List.of(namedSeats(2, 0, 2))));
        expect(OK, new Hold(9, 42, TTL_MS, "presale", 0, items));
        expect(OK, new Purchase(9, 42, BOTH, 0));

        expect(OK, createExchange(42, 2, namedSeats(1, 0, 2), generalSeats(1, 2)));
        expect(OK, new Refund(9, 42, BOTH, 0));

        assertThat(getCounts(1, GENERAL)).containsExactly(0, 0, 0, 10);
    }

    @Test
    void ownerAtTheLimitKeepsTransferredSeats() {
        buyCart(9, 42, namedSeats(1, 0, 2), namedSeats(2, 0, 2));
        buyCart(10, 43, bestSeats(3, 6));
        expect(OK, new Transfer(9, 42, BOTH, 2, 43));

        expect(LIMIT_EXCEEDED, createExchange(43, 3, namedSeats(1, 0, 2), bestSeats(3, 1)));
        expect(OK, createExchange(43, 3, namedSeats(1, 0, 2)));
        expect(OK, new Refund(9, 43, BOTH, 0));

        expect(LIMIT_EXCEEDED, createHold(11, 43, bestSeats(3, 1)));
    }

    @Test
    void keepsSeatCountLetsOnlyHeldCartsShrink() {
        expect(OK, createHold(9, 42, bestSeats(1, 3), bestSeats(2, 2)));
        expect(OK, createExchange(42, 1, bestSeats(1, 2), bestSeats(2, 2)).withKeepsSeatCount(true));
        expect(OK, new Purchase(9, 42, BOTH, 0));

        expect(REFUND_DENIED, createExchange(42, 3, bestSeats(1, 3)).withKeepsSeatCount(true));
        expect(OK, createExchange(42, 3, bestSeats(1, 4)).withKeepsSeatCount(true));
    }
}
