package io.seatlog.client;

import io.seatlog.api.CartItem;
import io.seatlog.api.SectionLayout;
import io.seatlog.api.SectionMapInfo;
import java.util.List;
import java.util.Objects;

/** Creates the items and sections that {@link CatalogClient} takes, and decodes section maps. */
public final class CatalogValues {
    /** The ordinal is the code in a map. */
    public enum Availability {
        FREE,
        HELD,
        SOLD,
        BLOCKED
    }

    private static final List<Availability> AVAILABILITIES = List.of(Availability.values());

    private CatalogValues() {}

    /** Asks for the best {@code count} adjacent seats of a section, or for that quantity of general admission. */
    public static CartItem selectBest(long event, int section, int count) {
        return CartItem.newBuilder()
                .setEvent(event)
                .setSection(section)
                .setCount(count)
                .build();
    }

    /** Names {@code count} consecutive seats. */
    public static CartItem selectSeats(long event, int section, int firstSeat, int count) {
        return selectBest(event, section, count).toBuilder()
                .setFirstSeat(firstSeat)
                .build();
    }

    public static SectionLayout createSeatedSection(int capacity, int rowLength) {
        return SectionLayout.newBuilder()
                .setKind(SectionLayout.Kind.SEATED)
                .setCapacity(capacity)
                .setRowLength(rowLength)
                .build();
    }

    public static SectionLayout createSeatedSection(List<Integer> rowLengths) {
        return SectionLayout.newBuilder()
                .setKind(SectionLayout.Kind.SEATED)
                .addAllRowLengths(rowLengths)
                .build();
    }

    public static SectionLayout createGeneralSection(int capacity) {
        return SectionLayout.newBuilder()
                .setKind(SectionLayout.Kind.GENERAL)
                .setCapacity(capacity)
                .build();
    }

    /** @throws IndexOutOfBoundsException if the section has no such seat; general admission has none */
    public static Availability getAvailability(SectionMapInfo map, int seat) {
        Objects.checkIndex(
                seat, map.getStates().isEmpty() ? 0 : map.getSummary().getCapacity());
        return AVAILABILITIES.get((map.getStates().byteAt(seat / 4) >> (2 * (seat % 4))) & 3);
    }
}
