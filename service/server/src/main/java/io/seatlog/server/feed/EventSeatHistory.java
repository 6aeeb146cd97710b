package io.seatlog.server.feed;

import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.api.Ownership;
import io.seatlog.api.SeatState;
import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.ArchiveEvent;
import io.seatlog.catalog.CatalogCommand.Block;
import io.seatlog.catalog.CatalogCommand.CancelEvent;
import io.seatlog.catalog.CatalogCommand.CartCommand;
import io.seatlog.catalog.CatalogCommand.ChannelCommand;
import io.seatlog.catalog.CatalogCommand.CloseEvent;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Extend;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogCommand.OpenEvent;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.ReadCart;
import io.seatlog.catalog.CatalogCommand.ReadEvent;
import io.seatlog.catalog.CatalogCommand.Refund;
import io.seatlog.catalog.CatalogCommand.Release;
import io.seatlog.catalog.CatalogCommand.RetireLimitGroup;
import io.seatlog.catalog.CatalogCommand.Scan;
import io.seatlog.catalog.CatalogCommand.Transfer;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.SectionKind;
import io.seatlog.catalog.SoldCart;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Derives the state of an event's seat at one time from the successful changes up to then, the latest first. Not thread-safe. */
final class EventSeatHistory {
    private final Item seat;
    private final long atMillis;

    /** The last change that affected the seat. */
    private Ownership.@Nullable Builder lastChange;

    private Ownership.@Nullable Builder archiving;
    private boolean isVacancyKnown;
    private long extendedExpiryMs;
    private long partialScanMillis;

    /** FREE or BLOCKED, once it is known which of them the seat is without a cart. */
    private @Nullable SeatState vacantState;

    EventSeatHistory(Item seat, long atMillis) {
        this.seat = seat;
        this.atMillis = atMillis;
    }

    /**
     * Returns the answer, or null if it needs earlier changes.
     *
     * @param change the request of {@code record}
     * @throws StatusException NOT_FOUND if the event has no such seat
     */
    Ownership.@Nullable Builder addEarlierChange(CatalogRecord record, Ownership.Builder change)
            throws StatusException {
        switch (record.command()) {
            case CreateEvent create -> {
                checkLayout(create.sections());
                addVacancy(change);
                setVacantState(SeatState.FREE);
            }
            case ArchiveEvent _ -> archiving = change;
            case ChannelCommand command -> {
                lastChange = lastChange == null ? change : lastChange;
                setVacantState(command instanceof Block ? SeatState.BLOCKED : SeatState.FREE);
                // Only a free seat can be blocked.
                isVacancyKnown |= command instanceof Block;
            }
            case Extend _ ->
                extendedExpiryMs = Math.max(extendedExpiryMs, ((CartResult) record.result()).expiresAtMs());
            case Hold _, Release _, Purchase _, Refund _, Transfer _, Exchange _, ImportCarts _ -> {
                if (!isVacancyKnown && describeCart(record, change)) {
                    return change;
                }
                if (takesOnlyUnblockedSeats(record.command())) {
                    setVacantState(SeatState.FREE);
                }
            }
            case Scan scan -> partialScanMillis = scan.events().size() > 1 ? change.getChangedAtMs() : 0;
            case ReadCart _, OpenEvent _, CloseEvent _, CancelEvent _, ReadEvent _, RetireLimitGroup _ -> {}
        }
        return isVacancyKnown && vacantState != null && lastChange != null ? lastChange.setState(vacantState) : null;
    }

    /** Returns the time of a scan of the seat that followed its last change, if its cart had other events; otherwise 0. */
    long getPartialScanMillis() {
        return partialScanMillis;
    }

    /** An exchange can keep a blocked seat without naming its channel. */
    private static boolean takesOnlyUnblockedSeats(CatalogCommand command) {
        return command instanceof ImportCarts
                || (command instanceof Hold hold && hold.channel().isEmpty());
    }

    private void setVacantState(SeatState state) {
        vacantState = vacantState == null ? state : vacantState;
    }

    private void addVacancy(Ownership.Builder change) {
        lastChange = lastChange == null ? change : lastChange;
        isVacancyKnown = true;
    }

    /** Completes {@code change}, the seat's last in any cart, and returns whether that cart still has the seat. */
    private boolean describeCart(CatalogRecord record, Ownership.Builder change) {
        for (SoldCart cart : record.listImportedCarts()) {
            if (cart.items().stream().anyMatch(seat::overlaps)) {
                change.setState(SeatState.SOLD).setOwner(cart.owner()).setCartId(cart.cartId());
                return true;
            }
        }
        var command = (CartCommand) record.command();
        var result = (CartResult) record.result();
        long owner = command instanceof Transfer transfer ? transfer.newOwner() : command.owner();
        change.setCartId(command.cartId());
        if (result.items().stream().anyMatch(seat::overlaps)) {
            if (result.state() != CartState.HELD) {
                change.setState(SeatState.SOLD).setOwner(owner);
                return true;
            }
            change.setExpiresAtMs(Math.max(extendedExpiryMs, result.expiresAtMs()));
            if (archiving == null && change.getExpiresAtMs() > atMillis) {
                change.setState(SeatState.HELD).setOwner(owner);
                return true;
            }
            // Nothing can buy or release it after the archiving.
            if (archiving != null && change.getExpiresAtMs() > archiving.getChangedAtMs()) {
                lastChange = archiving.setCartId(command.cartId());
            }
        }
        addVacancy(change);
        return false;
    }

    private void checkLayout(List<Section> sections) throws StatusException {
        if (seat.section() >= sections.size()) {
            throw createNotFound("section is %d; expected 0 to %d".formatted(seat.section(), sections.size() - 1));
        }
        Section section = sections.get(seat.section());
        if (section.kind() == SectionKind.GENERAL) {
            throw createNotFound(
                    "section is %d, which is general admission; expected a seated one".formatted(seat.section()));
        }
        if (seat.firstSeat() >= section.capacity()) {
            throw createNotFound("seat is %d; expected 0 to %d".formatted(seat.firstSeat(), section.capacity() - 1));
        }
    }

    private StatusException createNotFound(String problem) {
        return Status.NOT_FOUND
                .withDescription(problem + " in event " + seat.event())
                .asException();
    }
}
