package io.seatlog.server.feed;

import io.seatlog.api.ChangeFilter;
import io.seatlog.api.ExpiryNotice;
import io.seatlog.catalog.CartChangeReader;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.Item;
import io.seatlog.feed.Change;
import io.seatlog.server.submission.InvalidInputException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** A valid {@link ChangeFilter}. Not thread-safe. */
final class ChangeSelection {
    private static final int MAX_ELEMENT_COUNT = 256;

    private final long[] sortedEvents;
    private final int section;
    private final long[] sortedSeats;
    private final CartChangeReader cart = new CartChangeReader();
    private boolean hasSelectedEvent;

    ChangeSelection(ChangeFilter filter) throws InvalidInputException {
        sortedEvents = sortValues("event", filter.getEventsList(), 1, Long.MAX_VALUE);
        sortedSeats = sortValues(
                "seat",
                filter.getSeatsList(),
                0,
                sortedEvents.length == 0 ? Integer.MAX_VALUE : CatalogLimits.MAX_SECTION_CAPACITY - 1);
        section = filter.getSection();
        boolean hasEventSeats = sortedEvents.length > 0 && sortedSeats.length > 0;
        if (filter.hasSection() != hasEventSeats) {
            throw new InvalidInputException(
                    "section",
                    filter.hasSection() ? section : "missing",
                    "one exactly if there are an event and a seat");
        }
        if (section < 0 || section >= CatalogLimits.MAX_SECTIONS) {
            throw new InvalidInputException("section", section, "0 to " + (CatalogLimits.MAX_SECTIONS - 1));
        }
        if (hasEventSeats && sortedEvents.length > 1) {
            throw new InvalidInputException("event", filter.getEventsList(), "one event together with a seat");
        }
    }

    private static long[] sortValues(String field, List<? extends Number> values, long minimum, long maximum)
            throws InvalidInputException {
        if (values.size() > MAX_ELEMENT_COUNT) {
            throw new InvalidInputException(field, "a list of " + values.size(), "at most " + MAX_ELEMENT_COUNT);
        }
        for (Number value : values) {
            if (value.longValue() < minimum || value.longValue() > maximum) {
                throw new InvalidInputException(field, value, minimum + " to " + maximum);
            }
        }
        return values.stream().mapToLong(Number::longValue).sorted().toArray();
    }

    boolean selectsAll() {
        return sortedEvents.length == 0 && sortedSeats.length == 0;
    }

    /** Every selected successful change has one of these terms. Empty if all changes are selected. */
    long[] listTerms() {
        if (sortedEvents.length == 0) {
            return sortedSeats.clone();
        }
        return sortedSeats.length == 0
                ? Arrays.stream(sortedEvents).map(InventorySchema::getEventTerm).toArray()
                : LongStream.concat(
                                Arrays.stream(sortedSeats)
                                        .map(seat -> InventorySchema.getSeatTerm(sortedEvents[0], section, (int) seat)),
                                LongStream.of(InventorySchema.getChannelTerm(sortedEvents[0])))
                        .toArray();
    }

    /** Returns what replaces {@link #listTerms} in an index of release 0.5.0, which has no term for blocks. Empty if nothing does. */
    long[] listOldIndexTerms() {
        return sortedEvents.length == 0 || sortedSeats.length == 0
                ? new long[0]
                : new long[] {InventorySchema.getEventTerm(sortedEvents[0])};
    }

    boolean isSelected(Change change) {
        if (sortedEvents.length == 0) {
            return sortedSeats.length == 0 || (!CommandCodec.isCatalogCommand(change) && hasSelectedKey(change));
        }
        if (!CommandCodec.isCatalogCommand(change)) {
            return false;
        }
        if (cart.decodeChange(change.readPayload(), change.readResult())) {
            return isCartSelected();
        }
        CatalogRecord record = CatalogRecord.decodeChange(change);
        return sortedSeats.length == 0
                ? record.listEvents().stream().anyMatch(this::isSelectedEvent)
                : hasSelectedSeat(record.listConcernedItems());
    }

    /** Whether {@code change} is a failed command on a cart that may have a selected seat. Neither it nor its result lists the cart's items. */
    boolean isUndecidable(Change change) {
        return sortedEvents.length > 0
                && sortedSeats.length > 0
                && !change.isSuccessful()
                && CommandCodec.isCatalogCommand(change)
                && CommandCodec.readPayload(change.readPayload()) instanceof CatalogCommand.CartCommand command
                && !(command instanceof CatalogCommand.Hold)
                && command.events().contains(sortedEvents[0]);
    }

    boolean isSelected(ExpiryNotice notice) {
        if (sortedEvents.length == 0) {
            return sortedSeats.length == 0
                    || notice.getSeatsList().stream().anyMatch(seat -> Arrays.binarySearch(sortedSeats, seat) >= 0);
        }
        return notice.getItemsList().stream()
                .anyMatch(item -> sortedSeats.length == 0
                        ? isSelectedEvent(item.getEvent())
                        : hasSelectedSeat(
                                item.getEvent(),
                                item.getSection(),
                                item.hasFirstSeat() ? item.getFirstSeat() : Item.NO_SEAT,
                                item.getCount()));
    }

    private boolean isSelectedEvent(long event) {
        return Arrays.binarySearch(sortedEvents, event) >= 0;
    }

    private boolean isCartSelected() {
        if (sortedSeats.length == 0) {
            hasSelectedEvent = false;
            cart.listEvents(event -> hasSelectedEvent |= isSelectedEvent(event));
            return hasSelectedEvent;
        }
        for (int index = 0; index < cart.getItemCount() + cart.getFreedItemCount(); index++) {
            if (hasSelectedSeat(
                    cart.getItemEvent(index),
                    cart.getItemSection(index),
                    cart.getItemFirstSeat(index),
                    cart.getItemSeatCount(index))) {
                return true;
            }
        }
        return false;
    }

    private boolean hasSelectedKey(Change change) {
        for (int index = 0; index < change.getKeyCount(); index++) {
            if (Arrays.binarySearch(sortedSeats, change.getKey(index)) >= 0) {
                return true;
            }
        }
        return false;
    }

    /** Requires a selection of seats in an event. */
    boolean hasSelectedSeat(List<Item> items) {
        return items.stream()
                .anyMatch(item -> hasSelectedSeat(item.event(), item.section(), item.firstSeat(), item.count()));
    }

    private boolean hasSelectedSeat(long itemEvent, int itemSection, int firstSeat, int seatCount) {
        if (itemEvent != sortedEvents[0] || itemSection != section || firstSeat == Item.NO_SEAT) {
            return false;
        }
        int position = Arrays.binarySearch(sortedSeats, firstSeat);
        int index = position >= 0 ? position : -position - 1;
        return index < sortedSeats.length && sortedSeats[index] < firstSeat + seatCount;
    }
}
