package io.seatlog.mapping;

import io.seatlog.api.CartInfo;
import io.seatlog.api.CartItem;
import io.seatlog.api.EventInfo;
import io.seatlog.api.SectionLayout;
import io.seatlog.api.Status;
import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.SectionKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Converts the parts that commands, results and reads share. Constants correspond by name. */
public final class ValueMapper {
    private static final List<Status> STATUSES = Arrays.stream(CatalogStatus.values())
            .map(status -> Status.valueOf(status.name()))
            .toList();

    private static final List<CartInfo.State> CART_STATES = Arrays.stream(CartState.values())
            .map(state -> CartInfo.State.valueOf(state.name()))
            .toList();

    private ValueMapper() {}

    public static Status toMessage(CatalogStatus status) {
        return STATUSES.get(status.ordinal());
    }

    public static CartInfo.State toMessage(CartState state) {
        return CART_STATES.get(state.ordinal());
    }

    public static EventInfo.State toMessage(EventState state) {
        return EventInfo.State.valueOf(state.name());
    }

    public static SectionLayout.Kind toMessage(SectionKind kind) {
        return SectionLayout.Kind.valueOf(kind.name());
    }

    public static CartItem toMessage(Item item) {
        CartItem.Builder message = CartItem.newBuilder()
                .setEvent(item.event())
                .setSection(item.section())
                .setCount(item.count());
        return (item.hasSeats() ? message.setFirstSeat(item.firstSeat()) : message).build();
    }

    public static SectionLayout toMessage(Section section) {
        return SectionLayout.newBuilder()
                .setKind(toMessage(section.kind()))
                .setCapacity(section.capacity())
                .setRowLength(section.rowLength())
                .addAllRowLengths(section.rowLengths())
                .build();
    }

    public static List<CartItem> toMessages(List<Item> items) {
        return convertElements("items", items, ValueMapper::toMessage);
    }

    /** @throws IllegalArgumentException with a message that starts with the field's name, like the methods below */
    public static List<Item> toItems(List<CartItem> items) {
        return convertElements("items", items, item -> toItem(item, item.getEvent()));
    }

    static Item toItem(CartItem item, long event) {
        return item.hasFirstSeat()
                ? Item.ofSeats(event, item.getSection(), item.getFirstSeat(), item.getCount())
                : Item.ofCount(event, item.getSection(), item.getCount());
    }

    public static Section toSection(SectionLayout section) {
        SectionKind kind = switch (section.getKind()) {
            case SEATED -> SectionKind.SEATED;
            case GENERAL -> SectionKind.GENERAL;
            case KIND_UNSPECIFIED, UNRECOGNIZED ->
                throw createEnumError("kind", section.getKindValue(), "SEATED or GENERAL");
        };
        return new Section(kind, section.getCapacity(), section.getRowLength(), section.getRowLengthsList());
    }

    static IllegalArgumentException createEnumError(String field, int number, String expected) {
        return new IllegalArgumentException(
                field + " is " + (number == 0 ? "missing" : number) + "; expected " + expected);
    }

    /** Adds {@code field} and the index to the message of an element's error. */
    static <A, B> List<B> convertElements(String field, List<A> elements, Function<A, B> convert) {
        int index = 0;
        try {
            // List.copyOf, which the records call, does not copy this again.
            if (elements.size() == 1) {
                return List.of(convert.apply(elements.getFirst()));
            }
            List<B> converted = new ArrayList<>(elements.size());
            for (; index < elements.size(); index++) {
                converted.add(convert.apply(elements.get(index)));
            }
            return converted;
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException(field + "[" + index + "]." + exception.getMessage(), exception);
        }
    }
}
