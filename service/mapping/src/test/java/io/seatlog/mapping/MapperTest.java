package io.seatlog.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.seatlog.api.CartItem;
import io.seatlog.api.CatalogRequest;
import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.SoldCart;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MapperTest {
    private static final List<Item> ITEMS = List.of(Item.ofSeats(7, 1, 0, 2), Item.ofCount(7, 3, 4));
    private static final List<Long> EVENTS = List.of(7L, Long.MAX_VALUE);

    @Test
    void everyOperationKeepsItsFieldsAndItsName() {
        List<Section> sections =
                List.of(Section.createSeated(40, 8), Section.createSeated(List.of(3, 5)), Section.createGeneral(9));
        List<CatalogCommand> commands = List.of(
                new CatalogCommand.CreateEvent(7, EventState.CLOSED, 11, 12, 13, 1400, sections),
                new CatalogCommand.OpenEvent(7, 2, 11),
                new CatalogCommand.CloseEvent(7, 2),
                new CatalogCommand.CancelEvent(7, 2),
                new CatalogCommand.ArchiveEvent(7, 2),
                new CatalogCommand.ReadEvent(7),
                new CatalogCommand.Block(7, 2, "press", ITEMS),
                new CatalogCommand.Unblock(7, 2, "press", ITEMS),
                new CatalogCommand.RetireLimitGroup(12),
                new CatalogCommand.Hold(9, 42, 600, "press", 11, ITEMS),
                new CatalogCommand.Extend(9, 42, EVENTS, 2, 600),
                new CatalogCommand.Release(9, 42, EVENTS, 2),
                new CatalogCommand.Purchase(9, 42, EVENTS, 2),
                new CatalogCommand.Refund(9, 42, EVENTS, 2),
                new CatalogCommand.Transfer(9, 42, EVENTS, 2, 43),
                new CatalogCommand.Exchange(9, 42, EVENTS, 2, "press", ITEMS),
                new CatalogCommand.Scan(9, 42, EVENTS, 2, 7),
                new CatalogCommand.ReadCart(9, 42, EVENTS),
                new CatalogCommand.ImportCarts(List.of(new SoldCart(9, 42, ITEMS), new SoldCart(10, 43, ITEMS))));

        assertThat(commands).map(CatalogCommand::getOperation).containsExactlyInAnyOrder(CatalogOperation.values());
        for (CatalogCommand command : commands) {
            CatalogRequest request = RequestMapper.toRequest(command);
            assertThat(request.getCommandCase().name())
                    .isEqualTo(command.getOperation().name());
            assertThat(RequestMapper.toCommand(request)).isEqualTo(command);
        }
    }

    @Test
    void everyResultKeepsItsFields() {
        List<CatalogResult> results = new ArrayList<>(List.of(
                new CatalogResult.Failure(CatalogStatus.NOT_ON_SALE, 7, 0, 2, CartState.HELD, EventState.CLOSED),
                new CatalogResult.ImportResult(5, List.of(CatalogStatus.values())),
                new CatalogResult.RetirementResult(5)));
        for (CartState state : CartState.values()) {
            results.add(new CatalogResult.CartResult(5, state, 2, 11, ITEMS, ITEMS.reversed(), EVENTS));
        }
        for (EventState state : EventState.values()) {
            results.add(new CatalogResult.EventResult(5, state, 2, 11));
        }
        results.add(new CatalogResult.Failure(CatalogStatus.CATALOG_FULL));

        assertThat(results)
                .map(result -> ResponseMapper.toResult(
                        ResponseMapper.toResponse(result).build()))
                .isEqualTo(results);
    }

    @Test
    void errorNamesThePathOfANestedField() {
        CatalogRequest.SoldCart.Builder cart = CatalogRequest.SoldCart.newBuilder()
                .setCartId(9)
                .setOwner(42)
                .addAllItems(ValueMapper.toMessages(ITEMS))
                .addItems(CartItem.newBuilder().setEvent(7).setFirstSeat(-1).setCount(1));
        CatalogRequest request = CatalogRequest.newBuilder()
                .setImportCarts(CatalogRequest.ImportCarts.newBuilder().addCarts(cart))
                .build();

        assertThatIllegalArgumentException()
                .isThrownBy(() -> RequestMapper.toCommand(request))
                .withMessageStartingWith("carts[0].items[2].firstSeat is -1;");
    }
}
