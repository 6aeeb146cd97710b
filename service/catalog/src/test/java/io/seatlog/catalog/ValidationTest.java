package io.seatlog.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.catalog.CatalogCommand.Block;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.Scan;
import io.seatlog.catalog.CatalogCommand.Transfer;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class ValidationTest {
    private static final List<Item> ITEMS = List.of(Item.ofCount(1, 0, 2));
    private static final List<Section> SECTIONS = List.of(Section.createGeneral(5));

    private static void assertRefused(ThrowingCallable constructor, String messageStart) {
        assertThatThrownBy(constructor)
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageStartingWith(messageStart);
    }

    @Test
    void anInvalidCartNamesItsFieldAndValue() {
        assertRefused(() -> new Hold(0, 1, 1, ITEMS), "cartId is 0;");
        assertRefused(() -> new Hold(1, -4, 1, ITEMS), "owner is -4;");
        assertRefused(() -> new Hold(1, 1, 0, ITEMS), "ttlMs is 0;");
        assertRefused(() -> new Hold(1, 1, 1, List.of()), "items has 0 elements;");
        assertRefused(() -> new Hold(1, 1, 1, "a\u00e9", 0, ITEMS), "channel is \"a\u00e9\";");
        assertRefused(() -> new Hold(1, 1, 1, List.of(Item.ofCount(1, 0, 257))), "items have a total count of 257;");
        assertRefused(
                () -> new Hold(
                        1,
                        1,
                        1,
                        LongStream.rangeClosed(1, 65)
                                .mapToObj(id -> Item.ofCount(id, 0, 1))
                                .toList()),
                "items name 65 events;");
        assertRefused(
                () -> new Hold(1, 1, 1, List.of(Item.ofSeats(1, 0, 3, 2), Item.ofSeats(1, 0, 4, 1))),
                "items[1].firstSeat is 4,");
        assertRefused(() -> Item.ofSeats(1, 0, -1, 1), "firstSeat is -1;");
        assertRefused(() -> Item.ofCount(1, 0, 0), "count is 0;");
        assertRefused(() -> new Purchase(1, 1, List.of(7L, 7L), 0), "events[1] is 7,");
        assertRefused(() -> new Transfer(1, 1, List.of(7L), 0, 2), "version is 0;");
        assertRefused(() -> new Transfer(1, 1, List.of(7L), 1, 1), "newOwner is 1,");
        assertRefused(() -> new Scan(1, 1, List.of(7L, 8L), 0, 9), "event is 9;");
    }

    @Test
    void anInvalidEventNamesItsFieldAndValue() {
        assertRefused(() -> new CreateEvent(1, EventState.ARCHIVED, 0, 0, 0, 0, SECTIONS), "state is ARCHIVED;");
        assertRefused(() -> new CreateEvent(1, EventState.OPEN, 0, 3, 0, 0, SECTIONS), "ticketLimit is 0;");
        assertRefused(() -> new CreateEvent(1, EventState.OPEN, 0, 0, 0, 4, SECTIONS), "maxCarts is 4;");
        assertRefused(() -> new Section(SectionKind.SEATED, 9, 0, List.of(4, 4)), "capacity is 9,");
        assertRefused(() -> new Section(SectionKind.GENERAL, 9, 3, List.of()), "rowLength is 3,");
        assertRefused(() -> Section.createSeated(List.of(4, 0)), "rowLengths[1] is 0;");
        assertRefused(() -> new Block(2, 0, "venue", ITEMS), "items[0].event is 1;");
        assertRefused(() -> new Block(1, 0, "", ITEMS), "channel is \"\";");
    }

    @Test
    void theLargestEventFitsOneCommand() {
        List<Section> sections = new ArrayList<>();
        for (int index = 0; index < CatalogLimits.MAX_SECTIONS; index++) {
            sections.add(Section.createSeated(List.of(600, 600, 600, 600)));
        }
        var command = new CreateEvent(Long.MAX_VALUE, sections);
        var payload = new ByteWriter(16);
        CommandCodec.writePayload(payload, command);
        CatalogKeys keys = new CatalogKeys().load(command);
        new BatchBuilder().addCommand(0, 0, keys.getArray(), keys.getCount(), payload);
        assertThat(CommandCodec.readPayload(ByteReader.wrap(payload.toByteArray())))
                .isEqualTo(command);
    }
}
