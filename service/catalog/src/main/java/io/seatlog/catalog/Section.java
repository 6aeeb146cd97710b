package io.seatlog.catalog;

import static io.seatlog.catalog.CatalogLimits.MAX_LISTED_ROWS;
import static io.seatlog.catalog.CatalogLimits.MAX_SECTION_CAPACITY;

import java.util.List;

/**
 * The fixed layout of a section. Seats are numbered from 0, row by row.
 *
 * @param capacity with {@code rowLengths}, 0 stands for their sum
 * @param rowLength the length of every row but the last, which may be shorter; 0 if {@code rowLengths} is given. A
 *     seated section with neither is one row.
 * @param rowLengths the lengths of uneven rows, or empty
 */
public record Section(SectionKind kind, int capacity, int rowLength, List<Integer> rowLengths) {
    /** @throws IllegalArgumentException with a message that starts with the field's name */
    public Section {
        rowLengths = List.copyOf(rowLengths);
        if (!rowLengths.isEmpty()) {
            capacity = checkRowLengths(kind, capacity, rowLength, rowLengths);
        }
        Checks.checkRange("capacity", capacity, 1, MAX_SECTION_CAPACITY);
        if (kind == SectionKind.GENERAL && rowLength != 0) {
            throw new IllegalArgumentException("rowLength is " + rowLength + ", but a GENERAL section has no rows");
        }
        if (kind == SectionKind.SEATED && rowLengths.isEmpty()) {
            rowLength = rowLength == 0 ? capacity : rowLength;
            Checks.checkRange("rowLength", rowLength, 1, MAX_SECTION_CAPACITY);
        }
    }

    public static Section createSeated(int capacity, int rowLength) {
        return new Section(SectionKind.SEATED, capacity, rowLength, List.of());
    }

    public static Section createSeated(List<Integer> rowLengths) {
        return new Section(SectionKind.SEATED, 0, 0, rowLengths);
    }

    public static Section createGeneral(int capacity) {
        return new Section(SectionKind.GENERAL, capacity, 0, List.of());
    }

    private static int checkRowLengths(SectionKind kind, int capacity, int rowLength, List<Integer> rowLengths) {
        Checks.checkSize("rowLengths", rowLengths, MAX_LISTED_ROWS);
        if (kind == SectionKind.GENERAL) {
            throw new IllegalArgumentException(
                    "rowLengths has " + rowLengths.size() + " elements, but a GENERAL section has no rows");
        }
        if (rowLength != 0) {
            throw new IllegalArgumentException("rowLength is " + rowLength + ", but rowLengths is also given");
        }
        long seatCount = 0;
        for (int index = 0; index < rowLengths.size(); index++) {
            Checks.checkRange("rowLengths[" + index + "]", rowLengths.get(index), 1, MAX_SECTION_CAPACITY);
            seatCount += rowLengths.get(index);
        }
        if (capacity != 0 && capacity != seatCount) {
            throw new IllegalArgumentException("capacity is " + capacity + ", but rowLengths add up to " + seatCount);
        }
        Checks.checkRange("capacity", seatCount, 1, MAX_SECTION_CAPACITY);
        return (int) seatCount;
    }
}
