package io.seatlog.cli.imports;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.SectionKind;
import io.seatlog.cluster.CsvRowReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one import file. A row with a cart is an item of that sold cart; any other row is a section of an event.
 * Invalid input throws an {@link IllegalArgumentException} that names the file, the line, the column and the value.
 */
final class ImportRows implements Closeable {
    /** What a row says about its whole event. An empty cell is null or 0, so only one row needs to have a value. */
    record EventSettings(@Nullable EventState state, long opensAtMs, long limitGroup, long ticketLimit) {}

    private enum Column {
        EVENT,
        SECTION,
        KIND,
        CAPACITY,
        ROW_LENGTH,
        ROW_LENGTHS,
        STATE,
        OPENS_AT,
        LIMIT_GROUP,
        TICKET_LIMIT,
        CART,
        OWNER,
        FIRST_SEAT,
        COUNT,
        TRANSFERRED
    }

    private static final List<Column> COLUMNS = List.of(Column.values());
    private static final List<Column> SECTION_COLUMNS = COLUMNS.subList(Column.KIND.ordinal(), Column.CART.ordinal());
    private static final List<Column> CART_COLUMNS =
            COLUMNS.subList(Column.CART.ordinal(), Column.TRANSFERRED.ordinal());
    private static final List<String> COLUMN_NAMES = Arrays.stream(Column.values())
            .map(column -> column.name().toLowerCase(Locale.ROOT))
            .toList();
    private static final Splitter LIST_SPLITTER =
            Splitter.on(CharMatcher.anyOf(" ;")).omitEmptyStrings();
    private static final EventState[] INITIAL_STATES = {EventState.OPEN, EventState.CLOSED};
    private static final Set<String> TRUE_VALUES = Set.of("true", "t", "yes", "y", "1", "1.0");
    private static final Set<String> FALSE_VALUES = Set.of("", "false", "f", "no", "n", "0", "0.0");
    private static final Pattern CAPACITY_AND_ROW_LENGTH = Pattern.compile("(\\d{3}),([1-9]\\d\\d)");

    final Path file;

    private final CsvRowReader reader;

