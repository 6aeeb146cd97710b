package io.seatlog.server.catalog;

import com.google.common.base.CaseFormat;
import io.grpc.StatusException;
import io.seatlog.api.CartInfo;
import io.seatlog.api.CatalogRequest;
import io.seatlog.api.CatalogResponse;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.command.CommandLog;
import io.seatlog.command.Epoch;
import io.seatlog.mapping.RequestMapper;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Caller;
import io.seatlog.server.access.Scope;
import io.seatlog.server.submission.InvalidInputException;
import java.util.Objects;

/** The rules that every interface applies to a catalog command. */
final class CatalogCommands {
    /** Holds the largest valid command. */
    static final int MAX_REQUEST_BYTES = 256 << 10;

    static final Access ANY_COMMAND = Access.allowScopes(Scope.READ, Scope.SELL, Scope.REFUND, Scope.CATALOG);

    private CatalogCommands() {}

    static CatalogCommand validateRequest(CatalogRequest request) throws InvalidInputException {
        // The commands themselves allow it, since old logs may have such a time.
        long opensAtMs = request.hasCreateEvent()
                ? request.getCreateEvent().getOpensAtMs()
                : request.getOpenEvent().getOpensAtMs();
        if (opensAtMs > 0 && opensAtMs < CatalogLimits.MIN_OPENING_TIME_MS) {
            throw new InvalidInputException(
                    "opens_at_ms",
                    opensAtMs,
                    "Unix milliseconds from " + CatalogLimits.MIN_OPENING_TIME_MS + ", not seconds");
        }
        try {
            return RequestMapper.toCommand(request);
        } catch (IllegalArgumentException exception) {
            String message = Objects.requireNonNull(exception.getMessage());
            int fieldEnd = message.indexOf(' ');
            throw new InvalidInputException(
                    CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, message.substring(0, fieldEnd)),
                    message.substring(fieldEnd + 1));
        }
    }

    /** Like the stale read of an event, its linearizable read is also open to those who change events. */
    static Scope selectScope(CatalogOperation operation, Caller caller) {
        return operation == CatalogOperation.READ_EVENT && caller.hasScope(Scope.CATALOG)
                ? Scope.CATALOG
                : getRequiredScope(operation);
    }

    static Scope getRequiredScope(CatalogOperation operation) {
        return switch (operation) {
            case READ_CART, READ_EVENT -> Scope.READ;
            case HOLD, EXTEND, RELEASE, PURCHASE, TRANSFER, EXCHANGE, SCAN -> Scope.SELL;
            case REFUND -> Scope.REFUND;
            case CREATE_EVENT,
                    OPEN_EVENT,
                    CLOSE_EVENT,
                    CANCEL_EVENT,
                    ARCHIVE_EVENT,
                    BLOCK,
                    UNBLOCK,
                    RETIRE_LIMIT_GROUP,
                    IMPORT_CARTS -> Scope.CATALOG;
        };
    }

    /** Only its execution shows whether an exchange refunds seats, so the command carries the restriction. */
    static CatalogCommand applyScopes(CatalogCommand command, Caller caller, CommandLog log)
            throws InvalidInputException {
        if (command instanceof Exchange exchange && exchange.keepsSeatCount()) {
            requireSecondVersion("keeps_seat_count", log);
        } else if (command instanceof Exchange exchange && !caller.hasScope(Scope.REFUND)) {
            // A node that has missed the finalization must not submit it without the restriction.
            if (log.getClusterVersion() < Epoch.SECOND_CLUSTER_VERSION
                    && !log.getStatus().hasLatestEpoch()) {
                throw InvalidInputException.createOutdatedError();
            }
            return exchange.withKeepsSeatCount(log.getClusterVersion() >= Epoch.SECOND_CLUSTER_VERSION);
        } else if (command instanceof ImportCarts imported && imported.areTransferred()) {
            requireSecondVersion("transferred", log);
        }
        return command;
    }

    private static void requireSecondVersion(String field, CommandLog log) throws InvalidInputException {
        if (log.getClusterVersion() < Epoch.SECOND_CLUSTER_VERSION) {
            throw InvalidInputException.createVersionError(
                    field, "is true, which needs cluster version 2; run `seatlog upgrade finalize` first");
        }
    }

    /** Returns the cart that an executed {@code read} has found. */
    static CartInfo convertCart(CatalogRequest.ReadCart read, CatalogResponse response)
            throws StatusException, InvalidInputException {
        switch (response.getStatus()) {
            case OK -> {}
            case EVENTS_MISMATCH ->
                throw new InvalidInputException(
                        "events", read.getEventsList(), "all events of cart " + read.getCartId());
            default ->
                throw io.grpc.Status.NOT_FOUND
                        .withDescription("owner " + read.getOwner() + " has no cart " + read.getCartId() + " ("
                                + response.getStatus() + ")")
                        .asException();
        }
        CartInfo.Builder cart = CartInfo.newBuilder()
                .setCartId(read.getCartId())
                .setOwner(read.getOwner())
                .setState(response.getCartState())
                .setVersion(response.getVersion())
                .addAllItems(response.getItemsList())
                .addAllScannedEvents(response.getScannedEventsList())
                .addAllEvents(read.getEventsList());
        return (response.hasExpiresAtMs() ? cart.setExpiresAtMs(response.getExpiresAtMs()) : cart).build();
    }
}
