package io.seatlog.catalog.state;

import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.SectionKind;
import java.util.List;
import java.util.stream.IntStream;

/** The fixed sections and rows of an event. An offset numbers its seats consecutively, general admission included. */
final class EventLayout {
    private static final int OFFSET_BITS = 24;
    private static final int ROW_LENGTH_BITS = 20;
    private static final int LISTED_ROW_SHIFT = OFFSET_BITS + ROW_LENGTH_BITS;
    private static final int LISTED_ROW_BITS = 16;
    private static final long IS_GENERAL = 1L << (LISTED_ROW_SHIFT + LISTED_ROW_BITS);
    private static final int[] NO_ROWS = {};

    /**
     * Per section, and once more for the end: its first offset, its row length, its first index in {@link #rowStarts}, and a flag for general admission.
     */
    private final long[] sections;

    private final int[] rowStarts;

    /** 2^32 divided by the first section's capacity, for a guess of {@link #findSection}. */
    private final long inverseCapacity;

    EventLayout(List<Section> definitions) {
        int listedRowCount = definitions.stream()
                .mapToInt(section -> section.rowLengths().size())
                .sum();
        sections = new long[definitions.size() + 1];
        rowStarts = listedRowCount == 0 ? NO_ROWS : new int[listedRowCount];
        int offset = 0;
        int rowIndex = 0;
        for (int index = 0; index < definitions.size(); index++) {
            Section section = definitions.get(index);
            setSection(index, offset, section.rowLength(), rowIndex, section.kind() == SectionKind.GENERAL);
            int rowStart = offset;
            for (int rowLength : section.rowLengths()) {
                rowStarts[rowIndex++] = Parity.encodeInt(rowStart);
                rowStart += rowLength;
            }
            offset += section.capacity();
        }
        setSection(definitions.size(), offset, 0, rowIndex, false);
        inverseCapacity = Math.ceilDiv(1L << Integer.SIZE, getCapacity(0));
    }

    private void setSection(int section, int offset, long rowLength, long rowIndex, boolean isGeneral) {
        Parity.setLong(
                sections,
                section,
                (isGeneral ? IS_GENERAL : 0) | rowIndex << LISTED_ROW_SHIFT | rowLength << OFFSET_BITS | offset);
    }

    int getSectionCount() {
        return sections.length - 1;
    }

    int getCapacity() {
        return getStart(getSectionCount());
    }

    int getStart(int section) {
        return (int) Parity.getLong(sections, section) & ((1 << OFFSET_BITS) - 1);
    }

    int getCapacity(int section) {
        return getStart(section + 1) - getStart(section);
    }

    private int getRowLength(int section) {
        return (int) (Parity.getLong(sections, section) >>> OFFSET_BITS) & ((1 << ROW_LENGTH_BITS) - 1);
    }

    private int getFirstListedRow(int section) {
        return (int) (Parity.getLong(sections, section) >>> LISTED_ROW_SHIFT) & ((1 << LISTED_ROW_BITS) - 1);
    }

    boolean isGeneral(int section) {
        return (Parity.getLong(sections, section) & IS_GENERAL) != 0;
    }

    /** Returns false for listed rows. */
    boolean hasOnlyShorterRows(int section, int seatCount) {
        return getRowLength(section) > 0 && getRowLength(section) < seatCount;
    }

    int getRowCount(int section) {
        int rowLength = getRowLength(section);
        return rowLength > 0
                ? Math.ceilDiv(getCapacity(section), rowLength)
                : getFirstListedRow(section + 1) - getFirstListedRow(section);
    }

    /** Returns the offset of a row's first seat; for a row beyond the last, the end of the section. */
    int getRowStart(int section, int row) {
        int rowLength = getRowLength(section);
        int end = getStart(section + 1);
        if (rowLength > 0) {
            return (int) Math.min(end, getStart(section) + (long) row * rowLength);
        }
        return row < getRowCount(section) ? Parity.decodeInt(rowStarts[getFirstListedRow(section) + row]) : end;
    }

    /** Returns the offset after the last seat of the row that has {@code offset}. */
    int findRowEnd(int section, int offset) {
        int rowLength = getRowLength(section);
        return rowLength > 0
                ? Math.min(getStart(section + 1), offset + rowLength - (offset - getStart(section)) % rowLength)
                : getRowStart(section, findRow(section, offset) + 1);
    }

    int findRow(int section, int offset) {
        int rowLength = getRowLength(section);
        if (rowLength > 0) {
            return (offset - getStart(section)) / rowLength;
        }
        int row = 0;
        for (int count = getRowCount(section); count > 1; count -= count / 2) {
            row += getRowStart(section, row + count / 2) <= offset ? count / 2 : 0;
        }
        return row;
    }

    /** See {@link Item#firstSeat}. */
    int getSeatNumber(int section, int offset) {
        int generalMask = -(int) (Parity.getLong(sections, section) >>> Long.numberOfTrailingZeros(IS_GENERAL));
        return (offset - getStart(section)) | (Item.NO_SEAT & generalMask);
    }

    int findSection(int offset) {
        int section = Math.min((int) ((offset * inverseCapacity) >>> Integer.SIZE), getSectionCount() - 1);
        // The section after a shorter one.
        section += (getStart(section + 1) - offset - 1) >>> 31;
        return section < getSectionCount() && getStart(section) <= offset && offset < getStart(section + 1)
                ? section
                : searchSection(offset);
    }

    private int searchSection(int offset) {
        int section = 0;
        for (int count = getSectionCount(); count > 1; count -= count / 2) {
            section += (count / 2) & ((getStart(section + count / 2) - offset - 1) >> 31);
        }
        return section;
    }

    long countBytes() {
        return (long) Long.BYTES * sections.length + (long) Integer.BYTES * rowStarts.length;
    }

    Section getDefinition(int section) {
        if (isGeneral(section)) {
            return Section.createGeneral(getCapacity(section));
        }
        List<Integer> rowLengths = getRowLength(section) > 0
                ? List.of()
                : IntStream.range(0, getRowCount(section))
                        .mapToObj(row -> getRowStart(section, row + 1) - getRowStart(section, row))
                        .toList();
        return new Section(SectionKind.SEATED, getCapacity(section), getRowLength(section), rowLengths);
    }

    List<Section> listDefinitions() {
        return IntStream.range(0, getSectionCount())
                .mapToObj(this::getDefinition)
                .toList();
    }
}
