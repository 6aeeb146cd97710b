package io.seatlog.server.feed;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.catalog.SoldCart;
import io.seatlog.feed.Change;
import java.util.List;
import java.util.stream.Stream;

/** A decoded change of events or carts. */
public record CatalogRecord(CatalogCommand command, CatalogResult result) {
    public static CatalogRecord decodeChange(Change change) {
        return new CatalogRecord(
                CommandCodec.readPayload(change.readPayload()), ResultCodec.readResult(change.readResult()));
    }

    /** Returns the events that the command names. */
    List<Long> listEvents() {
        return switch (command) {
            case CatalogCommand.Exchange exchange ->
                Stream.concat(exchange.events().stream(), Item.listEvents(exchange.items()).stream())
                        .distinct()
                        .toList();
            case CatalogCommand.CartCommand cartCommand -> cartCommand.events();
            case CatalogCommand.EventCommand eventCommand -> List.of(eventCommand.eventId());
            case CatalogCommand.ImportCarts(List<SoldCart> carts, boolean _) ->
                Item.listEvents(
                        carts.stream().flatMap(cart -> cart.items().stream()).toList());
            case CatalogCommand.RetireLimitGroup _ -> List.of();
        };
    }

    /** Returns the items that a successful command allocated, freed or otherwise changed in a cart. */
    List<Item> listCartItems() {
        if (result instanceof CatalogResult.CartResult cart) {
            return cart.freedItems().isEmpty()
                    ? cart.items()
                    : Stream.concat(cart.items().stream(), cart.freedItems().stream())
                            .toList();
        }
        return listImportedCarts().stream()
                .flatMap(cart -> cart.items().stream())
                .toList();
    }

    /** Returns the items that a command changed, or that it asked for if it failed. */
    List<Item> listConcernedItems() {
        boolean isSuccessful = result instanceof CatalogResult.Success;
        return switch (command) {
            case CatalogCommand.ChannelCommand block -> block.items();
            case CatalogCommand.Hold hold when !isSuccessful -> hold.items();
            case CatalogCommand.Exchange exchange when !isSuccessful -> exchange.items();
            default -> listCartItems();
        };
    }

    List<SoldCart> listImportedCarts() {
        return command instanceof CatalogCommand.ImportCarts importCarts
                        && result instanceof CatalogResult.ImportResult imported
                ? imported.selectImportedCarts(importCarts)
                : List.of();
    }
}
