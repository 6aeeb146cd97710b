package io.seatlog.catalog.state;

import static io.seatlog.catalog.CatalogStatus.NOT_BLOCKED;
import static io.seatlog.catalog.CatalogStatus.OK;
import static io.seatlog.catalog.CatalogStatus.SEAT_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CatalogCommand.Block;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.Refund;
import io.seatlog.catalog.CatalogCommand.Unblock;
import io.seatlog.command.Epoch;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A channel has blocked 8 of 10 general admission, of which a cart holds 4. */
class UnblockTest extends CatalogDriver {
    private static final List<Long> EVENTS = List.of(1L);

    @BeforeEach
    void holdInChannel() {
        catalog.setClusterVersion(Epoch.SECOND_CLUSTER_VERSION);
        createEvents(0, 0, 1);
        expect(OK, new Block(1, 0, "presale", List.of(generalSeats(1, 8))));
        expect(OK, new Hold(9, 42, TTL_MS, "presale", 0, List.of(generalSeats(1, 4))));
    }

    private static Unblock createUnblock(int count) {
        return new Unblock(1, 0, "presale", List.of(generalSeats(1, count)));
    }

    @Test
    void expiredHoldReturnsOnlyWhatIsStillBlockedToTheChannel() {
        expect(NOT_BLOCKED, createUnblock(9));
        expect(OK, createUnblock(7));
        assertThat(getCounts(1, GENERAL)).containsExactly(6, 4, 0, 0);
        expect(SEAT_UNAVAILABLE, createHold(10, 43, generalSeats(1, 7)));

        nowMs += TTL_MS;
        assertThat(getCounts(1, GENERAL)).containsExactly(9, 0, 0, 1);
        expect(OK, createHold(10, 43, generalSeats(1, 9)));
    }

    @Test
    void refundAfterThePresaleReturnsToGeneralSaleAlsoAfterARestore() {
        expect(OK, new Purchase(9, 42, EVENTS, 0));
        expect(OK, createUnblock(8));
        buyCart(10, 43, generalSeats(1, 6));
        catalog.restoreSnapshot(catalog.captureSnapshot());

        expect(SEAT_UNAVAILABLE, new Exchange(9, 42, EVENTS, 2, "", List.of(generalSeats(1, 5))));
        expect(OK, new Refund(9, 42, EVENTS, 0));

        assertThat(getCounts(1, GENERAL)).containsExactly(4, 0, 6, 0);
    }

    @Test
    void laterBlockFreesItsWholeCountForTheChannel() {
        expect(OK, createUnblock(8));
        expect(OK, new Block(1, 0, "presale", List.of(generalSeats(1, 3))));

        assertThat(getCounts(1, GENERAL)).containsExactly(3, 4, 0, 3);
    }

    @Test
    void firstClusterVersionUnblocksOnlyWhatIsFree() {
        catalog.setClusterVersion(Epoch.FIRST_CLUSTER_VERSION);

        expect(NOT_BLOCKED, createUnblock(5));
        expect(OK, createUnblock(4));
    }
}
