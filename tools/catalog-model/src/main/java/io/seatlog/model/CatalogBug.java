package io.seatlog.model;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Extend;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.ReadEvent;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.CatalogResult.EventResult;
import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.SectionKind;
import io.seatlog.catalog.state.Catalog;
import java.util.List;

/**
 * An error that is planted around the production catalog, to show that a checker finds it.
 *
 * @param operation the commands that it affects
 */
public record CatalogBug(Kind kind, CatalogOperation operation) {
    public static final CatalogBug NONE = new CatalogBug(Kind.NONE, CatalogOperation.HOLD);

    public enum Kind {
        NONE,
        /** The command gets its result, and changes nothing. A read returns an older version. */
        LOST_EFFECT,
        /** The command takes effect, and reports a failure. */
        FALSE_FAILURE,
        /** The command reads event 1, whatever its keys are. */
        ACCESS_WITHOUT_KEY,
        /** A hold takes only its first item. The model shares this bug and the next three. */
        PARTIAL_CART,
        /** A hold or an extension gets a tenth of its TTL. */
        SHORTENED_HOLD,
        /** An event gets twice its ticket limit. */
        RAISED_LIMIT,
        /** General admission gets twice its capacity. */
        RAISED_CAPACITY
    }

    /** Returns the command that both the catalog and the model execute instead of {@code command}. */
    public CatalogCommand rewriteCommand(CatalogCommand command) {
        if (kind == Kind.PARTIAL_CART && command instanceof Hold hold) {
            return new Hold(
                    hold.cartId(),
                    hold.owner(),
                    hold.ttlMs(),
                    hold.channel(),
                    hold.notAfterMs(),
                    List.of(hold.items().getFirst()));
        }
        if (kind == Kind.SHORTENED_HOLD && command.getOperation() == operation) {
            return switch (command) {
                case Hold hold ->
                    new Hold(
                            hold.cartId(),
                            hold.owner(),
                            Math.ceilDiv(hold.ttlMs(), 10),
                            hold.channel(),
                            hold.notAfterMs(),
                            hold.items());
                case Extend extend ->
                    new Extend(
                            extend.cartId(),
                            extend.owner(),
                            extend.events(),
                            extend.version(),
                            Math.ceilDiv(extend.ttlMs(), 10));
                default -> command;
            };
        }
        if ((kind == Kind.RAISED_LIMIT || kind == Kind.RAISED_CAPACITY) && command instanceof CreateEvent create) {
            List<Section> sections = create.sections().stream()
                    .map(section -> kind == Kind.RAISED_CAPACITY && section.kind() == SectionKind.GENERAL
                            ? Section.createGeneral(2 * section.capacity())
                            : section)
                    .toList();
            int ticketLimit = create.ticketLimit() * (kind == Kind.RAISED_LIMIT ? 2 : 1);
            return new CreateEvent(
                    create.eventId(),
                    create.state(),
                    create.opensAtMs(),
                    create.limitGroup(),
                    ticketLimit,
                    0,
                    sections);
        }
        return command;
    }

    public CatalogResult executeCommand(Catalog catalog, CatalogCommand command, long timestampMs, long startMs) {
        Kind activeKind = command.getOperation() == operation ? kind : Kind.NONE;
        Catalog target = catalog;
        if (activeKind == Kind.ACCESS_WITHOUT_KEY) {
            catalog.executeCommand(new ReadEvent(1), 0, 0);
        } else if (activeKind == Kind.LOST_EFFECT) {
            target = new Catalog(catalog.getTotals().capacitySeats());
            target.restoreSnapshot(catalog.captureSnapshot());
        }
        CatalogResult result = target.executeCommand(rewriteCommand(command), timestampMs, startMs);
        if (activeKind == Kind.FALSE_FAILURE && result.status() == CatalogStatus.OK) {
            return new Failure(CatalogStatus.NOT_ON_SALE);
        }
        return activeKind == Kind.LOST_EFFECT && operation.isRead() ? lowerVersion(result) : result;
    }

    private static CatalogResult lowerVersion(CatalogResult result) {
        return switch (result) {
            case EventResult event ->
                new EventResult(event.timeMs(), event.state(), event.version() - 1, event.opensAtMs());
            case CartResult cart ->
                new CartResult(
                        cart.timeMs(),
                        cart.state(),
                        cart.version() - 1,
                        cart.expiresAtMs(),
                        cart.items(),
                        cart.freedItems(),
                        cart.scannedEvents());
            default -> result;
        };
    }
}
