package io.seatlog.catalog.state;

import static io.seatlog.catalog.CatalogStatus.OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.CatalogView.SectionSummary;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import java.util.List;
import java.util.stream.LongStream;

/** Executes commands on one catalog at a time that the test sets. Each event has 40 seats in rows of 10, and 10 of general admission. */
class CatalogDriver {
    static final long TTL_MS = 1_000;
    static final long DAY_MS = 86_400_000;
    static final int GENERAL = 1;

    final Catalog catalog;
    long nowMs = 1_800_000_000_000L;

    CatalogDriver() {
        this(1_000);
    }

    CatalogDriver(long capacitySeats) {
        catalog = new Catalog(capacitySeats);
    }

    CatalogResult execute(CatalogCommand command) {
        return catalog.executeCommand(command, nowMs, nowMs);
    }

    void expect(CatalogStatus status, CatalogCommand command) {
        assertThat(execute(command).status()).as(command::toString).isEqualTo(status);
    }

    CartResult executeOnCart(CatalogCommand command) {
        CatalogResult result = execute(command);
        assertThat(result).as(command.toString()).isInstanceOf(CartResult.class);
        return (CartResult) result;
    }

    static CreateEvent defineEvent(long eventId, long limitGroup, int ticketLimit) {
        return new CreateEvent(
                eventId,
                EventState.OPEN,
                0,
                limitGroup,
                ticketLimit,
                0,
                List.of(Section.createSeated(40, 10), Section.createGeneral(10)));
    }

    void createEvents(long limitGroup, int ticketLimit, long... eventIds) {
        LongStream.of(eventIds).forEach(eventId -> expect(OK, defineEvent(eventId, limitGroup, ticketLimit)));
    }

    static Hold createHold(long cartId, long owner, Item... items) {
        return new Hold(cartId, owner, TTL_MS, List.of(items));
    }

    /** Leaves the cart at version 2. */
    void buyCart(long cartId, long owner, Item... items) {
        expect(OK, createHold(cartId, owner, items));
        expect(OK, new Purchase(cartId, owner, Item.listEvents(List.of(items)), 0));
    }

    static Item bestSeats(long eventId, int count) {
        return Item.ofCount(eventId, 0, count);
    }

    static Item namedSeats(long eventId, int firstSeat, int count) {
        return Item.ofSeats(eventId, 0, firstSeat, count);
    }

    static Item generalSeats(long eventId, int count) {
        return Item.ofCount(eventId, GENERAL, count);
    }

    /** Returns the free, held, sold and blocked counts. */
    List<Integer> getCounts(long eventId, int section) {
        SectionSummary summary =
                catalog.findEvent(eventId, nowMs).orElseThrow().sections().get(section);
        return List.of(summary.freeCount(), summary.heldCount(), summary.soldCount(), summary.blockedCount());
    }

    /** Moves the time and the watermark. */
    void advanceAndClean(long millis) {
        nowMs += millis;
        for (long stepMs = 2_000; stepMs > 0; stepMs -= 200) {
            catalog.onWatermarkAdvanced((nowMs - stepMs) * 1000);
        }
    }
}
