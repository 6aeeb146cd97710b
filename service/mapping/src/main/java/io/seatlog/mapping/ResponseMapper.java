package io.seatlog.mapping;

import static io.seatlog.mapping.ValueMapper.toItems;
import static io.seatlog.mapping.ValueMapper.toMessage;

import io.seatlog.api.CatalogResponse;
import io.seatlog.api.Status;
import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.CatalogResult.EventResult;
import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogResult.ImportResult;
import io.seatlog.catalog.CatalogResult.RetirementResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;

/** Converts between a {@link CatalogResult} and a {@link CatalogResponse}, without its request ID. */
public final class ResponseMapper {
    private ResponseMapper() {}

    public static CatalogResponse.Builder toResponse(CatalogResult result) {
        CatalogResponse.Builder response = CatalogResponse.newBuilder().setStatus(toMessage(result.status()));
        switch (result) {
            case Failure failure -> addFailure(response, failure);
            case CartResult cart -> addCart(response, cart);
            case EventResult event -> {
                response.setEventState(toMessage(event.state())).setVersion(event.version());
                if (event.opensAtMs() != 0) {
                    response.setOpensAtMs(event.opensAtMs());
                }
            }
            case ImportResult carts -> carts.statuses().forEach(status -> response.addCartStatuses(toMessage(status)));
            case RetirementResult _ -> {}
        }
        return result instanceof CatalogResult.Success success ? response.setTimeMs(success.timeMs()) : response;
    }

    private static void addFailure(CatalogResponse.Builder response, Failure failure) {
        if (failure.event() != 0) {
            response.setFailedEvent(failure.event());
        }
        if (failure.itemIndex() >= 0) {
            response.setFailedItem(failure.itemIndex());
        }
        if (failure.version() != 0) {
            response.setVersion(failure.version());
        }
        if (failure.cartState() != null) {
            response.setCartState(toMessage(failure.cartState()));
        }
        if (failure.eventState() != null) {
            response.setEventState(toMessage(failure.eventState()));
        }
    }

    private static void addCart(CatalogResponse.Builder response, CartResult cart) {
        response.setCartState(toMessage(cart.state())).setVersion(cart.version());
        if (cart.expiresAtMs() != 0) {
            response.setExpiresAtMs(cart.expiresAtMs());
        }
        for (Item item : cart.items()) {
            response.addItems(toMessage(item));
        }
        for (Item item : cart.freedItems()) {
            response.addFreedItems(toMessage(item));
        }
        cart.scannedEvents().forEach(response::addScannedEvents);
    }

    /** @throws IllegalArgumentException if the status is not a {@link CatalogStatus}, such as a refusal */
    public static CatalogResult toResult(CatalogResponse response) {
        CartState cartState = response.hasCartState()
                ? CartState.valueOf(response.getCartState().name())
                : null;
        EventState eventState = response.hasEventState()
                ? EventState.valueOf(response.getEventState().name())
                : null;
        if (response.getStatus() != Status.OK) {
            return new Failure(
                    toStatus(response.getStatus()),
                    response.getFailedEvent(),
                    response.hasFailedItem() ? response.getFailedItem() : -1,
                    response.getVersion(),
                    cartState,
                    eventState);
        }
        if (cartState != null) {
            return new CartResult(
                    response.getTimeMs(),
                    cartState,
                    response.getVersion(),
                    response.getExpiresAtMs(),
                    toItems(response.getItemsList()),
                    toItems(response.getFreedItemsList()),
                    response.getScannedEventsList());
        }
        if (eventState != null) {
            return new EventResult(response.getTimeMs(), eventState, response.getVersion(), response.getOpensAtMs());
        }
        return response.getCartStatusesCount() == 0
                ? new RetirementResult(response.getTimeMs())
                : new ImportResult(
                        response.getTimeMs(),
                        response.getCartStatusesList().stream()
                                .map(ResponseMapper::toStatus)
                                .toList());
    }

    private static CatalogStatus toStatus(Status status) {
        return CatalogStatus.valueOf(status.name());
    }
}