    ImportRows(Path file) throws IOException {
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw new IllegalArgumentException(file + " is not a regular file; an import reads it more than once");
        }
        this.file = file;
        reader = CsvRowReader.open(file, COLUMN_NAMES, /* requiredCount= */ Column.KIND.ordinal());
    }

    List<String> listIgnoredColumns() {
        return reader.listIgnoredColumns();
    }

    List<String> listQuotedTitles() {
        return reader.listQuotedTitles();
    }

    boolean readNextRow() {
        return reader.readNextRow(() -> !hasRowLengthInCapacity() && isRowValid());
    }

    /** {@code seated,400,100} means rows of 100 seats, not one row of 400,100. In {@code seated,2,500}, the row would not fit. */
    private boolean hasRowLengthInCapacity() {
        Matcher matcher = CAPACITY_AND_ROW_LENGTH.matcher(reader.getText(Column.CAPACITY.ordinal()));
        return matcher.matches()
                && Integer.parseInt(matcher.group(1)) >= Integer.parseInt(matcher.group(2))
                && reader.getText(Column.KIND.ordinal()).equalsIgnoreCase(SectionKind.SEATED.name())
                && reader.getFieldIndex(Column.ROW_LENGTH.ordinal())
                        == reader.getFieldIndex(Column.CAPACITY.ordinal()) + 1;
    }

    private boolean isRowValid() {
        // The usual case needs no exception.
        if (isCartRow() && isEmpty(Column.COUNT)) {
            return false;
        }
        try {
            var _ = isCartRow()
                    ? List.of(getCartId(), getOwner(), getItem(), isTransferred())
                    : List.of(getEventId(), getSectionIndex(), getSection(), getEventSettings());
            return true;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    long getLineNumber() {
        return reader.getLineNumber();
    }

    boolean isCartRow() {
        return !isEmpty(Column.CART);
    }

    long getEventId() {
        return getId(Column.EVENT);
    }

    int getSectionIndex() {
        return (int) reader.getLong(Column.SECTION.ordinal(), 0, CatalogLimits.MAX_SECTIONS - 1);
    }

    long getCartId() {
        return getId(Column.CART);
    }

    long getOwner() {
        return getId(Column.OWNER);
    }

    boolean isTransferred() {
        String text = reader.getText(Column.TRANSFERRED.ordinal()).toLowerCase(Locale.ROOT);
        if (!TRUE_VALUES.contains(text) && !FALSE_VALUES.contains(text)) {
            throw reader.createFieldError(Column.TRANSFERRED.ordinal(), "one of true, false, yes, no, 1, 0");
        }
        return TRUE_VALUES.contains(text);
    }

    Item getItem() {
        requireEmpty(SECTION_COLUMNS, "nothing in a row with a cart");
        int firstSeat = isEmpty(Column.FIRST_SEAT)
                ? Item.NO_SEAT
                : (int) reader.getLong(Column.FIRST_SEAT.ordinal(), 0, CatalogLimits.MAX_SECTION_CAPACITY - 1);
        int count = (int) reader.getLong(Column.COUNT.ordinal(), 1, CatalogLimits.MAX_CART_SEATS);
        return new Item(getEventId(), getSectionIndex(), firstSeat, count);
    }

    Section getSection() {
        requireEmpty(CART_COLUMNS, "nothing in a row without a cart");
        SectionKind kind = reader.getEnum(Column.KIND.ordinal(), SectionKind.values());
        List<Integer> rowLengths = new ArrayList<>();
        for (String text : LIST_SPLITTER.split(reader.getText(Column.ROW_LENGTHS.ordinal()))) {
            Integer rowLength = Ints.tryParse(text.replaceFirst("\\.0{1,2}$", ""));
            if (rowLength == null) {
                throw reader.createFieldError(Column.ROW_LENGTHS.ordinal(), "integers with spaces between them");
            }
            rowLengths.add(rowLength);
        }
        long capacity = rowLengths.isEmpty()
                ? reader.getLong(Column.CAPACITY.ordinal(), 1, CatalogLimits.MAX_SECTION_CAPACITY)
                : getOptional(Column.CAPACITY, CatalogLimits.MAX_SECTION_CAPACITY);
        long rowLength = getOptional(Column.ROW_LENGTH, CatalogLimits.MAX_SECTION_CAPACITY);
        try {
            return new Section(kind, (int) capacity, (int) rowLength, rowLengths);
        } catch (IllegalArgumentException exception) {
            throw createError(String.valueOf(exception.getMessage()).replace("rowLength", "row_length"));
        }
    }

    EventSettings getEventSettings() {
        return new EventSettings(
                isEmpty(Column.STATE) ? null : reader.getEnum(Column.STATE.ordinal(), INITIAL_STATES),
                isEmpty(Column.OPENS_AT) ? 0 : getOpeningMillis(),
                getOptional(Column.LIMIT_GROUP, Long.MAX_VALUE),
                getOptional(Column.TICKET_LIMIT, CatalogLimits.MAX_TICKET_LIMIT));
    }

    IllegalArgumentException createError(String message) {
        return reader.createRowError(message);
    }

    private long getOpeningMillis() {
        Instant time = OffsetTimes.parseTime(reader.getText(Column.OPENS_AT.ordinal()))
                .orElseThrow(() -> reader.createFieldError(
                        Column.OPENS_AT.ordinal(), "a time with its offset from UTC, such as 2027-03-01 10:00+01:00"));
        Instant minTime = Instant.ofEpochMilli(CatalogLimits.MIN_OPENING_TIME_MS);
        Instant maxTime = Instant.ofEpochMilli(CatalogLimits.MAX_TIME_MS);
        if (time.isBefore(minTime) || time.isAfter(maxTime)) {
            throw reader.createFieldError(Column.OPENS_AT.ordinal(), "a time from " + minTime + " to " + maxTime);
        }
        return time.toEpochMilli();
    }

    private void requireEmpty(List<Column> columns, String expected) {
        for (Column column : columns) {
            if (!isEmpty(column)) {
                throw reader.createFieldError(column.ordinal(), expected);
            }
        }
    }

    private boolean isEmpty(Column column) {
        return reader.getText(column.ordinal()).isEmpty();
    }

    private long getId(Column column) {
        return reader.getLong(column.ordinal(), 1, Long.MAX_VALUE);
    }

    private long getOptional(Column column, long max) {
        return isEmpty(column) ? 0 : reader.getLong(column.ordinal(), 0, max);
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }
}
